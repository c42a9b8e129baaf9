package dev.escrow.node.dedup;

import dev.escrow.ledger.dedup.ChargeSource.Agreement;
import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.StreamBatch;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.dedup.IndexMessage.Status;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a leader knows of how far its site has read the other sites' streams, and they its own. The
 * cursors' checksums expose a site that has been restored from a backup.
 */
final class StreamCursors {
  private final IndexInput input;

  /** By slot and payer, the highest cursor that a replica has had in this term. */
  private final StreamMark[][] highest;

  /** The same, but counting the batches that are on their way to the replicas. */
  private final StreamMark[][] admitted;

  /** By slot and reader, the last of its cursors that agreed with this site's stream. */
  private final StreamMark[][] agreed;

  StreamCursors(IndexInput input) {
    this.input = input;
    highest = noCursors(input.topology().slots());
    admitted = noCursors(highest.length);
    agreed = noCursors(highest.length);
  }

  private static StreamMark[][] noCursors(int slots) {
    var cursors = new StreamMark[slots][Topology.MAX_SITES];
    for (StreamMark[] bySite : cursors) {
      Arrays.fill(bySite, StreamMark.NONE);
    }
    return cursors;
  }

  /** Notes a replica's cursors, and tells whether they have reached the logged watermarks. */
  boolean onStatus(int slot, Status status) {
    boolean current = true;
    for (int payer : Bits.of(input.topology().roster().members())) {
      StreamMark cursor =
          payer < status.cursors().size() ? status.cursors().get(payer) : StreamMark.NONE;
      highest[slot][payer] = highest[slot][payer].orLater(cursor);
      current &= cursor.position() >= watermark(slot, status.ranges(), payer);
    }
    return current;
  }

  /** How far the log has each stream compared, in the range that is furthest on. */
  Positions compared(int slot) {
    return Positions.byPayer(payer -> watermark(slot, ChargeRecord.ALL_RANGES, payer));
  }

  private long watermark(int slot, int ranges, int payer) {
    long watermark = 0;
    for (int rest = ranges; rest != 0; rest &= rest - 1) {
      watermark =
          Math.max(watermark, input.logged(slot, Integer.numberOfTrailingZeros(rest)).of(payer));
    }
    return watermark;
  }

  /**
   * Whether a batch that is about to be divided continues the history that this site has read. A
   * replica cannot check that with only its part.
   */
  boolean admit(StreamBatch batch) {
    StreamMark[] byPayer = admitted[batch.slot()];
    StreamMark stated = highest[batch.slot()][batch.payer()];
    StreamMark furthest = stated.orLater(byPayer[batch.payer()]);
    if (batch.contradicts(stated) || batch.contradicts(furthest)) {
      return false;
    }
    if (batch.after() <= furthest.position()) {
      byPayer[batch.payer()] = furthest.orLater(batch.end());
    }
    return true;
  }

  /**
   * How far this site is known to have fetched each of the payer's streams, by slot. The logged
   * watermark has no checksum, so it serves only until a replica has stated a cursor.
   */
  List<StreamMark> held(int payer) {
    return IntStream.range(0, highest.length)
        .mapToObj(
            slot ->
                highest[slot][payer].orLater(
                    new StreamMark(
                        watermark(slot, ChargeRecord.ALL_RANGES, payer), StreamMark.UNKNOWN)))
        .toList();
  }

  /** Holds another site's {@link #held} cursors against this site's streams. */
  Agreement check(int reader, List<StreamMark> cursors) {
    Agreement all = Agreement.AGREES;
    for (int slot = 0; slot < Math.min(agreed.length, cursors.size()); slot++) {
      StreamMark cursor = cursors.get(slot);
      if (cursor.equals(agreed[slot][reader])) {
        continue;
      }
      switch (input.ownStreams().check(slot, cursor)) {
        case AGREES -> agreed[slot][reader] = cursor;
        case PENDING -> all = Agreement.PENDING;
        case CONTRADICTS -> {
          return Agreement.CONTRADICTS;
        }
      }
    }
    return all;
  }
}
