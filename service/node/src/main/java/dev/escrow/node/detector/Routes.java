package dev.escrow.node.detector;

import static dev.escrow.node.detector.Reachability.earlier;
import static dev.escrow.node.detector.Reachability.later;

import dev.escrow.node.config.Millis;
import java.util.List;
import java.util.stream.IntStream;

/** Every route from one site to another: the direct one, and those through a third. */
final class Routes {
  /** Links that are cut together carry their last beacons within this time. */
  private static final long TOGETHER_NANOS = LinkStateTable.BEACON_NANOS + Millis.toNanos(30);

  /**
   * The direct route's one leg is all three.
   *
   * @param back the last leg the other way
   */
  private record Route(LinkState first, LinkState last, LinkState back) {
    long workedUntilNanos() {
      return earlier(first.sentNanos(), last.sentNanos());
    }

    boolean isOverdue(long nowNanos) {
      return first.isOverdue(nowNanos) || last.isOverdue(nowNanos);
    }

    /**
     * Only the third site could say that the first leg has healed, so its word lapses when it falls
     * silent: within the time that the way back would add to that news anyway. It stands if the
     * third was cut off from both.
     */
    long sinceBrokenNanos(long momentNanos, long nowNanos) {
      long lastNanos = last.sinceBrokenNanos(momentNanos, nowNanos);
      long goodForNanos = Reachability.SILENT_AFTER_NANOS + first.usualNanos + last.usualNanos;
      return first.unreportedNanos(nowNanos) < goodForNanos
              || back.silenceNanos(nowNanos) >= LinkState.BROKEN_AFTER_NANOS
          ? Math.min(first.sinceBrokenNanos(momentNanos, nowNanos), lastNanos)
          : lastNanos;
    }
  }

  private final Route direct;
  private final List<Route> routes;

  Routes(LinkState[][] legs, int from, int to) {
    direct = new Route(legs[from][to], legs[from][to], legs[from][to]);
    routes =
        IntStream.range(0, legs.length)
            .filter(via -> via != from)
            .mapToObj(
                via ->
                    via == to ? direct : new Route(legs[from][via], legs[via][to], legs[to][via]))
            .toList();
  }

  /** Whether there was one moment between those two at which each had a broken leg. */
  boolean wereAllBroken(long afterNanos, long byNanos, long nowNanos) {
    for (long momentNanos = byNanos; momentNanos - afterNanos >= 0; ) {
      long backNanos = 0;
      for (Route route : routes) {
        backNanos = Math.max(backNanos, route.sinceBrokenNanos(momentNanos, nowNanos));
      }
      if (backNanos == 0 || backNanos == Long.MAX_VALUE) {
        return backNanos == 0;
      }
      momentNanos -= backNanos;
    }
    return false;
  }

  /**
   * After a cut, old news keeps coming over the longer routes. So a detour must outlast the rest.
   */
  boolean anyWorks(long nowNanos) {
    if (!direct.isOverdue(nowNanos)) {
      return true;
    }
    long stoppedNanos = direct.workedUntilNanos();
    long workedNanos = stoppedNanos;
    for (Route route : routes) {
      if (route.isOverdue(nowNanos)) {
        stoppedNanos = later(stoppedNanos, route.workedUntilNanos());
      } else {
        workedNanos = later(workedNanos, route.workedUntilNanos());
      }
    }
    return workedNanos - stoppedNanos > TOGETHER_NANOS;
  }

  boolean onlyDetourWorks() {
    long missedNanos = direct.workedUntilNanos() + Reachability.SILENT_AFTER_NANOS;
    return routes.stream().anyMatch(route -> route.workedUntilNanos() - missedNanos > 0);
  }
}
