package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.node.dedup.IndexLayout.Share;
import dev.escrow.node.dedup.IndexMessage.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of the records on its replicas' disks. It has the log remember how far they
 * go, and lets a node leave only once the nodes that stay do not need it.
 */
final class Safekeeping {
  private static final long LOG_EVERY_NANOS = SECONDS.toNanos(1);

  private final IndexInput input;
  private final ReplicaChoice choice;

  /** By slot and node, the last status of a node that has been in touch ever since. */
  private final @Nullable Status[][] statuses;

  /**
   * By slot, all that replicas have said that they have saved, and what has been proposed of it.
   */
  private final Coverage[] saved;

  private final Coverage[] proposed;
  private long proposedNanos;
  private long inTouch;

  Safekeeping(IndexInput input, ReplicaChoice choice, long nowNanos) {
    this.input = input;
    this.choice = choice;
    int slots = input.topology().slots();
    statuses = new Status[slots][Long.SIZE];
    saved = new Coverage[slots];
    Arrays.setAll(saved, input::stored);
    proposed = saved.clone();
    proposedNanos = nowNanos - LOG_EVERY_NANOS;
  }

  /** A node that is out of touch may come back without its disk. */
  void onInTouch(long nodes) {
    for (int node : Bits.of(inTouch & ~nodes)) {
      for (@Nullable Status[] byNode : statuses) {
        byNode[node] = null;
      }
    }
    inTouch = nodes;
  }

  void onStatus(int slot, int node, Status status) {
    statuses[slot][node] = Bits.has(inTouch, node) ? status : null;
    saved[slot] = saved[slot].max(savedBy(status).only(status.ranges(), ~(1 << input.self())));
  }

  /** What that node has on its disk, or nothing if it is out of touch. */
  Coverage savedBy(int slot, int node) {
    return savedBy(statuses[slot][node]);
  }

  private static Coverage savedBy(@Nullable Status status) {
    return status == null || status.custody() == null
        ? Coverage.NONE
        : Coverage.of(status.ranges(), status.custody().saved());
  }

  /** What the log should be told now. */
  List<IndexReport> takeReports(long nowNanos) {
    List<IndexReport> reports = new ArrayList<>();
    if (nowNanos - proposedNanos >= LOG_EVERY_NANOS) {
      for (int slot = 0; slot < saved.length; slot++) {
        if (!saved[slot].equals(proposed[slot])) {
          proposed[slot] = saved[slot];
          proposedNanos = nowNanos;
          reports.add(IndexReport.ofStored(slot, saved[slot]));
        }
      }
    }
    return reports;
  }

  /**
   * A node that answers may go once every replica that stays is level with it. Nothing can be read
   * from a silent one, so that waits only while it may have records that cannot be fetched again.
   */
  boolean mayLeave(int node) {
    if (!Bits.has(inTouch & choice.present(), node)) {
      return keepsAbsentPayersWithout(node);
    }
    for (int slot = 0; slot < saved.length; slot++) {
      for (Share share : choice.shares(slot)) {
        int[] keepers = Bits.of(choice.keepers(slot, share));
        if (keepers.length == 0
            || !IntStream.of(keepers).allMatch(isLevelWith(node, slot, share))) {
          return false;
        }
      }
    }
    return true;
  }

  private IntPredicate isLevelWith(int node, int slot, Share share) {
    return keeper -> {
      Status status = statuses[slot][keeper];
      return status != null
          && status.custody() != null
          && Ranges.include(status.ranges(), share.ranges())
          && Bits.has(status.custody().levelWith(), node);
    };
  }

  private boolean keepsAbsentPayersWithout(int node) {
    for (int slot = 0; slot < saved.length; slot++) {
      Coverage kept = Coverage.NONE;
      for (int other : Bits.of(inTouch & ~(1L << node))) {
        kept = kept.max(savedBy(statuses[slot][other]));
      }
      int payers = input.absentPayers() & input.payersRead(slot);
      if (!kept.includes(input.stored(slot).only(ChargeRecord.ALL_RANGES, payers))) {
        return false;
      }
    }
    return true;
  }
}
