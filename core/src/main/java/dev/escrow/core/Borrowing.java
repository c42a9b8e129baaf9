package dev.escrow.core;

import dev.escrow.core.Request.Redeem;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/**
 * One account's requests that wait for other holders' gifts, since the steward is cut off. A round
 * asks every site in reach, and is numbered by the last ticket that it is for. Rounds overlap, or a
 * request that had just missed one would wait for two.
 */
final class Borrowing {
  final NavigableSet<Long> tickets = new TreeSet<>();

  /**
   * Asks that the cut has ended, by ticket. They are never charged, but their callers were told
   * that rights are being fetched, and the retry must not have to begin again.
   */
  final NavigableMap<Long, Redeem> withdrawn = new TreeMap<>();

  /** The sites that have yet to answer each open round. */
  private final SequencedMap<Long, Integer> awaited = new LinkedHashMap<>();

  private long lastFinished;

  boolean hasOpenRound() {
    return !awaited.isEmpty();
  }

  /** The last ticket that any round has been for. */
  long lastAskedFor() {
    return hasOpenRound() ? awaited.lastEntry().getKey() : lastFinished;
  }

  /**
   * Visits the oldest of the waiting tickets until a {@linkplain Line#FRONT front} of them has been
   * left waiting, and then those that no round has asked for. So the work of an entry does not grow
   * with the number that wait. The visitor may remove any ticket.
   */
  void examine(NavigableSet<Long> waiting, LongConsumer visitor) {
    int passedOver = 0;
    for (Long ticket = waiting.higher(0L); ticket != null; ) {
      visitor.accept(ticket);
      passedOver += waiting.contains(ticket) ? 1 : 0;
      ticket = waiting.higher(passedOver < Line.FRONT ? ticket : Math.max(ticket, lastAskedFor()));
    }
  }

  /** Whether all that the others would give for the ticket has come. */
  boolean isOverFor(long ticket) {
    return ticket <= lastFinished;
  }

  void open(long round, int sites) {
    awaited.put(round, sites);
  }

  void answered(long round, int site) {
    awaited.computeIfPresent(round, (_, sites) -> sites & ~(1 << site));
    finishRounds();
  }

  void awaitOnly(int upSites) {
    awaited.replaceAll((_, sites) -> sites & upSites);
    finishRounds();
  }

  private void finishRounds() {
    while (hasOpenRound() && awaited.firstEntry().getValue() == 0) {
      lastFinished = awaited.pollFirstEntry().getKey();
    }
  }

  void save(Encoder out) {
    out.count(lastFinished).all(tickets, out::count);
    out.all(withdrawn.entrySet(), e -> e.getValue().encode(out.count(e.getKey())));
    out.all(awaited.entrySet(), round -> out.count(round.getKey()).count(round.getValue()));
  }

  static Borrowing load(Decoder in) {
    Borrowing borrowing = new Borrowing();
    borrowing.lastFinished = in.count();
    borrowing.tickets.addAll(in.all(in::count));
    in.repeat(() -> borrowing.withdrawn.put(in.count(), (Redeem) Request.decode(in)));
    in.repeat(() -> borrowing.awaited.put(in.count(), (int) in.count()));
    return borrowing;
  }
}
