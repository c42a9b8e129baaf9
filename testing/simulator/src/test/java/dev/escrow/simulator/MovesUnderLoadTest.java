package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Topology;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A move is no fault, so callers must get their verdicts in time throughout. */
class MovesUnderLoadTest {
  private static final List<String> SITES = List.of("iad", "ord", "sjc", "fra");

  private final Story story = new Story(3, SITES.toArray(String[]::new));
  private final List<Reply> replies = new ArrayList<>();

  @Test
  void aRequestThatWaitsForTheOldStewardGetsItsVerdictFromTheNewOne() {
    story.world.schedule(300_000_000, () -> orderMoveTo("ord"));

    askForTooMuch(100).forEach(call -> call.gets("insufficient", 500));
    assertThat(steward()).isEqualTo("ord");
  }

  @Test
  void aSiteThatHadNoneOfTheIdsFetchesThemBeforeItBecomesTheSteward() {
    List<String> charged = chargeManyIds();
    orderMoveTo("fra");
    story.world.schedule(2_000_000_000L, () -> orderMoveTo("fra"));

    askForTooMuch(500).forEach(call -> call.gets("insufficient", 500));
    assertThat(steward()).isEqualTo("fra");
    assertThat(replies.getLast()).isInstanceOf(Reply.Yes.class);
    assertThat(story.redeem("fra", charged.getFirst(), 1).replayed()).isTrue();
  }

  @Test
  void anOrderThatHasRunOutOfTimeMovesNothingLater() {
    chargeManyIds();
    story.delayOneWay("sjc", "fra", 700);
    story.delayOneWay("fra", "sjc", 700);
    story.delayOneWay("iad", "fra", 700);
    story.pass(3000);
    orderMoveTo("fra");
    story.pass(8000);

    assertThat(replies).singleElement().asString().contains("still fetching request IDs");
    assertThat(steward()).isEqualTo("iad");
    orderMoveTo("fra");
    story.pass(100);
    assertThat(steward()).isEqualTo("fra");
  }

  private List<String> chargeManyIds() {
    int count = 8000;
    story.buy("sjc", story.mintedId("sjc"), count).gets("yes", 500);
    List<String> ids = new ArrayList<>();
    List<Story.Asked> calls = new ArrayList<>();
    while (ids.size() < count) {
      ids.add(story.ownId());
      calls.add(story.ask(story.leader("sjc"), Call.redeem(ACCOUNT, ids.getLast(), 1)));
      if (ids.size() % 50 == 0) story.pass(10);
    }
    calls.forEach(call -> call.gets("yes", 1000));
    story.pass(1000);
    return ids;
  }

  private List<Story.Asked> askForTooMuch(int times) {
    List<Story.Asked> calls = new ArrayList<>();
    while (calls.size() < times) {
      calls.add(story.ask(story.leader("ord"), Call.redeem(ACCOUNT, story.ownId(), 1)));
      story.pass(10);
    }
    return calls;
  }

  private void orderMoveTo(String site) {
    NodeRef at = story.leader("iad");
    story
        .cluster
        .node(at)
        .machine()
        .execute(() -> story.node(at).orders().moveTo(site, replies::add));
  }

  private String steward() {
    Topology topology = story.ledger("iad").topology();
    return topology.sites().get(topology.stewardOfSlot(0));
  }
}
