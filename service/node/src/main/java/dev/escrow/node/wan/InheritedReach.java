package dev.escrow.node.wan;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.wire.HandoverState;
import java.util.Map;
import java.util.TreeMap;

/**
 * When a part's earlier primaries last reached each site. Only one that has reached a site can
 * vouch for it, and parts are handed over often, so each passes that on in its briefing.
 *
 * <p>Unlike the briefing's other times, these err on the early side, by both clocks. One that
 * seemed later than it was could vouch for old images.
 */
final class InheritedReach {
  private final Map<Integer, Long> reachedNanos = new TreeMap<>();

  /** One bit for each site. */
  int after(long nanos) {
    int sites = 0;
    for (var site : reachedNanos.entrySet()) {
      sites |= site.getValue() - nanos > 0 ? 1 << site.getKey() : 0;
    }
    return sites;
  }

  /** This machine may have been suspended with its clock. */
  void forget() {
    reachedNanos.clear();
  }

  void add(int site, long nanos) {
    reachedNanos.merge(site, nanos, Reachability::later);
  }

  void brief(Encoder out, long nowNanos, long wallMillis) {
    out.word(wallMillis);
    out.all(
        reachedNanos.entrySet(),
        site -> out.count(site.getKey()).signed(site.getValue() - nowNanos));
  }

  void takeBriefing(HandoverState state, long nowNanos, long wallMillis) {
    Decoder in = state.in();
    long writtenNanos =
        Reachability.earlier(
            state.earliestNanos(), nowNanos - Millis.toNanos(wallMillis - in.word()));
    in.repeat(() -> add(in.below(Integer.SIZE), writtenNanos + in.signed()));
  }
}
