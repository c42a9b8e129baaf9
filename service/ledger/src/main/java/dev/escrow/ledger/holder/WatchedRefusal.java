package dev.escrow.ledger.holder;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Recheck;
import dev.escrow.ledger.model.Message.Rechecked;
import dev.escrow.ledger.proto.RechecksProto;
import java.util.Map;
import java.util.TreeMap;

/** What the members have said about one request that {@link Rechecks} watches. */
final class WatchedRefusal {
  /** A member's mark, which covers the retries up to that ticket. */
  private record Seen(long mark, long ticket) {}

  /** Its number is the ticket of the first attempt whose refusal counts. */
  final Recheck.Item item;

  final long units;
  long retriedMillis;
  boolean refused;

  private final Map<Integer, Seen> seen = new TreeMap<>();
  private long booksDigest;
  private long ceiling;

  WatchedRefusal(Recheck.Item item, long units) {
    this.item = item;
    this.units = units;
  }

  /** Returns false if the account has changed since the member's first reply. */
  boolean hear(int member, boolean isSteward, Rechecked.Item reply, long ticket) {
    Seen earlier = seen.put(member, new Seen(reply.mark(), ticket));
    boolean same = earlier == null || earlier.mark == reply.mark();
    if (isSteward) {
      same &= earlier == null || booksDigest == reply.booksDigest();
      booksDigest = reply.booksDigest();
      ceiling = reply.ceiling();
    }
    return same && reply.mark() != Rechecked.Item.UNSURE;
  }

  /** Whether the refusal was still true at every one of the members when the retry was sent. */
  boolean holdsFor(Attempt retry, int members) {
    if (!refused || retry.units() != units || ceiling >= units) {
      return false;
    }
    long digest = 0;
    for (int rest = members; rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      Seen last = seen.get(member);
      if (last == null || last.ticket < retry.ticket()) {
        return false;
      }
      digest += Rechecked.Item.digestOf(member, last.mark);
    }
    return digest == booksDigest;
  }

  RechecksProto.Watched toProto(Key id) {
    var saved =
        RechecksProto.Watched.newBuilder()
            .setId(id.toProto())
            .setAccount(item.account().toProto())
            .setOwnId(item.ownId())
            .setFirstTicket(item.number())
            .setUnits(units)
            .setRetriedMillis(retriedMillis)
            .setRefused(refused)
            .setBooksDigest(booksDigest)
            .setCeiling(ceiling);
    seen.forEach(
        (site, last) ->
            saved.addSeenBuilder().setSite(site).setMark(last.mark).setTicket(last.ticket));
    return saved.build();
  }

  static WatchedRefusal of(RechecksProto.Watched saved) {
    var item =
        new Recheck.Item(saved.getFirstTicket(), Key.of(saved.getAccount()), saved.getOwnId());
    var watched = new WatchedRefusal(item, saved.getUnits());
    watched.retriedMillis = saved.getRetriedMillis();
    watched.refused = saved.getRefused();
    watched.booksDigest = saved.getBooksDigest();
    watched.ceiling = saved.getCeiling();
    for (RechecksProto.Seen last : saved.getSeenList()) {
      watched.seen.put(last.getSite(), new Seen(last.getMark(), last.getTicket()));
    }
    return watched;
  }
}
