package dev.escrow.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PrioritiesTest {
  @Test
  void nodesWithProcessorsOfTheirOwnAreLeftAlone() {
    assertThat(new Priorities(/* crowded= */ false).prefix(/* restarted= */ true)).isEmpty();
  }

  @Test
  @Timeout(120)
  void aRestartedNodeIsLastUntilItIsReady() throws Exception {
    var priorities = new Priorities(/* crowded= */ true);
    List<String> command = new ArrayList<>(priorities.prefix(/* restarted= */ true));
    assumeTrue(command.contains("chrt"), "this user cannot raise a priority");
    command.addAll(List.of("sh", "-c", "echo started; exec cat"));
    Process node = new ProcessBuilder(command).start();
    try {
      assertThat(node.inputReader().readLine()).isEqualTo("started");
      String isLast = "chrt --pid " + node.pid() + " | grep -q SCHED_IDLE";
      assertThat(Shell.succeeds(isLast)).isTrue();
      priorities.promoteOnceReady(node, () -> true);
      while (Shell.succeeds(isLast)) {
        Thread.sleep(10);
      }
      assertThat(node.isAlive()).isTrue();
    } finally {
      node.destroyForcibly();
    }
  }
}
