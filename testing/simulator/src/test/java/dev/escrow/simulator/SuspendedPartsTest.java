package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.FRA;
import static dev.escrow.simulator.DividedStory.UNITS;
import static dev.escrow.simulator.DividedStory.accountOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.host.NodeId;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A primary's machine stands still with its clocks, and wakes believing that it is still backed,
 * beside its successor. Its sequencer may have slept with it.
 */
@Tag("long")
class SuspendedPartsTest {
  private final DividedStory divided = new DividedStory(5);
  private final Story story = divided.story;

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 5000", "true, 0", "true, 5000"})
  void itContradictsNothingThatItsSuccessorHasSaid(boolean withSequencer, int moreMillis) {
    NodeRef sequencer = divided.sequencer(FRA);
    int part =
        IntStream.range(0, DividedStory.PARTS)
            .filter(each -> !divided.primary(FRA, each).equals(sequencer))
            .findFirst()
            .orElseThrow();
    String account = accountOf(part);
    NodeRef primary = divided.primary(FRA, part);
    NodeRef awake = divided.otherThan(primary, sequencer);
    List<Machine> sleepers =
        (withSequencer ? List.of(primary, sequencer) : List.of(primary))
            .stream().map(node -> story.cluster.node(node).machine()).toList();
    Call refused = Call.redeem(account, story.mintedId("fra"), UNITS + 1);
    Call charged = Call.redeem(account, story.mintedId("fra"), UNITS - 10);
    long suspendedNanos = story.world.nanos();
    sleepers.forEach(Machine::pause);
    Asked stale = story.ask(primary, refused);
    story.pass(2_000);
    assertThat(story.ask(awake, refused).answer()).isEqualTo("insufficient");
    assertThat(story.ask(awake, charged).answer()).isEqualTo("yes");
    Call topUp = Call.purchase(account, story.mintedId("fra"), 2 * UNITS);
    assertThat(story.ask(awake, topUp).answer()).isEqualTo("yes");
    story.pass(moreMillis);

    // What the sleepers have missed does not reach them at first.
    var deaf =
        story
            .world
            .wires()
            .filter((from, to, _, _) -> sleeps(sleepers, to) && !sleeps(sleepers, from));
    long sleptNanos = story.world.nanos() - suspendedNanos;
    for (Machine machine : sleepers) {
      machine.stepClock(-sleptNanos / 1_000_000);
      machine.resumeUnaware(sleptNanos);
    }
    Asked lookup = story.ask(primary, Call.lookup(account, charged.id()));
    Asked retry = story.ask(primary, charged);
    Asked covered = story.ask(primary, Call.redeem(account, story.mintedId("fra"), UNITS + 2));
    Asked beyond = story.ask(primary, Call.redeem(account, story.mintedId("fra"), 2 * UNITS + 11));
    story.pass(100);
    deaf.heal();
    story.pass(3_000);

    assertThat(stale.answer()).isNotEqualTo("yes");
    assertThat(lookup.answer()).isIn("yes", "unavailable");
    assertThat(retry.answer().equals("unavailable") || retry.replayed()).isTrue();
    assertThat(covered.answer()).isIn("yes", "unavailable");
    assertThat(beyond.answer()).isIn("insufficient", "unavailable");
    story.ask(primary, Call.lookup(account, refused.id())).gets("not_found", 500);
    assertThat(story.ask(primary, charged).replayed()).isTrue();
  }

  private static boolean sleeps(List<Machine> sleepers, NodeId node) {
    return sleepers.stream().anyMatch(machine -> machine.id().equals(node));
  }
}
