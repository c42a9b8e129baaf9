package dev.escrow.ledger.ids;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.dedup.Legacy;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.proto.ReplayedChargesState;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Other sites' charges to one slot's accounts that this site has replayed to its callers, or keeps
 * because a lookup has shown them.
 *
 * <p>A steward can replay a charge before any other reader has stored it. If the payer is then
 * lost, this list may have the only record of a yes that a surviving site has given. So the indexes
 * read it after a fence, as they read every member's copies. It also keeps each {@link Legacy}, as
 * one item of the spool.
 */
final class ReplayedCharges {
  /** A page reads at most so many records for each that it may return. */
  private static final int READS_PER_RECORD = 8;

  /** The records that were added in one generation. None of them is from a later one. */
  private static final class Segment {
    final long generation;
    long end;
    Positions highest = Positions.START;

    Segment(long generation) {
      this.generation = generation;
    }
  }

  private final LedgerStorage.Spool spool;
  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private Coverage inherited = Coverage.NONE;

  ReplayedCharges(LedgerStorage.Spool spool) {
    this.spool = spool;
  }

  void add(ChargeRecord charge, long generation) {
    add(List.of(charge), generation);
  }

  private void add(List<ChargeRecord> charges, long generation) {
    if (segments.isEmpty() || segments.getLast().generation < generation) {
      segments.add(new Segment(generation));
    }
    Segment segment = segments.getLast();
    var out = new Encoder();
    for (ChargeRecord charge : charges) {
      charge.encode(out);
      segment.highest = segment.highest.raised(charge.payer(), charge.position());
    }
    spool.append(out.take());
    segment.end = spool.end();
  }

  void inherit(Legacy legacy, long generation) {
    if (!legacy.records().isEmpty()) {
      add(
          legacy.records(),
          legacy.records().stream()
              .mapToLong(ChargeRecord::generation)
              .reduce(generation, Math::max));
    }
    inherited = inherited.max(legacy.complete());
  }

  Coverage inherited() {
    return inherited;
  }

  /** See {@link dev.escrow.ledger.dedup.IndexInput#replayedCharges}. */
  IndexStorage.Page scan(Positions floors, long from, int records) {
    List<ChargeRecord> found = new ArrayList<>();
    long next = Math.max(from, spool.start());
    long readsLeft = (long) READS_PER_RECORD * records;
    for (Segment segment : segments) {
      if (floors.reach(segment.highest)) {
        next = Math.max(next, segment.end);
      }
      for (; next < segment.end; next++) {
        byte[] bytes =
            found.size() < records && readsLeft > 0 ? spool.readWithoutWaiting(next) : null;
        if (bytes == null) {
          return new IndexStorage.Page(found, next);
        }
        for (var in = new Decoder(bytes); in.hasMore(); readsLeft--) {
          ChargeRecord charge = ChargeRecord.decode(in);
          if (!floors.cover(charge)) {
            found.add(charge);
          }
        }
      }
    }
    return new IndexStorage.Page(found, IndexStorage.SCAN_END);
  }

  void forgetThrough(long generation) {
    while (!segments.isEmpty() && segments.getFirst().generation <= generation) {
      spool.trim(segments.removeFirst().end);
    }
  }

  ReplayedChargesState save() {
    var state = ReplayedChargesState.newBuilder();
    for (Segment segment : segments) {
      state
          .addSegmentsBuilder()
          .setGeneration(segment.generation)
          .setEnd(segment.end)
          .addAllHighest(segment.highest.toList());
    }
    if (!inherited.equals(Coverage.NONE)) {
      state.setInherited(inherited.toProto());
    }
    return state.build();
  }

  void load(ReplayedChargesState state) {
    inherited = Coverage.of(state.getInherited());
    for (ReplayedChargesState.Segment saved : state.getSegmentsList()) {
      var segment = new Segment(saved.getGeneration());
      segment.end = saved.getEnd();
      segment.highest = Positions.fromList(saved.getHighestList());
      segments.add(segment);
    }
  }
}
