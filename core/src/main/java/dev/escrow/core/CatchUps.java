package dev.escrow.core;

import dev.escrow.core.Message.Ping;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Until when a steward knows of every purchase that the other sites have acknowledged. A site may
 * have taken some while out of reach, so it is sent a {@link Ping} when it is back.
 */
final class CatchUps {
  /** A {@code cut_off} may ignore a heal for a round trip and about this long. */
  private static final long PONG_MILLIS = 150;

  private final Site site;

  /** For each site, when its unanswered pings were sent. */
  private final List<ArrayDeque<Long>> pings =
      Stream.generate(ArrayDeque<Long>::new).limit(Topology.MAX_SITES).toList();

  /** For each site, a time before which it acknowledged no purchase that is unknown here. */
  private final long[] knownMillis = new long[Topology.MAX_SITES];

  CatchUps(Site site) {
    this.site = site;
  }

  void ping(int sites) {
    for (int rest = sites; rest != 0; rest &= rest - 1) {
      int other = Integer.numberOfTrailingZeros(rest);
      pings.get(other).add(site.nowMillis);
      site.send(other, new Ping());
    }
  }

  void onPong(int from) {
    if (!pings.get(from).isEmpty()) {
      knownMillis[from] = pings.get(from).remove();
    }
  }

  void giveUpOn(int fenced) {
    pings.get(fenced).clear();
  }

  /** Follows an entry's change of view, and its pongs. */
  void advance() {
    for (int other = 0; other < site.topology.size(); other++) {
      if (site.view.up(other) && pings.get(other).isEmpty()) {
        knownMillis[other] = site.nowMillis;
      }
    }
  }

  /** Whether every purchase that has been acknowledged so far is known. */
  boolean areComplete() {
    return areCompleteFor(~0);
  }

  /** The same, unless one of the other sites is not up. */
  boolean areCompleteFor(int sites) {
    for (ArrayDeque<Long> unanswered : pings) {
      if (!unanswered.isEmpty()) {
        return false;
      }
    }
    return (site.view.notUp() & sites) == 0;
  }

  /** Whether a site that is up is slow to tell of the purchases that it took while out of reach. */
  boolean awaitOverduePurchases() {
    for (int rest = site.upSites(); rest != 0; rest &= rest - 1) {
      int other = Integer.numberOfTrailingZeros(rest);
      Long sentMillis = pings.get(other).peek();
      if (sentMillis != null
          && site.nowMillis - sentMillis
              > site.topology.rttMillis(site.self, other) + PONG_MILLIS) {
        return true;
      }
    }
    return false;
  }

  /** Whether a site in reach has yet to tell of all that it did while it was not. */
  boolean awaitAPong() {
    for (int rest = site.uncutSites() & ~(1 << site.self); rest != 0; rest &= rest - 1) {
      int other = Integer.numberOfTrailingZeros(rest);
      if (!pings.get(other).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Whether every purchase that had been acknowledged by then is known. */
  boolean cover(long millis) {
    for (int other = 0; other < site.topology.size(); other++) {
      if (knownMillis[other] <= millis) {
        return false;
      }
    }
    return true;
  }

  void save(Encoder out) {
    for (int other = 0; other < site.topology.size(); other++) {
      out.count(knownMillis[other]).all(pings.get(other), out::count);
    }
  }

  void load(Decoder in) {
    for (int other = 0; other < site.topology.size(); other++) {
      knownMillis[other] = in.count();
      pings.get(other).addAll(in.all(in::count));
    }
  }
}
