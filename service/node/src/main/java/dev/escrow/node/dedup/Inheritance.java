package dev.escrow.node.dedup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.host.Host;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.dedup.Legacy;
import dev.escrow.ledger.dedup.RecoveryPage;
import dev.escrow.ledger.dedup.RecoveryRequest;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.dedup.IndexMessage.Bequeath;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's copying of the fenced payers' records from its replicas into the log, a {@link Legacy}
 * at a time. A site of up to six does without, since three replicas outlive any minority of it.
 *
 * <p>One slice is read at a time, and counts once its last page is in the log. A new leader, or a
 * new source, begins that slice again. See journal/a-fenced-sites-ids-in-the-log.md.
 */
final class Inheritance {
  /** That is about 25 KB, so no entry grows by much. */
  static final int PAGE_RECORDS = 512;

  /** So a part logs at most 10,000 records a second. */
  private static final long PAGE_GAP_NANOS = MILLISECONDS.toNanos(50);

  private static final long ASK_AGAIN_NANOS = SECONDS.toNanos(2);
  private static final long LOOK_EVERY_NANOS = SECONDS.toNanos(1);

  /** A source that leaves so many questions in a row unanswered is given up. */
  private static final int MOST_QUESTIONS = 15;

  /**
   * Callers' own IDs come first, so the copying waits while less than this part of a disk is free.
   */
  private static final int SPARED_PART_OF_DISK = 4;

  /**
   * @param promised what the node has said that it has, and so what the log will have at the end
   */
  private record Reading(int slot, int node, Coverage promised, RecoveryRequest request) {
    Reading from(long point) {
      var next =
          new RecoveryRequest(
              request.configuration(),
              request.ranges(),
              request.held(),
              point,
              request.namedPayers());
      return new Reading(slot, node, promised, next);
    }
  }

  private final Host host;
  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Safekeeping safekeeping;
  private final Consumer<Letter> toNode;
  private final int[] lastSources = new int[Topology.MAX_SITES];
  private @Nullable Reading reading;
  private int questions;
  private int lastSlot;
  private boolean awaitsEntry;
  private boolean lacksRoom;
  private long dueNanos;

  Inheritance(
      Host host,
      ReplicatedLog log,
      Ledger ledger,
      Safekeeping safekeeping,
      Consumer<Letter> toNode) {
    this.host = host;
    this.log = log;
    this.ledger = ledger;
    this.safekeeping = safekeeping;
    this.toNode = toNode;
    dueNanos = host.loop().nanos();
  }

  void tick(long nowNanos) {
    if (awaitsEntry || nowNanos - dueNanos < 0) {
      return;
    }
    if (reading == null || questions >= MOST_QUESTIONS || payersOf(reading.slot) == 0) {
      reading = isWanted() ? nextReading() : null;
      questions = 0;
    }
    lacksRoom = reading != null && !hasRoom();
    if (reading == null || lacksRoom) {
      dueNanos = nowNanos + LOOK_EVERY_NANOS;
    } else {
      questions++;
      dueNanos = nowNanos + ASK_AGAIN_NANOS;
      int self = host.self().number();
      toNode.accept(
          Letter.toNodes(reading.slot, self, 1L << reading.node, new Bequeath(reading.request)));
    }
  }

  private boolean isWanted() {
    return ledger.activeVersion() >= ProtocolVersion.FOURTH
        && ledger.topology().roster().fenced() != 0
        && log.progress().voters().size() > 2 * IndexLayout.REPLICAS;
  }

  private boolean hasRoom() {
    return log.majoritySpace() == DiskSpace.AMPLE
        && log.bytesUntilLow() > host.disk().totalBytes() / SPARED_PART_OF_DISK;
  }

  /** The fenced payers whose IDs have not all expired, a bit each. */
  private int payersOf(int slot) {
    Coverage stored = ledger.indexInput().stored(slot);
    int payers = 0;
    for (int payer : Bits.of(ledger.topology().roster().fenced())) {
      payers |=
          Coverage.NONE.includes(stored.only(ChargeRecord.ALL_RANGES, 1 << payer)) ? 0 : 1 << payer;
    }
    return payers;
  }

  /**
   * Slots and nodes take turns, so that one which cannot give what it has promised holds up no
   * other.
   */
  private @Nullable Reading nextReading() {
    List<Integer> members = log.members();
    int slots = ledger.topology().slots();
    for (int step = 1; step <= slots; step++) {
      int slot = (lastSlot + step) % slots;
      int fenced = payersOf(slot);
      for (int turn = 1; fenced != 0 && turn <= members.size(); turn++) {
        int node = members.get((lastSources[slot] + turn) % members.size());
        Coverage saved = safekeeping.savedBy(slot, node).only(ChargeRecord.ALL_RANGES, fenced);
        Coverage inherited = ledger.indexInput().inherited(slot);
        int ranges = 0;
        for (int range = 0; range < ChargeRecord.RANGES; range++) {
          ranges |= inherited.includes(saved.only(1 << range, fenced)) ? 0 : 1 << range;
        }
        if (ranges != 0) {
          lastSlot = slot;
          lastSources[slot] = (lastSources[slot] + turn) % members.size();
          var request =
              new RecoveryRequest(
                  ledger.topology().configuration(), ranges, inherited.least(ranges), 0, fenced);
          return new Reading(slot, node, saved.only(ranges, fenced), request);
        }
      }
    }
    return null;
  }

  /** Returns what the log is to have of that page. */
  Optional<IndexReport> onPage(int slot, int node, RecoveryPage page, long nowNanos) {
    Reading read = reading;
    if (read == null
        || awaitsEntry
        || read.slot != slot
        || read.node != node
        || !read.request.equals(page.request())) {
      return Optional.empty();
    }
    questions = 0;
    if (!page.coverage().includes(read.promised)) {
      reading = null; // It has lost or evicted some of those records.
      return Optional.empty();
    }
    boolean isLast = page.next() == IndexStorage.SCAN_END;
    reading = isLast ? null : read.from(page.next());
    awaitsEntry = isLast || !page.records().isEmpty();
    dueNanos = nowNanos + PAGE_GAP_NANOS * page.records().size() / PAGE_RECORDS;
    var legacy = new Legacy(page.records(), isLast ? read.promised : Coverage.NONE);
    return awaitsEntry ? Optional.of(IndexReport.ofLegacy(slot, legacy)) : Optional.empty();
  }

  void applied(List<IndexReport> reports) {
    for (IndexReport report : reports) {
      awaitsEntry &= report.legacy() == null;
    }
  }

  Optional<String> alarm() {
    return lacksRoom
        ? Optional.of(
            "a fenced site's request IDs are on only three of this site's nodes, since under a quarter of its disks is free; give them more space")
        : Optional.empty();
  }
}
