package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.workload.faults.NodeRef;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** After a fence each lookup asks the duplicate index, and one report holds only 256 answers. */
class ManyLookupsAfterAFenceTest {
  private final Story story = new Story(1, "iad", "ord", "dub");
  private final NodeRef iad = story.leader("iad");
  private final List<String> jobs = Stream.generate(story::ownId).limit(600).toList();

  ManyLookupsAfterAFenceTest() {
    story.buy("iad", story.ownId(), 10_000).gets("yes", 500);
    jobs.forEach(job -> story.redeem("iad", job, 1).gets("yes", 500));
    var _ = story.isolate("dub");
    story.pass(3000);
    story
        .cluster
        .node(iad)
        .machine()
        .execute(() -> story.node(iad).orders().fence("dub", false, _ -> {}));
    story.pass(3000);
  }

  @Test
  void allAreAnsweredAndSoIsARefusalBehindThem() {
    List<Story.Asked> lookups =
        jobs.stream().map(job -> story.ask(iad, Call.lookup(Story.ACCOUNT, job))).toList();
    story.pass(100);

    story.redeem("iad", story.ownId(), 10_000).gets("insufficient", 500);
    lookups.forEach(lookup -> lookup.gets("yes", 500));
  }
}
