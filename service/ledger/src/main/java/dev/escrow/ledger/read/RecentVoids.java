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
import java.util.ArrayList;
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
  private record Place(int payer, long position) {}

  // Reads, matches and voids are numbered in one sequence.
  private final NavigableSet<Long> reads = new TreeSet<>();
  private final NavigableMap<Long, Match> matches = new TreeMap<>();
  private final NavigableMap<Long, Rise> rises = new TreeMap<>();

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
    matches.put(number, match);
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

  /** The duplicates among the charges that the read counts, of which its replies knew nothing. */
  List<Match> countedBy(Read read) {
    return matches.tailMap(read.number).values().stream()
        .filter(match -> read.replies.containsKey(match.later().payer()))
        .filter(match -> read.counts(match.earlier()) && read.counts(match.later()))
        .toList();
  }

  /** The units that have come back for those duplicates. */
  long returnedFor(Read read) {
    return risesFor(read).stream().mapToLong(rise -> rise.getTo() - rise.getFrom()).sum();
  }

  /** Whether any of those duplicates was a withdrawal, or had been refunded. */
  boolean reclassifiesFor(Read read) {
    return risesFor(read).stream().anyMatch(Rise::getReclassifies);
  }

  /** The voids that followed their payers' replies, as far as those duplicates account for them. */
  private List<Rise> risesFor(Read read) {
    Map<Place, Long> covered = new HashMap<>();
    for (Match match : countedBy(read)) {
      var place = new Place(match.later().payer(), match.later().position());
      covered.merge(place, Voids.unitsOf(match), Math::max);
    }
    List<Rise> counted = new ArrayList<>();
    for (Rise rise : rises.tailMap(read.number).values()) {
      Read.Reply reply = read.replies.get(rise.getPayer());
      Long upTo = covered.get(new Place(rise.getPayer(), rise.getPosition()));
      if (upTo != null && reply != null && reply.number() < rise.getNumber()) {
        counted.add(rise.toBuilder().setTo(Math.clamp(upTo, rise.getFrom(), rise.getTo())).build());
      }
    }
    return counted;
  }

  ReadsState.RecentVoids save(Key account) {
    var state = ReadsState.RecentVoids.newBuilder().setAccount(account.toProto());
    Encoder out = new Encoder();
    matches.forEach(
        (number, match) -> {
          match.earlier().encode(out);
          match.later().encode(out);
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
      matches.put(each.getNumber(), new Match(ChargeRecord.decode(in), ChargeRecord.decode(in)));
    }
    state.getRisesList().forEach(rise -> rises.put(rise.getNumber(), rise));
  }
}
