package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.FRA;
import static dev.escrow.simulator.DividedStory.PARTS;
import static dev.escrow.simulator.DividedStory.UNITS;
import static dev.escrow.simulator.DividedStory.accountOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.base.Decoder;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.parts.PartNetworks;
import dev.escrow.node.parts.Passing;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 of fra runs only part 1, and takes calls for part 0. */
@Tag("long")
class PassedCallsTest {
  private static final NodeRef PASSER = new NodeRef(FRA, 1);
  private static final String ACCOUNT = accountOf(0);
  private static final Call TOO_MUCH = Call.redeem(ACCOUNT, "job", UNITS + 1);

  private record Sent(NodeId to, byte[] message) {}

  private final DividedStory divided = new DividedStory(12);
  private final Story story = divided.story;

  /** A node keeps in touch with a deputy only while it has calls to pass on. */
  @BeforeEach
  void passACallOn() {
    divided.redeem(PASSER, 0, "first", UNITS + 1).gets("insufficient", 500);
    story.pass(1000);
    divided.redeem(PASSER, 0, "second", 1).gets("yes", 50);
  }

  @Test
  void aNodeSoonLeavesItsDeputyAlone() {
    story.pass(200);
    List<Sent> sent = new ArrayList<>();
    intercept(sent, false);

    story.pass(1000);

    assertThat(sent).isEmpty();
  }

