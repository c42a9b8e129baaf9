package dev.escrow.ledger.holder;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Counted;
import dev.escrow.ledger.model.Message.Refuse;
import dev.escrow.ledger.model.Stock;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.ErrandProto;
import java.util.List;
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

    ErrandProto.Refusal toProto() {
      return ErrandProto.Refusal.newBuilder()
          .setVerdict(Encoder.pack(verdict::encode))
          .addAllCounted(counted.cursors())
          .build();
    }

    static void load(List<ErrandProto.Refusal> saved, Map<Long, Refusal> byTicket) {
      for (ErrandProto.Refusal each : saved) {
        Refuse verdict = Refuse.decode(new Decoder(each.getVerdict().toByteArray()));
        var counted = new Counted(List.copyOf(each.getCountedList()));
        byTicket.put(verdict.ticket(), new Refusal(verdict, counted));
      }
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

  ErrandProto toProto(Key account) {
    var saved =
        ErrandProto.newBuilder()
            .setAccount(account.toProto())
            .setRound(round)
            .setAwaited(awaited)
            .addAllStocks(Stock.toProto(stocks));
    sent.values().forEach(refusal -> saved.addSent(refusal.toProto()));
    waiting.values().forEach(refusal -> saved.addWaiting(refusal.toProto()));
    return saved.build();
  }

  static Errand of(ErrandProto saved) {
    Errand errand = new Errand();
    errand.round = saved.getRound();
    errand.awaited = saved.getAwaited();
    Stock.load(saved.getStocksList(), errand.stocks);
    Refusal.load(saved.getSentList(), errand.sent);
    Refusal.load(saved.getWaitingList(), errand.waiting);
    return errand;
  }
}
