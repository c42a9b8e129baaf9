package dev.escrow.ledger.holder;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Stock;
import dev.escrow.ledger.proto.BorrowingProto;
import dev.escrow.ledger.steward.ClaimQueue;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * One account's requests that wait for other holders' gifts, since the steward is cut off. A round
 * asks every site in reach. Rounds overlap, or a request that had just missed one would wait for
 * two.
 *
 * <p>The replies tell how much the sites have together, and only a request for more is refused. Any
 * other that a round leaves uncovered is <em>short</em>: other requests took what it counted on.
 * The site then <em>insists</em>. It asks each site for all of that request's units, and keeps what
 * it has from other borrowers, except one that insists too and is earlier in the roster.
 */
final class Borrowing {
  private static final class Round {
    final long lastTicket;
    final boolean insistent;
    final Map<Integer, Stock> stocks = new TreeMap<>();

    /** The sites that have yet to answer. */
    int awaited;

    Round(long lastTicket, boolean insistent, int awaited) {
      this.lastTicket = lastTicket;
      this.insistent = insistent;
      this.awaited = awaited;
    }
  }

  final NavigableSet<Long> tickets = new TreeSet<>();

  /**
   * Asks that the cut has ended, by ticket. They are never charged, but their callers were told
   * that rights are being fetched, and the retry must not have to begin again.
   */
  final NavigableMap<Long, Attempt> withdrawn = new TreeMap<>();

  /** What the short requests ask for, of those that were last examined. */
  long shortUnits;

  /** The open rounds, by number. */
  private final SequencedMap<Long, Round> rounds = new LinkedHashMap<>();

  private boolean insisting;

  /** The last ticket that a finished round was for. */
  private long lastFinished;

  private long inReach;

  boolean hasOpenRound() {
    return !rounds.isEmpty();
  }

  /** Whether an insistent round is open. */
  boolean isInsisting() {
    return insisting;
  }

  /** The last ticket that any round has been for. */
  long lastAskedFor() {
    return hasOpenRound() ? rounds.lastEntry().getValue().lastTicket : lastFinished;
  }

  /**
   * Visits the oldest of the waiting tickets until a {@linkplain ClaimQueue#FRONT front} of them
   * has been left waiting, and then those that no round has asked for. So the work of an entry does
   * not grow with the number that wait. The visitor may remove any ticket.
   */
  void examine(NavigableSet<Long> waiting, LongConsumer visitor) {
    int passedOver = 0;
    for (Long ticket = waiting.higher(0L); ticket != null; ) {
      visitor.accept(ticket);
      passedOver += waiting.contains(ticket) ? 1 : 0;
      ticket =
          waiting.higher(passedOver < ClaimQueue.FRONT ? ticket : Math.max(ticket, lastAskedFor()));
    }
  }

  /** Whether a round that began after the ticket has finished. */
  boolean isCountedFor(long ticket) {
    return ticket <= lastFinished;
  }

  /** At most how many units the sites in reach had together as the last round finished. */
  long inReach() {
    return inReach;
  }

  void open(long number, long lastTicket, boolean insistent, int sites) {
    rounds.put(number, new Round(lastTicket, insistent, sites));
    insisting |= insistent;
  }

  void answered(int giver, Message.Gift gift) {
    Round round = rounds.get(gift.round());
    if (round != null) {
      round.awaited &= ~(1 << giver);
      round.stocks.put(giver, gift.left());
    }
  }

  void awaitOnly(int sites) {
    rounds.values().forEach(round -> round.awaited &= sites);
  }

  void finishRounds(int self, Supplier<Stock> own) {
    while (hasOpenRound() && rounds.firstEntry().getValue().awaited == 0) {
      Round round = rounds.pollFirstEntry().getValue();
      round.stocks.put(self, own.get());
      inReach = Stock.total(round.stocks);
      lastFinished = round.lastTicket;
      insisting &= !round.insistent;
    }
  }

  BorrowingProto toProto(Key account) {
    var saved =
        BorrowingProto.newBuilder()
            .setAccount(account.toProto())
            .addAllTickets(tickets)
            .setLastFinished(lastFinished)
            .setInReach(inReach)
            .setShortUnits(shortUnits)
            .setInsisting(insisting);
    withdrawn.values().forEach(attempt -> saved.addWithdrawn(attempt.toProto()));
    rounds.forEach(
        (number, round) ->
            saved
                .addRoundsBuilder()
                .setNumber(number)
                .setLastTicket(round.lastTicket)
                .setInsistent(round.insistent)
                .setAwaited(round.awaited)
                .addAllStocks(Stock.toProto(round.stocks)));
    return saved.build();
  }

  static Borrowing of(BorrowingProto saved) {
    Borrowing borrowing = new Borrowing();
    borrowing.lastFinished = saved.getLastFinished();
    borrowing.inReach = saved.getInReach();
    borrowing.shortUnits = saved.getShortUnits();
    borrowing.insisting = saved.getInsisting();
    borrowing.tickets.addAll(saved.getTicketsList());
    saved
        .getWithdrawnList()
        .forEach(ask -> borrowing.withdrawn.put(ask.getTicket(), Attempt.of(ask)));
    for (BorrowingProto.Round each : saved.getRoundsList()) {
      Round round = new Round(each.getLastTicket(), each.getInsistent(), each.getAwaited());
      Stock.load(each.getStocksList(), round.stocks);
      borrowing.rounds.put(each.getNumber(), round);
    }
    return borrowing;
  }
}
