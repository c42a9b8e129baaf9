package dev.escrow.workload.report;

import dev.escrow.workload.check.Findings;
import dev.escrow.workload.check.Waits;
import java.util.EnumMap;
import java.util.Map;

/**
 * What was measured and found for some accounts. Waits run from the due time.
 *
 * @param localWaits those of the yeses and refusals that were not marked as waiting on the WAN
 * @param wanWaits those of the others
 */
public record Tally(
    Map<Count, Long> counts,
    Waits yesWaits,
    Waits noWaits,
    Waits localWaits,
    Waits wanWaits,
    Findings findings) {
  public long count(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  public Waits waits() {
    return yesWaits.plus(noWaits);
  }

  public Tally plus(Tally other) {
    Map<Count, Long> sums = new EnumMap<>(Count.class);
    for (Count count : Count.values()) {
      sums.put(count, count(count) + other.count(count));
    }
    return new Tally(
        sums,
        yesWaits.plus(other.yesWaits),
        noWaits.plus(other.noWaits),
        localWaits.plus(other.localWaits),
        wanWaits.plus(other.wanWaits),
        findings.plus(other.findings));
  }
}
