package dev.escrow.bench.run;

import dev.escrow.workload.report.Figures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a run cost the whole cluster. Nodes do not know the workload's groups. */
record Costs(Map<String, Double> byMetric) implements Figures {
  static final String CPU_SECONDS = "process_cpu_seconds_total";
  static final String DISK_BYTES = "disk_written_bytes_total";
  static final String WAN_BYTES = "escrow_wan_sent_bytes_total";
  private static final String TRANSFERS = "escrow_transfers_total";
  private static final String MOVED_UNITS = "escrow_moved_units_total";

  /** Reports of the load still cross the network after it has ended, so those count longer. */
  static Costs of(Map<String, Double> duringLoad, Map<String, Double> untilAudit) {
    Map<String, Double> costs = new HashMap<>(untilAudit);
    costs.keySet().retainAll(List.of(CPU_SECONDS, WAN_BYTES, DISK_BYTES, TRANSFERS, MOVED_UNITS));
    costs.computeIfPresent(CPU_SECONDS, (name, _) -> duringLoad.get(name));
    costs.computeIfPresent(DISK_BYTES, (name, _) -> duringLoad.get(name));
    return new Costs(costs);
  }

  @Override
  public boolean marksWanWaits() {
    return true;
  }

  @Override
  public @Nullable Long wanBytes(int group) {
    return count(WAN_BYTES, group);
  }

  @Override
  public @Nullable Long transfers(int group) {
    return count(TRANSFERS, group);
  }

  @Override
  public @Nullable Long unitsMoved(int group) {
    return count(MOVED_UNITS, group);
  }

  @Override
  public @Nullable Double cpuSeconds() {
    return byMetric.get(CPU_SECONDS);
  }

  @Override
  public @Nullable Long diskBytes() {
    return count(DISK_BYTES, OVERALL);
  }

  private @Nullable Long count(String metric, int group) {
    Double count = byMetric.get(metric);
    return group == OVERALL && count != null ? Math.round(count) : null;
  }
}
