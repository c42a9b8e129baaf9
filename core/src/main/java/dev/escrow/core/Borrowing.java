package dev.escrow.core;

import dev.escrow.core.Request.Redeem;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * One account's requests that wait for other holders' gifts, since the steward is cut off. A round
 * asks every site in reach, and is numbered by the last ticket that it is for. Rounds overlap, or a
 * request that had just missed one would wait for two.
 */
final class Borrowing {
  final Set<Long> tickets = new LinkedHashSet<>();

  /**
   * Asks that the cut has ended, by ticket. They are never charged, but their callers were told
   * that rights are being fetched, and the retry must not have to begin again.
   */
  final Map<Long, Redeem> withdrawn = new LinkedHashMap<>();

  /** The sites that have yet to answer each open round. */
  private final SequencedMap<Long, Integer> awaited = new LinkedHashMap<>();

  private long lastFinished;

  boolean hasOpenRound() {
    return !awaited.isEmpty();
  }

  boolean hasAskedFor(long ticket) {
    return ticket <= (hasOpenRound() ? awaited.lastEntry().getKey() : lastFinished);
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