  @Test
  void everyKindOfReplyComesBack() {
    assertThat(divided.member(PASSER).node(0)).isNull();

    divided.redeem(PASSER, 0, "job", 5).gets("yes", 50);
    assertThat(divided.redeem(PASSER, 0, "job", 5).replayed()).isTrue();
    divided.redeem(PASSER, 0, "job", 6).gets("id_reused", 50);
    divided.redeem(PASSER, 0, "big", UNITS).gets("insufficient", 500);
    divided.redeem(PASSER, 0, "", 5).gets("invalid", 5);
    story.ask(PASSER, Call.hold(ACCOUNT, "hold", 5, (1L << 32) + 60)).gets("invalid", 5);
    story.ask(PASSER, Call.hold(ACCOUNT, "hold", 5, 60)).gets("yes", 50);
    assertThat(story.ask(PASSER, Call.balance(ACCOUNT)).complete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersResumeWithinHalfASecondOfTheDeputysDeath(boolean silently) {
    List<Sent> sent = new ArrayList<>();
    Wires.Fault tap = intercept(sent, false);
    story.pass(100);
    tap.heal();
    Asked open = divided.redeem(PASSER, 0, "job", 1);

    story.cluster.stop(new NodeRef(FRA, sent.getLast().to().number()), silently);

    assertThat(divided.longestGapMillis(PASSER, 0, 1500)).isLessThan(500);
    open.gets("unavailable", 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soTheyDoIfItDiesWhileTheNodeLeavesItAlone(boolean silently) {
    List<Sent> sent = new ArrayList<>();
    Wires.Fault tap = intercept(sent, false);
    story.pass(100);
    tap.heal();
    story.pass(1000);

    story.cluster.stop(new NodeRef(FRA, sent.getLast().to().number()), silently);

    assertThat(divided.longestGapMillis(PASSER, 0, 1500)).isLessThan(500);
  }

  @Test
  void aCallThatWasHeldUpOnItsWayIsNotChargedAfterARefusal() {
    List<Sent> held = holdUp(TOO_MUCH, Duration.ofSeconds(10));

    refuseAndTopUp();
    deliver(held);

    story.ask(new NodeRef(FRA, 0), Call.lookup(ACCOUNT, "job")).gets("not_found", 500);
  }

  @Test
  void aCallThatWasHeldUpOnItsWayDoesNotEnterAfterItsDeadline() {
    List<Sent> held = holdUp(Call.redeem(ACCOUNT, "job", 1), Duration.ofMillis(100));

    deliver(held);

    story.ask(new NodeRef(FRA, 0), Call.lookup(ACCOUNT, "job")).gets("not_found", 500);
  }

  @Test
  void aCallThatWasHeldUpOnItsWayCountsIfNothingHasRuledItOut() {
    deliver(holdUp(Call.redeem(ACCOUNT, "job", 1), Duration.ofSeconds(10)));

    story.ask(new NodeRef(FRA, 0), Call.lookup(ACCOUNT, "job")).gets("yes", 500);
  }

  @Test
  void aStampFromBeforeARefusalIsPassedOnAndOneFromAfterItIsNewEnough() {
    SiteMoment before = divided.member(PASSER).moment(0);
    refuseAndTopUp();

    assertThat(story.askWithStamp(PASSER, TOO_MUCH, before).answer()).isNotEqualTo("yes");
    story.pass(1000);
    story.askWithStamp(PASSER, TOO_MUCH, divided.member(PASSER).moment(0)).gets("yes", 500);
  }

  @Test
  void aCallThatAwaitsADecisionOutlastsASilenceUnlessItsCallerHasGone() {
    Wires.Fault cut = story.isolate("iad");
    story.pass(2000);
    Duration patience = Duration.ofSeconds(20);
    Asked waiting =
        story.ask(PASSER, Call.purchase(ACCOUNT, "more", 1).awaitingDecision(), patience);
    Asked gone = story.ask(PASSER, Call.purchase(ACCOUNT, "less", 1).awaitingDecision(), patience);
    story.pass(1000);
    gone.hangUp();
    story.pass(1000);
    assertThat(gone.isAnswered()).isTrue();

    cut.heal();

    assertThat(waiting.answer()).isEqualTo("yes");
  }

  @Test
  void aSiteThatHasStoppedInOnePartTurnsEveryPartsCallsAwayAtOnce() {
    Wires.Fault cut = story.isolate("fra");
    story.pass(3000);
    var steward = divided.member(new NodeRef(DividedStory.IAD, 0));
    steward.loop(2).execute(() -> steward.orders(2).fence("fra", false, _ -> {}));
    story.pass(1000);
    cut.heal();
    story.pass(5000);

    divided.redeem(PASSER, 2, "job", 1).gets("unavailable", 50);
    divided.redeem(PASSER, 0, "job", 1).gets("unavailable", 50);
  }

  private void refuseAndTopUp() {
    NodeRef first = new NodeRef(FRA, 0);
    story.ask(first, TOO_MUCH).gets("insufficient", 500);
    story.ask(first, Call.purchase(ACCOUNT, "top-up", UNITS)).gets("yes", 500);
    story.pass(2000);
  }

  /** Its caller is told {@code unavailable} meanwhile. */
  private List<Sent> holdUp(Call call, Duration timeout) {
    List<Sent> held = new ArrayList<>();
    Wires.Fault jam = intercept(held, true);
    story.ask(PASSER, call, timeout).gets("unavailable", 200);
    jam.heal();
    return held;
  }

  private Wires.Fault intercept(List<Sent> sent, boolean drops) {
    var passer = new NodeId(FRA, PASSER.node());
    return story
        .world
        .wires()
        .filter(
            (from, to, channel, message) ->
                from.equals(passer)
                    && channel == Channel.CALLS
                    && PartNetworks.partOf(message, PARTS) == PARTS
                    && isAboutCalls(message)
                    && sent.add(new Sent(to, message))
                    && drops);
  }

  private static boolean isAboutCalls(byte[] message) {
    Decoder in = new Decoder(Arrays.copyOf(message, message.length - 1));
    return in.count() == 0 && !(Passing.decode(in) instanceof Passing.WantNews);
  }

  private void deliver(List<Sent> held) {
    held.forEach(it -> story.cluster.node(PASSER).machine().send(it.to, Channel.CALLS, it.message));
    story.pass(1000);
  }
}
