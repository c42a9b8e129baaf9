package dev.escrow.ledger.read;

import com.google.protobuf.ByteString;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Voided;
import dev.escrow.ledger.proto.ReadsState;
import dev.escrow.ledger.proto.ReadsState.Rise;
import dev.escrow.ledger.steward.Voids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The duplicates of one account that have been found or voided since its oldest open balance began.
 *
 * <p>A balance states the cost of exactly the charges that each site had made by its poll. Polls
 * and voids share a lane, so the replies include every void that was sent before the poll and no
 * later one. A later void counts only if both of its charges do. Otherwise a retry that came after
 * the poll could hide a yes that came before the read.
 */
final class RecentVoids {
  /**
   * What has become of the duplicates among the charges that one read counts.
   *
   * @param due the units that their payers have yet to take back
   * @param returned the units that have come back since the replies
   * @param reclassifies whether any of those was a withdrawal, or had been refunded
   */
  record Tally(long due, long returned, boolean reclassifies) {}

  private record Place(int payer, long position) {}

  /** The running sums before it matter only by their differences, so they are not saved. */
  private record Found(Match match, long countBefore, long unitsBefore) {}

  // Reads, matches and voids are numbered in one sequence.
  private final NavigableSet<Long> reads = new TreeSet<>();
  private final NavigableMap<Long, Found> matches = new TreeMap<>();
  private final NavigableMap<Long, Rise> rises = new TreeMap<>();
  private long matchCount;
  private long matchedUnits;

  void begin(Read read) {
    reads.add(read.number);
  }

  /** Forgets what only that read needed, and tells whether it was the last. */
  boolean end(Read read) {
    reads.remove(read.number);
    if (!reads.isEmpty()) {
      matches.headMap(reads.first()).clear();
      rises.headMap(reads.first()).clear();
    }
    return reads.isEmpty();
  }

  void onMatch(long number, Match match) {
    matches.put(number, new Found(match, matchCount++, matchedUnits));
    matchedUnits += match.later().units();
  }

  void onVoided(long number, int payer, Voided reply) {
    rises.put(
        number,
        Rise.newBuilder()
            .setNumber(number)
            .setPayer(payer)
            .setPosition(reply.position())
            .setFrom(reply.upTo() - reply.units())
            .setTo(reply.upTo())
            .setReclassifies(reply.reclassifies())
            .build());
  }

  /** The numbers of the open balances, oldest first. */
  List<Long> reads() {
    return List.copyOf(reads);
  }

  /** How many matches a {@link #tally} for the read must walk. */
  long matchesSince(Read read) {
    var first = matches.ceilingEntry(read.number);
    return first == null ? 0 : matchCount - first.getValue().countBefore;
  }

  /** A bound for a {@link #tally}, which takes no walk. It has every duplicate as still due. */
  Tally bound(Read read) {
    var first = matches.ceilingEntry(read.number);
    return new Tally(first == null ? 0 : matchedUnits - first.getValue().unitsBefore, 0, false);
  }

  /** Voids are answered in order, so this seldom looks past the newest match. */
  boolean isAnyDue(Read read, Voids voids) {
    for (Found found : matches.tailMap(read.number, true).descendingMap().values()) {
      if (voids.dueOn(found.match.later()) > 0 && isCountedBy(read, found.match)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the read counts both charges, and its replies knew nothing of the duplicate. */
  private static boolean isCountedBy(Read read, Match match) {
    return read.replies.containsKey(match.later().payer())
        && read.counts(match.earlier())
        && read.counts(match.later());
  }

  /** Only the voids that followed their payers' replies count, as far as the duplicates go. */
  Tally tally(Read read, Voids voids) {
    Map<Place, Long> covered = new HashMap<>();
    long due = 0;
    for (Found found : matches.tailMap(read.number).values()) {
      if (isCountedBy(read, found.match)) {
        ChargeRecord later = found.match.later();
        var place = new Place(later.payer(), later.position());
        due += covered.containsKey(place) ? 0 : voids.dueOn(later);
        covered.merge(place, Voids.unitsOf(found.match), Math::max);
      }
    }
    long returned = 0;
    boolean reclassifies = false;
    for (Rise rise : rises.tailMap(read.number).values()) {
      Read.Reply reply = read.replies.get(rise.getPayer());
      Long upTo = covered.get(new Place(rise.getPayer(), rise.getPosition()));
      if (upTo != null && reply != null && reply.number() < rise.getNumber()) {
        returned += Math.clamp(upTo, rise.getFrom(), rise.getTo()) - rise.getFrom();
        reclassifies |= rise.getReclassifies();
      }
    }
    return new Tally(due, returned, reclassifies);
  }

  ReadsState.RecentVoids save(Key account) {
    var state = ReadsState.RecentVoids.newBuilder().setAccount(account.toProto());
    Encoder out = new Encoder();
    matches.forEach(
        (number, found) -> {
          found.match.earlier().encode(out);
          found.match.later().encode(out);
          state.addMatches(
              ReadsState.Match.newBuilder()
                  .setNumber(number)
                  .setCharges(ByteString.copyFrom(out.lend())));
        });
    return state.addAllRises(rises.values()).build();
  }

  void load(ReadsState.RecentVoids state) {
    for (ReadsState.Match each : state.getMatchesList()) {
      Decoder in = new Decoder(each.getCharges().toByteArray());
      onMatch(each.getNumber(), new Match(ChargeRecord.decode(in), ChargeRecord.decode(in)));
    }
    state.getRisesList().forEach(rise -> rises.put(rise.getNumber(), rise));
  }
}
