package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.base.Invariants;
import dev.escrow.bugs.KnownBug;
import dev.escrow.client.core.Retrier;
import dev.escrow.node.request.Intake;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Machine;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After a refusal or a lookup's "not found", no attempt that was told "unavailable", timed out or
 * lost its connection before that call was sent is charged. Attempts that their callers still wait
 * for are not harmed by this.
 */
class FinalRefusalsTest {
  private static final List<String> SITES = List.of("iad", "ord", "sin");

  /** What is left of the time that a door holds a refusal, once it has dated the retry early. */
  private static final int HELD_MILLIS = 10;

  @Test
  void aForwardThatACutHeldBackIsNotChargedAfterItsRetryWasCutOff() {
    var story = new Story(3, "iad", "sin", "pnq");
    story.buy("iad", story.ownId(), 1000).answer();
    story.pass(1000);
    String id = story.mintedId("sin");
    Wires.Fault cut = story.isolate("iad");
    story.redeem("iad", id, 900).gets("unavailable", 300);
    story.pass(800);
    story.redeem("sin", id, 900).gets("cut_off", 200);
    story.buy("sin", story.mintedId("sin"), 1000).gets("yes", 200);
    cut.heal();
    story.pass(3000);

    lookUp(story, "sin", id).gets("not_found", 500);
    story.redeem("iad", id, 900).onAStream().gets("yes", 750);
  }

  @Test
  void aSlowForwardIsNotChargedAfterALookupFoundNothing() {
    var story = new Story(3, "iad", "sin");
    story.buy("sin", story.mintedId("sin"), 1000).answer();
    String id = story.mintedId("sin");
    story.delayOneWay("iad", "sin", 550);
    story.redeem("iad", id, 1).gets("unavailable", 500);
    lookUp(story, "sin", id).gets("not_found", 50);
    story.pass(3000);

    lookUp(story, "sin", id).gets("not_found", 50);
  }

  @Test
  void aFollowersSlowForwardIsNotChargedAfterItsRetryWasCutOff() {
    var story = new Story(3, "iad", "sin", "ord");
    story.isolate("sin");
    story.pass(2000);
    NodeRef follower = story.follower("iad", 1);
    story.ask(follower, Call.localBalance(ACCOUNT)).answer();
    story.delayFrom(follower, 600);
    String id = story.ownId();
    story.ask(follower, Call.redeem(ACCOUNT, id, 10)).gets("unavailable", 200);
    story.redeem("iad", id, 10).gets("cut_off", 200);
    story.buy("iad", story.ownId(), 10).gets("yes", 200);
    story.pass(3000);

    Asked retry = story.redeem("iad", id, 10);
    retry.gets("yes", 200);
    assertThat(retry.replayed()).isFalse();
  }

