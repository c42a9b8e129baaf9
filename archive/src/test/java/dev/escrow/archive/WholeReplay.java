package dev.escrow.archive;

import dev.escrow.api.Event;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What is left of an account's lots, worked out as the releases up to protocol version 12 did: from
 * all its events since the first lot, with no checkpoint and no file.
 *
 * @param arrivals the account's events, in the order in which they were archived
 */
record WholeReplay(Tables tables, String account, List<Event> arrivals) {
  LotReplay.Standing standingAt(long untilMillis) {
    List<Lot> lots = tables.lots().storedOf(account);
    if (lots.isEmpty()) {
      return LotReplay.Standing.EMPTY;
    }
    long sinceMillis = lots.getFirst().asOfMillis();
    boolean hasGaps = tables.coverage().gaps() > 0;
    long lostUnits =
        hasGaps ? between(sinceMillis, Long.MAX_VALUE).mapToLong(LotReplay::lostBy).sum() : 0;
    long balance = between(Long.MIN_VALUE, sinceMillis).mapToLong(Event::change).sum() - lostUnits;
    var premises =
        tables.lots().premisesOf(account, lots, hasGaps, DebitTimes.of(tables.database(), 0));
    for (long firstMillis = sinceMillis; ; ) {
      var replay = new LotReplay(premises, firstMillis, balance);
      between(firstMillis, sinceMillis).forEach(replay::observe);
      between(sinceMillis, untilMillis).forEach(replay::apply);
      if (replay.neededSinceMillis() >= firstMillis) {
        return replay.standingAt(untilMillis);
      }
      firstMillis = replay.neededSinceMillis();
    }
  }

  private Stream<Event> between(long sinceMillis, long untilMillis) {
    return arrivals.stream()
        .filter(event -> event.time().toEpochMilli() >= sinceMillis)
        .filter(event -> event.time().toEpochMilli() < untilMillis)
        .sorted(Comparator.comparing(Event::time));
  }
}
