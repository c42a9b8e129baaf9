package dev.escrow.node;

import static dev.escrow.node.Reachability.SILENT_AFTER_NANOS;
import static dev.escrow.node.Reachability.has;

import dev.escrow.core.Topology;
import dev.escrow.node.Beacon.Sight;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Works out from beacons which sites the network connects with this one: both ways, directly or
 * through a third. A lost packet stalls a connection, sometimes for seconds, but no later beacon.
 */
final class Lookout {
  /** For ticks, and for round trips that are a little longer than the topology says. */
  private static final long SLACK_NANOS = Millis.toNanos(80);

  private final Topology topology;
  private final int self;
  private final long[] seenNanos;
  private final Sight[] sights;
  private int direct;
  private int anyhow;
  private int connected;

  Lookout(Topology topology, int self, long longAgoNanos) {
    this.topology = topology;
    this.self = self;
    seenNanos = new long[topology.size()];
    sights = new Sight[topology.size()];
    Arrays.fill(seenNanos, longAgoNanos);
    Arrays.fill(sights, Sight.NONE);
  }

  void saw(Beacon beacon, long nowNanos) {
    seenNanos[beacon.from()] = nowNanos;
    if (beacon.sight() != null) {
      sights[beacon.from()] = beacon.sight();
    }
  }

  void update(long nowNanos) {
    direct = where(site -> nowNanos - seenNanos[site] < SILENT_AFTER_NANOS);
    anyhow = direct;
    connected = direct & where(site -> has(sights[site].anyhow(), self));
    for (int site = 0; site < sights.length; site++) {
      for (int third = 0; site != self && !has(direct, site) && third < sights.length; third++) {
        if (has(direct, third) && nowNanos - seenNanos[site] > echoNanos(third, site)) {
          anyhow |= sights[third].direct() & 1 << site;
          connected |= sights[third].seeingYou() & 1 << site;
        }
      }
    }
  }

  boolean connects(int site) {
    return has(connected, site);
  }

  Sight sightFor(int receiver) {
    return new Sight(direct, anyhow, direct & where(site -> has(sights[site].anyhow(), receiver)));
  }

  /** After a site is cut off from all, a third goes on speaking of it for this much longer. */
  private long echoNanos(int third, int site) {
    int detourMillis =
        topology.rttMillis(site, third)
            + topology.rttMillis(third, self)
            - topology.rttMillis(site, self);
    return SILENT_AFTER_NANOS + Millis.toNanos(detourMillis / 2) + SLACK_NANOS;
  }

  private int where(IntPredicate test) {
    int sites = 0;
    for (int site = 0; site < sights.length; site++) {
      sites |= test.test(site) ? 1 << site : 0;
    }
    return sites;
  }
}
