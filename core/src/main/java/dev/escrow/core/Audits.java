package dev.escrow.core;

import dev.escrow.core.Message.Audit;
import dev.escrow.core.Message.Audited;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * Until when a steward knows of every own ID that the members have charged to one account. A pool
 * that holds all that remains shows that too, but only in a book that is known to be complete.
 */
final class Audits {
  /** Every charge before this time is known, if one of {@link #knownSites} made it. */
  private long knownMillis;

  private int knownSites;

  // The audit that is under way, if it has any sites.
  private long begunMillis;
  private int sites;

  /** For each site that has replied, where the account's IDs ended in its bulk lane. */
  private final Map<Integer, Long> bulkEnds = new TreeMap<>();

  /** Whether every charge that had been made by then is known. If not, it begins to find out. */
  boolean cover(long millis, Key account, Site site) {
    int others = site.topology.roster().members() & ~(1 << site.self);
    if (sites == others && haveArrived(site.streams)) {
      knownMillis = begunMillis;
      knownSites = sites;
      sites = 0;
    }
    if (knownSites == others && millis < knownMillis) {
      return true;
    }
    if (sites != others && millis < site.nowMillis) {
      begunMillis = site.nowMillis;
      sites = others;
      bulkEnds.clear();
      site.sendToAll(others, new Audit(account, begunMillis));
    }
    return false;
  }

  private boolean haveArrived(Streams streams) {
    return bulkEnds.size() == Integer.bitCount(sites)
        && bulkEnds.entrySet().stream()
            .allMatch(end -> streams.cursor(end.getKey(), Lane.BULK) >= end.getValue());
  }

  void onAudited(int from, Audited reply) {
    if (reply.millis() == begunMillis && (sites >> from & 1) != 0) {
      bulkEnds.put(from, reply.bulkEnd());
    }
  }

  void save(Encoder out) {
    out.count(knownMillis).count(knownSites).count(begunMillis).count(sites);
    out.all(bulkEnds.entrySet(), end -> out.count(end.getKey()).count(end.getValue()));
  }

  void load(Decoder in) {
    knownMillis = in.count();
    knownSites = (int) in.count();
    begunMillis = in.count();
    sites = (int) in.count();
    in.repeat(() -> bulkEnds.put(in.below(Topology.MAX_SITES), in.count()));
  }
}
