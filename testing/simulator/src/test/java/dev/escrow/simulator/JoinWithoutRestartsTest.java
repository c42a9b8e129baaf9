package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.simulator.Operation.AddSite;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Plays the seeds with operations that add a site, while the other sites' nodes keep running. */
@Tag("long")
class JoinWithoutRestartsTest {
  @Test
  void aSiteJoinsUnderRandomFaultsWithNoWrongAnswer() {
    var seeds = new Seeds(Story.NETWORK, Policies.SHIPPED, false).withOperations();
    List<String> failures =
        LongStream.rangeClosed(1, Integer.getInteger("seeds", 12))
            .parallel()
            .mapToObj(seeds::scenario)
            .filter(scenario -> scenario.operations().stream().anyMatch(AddSite.class::isInstance))
            .map(JoinWithoutRestartsTest::failureWithoutRestarts)
            .flatMap(Optional::stream)
            .toList();

    assertThat(failures).isEmpty();
  }

  private static Optional<String> failureWithoutRestarts(Scenario plan) {
    List<Operation> operations =
        plan.operations().stream()
            .map(each -> each instanceof AddSite join ? new AddSite(join.atS(), false) : each)
            .toList();
    Outcome outcome = new Simulation(plan.withOperations(operations)).run();
    boolean isWrong =
        Seeds.judge(outcome) == Seeds.Verdict.FAILED && !outcome.reason().matches("late \\d+");
    return isWrong
        ? Optional.of("seed " + plan.workload().seed() + ": " + outcome.reason())
        : Optional.empty();
  }
}
