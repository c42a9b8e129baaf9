package dev.escrow.node;

import static dev.escrow.node.Reachability.SILENT_AFTER_NANOS;
import static dev.escrow.node.Reachability.later;

import dev.escrow.core.Topology;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.node.Beacon.Gap;
import dev.escrow.node.Beacon.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Knows from beacons when each link between two sites last worked, each way. A lost packet stalls a
 * connection, sometimes for seconds, and what then arrives is old. A beacon is never held back.
 *
 * <p>Only the site at the end of a link can tell that it is broken, by a silence longer than any
 * working link leaves, and it reports that to the others. A report that is late or lost says
 * nothing, so silences on different links never add up. Two sites are {@linkplain #wasCut cut}
 * apart only if there was one moment at which every route between them had a broken link.
 *
 * <p>Every node keeps one, so that a site between leaders still reports what it hears.
 */
final class Lookout {
  static final long BEACON_NANOS = Millis.toNanos(50);

  /** No link that works is silent for so long: a step in delay of 600 ms, and a lost beacon. */
  static final long BROKEN_AFTER_NANOS = Millis.toNanos(700);

  /** Half of all beacons go to the leader, so this many more may be missed when it has gone. */
  private static final long MISADDRESSED_NANOS = 4 * BEACON_NANOS;

  /** By then news of a new leader has been to any site that can hear it, and its beacons back. */
  private static final long SETTLING_NANOS = Millis.toNanos(2_000);

  /** A report leaves out the links whose last beacon is no further behind than this. */
  private static final long ON_TIME_NANOS = BEACON_NANOS + Millis.toNanos(10);

  /** Two beacons whose trips seem to differ by more were timed by different nodes. */
  private static final long SAME_CLOCK_NANOS = Millis.toNanos(2_000);

  /** One way between two sites, and the last beacon that is known to have crossed it. */
  private final class Leg {
    final int to;
    final long usualNanos;
    long sentNanos;
    long arrivedNanos;

    /** Until then beacons may be going to a leader that has gone. */
    long addressedNanos;

    Leg(int to, long usualNanos, long neverNanos) {
      this.to = to;
      this.usualNanos = usualNanos;
      sentNanos = neverNanos;
      arrivedNanos = neverNanos;
      addressedNanos = neverNanos;
    }

    void crossed(long arrivedNanos, long lagNanos) {
      this.arrivedNanos = later(this.arrivedNanos, arrivedNanos);
      sentNanos = later(sentNanos, arrivedNanos - usualNanos - lagNanos);
    }

    /** When its end last looked, as far as is known here. */
    long lookedNanos(long nowNanos) {
      return to == self ? nowNanos : sites[to].madeNanos;
    }

    long silenceNanos(long nowNanos) {
      return lookedNanos(nowNanos) - arrivedNanos;
    }

    boolean isMisaddressed(long nowNanos) {
      return lookedNanos(nowNanos) - addressedNanos < 0;
    }

    /** Its end has missed a beacon or two, or its reports are missed here. */
    boolean isOverdue(long nowNanos) {
      long unreportedNanos = to == self ? 0 : nowNanos - sites[to].cameNanos;
      return silenceNanos(nowNanos) + unreportedNanos >= SILENT_AFTER_NANOS;
    }

    /** For how long before that moment it is not known to have been broken. */
    long unbrokenNanos(long momentNanos, long nowNanos) {
      long brokenAfterNanos =
          BROKEN_AFTER_NANOS + (isMisaddressed(nowNanos) ? MISADDRESSED_NANOS : 0);
      // What was sent after the last beacon, and until then, would have arrived by now.
      long untilNanos = earlier(momentNanos, sentNanos + silenceNanos(nowNanos) - brokenAfterNanos);
      return untilNanos - sentNanos >= 0 ? momentNanos - untilNanos : Long.MAX_VALUE;
    }
  }

  private static final class Site {
    /** When its latest report was made, and when that came. */
    long madeNanos;

    long cameNanos;

    /** From its clock to this node's, in its latest beacon. */
    long transitNanos;

    /** How much longer than usual its beacons take. */
    long lagNanos;
  }

  private final int self;
  private final long startedNanos;
  private final long firstClockMillis;
  private final Site[] sites;
  private final Leg[][] legs;

  /** When this node last spoke for its site. */
  private long spokeNanos;

  Lookout(Topology topology, int self, RandomGenerator random, long nowNanos) {
    this.self = self;
    startedNanos = nowNanos;
    spokeNanos = nowNanos - SILENT_AFTER_NANOS;
    firstClockMillis = random.nextLong(1L << 34);
    long neverNanos = nowNanos - Millis.toNanos(Beacon.OLDEST_MILLIS);
    sites = new Site[topology.size()];
    legs = new Leg[sites.length][sites.length];
    for (int to = 0; to < sites.length; to++) {
      sites[to] = new Site();
      sites[to].madeNanos = neverNanos;
      sites[to].cameNanos = neverNanos;
      for (int from = 0; from < sites.length; from++) {
        legs[from][to] = new Leg(to, Millis.toNanos(topology.rttMillis(from, to)) / 2, neverNanos);
      }
    }
  }

  /**
   * Whether it is proven that, at some moment in that time, no route led to the site or none led
   * from it. A proof stands until a beacon or a report says otherwise.
   */
  boolean wasCut(int site, long afterNanos, long byNanos, long nowNanos) {
    // The others also report the time for which this node's own site was down.
    long fromNanos = later(afterNanos, startedNanos);
    // Only the site can say that the way out is still cut, and a step in delay may hold that up.
    return hadNoRoute(site, self, fromNanos, byNanos, nowNanos)
        || (hears(site, nowNanos) && hadNoRoute(self, site, fromNanos, byNanos, nowNanos));
  }

  /** Goes back in time, to when the route that is least sure was last broken, until all were. */
  private boolean hadNoRoute(int from, int to, long afterNanos, long byNanos, long nowNanos) {
    for (long momentNanos = byNanos; momentNanos - afterNanos >= 0; ) {
      long backNanos = 0;
      for (int via = 0; via < sites.length; via++) {
        long first = firstLeg(from, via, to).unbrokenNanos(momentNanos, nowNanos);
        long last = lastLeg(from, via, to).unbrokenNanos(momentNanos, nowNanos);
        backNanos = Math.max(backNanos, Math.min(first, last));
      }
      if (backNanos == 0 || backNanos == Long.MAX_VALUE) {
        return backNanos == 0;
      }
      momentNanos -= backNanos;
    }
    return false;
  }

  /** Whether beacons are getting to the site and back now. */
  boolean connects(int site, long nowNanos) {
    return carries(site, self, nowNanos) && carries(self, site, nowNanos);
  }

  /** After a cut, old news keeps coming over the longer routes. So a detour must outlast them. */
  private boolean carries(int from, int to, long nowNanos) {
    if (!legs[from][to].isOverdue(nowNanos)) {
      return true;
    }
    long stoppedNanos = legs[from][to].sentNanos;
    long workedNanos = stoppedNanos;
    for (int via = 0; via < sites.length; via++) {
      Leg first = firstLeg(from, via, to);
      Leg last = lastLeg(from, via, to);
      long untilNanos = earlier(first.sentNanos, last.sentNanos);
      if (first.isOverdue(nowNanos) || last.isOverdue(nowNanos)) {
        stoppedNanos = later(stoppedNanos, untilNanos);
      } else {
        workedNanos = later(workedNanos, untilNanos);
      }
    }
    return workedNanos - stoppedNanos > ON_TIME_NANOS;
  }

  /** Whether the site's reports are coming now, by any route. */
  boolean hears(int site, long nowNanos) {
    return nowNanos - sites[site].cameNanos < SILENT_AFTER_NANOS;
  }

  /** Whether the latest news of the site has had to come through a third. */
  boolean hearsOnlyByDetour(int site) {
    for (int via = 0; via < sites.length; via++) {
      long workedNanos =
          earlier(firstLeg(site, via, self).sentNanos, lastLeg(site, via, self).sentNanos);
      if (workedNanos - legs[site][self].sentNanos > SILENT_AFTER_NANOS) {
        return true;
      }
    }
    return false;
  }

  /** The route by way of either end is the direct link, which is then both of its legs. */
  private Leg firstLeg(int from, int via, int to) {
    return legs[from][via == from ? to : via];
  }

  private Leg lastLeg(int from, int via, int to) {
    return legs[via == to ? from : via][to];
  }

  void saw(Beacon beacon, long nowNanos) {
    Site sender = sites[beacon.from()];
    Leg leg = legs[beacon.from()][self];
    long transitNanos = nowNanos - Millis.toNanos(beacon.clockMillis());
    long slowerNanos = transitNanos - sender.transitNanos;
    sender.transitNanos = transitNanos;
    if (Math.abs(slowerNanos) < SAME_CLOCK_NANOS) {
      sender.lagNanos = Math.clamp(sender.lagNanos + slowerNanos, 0, SAME_CLOCK_NANOS);
    }
    long sentNanos = nowNanos - leg.usualNanos - sender.lagNanos;
    if (sentNanos - leg.sentNanos < 0) {
      return; // A later beacon has overtaken it.
    }
    leg.crossed(nowNanos - Millis.toNanos(beacon.doubtMillis()), sender.lagNanos);
    for (Report report : beacon.reports()) {
      if (report.by() != self) {
        take(report, sentNanos, nowNanos);
      }
    }
  }

  /**
   * So the site knows who leads here. The trip also bounds its lag, which would otherwise follow
   * the clocks' drift, and miss a change that came with a change of leader.
   */
  void sawRoundTrip(int site, long tookNanos, long nowNanos) {
    legs[site][self].addressedNanos = nowNanos;
    long addedNanos = Math.max(0, tookNanos - 2 * legs[site][self].usualNanos);
    sites[site].lagNanos = Math.min(sites[site].lagNanos, addedNanos);
  }

  private void take(Report report, long sentNanos, long nowNanos) {
    int by = report.by();
    long madeNanos = sentNanos - Millis.toNanos(report.madeMillis());
    // After a cut, the last reports keep coming in over the longer routes, and are no news.
    if (by >= sites.length
        || madeNanos - sites[by].madeNanos <= (hears(by, nowNanos) ? 0 : ON_TIME_NANOS)) {
      return;
    }
    sites[by].madeNanos = madeNanos;
    sites[by].cameNanos =
        later(sites[by].cameNanos, nowNanos - Millis.toNanos(report.cameMillis()));
    int unnamed = ~0;
    for (Gap gap : report.gaps()) {
      if (gap.site() < sites.length) {
        unnamed &= ~(1 << gap.site());
        long arrivedNanos = madeNanos - Millis.toNanos(gap.silentMillis());
        legs[gap.site()][by].crossed(arrivedNanos, Millis.toNanos(gap.lagMillis()));
        legs[gap.site()][by].addressedNanos = madeNanos + (gap.misaddressed() ? 1 : 0);
      }
    }
    for (int from = 0; from < sites.length; from++) {
      if (Reachability.has(unnamed, from)) {
        legs[from][by].crossed(madeNanos - ON_TIME_NANOS, 0);
      }
    }
  }

  Beacon beaconFor(int receiver, long doubtNanos, long nowNanos) {
    if (nowNanos - spokeNanos >= SILENT_AFTER_NANOS) {
      Arrays.stream(legs).forEach(from -> from[self].addressedNanos = nowNanos + SETTLING_NANOS);
    }
    spokeNanos = nowNanos;
    List<Report> reports = new ArrayList<>(List.of(report(self, nowNanos)));
    int gaps = reports.getFirst().gaps().size();
    for (int by = 0; by < sites.length && gaps + sites.length <= Beacon.MAX_GAPS; by++) {
      if (by != self
          && by != receiver
          && !legs[by][self].isOverdue(nowNanos)
          && legs[by][receiver].isOverdue(nowNanos)) {
        reports.add(report(by, nowNanos));
        gaps += reports.getLast().gaps().size();
      }
    }
    long clockMillis = firstClockMillis + (nowNanos - startedNanos) / Millis.toNanos(1);
    return new Beacon(self, clockMillis, millis(doubtNanos), reports);
  }

  private Report report(int by, long nowNanos) {
    List<Gap> gaps = new ArrayList<>();
    for (int from = 0; from < sites.length; from++) {
      Leg leg = legs[from][by];
      // A node that has just started has missed no site for longer than it has looked.
      long silenceNanos =
          Math.min(
              leg.silenceNanos(nowNanos), by == self ? nowNanos - startedNanos : Long.MAX_VALUE);
      long lagNanos = leg.arrivedNanos - leg.sentNanos - leg.usualNanos;
      if (from != by && silenceNanos + lagNanos > ON_TIME_NANOS) {
        gaps.add(
            new Gap(from, millis(silenceNanos), millis(lagNanos), leg.isMisaddressed(nowNanos)));
      }
    }
    Site site = sites[by];
    return by == self
        ? new Report(by, 0, 0, gaps)
        : new Report(
            by, millis(nowNanos - site.madeNanos), millis(nowNanos - site.cameNanos), gaps);
  }

  /** Most beacons go to the leader, so its successor has seen too few to judge by. */
  void brief(Encoder out, long nowNanos) {
    for (int by = 0; by < sites.length; by++) {
      report(by, nowNanos).encode(out);
    }
  }

  void takeBriefing(Briefing briefing) {
    for (int by = 0; by < sites.length; by++) {
      take(Report.decode(briefing.in()), briefing.latestNanos(), briefing.latestNanos());
    }
  }

  private static int millis(long nanos) {
    return Math.clamp(nanos / Millis.toNanos(1), 0, Beacon.OLDEST_MILLIS);
  }

  private static long earlier(long aNanos, long bNanos) {
    return aNanos - bNanos < 0 ? aNanos : bNanos;
  }
}
