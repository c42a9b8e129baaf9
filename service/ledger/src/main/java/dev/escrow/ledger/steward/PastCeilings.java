package dev.escrow.ledger.steward;

import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.PastCeilingProto;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The lowest that an account's ceiling has been since each of its waiting claims came. A refusal is
 * right if the balance was too small at any moment of the call. Without this, every top-up during a
 * barrier would make the claims that it cannot pay wait until it had been spent.
 *
 * <p>Moments are counted by {@link Claim#arrival}. This is the usual monotonic queue for a sliding
 * minimum, kept for each asker's site.
 */
final class PastCeilings {
  /** By site, and then by the number of claims that had come. Later ceilings are higher. */
  private final Map<Integer, NavigableMap<Long, Long>> bySite = new TreeMap<>();

  /**
   * @param oldest the arrival of the oldest claim that still waits
   */
  void note(int site, long ceiling, long arrivals, long oldest) {
    NavigableMap<Long, Long> ceilings = of(site);
    while (!ceilings.isEmpty() && ceilings.firstKey() <= oldest) {
      ceilings.pollFirstEntry();
    }
    while (!ceilings.isEmpty() && ceilings.lastEntry().getValue() >= ceiling) {
      ceilings.pollLastEntry();
    }
    ceilings.putIfAbsent(arrivals, ceiling);
  }

  long lowestSince(long arrival, int site) {
    Map.Entry<Long, Long> lowest = of(site).higherEntry(arrival);
    return lowest == null ? Units.PLENTY : lowest.getValue();
  }

  private NavigableMap<Long, Long> of(int site) {
    return bySite.computeIfAbsent(site, _ -> new TreeMap<>());
  }

  /** Adds units to the site's ceilings from that moment on. They stay in order. */
  void raiseFrom(long arrivals, int site, long units) {
    of(site).tailMap(arrivals, true).replaceAll((_, ceiling) -> Units.addWants(ceiling, units));
  }

  void clear() {
    bySite.clear();
  }

  List<PastCeilingProto> toProto() {
    List<PastCeilingProto> saved = new ArrayList<>();
    for (var ofSite : bySite.entrySet()) {
      var each = PastCeilingProto.newBuilder().setSite(ofSite.getKey());
      ofSite
          .getValue()
          .forEach((at, ceiling) -> saved.add(each.setArrivals(at).setCeiling(ceiling).build()));
    }
    return saved;
  }

  void load(List<PastCeilingProto> saved) {
    saved.forEach(each -> of(each.getSite()).put(each.getArrivals(), each.getCeiling()));
  }
}
