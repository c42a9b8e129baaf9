package dev.escrow.ledger.holder;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Message.Reported;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.HoldingsState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Up to what time each other site's spending would be left out of its write-off here.
 *
 * <p>A {@link Reported} follows the totals of minted IDs in their lane. But a fence counts an own
 * ID as spent only if its charge survives, and charges travel outside the lanes. So a marker counts
 * for a slot only once this site's index has the sender's stream on its disks, as far as it went.
 */
public final class ReportedTimes {
  /** Beyond this many, a marker takes the place of the one before it. */
  private static final int MAX_MARKERS = 8;

  private record Source(int sender, int slot) {}

  private record Marker(long wallMillis, long lastCharge) {}

  private final LedgerContext site;

  /** The oldest is first. */
  private final Map<Source, List<Marker>> markers =
      new TreeMap<>(Comparator.comparingInt(Source::sender).thenComparingInt(Source::slot));

  ReportedTimes(LedgerContext site) {
    this.site = site;
  }

  public void onReported(int from, Reported news) {
    for (int slot = 0; slot < Math.min(site.topology.slots(), news.lastCharges().size()); slot++) {
      if (site.topology.firstReaderOf(slot, from) == 1 << site.self) {
        var source = new Source(from, slot);
        List<Marker> known = markersOf(source);
        if (known.size() == MAX_MARKERS) {
          known.removeLast();
        }
        known.add(new Marker(news.wallMillis(), news.lastCharges().get(slot)));
        while (known.size() > 1 && counts(source, known.get(1))) {
          known.removeFirst();
        }
      }
    }
  }

  private List<Marker> markersOf(Source source) {
    return markers.computeIfAbsent(source, _ -> new ArrayList<>());
  }

  private boolean counts(Source source, Marker marker) {
    return site.comparisons.hasStored(source.slot, source.sender, marker.lastCharge);
  }

  /** The other sites' reports may have been lost with the steward that this site succeeds. */
  void onReconfigured(Topology before) {
    int inherited = site.topology.slotsOf(site.self) & ~before.slotsOf(site.self);
    markers
        .keySet()
        .removeIf(
            source -> {
              int last = before.stewardOfSlot(source.slot);
              return (inherited >> source.slot & 1) != 0
                  && (site.topology.configuration().lost() >> last & 1) != 0
                  && source.sender != last;
            });
  }

  /** By site, the time on its wall clock that holds for all of this site's slots, if one does. */
  public Map<Integer, Long> bySite() {
    Map<Integer, Long> times = new TreeMap<>();
    for (int sender = 0; sender < site.topology.roster().size(); sender++) {
      long millis = millisOf(sender);
      if (millis != 0) {
        times.put(sender, millis);
      }
    }
    return times;
  }

  private long millisOf(int sender) {
    return IntStream.range(0, site.topology.slots())
        .filter(slot -> site.topology.stewardOfSlot(slot) == site.self)
        .mapToLong(slot -> millisOf(new Source(sender, slot)))
        .min()
        .orElse(0);
  }

  private long millisOf(Source source) {
    return markers.getOrDefault(source, List.of()).reversed().stream()
        .filter(marker -> counts(source, marker))
        .mapToLong(Marker::wallMillis)
        .findFirst()
        .orElse(0);
  }

  void save(HoldingsState.Builder state) {
    markers.forEach(
        (source, known) -> {
          for (Marker marker : known) {
            state
                .addReportsBuilder()
                .setSite(source.sender)
                .setSlot(source.slot)
                .setWallMillis(marker.wallMillis)
                .setLastCharge(marker.lastCharge);
          }
        });
  }

  void load(HoldingsState state) {
    for (HoldingsState.LastReport saved : state.getReportsList()) {
      markersOf(new Source(saved.getSite(), saved.getSlot()))
          .add(new Marker(saved.getWallMillis(), saved.getLastCharge()));
    }
  }
}