  @Test
  void anOwnIdThatWaitsAtAnotherSitesFollowerIsNotChargedAfterTheStewardFoundNothing() {
    var story = new Story(3, "iad", "ord");
    story.buy("iad", story.ownId(), 1000).answer();
    NodeRef follower = story.follower("ord", 1);
    story.ask(follower, Call.localBalance(ACCOUNT)).answer();
    String id = story.ownId();
    Wires.Fault slow = story.delayFrom(follower, 1800);
    Asked first = story.ask(follower, Call.redeem(ACCOUNT, id, 1));
    story.pass(5);
    slow.heal();
    story.cutPower(follower); // To its caller, a broken connection means "unavailable".
    assertThat(first.isAnswered()).isFalse();
    lookUp(story, "iad", id).gets("not_found", 500);
    story.pass(3000);

    lookUp(story, "iad", id).gets("not_found", 500);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 300, 5000})
  void anAttemptThatWaitedAtAPausedNodeIsNotChargedAfterARefusal(int pauseMillis) {
    var story = new Story(3, "iad");
    NodeRef sleeper = story.follower("iad", 1);
    story.cluster.setPaused(sleeper, true);
    String id = story.ownId();
    story.ask(sleeper, Call.redeem(ACCOUNT, id, 10), Duration.ofSeconds(10)).hangUp();
    story.redeem("iad", id, 10).gets("insufficient", 50);
    story.buy("iad", story.ownId(), 10).gets("yes", 50);
    story.pass(pauseMillis);
    story.cluster.setPaused(sleeper, false);
    story.pass(3000);

    lookUp(story, "iad", id).gets("not_found", 50);
  }

  @Test
  void anAttemptThatWaitedAtASuspendedMachineIsNotChargedAfterARefusal() {
    var story = new Story(3, "iad");
    NodeRef sleeper = story.follower("iad", 1);
    Machine machine = story.cluster.site(sleeper.site()).get(sleeper.node()).machine();
    long suspendedNanos = story.world.nanos();
    machine.pause();
    String id = story.ownId();
    story.ask(sleeper, Call.redeem(ACCOUNT, id, 10)).hangUp();
    story.pass(1000);
    story.redeem("iad", id, 10).answer();
    story.buy("iad", story.ownId(), 10).answer();
    machine.resumeUnaware(story.world.nanos() - suspendedNanos);
    story.pass(3000);

    assertThat(lookUp(story, "iad", id).answer()).isEqualTo("not_found");
  }

  /** Both clocks stand still, and the caller's hang-up is lost while they do. */
  @ParameterizedTest
  @CsvSource({"0, 1000", "1, 300", "1, 1000", "1, 20000", "0, 20000"})
  void aSuspendedAttemptIsNotChargedThoughItsMachineLedOrNeverLearnsThatItsCallerHasGone(
      int nthFromLeader, int millis) {
    var story = new Story(3, "iad");
    String id = story.ownId();
    Runnable wake = suspendWithACall(story, story.follower("iad", nthFromLeader), id);
    story.pass(millis);
    NodeRef other = awakeNode(story);
    story.ask(other, Call.redeem(ACCOUNT, id, 10)).gets("insufficient", 2000);
    story.ask(other, Call.purchase(ACCOUNT, story.ownId(), 10)).gets("yes", 500);
    wake.run();
    story.pass(3000);

    assertThat(lookUp(story, "iad", id).answer()).isEqualTo("not_found");
  }

  @Test
  void aSuspendedAttemptIsNotChargedThoughItsMachineLeadsOnAndAnotherSiteDecides() {
    assertThat(afterASuspensionAtAnotherSite(_ -> {})).isEqualTo("not_found");
  }

  @Test
  void aSuspendedAttemptIsNotChargedThoughTheDecidingSiteHasChangedItsLeader() {
    assertThat(afterASuspensionAtAnotherSite(story -> story.cutPower(story.leader("iad"))))
        .isEqualTo("not_found");
  }

  @ParameterizedTest
  @CsvSource({"iad, 10", "iad, 25", "iad, 40", "ord, 30", "ord, 45"})
  void aRefusedAttemptIsNotChargedAfterASuspensionThatIsTooShortToSee(String home, int millis) {
    var story = new Story(3, "iad", "ord");
    story.buy(home, story.mintedId(home), 1000).answer();
    story.pass(1000);
    for (int round = 0; round < 10; round++) {
      String id = story.mintedId(home);
      NodeRef sleeper = story.follower("iad", 1);
      Runnable wake = suspend(story, sleeper);
      story.ask(sleeper, Call.redeem(ACCOUNT, id, 10)).hangUp();
      Asked lookup = lookUp(story, home, id);
      story.pass(millis);
      wake.run();
      story.pass(1507);

      assertThat(lookup.answer()).isEqualTo("not_found");
      assertThat(lookUp(story, home, id).answer()).isEqualTo("not_found");
    }
  }

  /** Its followers' dates run on while its clock stands still, and so seem too new to it. */
  @Test
  void aRefusedAttemptIsNotChargedThoughItsLeaderWasSuspendedWhileItWasOnItsWay() {
    var story = new Story(3, "iad");
    story.buy("iad", story.ownId(), 1000).answer();
    NodeRef follower = story.follower("iad", 1);
    NodeRef leader = story.leader("iad");
    story.ask(follower, Call.localBalance(ACCOUNT)).answer();
    Runnable wake = suspend(story, leader);
    story.pass(60);
    story.delayFrom(follower, 40);
    String id = story.ownId();
    story.ask(follower, Call.redeem(ACCOUNT, id, 10)).hangUp();
    story.pass(5);
    wake.run();
    story.ask(leader, Call.lookup(ACCOUNT, id)).gets("not_found", 30);
    story.pass(3000);

    assertThat(lookUp(story, "iad", id).answer()).isEqualTo("not_found");
  }

  @ParameterizedTest
  @ValueSource(ints = {110, 200})
  void aFarAttemptIsNotChargedThoughItsLeaderWasSuspendedWhileItWasOnItsWay(int callMillis) {
    var story = new Story(3, "iad", "ord");
    story.buy("ord", story.mintedId("ord"), 1000).answer();
    NodeRef follower = story.follower("iad", 1);
    NodeRef leader = story.leader("iad");
    story.ask(follower, Call.localBalance(ACCOUNT)).answer();
    story.world.schedule(130_000_000, suspend(story, leader));
    story.pass(callMillis - 20);
    story.ask(follower, Call.localBalance(ACCOUNT));
    story.pass(20);
    Wires.Fault slow = story.delayFrom(follower, 150);
    String id = story.mintedId("ord");
    story.ask(follower, Call.redeem(ACCOUNT, id, 10)).hangUp();
    lookUp(story, "ord", id).gets("not_found", 30);
    story.pass(100);
    slow.heal();
    story.pass(3000);

    assertThat(story.leader("iad")).isEqualTo(leader);
    assertThat(lookUp(story, "ord", id).answer()).isEqualTo("not_found");
  }

  @Test
  void aSuspendedFollowersAttemptIsNotChargedThoughItsIdleSiteHandsOver() {
    var story = new Story(5, "iad", "ord");
    story.buy("ord", story.mintedId("ord"), 1000).answer();
    story.pass(20_000);
    String id = story.mintedId("ord");
    NodeRef sleeper = story.follower("iad", 2);
    Runnable wake = suspend(story, sleeper);
    story.ask(sleeper, Call.redeem(ACCOUNT, id, 10)).hangUp();
    lookUp(story, "ord", id).gets("not_found", 30);
    story.pass(500);
    story.passTheLead(story.leader("iad"));
    story.pass(500);
    wake.run();
    story.pass(3000);

    assertThat(lookUp(story, "ord", id).answer()).isEqualTo("not_found");
  }

  /**
   * The library's estimate of a clock that stands still runs on, and TCP resends the call later.
   */
  @ParameterizedTest
  @CsvSource({"iad, 1", "iad, 0", "ord, 1", "ord, 0"})
  void aSuspendedAttemptIsNotChargedThoughItIsDatedAfterItsNodeWakes(
      String home, int nthFromLeader) {
    var story = new Story(3, "iad", "ord");
    story.buy(home, story.mintedId(home), 1000).answer();
    story.pass(1000);
    String id = story.mintedId(home);
    NodeRef sleeper = story.follower("iad", nthFromLeader);
    Consumer<Asked> arrive = datedAhead(story, sleeper, id);
    Runnable wake = suspend(story, sleeper);
    story.pass(1500);
    story
        .ask(home.equals("ord") ? story.leader(home) : awakeNode(story), Call.lookup(ACCOUNT, id))
        .gets("not_found", 500);
    wake.run();
    var _ = story.everyMilli(250, _ -> story.ask(sleeper, Call.localBalance(ACCOUNT)));
    Asked gone = story.new Asked();
    gone.hangUp();
    arrive.accept(gone);
    story.pass(3000);

    assertThat(lookUp(story, home, id).answer()).isEqualTo("not_found");
  }

  @Test
  @ExpectedToFail(
      value = "a deadline is on the clock that stood still: see journal/bug-suspended-machines.md",
      withExceptions = KnownBug.class)
  void anAttemptDoesNotEnterAfterADeadlineThatPassedInASuspension() {
    var story = new Story(1, "iad");

    assertThat(KnownBug.showsAs("yes", afterADeadlineInASuspension(story, story.leader("iad"), 0)))
        .isEqualTo("not_found");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 300})
  void anAttemptDoesNotEnterAfterADeadlineThatPassedWhileAFollowerWasSuspended(
      int millisAfterWaking) {
    var story = new Story(3, "iad");
    NodeRef sleeper = story.follower("iad", 1);

    assertThat(afterADeadlineInASuspension(story, sleeper, millisAfterWaking))
        .isEqualTo("not_found");
    Asked fresh = story.new Asked();
    datedAhead(story, sleeper, story.ownId()).accept(fresh);
    fresh.gets("yes", 50);
  }

  private static String afterADeadlineInASuspension(
      Story story, NodeRef sleeper, int millisAfterWaking) {
    story.buy("iad", story.ownId(), 1000).answer();
    String id = story.ownId();
    Consumer<Asked> arrive = datedAhead(story, sleeper, id);
    Runnable wake = suspend(story, sleeper);
    story.pass(1500);
    wake.run();
    story.pass(millisAfterWaking);
    Asked gone = story.new Asked();
    gone.hangUp();
    arrive.accept(gone);
    story.pass(1000);
    return lookUp(story, "iad", id).answer();
  }

  /** Returns what delivers a redemption that is dated 190 ms from now, with a timeout of 500 ms. */
  private static Consumer<Asked> datedAhead(Story story, NodeRef node, String id) {
    var running = requireNonNull(story.cluster.node(node).running());
    long dateNanos = running.loop().nanos() + 190_000_000;
    return caller -> {
      Intake intake = running.node().intake(caller);
      intake.addDated(Call.redeem(ACCOUNT, id, 10), dateNanos, dateNanos + 500_000_000, 0);
      running.loop().execute(intake::submit);
    };
  }

  @Test
  void anAttemptDoesNotEnterAfterItsDeadlineThoughASuspendedSiteWakesWithoutItsLeader() {
    var story = new Story(3, "iad", "fra", "ord");
    String id = story.mintedId("iad");
    NodeRef holder = story.follower("fra", 1);
    NodeRef leader = story.leader("fra");
    List<Runnable> wakes =
        List.of(suspend(story, holder), suspend(story, story.follower("fra", 2)));
    story.cutPower(leader);
    story.ask(holder, Call.redeem(ACCOUNT, id, 10), Duration.ofSeconds(10)).hangUp();
    story.pass(3000);
    story.redeem("iad", id, 10).gets("cut_off", 200);
    story.buy("iad", story.mintedId("iad"), 10).gets("yes", 200);
    story.pass(1000);
    wakes.forEach(Runnable::run);
    story.pass(5000);

    assertThat(lookUp(story, "iad", id).answer()).isEqualTo("not_found");
  }

  /** Its caller has gone, but the proxy keeps the connection open, and answers every probe. */
  @ParameterizedTest
  @CsvSource({"iad, 550", "iad, 1500", "ord, 600"})
  void aProxiedAttemptThatANodeHeldUntilItsVerdictWasOverdueIsNotCharged(String home, int millis) {
    var story = new Story(3, "iad", "ord");
    story.buy(home, story.mintedId(home), 1000).answer();
    NodeRef sleeper = story.follower("iad", 1);
    story.cluster.setPaused(sleeper, true);
    String id = story.mintedId(home);
    Asked held = story.ask(sleeper, Call.redeem(ACCOUNT, id, 10));
    story.pass(millis);
    lookUp(story, home, id).gets("not_found", 50);
    story.cluster.setPaused(sleeper, false);
    story.pass(3000);

    assertThat(held.answer()).isEqualTo("unavailable");
    assertThat(lookUp(story, home, id).answer()).isEqualTo("not_found");
    story.ask(sleeper, Call.redeem(ACCOUNT, id, 10)).onAStream().gets("yes", 100);
  }

  @Test
  void aFarCallAtAQuietSitesSuspendedFollowerIsNotChargedAfterARefusal() {
    var story = new Story(3, "iad", "ord");
    story.buy("ord", story.mintedId("ord"), 1000).answer();
    story.pass(200_000);
    NodeRef sleeper = story.follower("iad", 1);
    story.ask(sleeper, Call.redeem(ACCOUNT, story.mintedId("ord"), 1)).answer();
    story.pass(300);
    String id = story.mintedId("ord");
    Runnable wake = suspend(story, sleeper);
    story.ask(sleeper, Call.redeem(ACCOUNT, id, 10)).hangUp();
    lookUp(story, "ord", id).answer();
    story.pass(200);
    wake.run();
    story.pass(3000);

    assertThat(lookUp(story, "ord", id).answer()).isEqualTo("not_found");
  }

  @ParameterizedTest
  @ValueSource(strings = {"iad", "ord"})
  void anOverdueProxiedCallAtAQuietSitesSuspendedFollowerIsNotCharged(String home) {
    var story = new Story(3, "iad", "ord");
    story.buy(home, story.mintedId(home), 1000).answer();
    story.pass(600_000);
    NodeRef sleeper = story.follower("iad", 1);
    String id = story.mintedId(home);
    Runnable wake = suspend(story, sleeper);
    Asked held = story.ask(sleeper, Call.redeem(ACCOUNT, id, 10));
    story.pass(600);
    lookUp(story, home, id).gets("not_found", 30);
    wake.run();
    story.pass(3000);

    assertThat(held.answer()).isEqualTo("unavailable");
    assertThat(lookUp(story, home, id).answer()).isEqualTo("not_found");
  }

  /** The site has no majority until that follower wakes, so its ledger's clock loses that time. */
  @Test
  void aSuspendedFollowersCallIsNotChargedThoughItsLeaderDiesDuringTheSuspension() {
    var story = new Story(3, "iad");
    story.buy("iad", story.ownId(), 1000).answer();
    story.pass(1000);
    String id = story.mintedId("iad");
    Runnable wake = suspendWithACall(story, story.follower("iad", 1), id);
    story.pass(50);
    Invariants.check(lookUp(story, "iad", id).answer().equals("not_found"), "it is overtaken");
    story.cutPower(story.leader("iad"));
    story.pass(5000);
    wake.run();
    story.pass(3000);
    String found = lookUp(story, "iad", id).answer();

    Invariants.check(List.of("yes", "not_found").contains(found), "the site serves again");
    assertThat(found).isEqualTo("not_found");
  }

  /** The old leader's last entry moves the ledger's clock on by all the time that it was idle. */
  @Test
  void aHandOverAtAnIdleSiteIsNotTakenForASuspension() {
    var story = new Story(3, "iad", "sin");
    story.buy("sin", story.mintedId("sin"), 1000).answer();
    for (int nth = 1; nth <= 2; nth++) {
      story.pass(15_000);
      String id = story.mintedId("sin");
      Asked waiting =
          story.ask(story.follower("iad", nth), Call.redeem(ACCOUNT, id, 10)).onAStream();
      story.pass(5);
      lookUp(story, "sin", id);
      story.ask(story.leader("iad"), Call.lookup(ACCOUNT, story.mintedId("iad"))).answer();
      story.passTheLead(story.leader("iad"));

      waiting.gets("yes", 500 + 236);
    }
  }

  @Test
  void aProxiedAttemptWhoseWaitEndedInASuspensionIsNotCharged() {
    var story = new Story(3, "iad");
    story.buy("iad", story.ownId(), 1000).answer();
    NodeRef sleeper = story.follower("iad", 1);
    String id = story.mintedId("iad");
    Runnable wake = suspend(story, sleeper);
    story.ask(sleeper, Call.redeem(ACCOUNT, id, 10).awaitingDecision(), Duration.ofSeconds(1));
    story.pass(2350);
    lookUp(story, "iad", id).answer();
    story.pass(150);
    wake.run();
    story.pass(3000);

    assertThat(lookUp(story, "iad", id).answer()).isEqualTo("not_found");
  }

  /** A door counts a wait from when it reads the call, and says how early that can have come. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aPlainWaitThatLayUnreadDuringALookupIsNotCharged(int waitSeconds) {
    var story = new Story(3, "iad");
    story.buy("iad", story.ownId(), 1000).answer();
    NodeRef sleeper = story.follower("iad", 1);
    var running = requireNonNull(story.cluster.node(sleeper).running());
    String id = story.mintedId("iad");
    long cameNanos = running.loop().nanos();
    story.cluster.setPaused(sleeper, true);
    story.pass(2350);
    lookUp(story, "iad", id).gets("not_found", 50);
    story.cluster.setPaused(sleeper, false);
    Intake intake = running.node().intake(story.new Asked());
    long deadlineNanos = running.loop().nanos() + Duration.ofSeconds(waitSeconds).toNanos();
    intake.add(Call.redeem(ACCOUNT, id, 10).awaitingDecision(), cameNanos, deadlineNanos, 0);
    running.loop().execute(intake::submit);
    story.pass(3000);

    assertThat(lookUp(story, "iad", id).answer()).isEqualTo("not_found");
  }

  @Test
  void anOverdueLocalAttemptIsNotChargedWhileALinkBetweenOtherSitesIsSlow() {
    assertThat(afterAPauseBesideASlowLink("iad")).isEqualTo("not_found");
  }

  @Test
  void anOverdueFarAttemptThatDoesNotCrossASlowLinkIsNotCharged() {
    assertThat(afterAPauseBesideASlowLink("ord")).isEqualTo("not_found");
  }

  @Test
  void anAttemptThatIsOverdueAsItAsksForOtherSitesUnitsIsNotCharged() {
    assertThat(afterAPauseBesideASlowLink("iad", "ord", 1000)).isEqualTo("not_found");
  }

  private static String afterAPauseBesideASlowLink(String home) {
    return afterAPauseBesideASlowLink(home, home, 10);
  }

  private static String afterAPauseBesideASlowLink(String home, String seller, long units) {
    var story = new Story(3, "iad", "ord", "sjc");
    story.buy(seller, story.mintedId(seller), 1000).answer();
    slowDown(story, "ord", "sjc", 400);
    NodeRef sleeper = story.follower("iad", 1);
    story.cluster.setPaused(sleeper, true);
    String id = story.mintedId(home);
    story.ask(sleeper, Call.redeem(ACCOUNT, id, units), Duration.ofSeconds(2));
    story.pass(750);
    lookUp(story, home, id).answer();
    story.pass(150);
    story.cluster.setPaused(sleeper, false);
    story.pass(3000);
    return lookUp(story, home, id).answer();
  }

  @Test
  void aFarIdThatWasJustLookedUpIsChargedOverASlowLink() {
    var story = new Story(3, "iad", "sin");
    story.buy("sin", story.mintedId("sin"), 1000).answer();
    slowDown(story, "iad", "sin", 200);
    String id = story.mintedId("sin");
    NodeRef node = story.follower("iad", 1);
    story.ask(node, Call.lookup(ACCOUNT, id), Duration.ofSeconds(2)).gets("not_found", 700);

    story
        .ask(node, Call.redeem(ACCOUNT, id, 10), Duration.ofSeconds(2))
        .onAStream()
        .gets("yes", 1400);
  }

  @Test
  void aFarIdThatWasJustLookedUpIsChargedThoughItsWayIsSlowBeyondARelay() {
    var story = new Story(3, "iad", "ord", "sjc");
    story.buy("sjc", story.mintedId("sjc"), 1000).answer();
    story.cutOneWay("iad", "sjc");
    story.cutOneWay("sjc", "iad");
    slowDown(story, "ord", "sjc", 200);
    String id = story.mintedId("sjc");
    lookUp(story, "sjc", id).gets("not_found", 50);

    story.ask(story.follower("iad", 1), Call.redeem(ACCOUNT, id, 10)).onAStream().gets("yes", 1200);
  }

  @Test
  @ExpectedToFail(
      value = "its confirmation takes a round trip: see journal/bug-lost-hang-up.md",
      withExceptions = KnownBug.class)
  void aFarIdThatWasJustLookedUpIsAnsweredInTimeOverASlowLink() {
    // The time that it takes depends on where the call falls between the sites' heartbeats.
    long worstMillis = 0;
    for (int pauseMillis = 0; pauseMillis < 200; pauseMillis += 13) {
      var story = new Story(3, "iad", "sin");
      story.buy("sin", story.mintedId("sin"), 1000).answer();
      slowDown(story, "iad", "sin", 200);
      story.pass(pauseMillis);
      String id = story.mintedId("sin");
      NodeRef node = story.follower("iad", 1);
      story.ask(node, Call.lookup(ACCOUNT, id), Duration.ofSeconds(2)).gets("not_found", 700);

      Story.Asked redemption = story.ask(node, Call.redeem(ACCOUNT, id, 10));
      assertThat(redemption.answer()).isIn("yes", "unavailable");
      worstMillis = Math.max(worstMillis, redemption.tookMillis());
    }

    assertThat(worstMillis).isLessThanOrEqualTo(1400);
    KnownBug.showsIf(worstMillis > 500 + 236 + 400, "answered after " + worstMillis + " ms");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400})
  void theLibrarysFarCallIsAnsweredInTimeOverASlowLink(int addedMillis) {
    var story = new Story(3, "iad", "sin");
    story.buy("sin", story.mintedId("sin"), 1000).answer();
    Retrier library = story.library("iad");
    slowDown(story, "iad", "sin", addedMillis);
    List<Reply> replies = new ArrayList<>();
    Call call = Call.redeem(ACCOUNT, story.mintedId("sin"), 10);
    library.call(call, story.world.nanos() + 5_000_000_000L, replies::add);
    story.pass(500 + 236 + 2 * addedMillis);

    assertThat(replies).singleElement().isInstanceOf(Reply.Yes.class);
  }

  @Test
  void refusalsThatASlowLinkHoldsUpTurnNoCoveredCallAway() {
    var story = new Story(3, "fra", "iad", "sin");
    story.buy("fra", story.ownId(), 900).answer();
    slowDown(story, "fra", "sin", 400);
    for (int call = 0; call < 300; call++) {
      story.redeem("iad", story.ownId(), 901);
    }
    story.pass(800);

    assertThat(story.redeem("iad", story.ownId(), 600).answer()).isNotEqualTo("overloaded");
  }

  /** Adds that much each way, too gradually to be taken for a cut. */
  private static void slowDown(Story story, String site, String other, int millis) {
    List<Wires.Fault> faults = List.of();
    for (int added = 20; added <= millis; added += 20) {
      faults.forEach(Wires.Fault::heal);
      faults =
          List.of(story.delayOneWay(site, other, added), story.delayOneWay(other, site, added));
      story.pass(50);
    }
    story.pass(4000);
  }

  /** All of fra's machines are suspended, as if they had one host. */
  private static String afterASuspensionAtAnotherSite(Consumer<Story> meanwhile) {
    var story = new Story(3, "iad", "fra", "ord");
    String id = story.mintedId("iad");
    List<Runnable> wakes =
        List.of(
            suspend(story, story.follower("fra", 1)),
            suspend(story, story.follower("fra", 2)),
            suspend(story, story.leader("fra")));
    NodeRef sleeper = story.leader("fra");
    story.ask(sleeper, Call.redeem(ACCOUNT, id, 10));
    meanwhile.accept(story);
    story.pass(3000);
    story.redeem("iad", id, 10).gets("cut_off", 200);
    story.buy("iad", story.mintedId("iad"), 10).gets("yes", 200);
    wakes.forEach(Runnable::run);
    story.pass(5000);
    return lookUp(story, "iad", id).answer();
  }

  private static NodeRef awakeNode(Story story) {
    return IntStream.range(0, 3)
        .mapToObj(node -> new NodeRef(0, node))
        .filter(node -> !story.cluster.node(node).machine().isPaused())
        .findFirst()
        .orElseThrow();
  }

  private static Runnable suspendWithACall(Story story, NodeRef node, String id) {
    Runnable wake = suspend(story, node);
    story.ask(node, Call.redeem(ACCOUNT, id, 10));
    return wake;
  }

  /** Stops the machine with both of its clocks, and returns what wakes it. */
  private static Runnable suspend(Story story, NodeRef node) {
    Machine machine = story.cluster.node(node).machine();
    long suspendedNanos = story.world.nanos();
    machine.pause();
    return () -> {
      long sleptNanos = story.world.nanos() - suspendedNanos;
      machine.stepClock(-sleptNanos / 1_000_000);
      machine.resumeUnaware(sleptNanos);
    };
  }

  @Test
  void aFarAttemptWhoseCallerHungUpAtOnceIsNotChargedAfterALookupFoundNothing() {
    var story = new Story(3, "iad", "fra");
    story.buy("fra", story.mintedId("fra"), 1000).answer();
    String id = story.mintedId("fra");
    Asked first = story.ask(story.follower("iad", 1), Call.redeem(ACCOUNT, id, 1));
    story.pass(10);
    first.hangUp();
    lookUp(story, "fra", id).gets("not_found", 20);
    story.pass(3000);

    lookUp(story, "fra", id).gets("not_found", 20);
  }

  /** Such an attempt reaches the node just as the retry after a top-up does, which must work. */
  @Test
  @ExpectedToFail(
      value =
          "a plain HTTP request does not say when it was sent: see journal/bug-charged-after-hanging-up.md",
      withExceptions = KnownBug.class)
  void anUndatedAttemptThatAProxyHeldUntilAfterATopUpIsNotCharged() {
    var story = new Story(3, "iad");
    String id = story.ownId();
    Runnable delivery = () -> story.redeem("iad", id, 10);
    story.world.schedule(1_000_000_000, delivery);
    story.pass(500); // Its caller has timed out.
    story.redeem("iad", id, 10).answer();
    story.buy("iad", story.ownId(), 10).answer();
    story.pass(3000);

    assertThat(KnownBug.showsAs("yes", lookUp(story, "iad", id).answer())).isEqualTo("not_found");
  }

  @Test
  void anAttemptWhoseConnectionAProxyKeepsOpenAfterItsCallerHasGoneIsNotCharged() {
    var story = new Story(3, "iad", "sin");
    story.buy("sin", story.mintedId("sin"), 1000).answer();
    String id = story.mintedId("sin");
    story.ask(story.follower("iad", 1), Call.redeem(ACCOUNT, id, 1));
    story.pass(20); // Its caller has timed out.
    lookUp(story, "sin", id).answer();
    story.pass(3000);

    assertThat(lookUp(story, "sin", id).answer()).isEqualTo("not_found");
  }

  @Test
  void aStreamOfLookupsDoesNotStarveAnOwnId() {
    var story = new Story(3, "iad", "ord");
    story.buy("iad", story.ownId(), 1000).answer();
    story.pass(3000);
    String id = story.ownId();
    var _ = story.everyMilli(100, _ -> lookUp(story, "iad", id));
    Asked waiting = story.ask(story.follower("ord", 1), Call.redeem(ACCOUNT, id, 1)).onAStream();
    var _ = story.everyMilli(600, _ -> lookUp(story, "iad", id));

    waiting.gets("yes", 100);
  }

  @Test
  void anAttemptThatALookupOvertookIsStillChargedIfItsCallerWaits() {
    var story = new Story(3, "iad", "sin");
    story.buy("sin", story.mintedId("sin"), 1000).answer();
    String id = story.mintedId("sin");
    Asked waiting = story.ask(story.follower("iad", 1), Call.redeem(ACCOUNT, id, 1)).onAStream();
    story.pass(20);
    lookUp(story, "sin", id).gets("not_found", 50);

    waiting.gets("yes", 500);
    assertThat(waiting.replayed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"iad, iad", "iad, sin", "sin, sin", "iad,", "sin,"})
  void aPlainRedemptionThatFollowsItsOwn404IsServedAtAnyNode(String site, @Nullable String home) {
    var story = new Story(3, "iad", "sin");
    story.buy("iad", story.ownId(), 1000).answer();
    story.pass(3000);
    for (int pair = 0; pair < 9; pair++) {
      String id = home == null ? story.ownId() : story.mintedId(home);
      story.ask(story.follower(site, pair / 3), Call.lookup(ACCOUNT, id)).gets("not_found", 1000);
      story.pass(HELD_MILLIS);
      story.ask(story.follower(site, pair % 3), Call.redeem(ACCOUNT, id, 1)).gets("yes", 500);
      story.pass(pair * 333L);
    }
  }

  @Test
  void aPlainAttemptThatALookupOvertookIsUnavailableAndItsRetryIsServed() {
    var story = new Story(3, "iad", "sin");
    story.buy("sin", story.mintedId("sin"), 1000).answer();
    Call job = Call.redeem(ACCOUNT, story.mintedId("sin"), 1);
    for (long millis = 20; millis < 2000; millis += 20) {
      story.world.schedule(millis * 1_000_000, () -> lookUp(story, "sin", job.id()));
    }
    story.ask(story.follower("iad", 1), job).gets("unavailable", 500);
    story.ask(story.follower("iad", 1), job).gets("yes", 500);
  }

  @Test
  void twoPlainCopiesOfARequestThatNeedsAnotherSiteBothGetItsYes() {
    var story = new Story(3, "iad", "sin");
    story.buy("iad", story.ownId(), 1000).answer();
    story.pass(3000);
    Call job = Call.redeem(ACCOUNT, story.ownId(), 1000);
    Asked one = story.ask(story.leader("sin"), job);
    Asked other = story.ask(story.follower("sin", 1), job);

    one.gets("yes", 500);
    other.gets("yes", 500);
  }

  @Test
  void aRetryRightAfterATopUpIsChargedAtAnyNode() {
    var story = new Story(3, "iad", "sin");
    for (NodeRef node :
        List.of(story.leader("iad"), story.follower("iad", 1), story.follower("sin", 1))) {
      String id = story.mintedId("iad");
      story.redeem("iad", id, 10).gets("insufficient", 500);
      Story.Asked topUp = story.buy("iad", story.ownId(), 10);
      story.pass(5); // The retry must follow the refusal closely, so it does not await the witness.
      story.ask(node, Call.redeem(ACCOUNT, id, 10)).onAStream().gets("yes", 500);
      topUp.gets("yes", 286); // 236 of them are to sin and back.
    }
  }

  @Test
  @Tag("long")
  void noFaultGetsARefusedIdCharged() {
    int refused = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 30); seed++) {
      refused += new Game(seed, /* impatient= */ false).play();
    }
    assertThat(refused).as("IDs that were refused after an unavailable").isGreaterThan(500);
  }

  @Test
  @Tag("long")
  void noFaultGetsARefusedIdChargedForACallerWhoHungUp() {
    int refused = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 30); seed++) {
      refused += new Game(seed, /* impatient= */ true).play();
    }
    assertThat(refused).as("IDs that were refused after a timeout").isGreaterThan(500);
  }

  private static Asked lookUp(Story story, String site, String id) {
    return story.ask(story.leader(site), Call.lookup(ACCOUNT, id));
  }

  /**
   * Each job has an account of its own. Its caller retries or looks up until it has a verdict, and
   * after a refusal it buys enough units for any delayed attempt to be charged. An impatient caller
   * hangs up on its first attempts at random, and its leaders hand over too.
   */
  private static final class Game {
    private static final int STEP_MILLIS = 10;

    private static final class Job {
      final Call redemption;
      final int site;
      final boolean minted;
      @Nullable Asked open;
      int hangUps;
      boolean wasUnavailable;
      boolean refused;

      Job(Call redemption, int site, boolean minted) {
        this.redemption = redemption;
        this.site = site;
        this.minted = minted;
      }

      Call lookup() {
        return Call.lookup(redemption.account(), redemption.id());
      }
    }

    private final int seed;
    private final boolean impatient;
    private final SplittableRandom random;
    private final Story story = new Story(3, SITES.toArray(String[]::new));
    private final List<Job> jobs = new ArrayList<>();

    Game(int seed, boolean impatient) {
      this.impatient = impatient;
      this.seed = seed;
      random = new SplittableRandom(seed);
    }

    /** Returns how many jobs were refused after an attempt of theirs had been unavailable. */
    int play() {
      for (int step = 0; step < 900; step++) {
        if (step < 500) {
          startJob();
          if (random.nextInt(40) == 0) {
            injectFault();
          }
          if (impatient && random.nextInt(100) == 0) {
            story.passTheLead(anyNode());
          }
        }
        jobs.forEach(this::advance);
        story.pass(STEP_MILLIS);
      }
      story.pass(5000);
      List<Job> refused = jobs.stream().filter(job -> job.refused).toList();
      List<Asked> lookups =
          refused.stream().map(job -> story.ask(story.leader("iad"), job.lookup())).toList();
      assertThat(lookups).as("seed %d", seed).allMatch(found -> found.answer().equals("not_found"));
      return (int) refused.stream().filter(job -> job.wasUnavailable).count();
    }

    private void startJob() {
      int site = random.nextInt(SITES.size());
      boolean minted = random.nextBoolean();
      String id = minted ? story.mintedId(SITES.get(site)) : story.ownId();
      var job = new Job(Call.redeem("account-" + jobs.size(), id, 10), site, minted);
      jobs.add(job);
      if (random.nextBoolean()) {
        buyFor(job);
      }
      job.open = redeem(job);
    }

    private Asked redeem(Job job) {
      return story.ask(job.minted ? anyNode() : nodeOf(job.site), job.redemption);
    }

    private void buyFor(Job job) {
      String id = story.mintedId(SITES.get(job.site));
      story.ask(nodeOf(job.site), Call.purchase(job.redemption.account(), id, 100));
    }

    private void advance(Job job) {
      Asked open = job.open;
      if (open == null) {
        return;
      }
      if (!open.isAnswered()) {
        if (!impatient || job.hangUps == 2 || random.nextInt(8) != 0) {
          return;
        }
        job.hangUps++;
        open.hangUp();
      }
      job.open = null;
      switch (open.isAnswered() ? open.answer() : "timeout") {
        case "unavailable", "overloaded", "timeout" -> {
          job.wasUnavailable = true;
          job.open = random.nextInt(3) == 0 ? story.ask(anyNode(), job.lookup()) : redeem(job);
        }
        case "insufficient", "cut_off", "not_found" -> {
          job.refused = true;
          buyFor(job);
        }
        default -> {}
      }
    }

    private void injectFault() {
      String site = SITES.get(random.nextInt(SITES.size()));
      String other = SITES.get((SITES.indexOf(site) + 1 + random.nextInt(2)) % SITES.size());
      NodeRef node = anyNode();
      Wires.Fault fault =
          switch (random.nextInt(5)) {
            case 0 -> story.isolate(site);
            case 1 -> story.cutOneWay(site, other);
            case 2 -> story.delayOneWay(site, other, 100 + random.nextInt(800));
            case 3 -> story.delayFrom(node, 100 + random.nextInt(1200));
            default -> {
              story.cluster.setPaused(node, true);
              yield () -> story.cluster.setPaused(node, false);
            }
          };
      story.world.schedule((200L + random.nextInt(1500)) * 1_000_000, fault::heal);
    }

    private NodeRef anyNode() {
      return nodeOf(random.nextInt(SITES.size()));
    }

    private NodeRef nodeOf(int site) {
      return new NodeRef(site, random.nextInt(3));
    }
  }
}
