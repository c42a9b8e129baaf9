package dev.escrow.simulator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.workload.check.Cause;
import dev.escrow.workload.check.Findings;
import dev.escrow.workload.report.Report;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How a run ended. */
public sealed interface Outcome {
  boolean passed();

  /** What was wrong, in a line. */
  String reason();

  /** Its late attempts, by cause. */
  Map<Cause, Findings.Cases> late();

  /**
   * It ran to the end of its audit.
   *
   * @param trace equal for two runs only if they did the same things at the same times
   */
  record Finished(Report report, long trace) implements Outcome {
    @Override
    public boolean passed() {
      return report.passed();
    }

    @Override
    public String reason() {
      return brokenChecks()
          .map(counter -> counter.getKey() + " " + counter.getValue())
          .collect(Collectors.joining(", "));
    }

    @Override
    public Map<Cause, Findings.Cases> late() {
      return report.lateByCause();
    }

    boolean wasOnlyLate() {
      return brokenChecks().allMatch(counter -> counter.getKey().equals("late"));
    }

    private Stream<Map.Entry<String, JsonNode>> brokenChecks() {
      return report.tree().path("violations").properties().stream()
          .filter(counter -> counter.getValue().asLong() > 0);
    }
  }

  /**
   * It lost a site, and passed the {@link HistoryAudit}.
   *
   * @param faults what was injected and when, for people
   */
  record Audited(List<String> faults, Map<Cause, Findings.Cases> late, long trace)
      implements Outcome {
    @Override
    public boolean passed() {
      return true;
    }

    @Override
    public String reason() {
      return "";
    }
  }

  /**
   * A node failed or an invariant broke.
   *
   * @param atS from the start of load
   * @param faults what had been injected and when, for people
   */
  record BrokeDown(RuntimeException cause, double atS, List<String> faults) implements Outcome {
    @Override
    public boolean passed() {
      return false;
    }

    @Override
    public String reason() {
      return "at %.3f s, %s".formatted(atS, cause.getMessage());
    }

    @Override
    public Map<Cause, Findings.Cases> late() {
      return Map.of();
    }
  }
}
