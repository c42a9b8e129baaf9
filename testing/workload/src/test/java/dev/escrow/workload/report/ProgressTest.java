package dev.escrow.workload.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.workload.check.Check;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressTest {
  @Test
  void aLineAddsUpItsShardsViolationsByKind() {
    Progress both =
        shardWith(Map.of(Check.LATE, 1_000L, Check.UNSETTLED, 2L))
            .plus(shardWith(Map.of(Check.LATE, 5L, Check.LOST, 1L)));

    assertThat(both.line(Progress.START))
        .endsWith("violations 1,008 (lost 1, late 1,005, unsettled 2)");
  }

  @Test
  void aCleanRunNamesNoKind() {
    assertThat(shardWith(Map.of()).line(Progress.START)).endsWith("violations 0");
  }

  private static Progress shardWith(Map<Check, Long> violations) {
    return new Progress(Progress.Stage.LOAD, 1, 1, 1, 1, 0, 0, 0, 0, violations);
  }
}
