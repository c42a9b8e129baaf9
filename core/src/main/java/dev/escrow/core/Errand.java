package dev.escrow.core;

import dev.escrow.core.Message.Counted;
import dev.escrow.core.Message.Refuse;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * One account's requests that the steward has refused because it is cut off from sites that this
 * one reaches. This site borrows from those, in one round at a time, and asks the steward again.
 *
 * <p>Another site's errand may take the same rights, so a round asks every site in reach for its
 * {@link Stock}. That shows how many units the steward's count can have left out.
 */
final class Errand {
  /** A steward's {@code cut_off}, with the reports on which it rests. */
  record Refusal(Refuse verdict, Counted counted) {
    long lacking() {
      return verdict.lacking();
    }

    int missed() {
      return verdict.missed();
    }

    void encode(Encoder out) {
      verdict.encode(out);
      counted.encode(out);
    }

    static void decodeInto(Map<Long, Refusal> byTicket, Decoder in) {
      var refusal = new Refusal(Refuse.decode(in), Counted.decode(in));
      byTicket.put(refusal.verdict.ticket(), refusal);
    }
  }

  /** The steward's refusal of each request of the open round, by ticket. */
  final Map<Long, Refusal> sent = new TreeMap<>();

  /** The same for those that wait for the next round. */
  final Map<Long, Refusal> waiting = new TreeMap<>();

  private final Map<Integer, Stock> stocks = new TreeMap<>();
  private long round;

  /** The sites that have yet to answer the round, a bit each. */
  int awaited;

  boolean has(long ticket) {
    return sent.containsKey(ticket) || waiting.containsKey(ticket);
  }

  void remove(long ticket) {
    sent.remove(ticket);
    waiting.remove(ticket);
  }

  /** Begins a round among these sites for the requests that wait. */
  void open(long newRound, int sites) {
    round = newRound;
    awaited = sites;
    stocks.clear();
    sent.putAll(waiting);
    waiting.clear();
  }

  /** What the requests of the open round lacked at the steward. */
  long lacking() {
    return sent.values().stream().map(Refusal::lacking).reduce(0L, Units::addWants);
  }

  /** The sites that the steward missed for any of them, a bit each. */
  int missed() {
    return sent.values().stream().mapToInt(Refusal::missed).reduce(0, (a, b) -> a | b);
  }

  void answered(int giver, Message.Gift gift) {
    if (gift.round() == round) {
      awaited &= ~(1 << giver);
      stocks.put(giver, gift.left());
    }
  }

  /**
   * At most how many units are in reach that the refusal did not count, apart from the gifts that
   * have come here since the ask. They are at the missed sites, or on their way between two sites.
   * There is no bound if another site has had a gift of which the steward had not yet read.
   */
  long uncounted(Refusal refusal, int self, Stock own) {
    Map<Integer, Stock> all = new TreeMap<>(stocks);
    all.put(self, own);
    long units = Stock.total(all) - own.units();
    for (var other : stocks.entrySet()) {
      if ((refusal.missed() >> other.getKey() & 1) == 0) {
        if (other.getValue().reportsEnd() > refusal.counted.cursorOf(other.getKey())) {
          return Units.PLENTY;
        }
        units -= other.getValue().units();
      }
    }
    return units;
  }

  void save(Encoder out) {
    out.count(round).count(awaited);
    out.all(stocks.entrySet(), each -> each.getValue().encode(out.count(each.getKey())));
    out.all(sent.values(), refusal -> refusal.encode(out));
    out.all(waiting.values(), refusal -> refusal.encode(out));
  }

  static Errand load(Decoder in) {
    Errand errand = new Errand();
    errand.round = in.count();
    errand.awaited = (int) in.count();
    in.repeat(() -> errand.stocks.put(in.below(Topology.MAX_SITES), Stock.decode(in)));
    in.repeat(() -> Refusal.decodeInto(errand.sent, in));
    in.repeat(() -> Refusal.decodeInto(errand.waiting, in));
    return errand;
  }
}
