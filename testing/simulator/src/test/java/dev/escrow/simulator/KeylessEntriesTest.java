package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.FRA;
import static dev.escrow.simulator.DividedStory.IAD;
import static dev.escrow.simulator.DividedStory.accountOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.SiteMember;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.Translator;
import dev.escrow.workload.faults.NodeRef;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A large site's entries leave out keys, which each team makes again from the callers' names. */
@Tag("long")
class KeylessEntriesTest {
  private static final int NODES = 21;
  private static final NodeRef CLERK = new NodeRef(FRA, 19);
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final String OTHER_ACCOUNT =
      Stream.iterate("other", name -> name + "s")
          .filter(name -> Parts.of(name, DividedStory.PARTS) == 0)
          .findFirst()
          .orElseThrow();
  private static final String UUID = "123e4567-e89b-12d3-a456-426614174000";

  @Test
  void aSuccessorKnowsEveryFormOfIdThatItsEntriesHadNoKeyFor() {
    var divided = new DividedStory(NODES);
    Story story = divided.story;
    List<String> ids =
        List.of(
            story.mintedId("fra"),
            UUID,
            "job-" + UUID,
            UUID.replace("-", ""),
            "job_01h455vb4pex5vsknk084sn02q",
            "span-0123456789abcdef",
            "a-job-with-a-long-name",
            "x".repeat(128));
    for (String id : ids) {
      assertThat(logsKeyOf(story, CLERK, id)).as(id).isFalse();
    }
    assertThat(logsKeyOf(story, CLERK, "short")).isTrue();
    assertThat(logsKeyOf(story, new NodeRef(IAD, 0), "at-a-small-site-" + UUID)).isTrue();

    story.cutPower(divided.primary(FRA, 0));
    story.pass(3_000);

    for (String id : ids) {
      Story.Asked retry = divided.redeem(CLERK, 0, id, 1);
      retry.gets("yes", 1_000);
      assertThat(retry.replayed()).as(id).isTrue();
    }
  }

  /** A site that is no steward keeps to an older version until it has heard from another. */
  @Test
  void theKeysStayUntilVersion14IsActive() {
    var story =
        new Story(
            world -> world.wires().unplug(node -> node.site() == FRA),
            Node.Settings.DEFAULT,
            Topology.DEFAULT_RETENTION_SECONDS,
            DividedStory.PARTS,
            List.of(1, NODES),
            "iad",
            "fra");
    story.pass(3_000);
    var primary = new NodeRef(FRA, story.cluster.primary(FRA, 0).orElseThrow());

    assertThat(requireNonNull(member(story, primary).node(0)).ledger().activeVersion())
        .isLessThan(ProtocolVersion.FOURTH);
    assertThat(logsKeyOf(story, CLERK, UUID)).isTrue();
  }

  /** Redeems, and tells whether any record in that node's log then has the ID's key. */
  private static boolean logsKeyOf(Story story, NodeRef at, String id) {
    var translator = new Translator(story.file);
    Key key = translator.requestKey(Call.Kind.REDEEM, translator.account(accountOf(0)), id);
    String wanted = asText(new Encoder().word(key.high()).checksum((int) key.low()).take());
    var running = requireNonNull(story.cluster.node(at).running());
    long now = running.loop().nanos();
    Intake intake =
        running
            .member()
            .intake(
                0,
                new Caller() {
                  @Override
                  public void reply(long tag, Reply reply) {}

                  @Override
                  public void flush() {}
                });
    intake.add(Call.redeem(accountOf(0), id, 1), now, now + SECOND_NANOS, 0);
    // A call that is alone in its slice travels as an object, and keeps its keys.
    for (int tag = 1; tag <= 30; tag++) {
      intake.add(Call.redeem(OTHER_ACCOUNT, story.ownId(), 1), now, now + SECOND_NANOS, tag);
    }
    running.loop().execute(intake::submit);
    boolean found = false;
    for (int millis = 0; millis < 300; millis++) {
      story.pass(1);
      byte[] newest = member(story, at).sharedLog().orElseThrow().newestRecord().orElseThrow();
      found |= asText(newest).contains(wanted);
    }
    return found;
  }

  private static SiteMember member(Story story, NodeRef at) {
    return requireNonNull(story.cluster.node(at).running()).member();
  }

  private static String asText(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
