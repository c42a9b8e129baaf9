package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.server.machine.DescriptorBudget.Port;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorBudgetTest {
  @ParameterizedTest
  @CsvSource({"1024, 3", "1024, 120", "4096, 3", "4096, 720", "65536, 720"})
  void fullPortsLeaveTheFilesHalfOfWhatThePeersDoNotNeed(int limit, int peers) {
    var budget = new DescriptorBudget(limit, peers);
    int sockets =
        Arrays.stream(Port.values())
            .mapToInt(port -> budget.connections(port) + budget.inPassing())
            .sum();

    assertThat(limit - sockets).isGreaterThanOrEqualTo((limit - 2 * peers) / 2);
    assertThat(budget.connections(Port.PEER)).isGreaterThan(2 * peers);
  }

  @Test
  void theAdvisedLimitAllowsThePortsTheirMost() {
    assertThat(new DescriptorBudget(65_536, 720).connections(Port.HTTP)).isEqualTo(10_240);
  }

  @Test
  void aLimitThatIsTooLowForTheClusterIsRefusedWithTheRemedy() {
    assertThatThrownBy(() -> new DescriptorBudget(1_024, 720)).hasMessageContaining("ulimit -n");
  }
}
