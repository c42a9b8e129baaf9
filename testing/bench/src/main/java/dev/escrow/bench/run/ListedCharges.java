package dev.escrow.bench.run;

import dev.escrow.api.Call;
import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** What the sites' feeds list as charged for some redemptions and withdrawals. */
final class ListedCharges {
  /** A node that lags has an end too, so a feed is asked again until its end is recent enough. */
  private static final int MOST_STALE_ENDS = 20;

  private static final Duration STALE_END_POLL = Duration.ofMillis(500);

  private record Key(Event.Type type, String account, String id) {
    static Key of(Call call) {
      boolean withdraws = call.kind() == Call.Kind.WITHDRAW;
      return new Key(
          withdraws ? Event.Type.WITHDRAWAL : Event.Type.REDEMPTION, call.account(), call.id());
    }
  }

  private final Map<Key, Long> units = new ConcurrentHashMap<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();

  private ListedCharges() {}

  /** Reads each site's pages until they are complete through that time. */
  static ListedCharges read(List<Supplier<FeedReply>> feeds, List<Call> calls, Instant through) {
    var charges = new ListedCharges();
    calls.forEach(call -> charges.units.put(Key.of(call), 0L));
    FeedAudit.sideBySide(feeds, pages -> charges.read(pages, through));
    return charges;
  }

  /** The largest charge that any site lists for the call's ID, or 0. */
  long unitsOf(Call call) {
    return units.getOrDefault(Key.of(call), 0L);
  }

  /** Unless this is empty, a charge may be missing. */
  List<String> failures() {
    return failures;
  }

  private void read(Supplier<FeedReply> pages, Instant through) {
    for (int staleEnds = 0; staleEnds < MOST_STALE_ENDS; ) {
      FeedReply reply = pages.get();
      if (!(reply instanceof FeedReply.Events page)) {
        failures.add("a feed cannot be read: " + reply);
        return;
      }
      for (Event event : page.events()) {
        units.computeIfPresent(
            new Key(event.type(), event.account(), event.id()),
            (_, most) -> Math.max(most, event.units()));
      }
      if (!page.through().isBefore(through)) {
        return;
      }
      if (!page.more()) {
        staleEnds++;
        LockSupport.parkNanos(STALE_END_POLL.toNanos());
      }
    }
    failures.add("a feed is not complete through " + through);
  }
}
