package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import dev.escrow.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator adds a site, and does not quite follow the guide. */
final class SlipsInAddingASiteTest {
  private static final int IAD = 0;
  private static final int DUB = 1;

  private final Rig rig = new Rig(1, List.of(3), "iad");

  private void listDub(int founders) {
    var topology =
        new Topology(
            List.of("iad", "dub"), List.of(IAD), new int[2][2], Topology.DEFAULT_RETENTION_SECONDS);
    rig.world.wires().setDelays((_, _) -> 1_000_000);
    rig.file = Cluster.of(topology.foundedBy(founders), "secret", List.of(3, 1));
  }

  private void restart(int site, int number) {
    rig.machine(site, number).kill();
    rig.machine(site, number).start();
    rig.pass(3000);
  }

  private String mint(String site) {
    return MintedId.mint(site, rig.world.wallMillis(), rig.world.splitRandom());
  }

  private Reply reply(int number, Call call) {
    List<Reply> replies = rig.send(IAD, number, call);
    rig.pass(2500);
    return replies.getFirst();
  }

  /** Returns the follower that keeps the old file. */
  private int restartAllButOne() {
    assertThat(rig.insist(IAD, Call.purchase("acme", "opening", 900))).isEqualTo("yes");
    listDub(1);
    restart(IAD, 0);
    restart(IAD, 1);
    if (rig.leader(IAD) == 2) {
      rig.machine(IAD, 2).execute(() -> rig.node(IAD, 2).handOver(() -> {}));
      rig.pass(1000);
    }
    return 2;
  }

  private void startDub() {
    rig.site(DUB).forEach(Machine::start);
    rig.pass(8000);
  }

  @Test
  void aNewSiteRestartsOnceItsFoundersAreFilledIn() {
    assertThat(rig.insist(IAD, Call.purchase("acme", "opening", 900))).isEqualTo("yes");
    listDub(2);
    IntStream.range(0, 3).forEach(number -> restart(IAD, number));
    var firewall = rig.world.wires().unplug(id -> id.site() == DUB);
    startDub();
    Call purchase = Call.purchase("acme", mint("dub"), 50);
    assertThat(rig.insist(DUB, purchase)).isEqualTo("unavailable");
    rig.pass(3000);
    firewall.heal();
    rig.pass(8000);
    assertThat(rig.insist(DUB, purchase)).isIn("yes", "replayed");

    listDub(1);
    restart(DUB, 0);

    assertThat(rig.insist(DUB, purchase)).isEqualTo("replayed");
    assertThat(rig.node(DUB, 0).ledger().topology().founders()).isEqualTo(1);
  }

  /** The steward still has the first file, and would refuse units of which it cannot know. */
  @Test
  void aNewSiteWhoseFileCallsItAFounderSellsNothingUntilItHasJoined() {
    assertThat(rig.insist(IAD, Call.purchase("acme", "opening", 900))).isEqualTo("yes");
    listDub(2);
    var firewall = rig.world.wires().unplug(id -> id.site() == DUB);
    startDub();
    Call purchase = Call.purchase("acme", mint("dub"), 50);

    assertThat(rig.insist(DUB, purchase)).isEqualTo("unavailable");
    assertThat(rig.insist(IAD, Call.redeem("acme", "job-1", 950))).isEqualTo("insufficient");

    listDub(1);
    IntStream.range(0, 3).forEach(number -> restart(IAD, number));
    firewall.heal();
    rig.pass(8000);
    assertThat(rig.insist(DUB, purchase)).isIn("yes", "replayed");
    assertThat(rig.insist(IAD, Call.redeem("acme", "job-2", 950))).isEqualTo("yes");
  }

  /** Each of them is written to by the other, as a founder would be. */
  @Test
  void twoFalseFoundersThatReachEachOtherSellNothing() {
    List<String> names = List.of("iad", "dub", "syd");
    var topology =
        new Topology(names, List.of(IAD), new int[3][3], Topology.DEFAULT_RETENTION_SECONDS);
    rig.world.wires().setDelays((_, _) -> 1_000_000);
    rig.file = Cluster.of(topology, "secret", List.of(3, 1, 1));
    rig.world.wires().unplug(id -> id.site() == IAD);
    rig.machine(2, 0).start();
    startDub();
    rig.pass(60_000);

    assertThat(rig.ask(2, 0, Call.purchase("acme", mint("syd"), 50))).isEqualTo("unavailable");
  }

  @Test
  void aTrueFounderSellsInACutThatComesBeforeAnyCall() {
    Rig fresh = new Rig(1, List.of(3, 3, 3), "iad", "fra", "dub");
    fresh.world.wires().unplug(id -> id.site() == 0);
    fresh.pass(3000);
    String id = MintedId.mint("fra", fresh.world.wallMillis(), fresh.world.splitRandom());

    assertThat(fresh.ask(1, 0, Call.purchase("acme", id, 50))).isEqualTo("yes");
  }

  @Test
  @ExpectedToFail(
      value = "it sees just what a new site sees whose file wrongly calls it a founder",
      withExceptions = KnownBug.class)
  void aTrueFounderThatIsCutOffFromItsFirstStartSells() {
    Rig fresh = new Rig(1, List.of(3, 3, 3), "iad", "fra", "dub");
    fresh.world.wires().unplug(id -> id.site() == 0);
    foundAfresh(fresh);
    String id = MintedId.mint("fra", fresh.world.wallMillis(), fresh.world.splitRandom());

    String answer = fresh.insist(1, Call.purchase("acme", id, 50));
    assertThat(KnownBug.showsAs("unavailable", answer)).isIn("yes", "replayed");
  }

  private static void foundAfresh(Rig fresh) {
    List<Machine> all = Stream.of(0, 1, 2).flatMap(site -> fresh.site(site).stream()).toList();
    all.forEach(Machine::losePower);
    all.forEach(machine -> machine.disk().wipe());
    all.forEach(Machine::start);
    fresh.pass(30_000);
  }

  @Test
  void theSecondOfThreeSitesStartsAfterALossOfPowerWhileAFourthIsOnlyListed() {
    assertThat(startsWhileAFourthIsListed(1)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "two sites of what may be four are no majority without the first",
      withExceptions = KnownBug.class)
  void theFirstOfThreeSitesStartsAfterALossOfPowerWhileAFourthIsOnlyListed() {
    KnownBug.showsIf(!startsWhileAFourthIsListed(0), "the site waits");
  }

  /** The majority for the fence needs the new site, which takes no messages until then. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFounderThatIsLostBeforeItHearsOfTheFourthCanBeFencedAtAnySite(int at) {
    Rig four = threeSitesThatListAFourth();
    four.world.wires().setDelays((_, _) -> 30_000_000);
    four.machine(3, 0).start();
    four.pass(100);
    for (int millis = 0; !four.node(3, 0).ledger().hasEntries(); millis++) {
      assertThat(millis).as("the wait for the new site's first entry").isLessThan(8000);
      four.pass(1);
    }
    four.machine(IAD, 0).kill();
    four.pass(8000);
    assertThat(four.ask(3, 0, Call.redeem("acme", "early", 1))).isEqualTo("unavailable");
    assertThat(four.ask(1, 0, Call.redeem("acme", "other", 1))).isEqualTo("cut_off");

    List<Reply> fence = new ArrayList<>();
    four.machine(at, 0).execute(() -> four.node(at, 0).orders().fence("iad", false, fence::add));
    four.pass(8000);

    assertThat(fence).singleElement().isInstanceOf(Reply.Yes.class);
    assertThat(four.ask(3, 0, Call.redeem("acme", "job", 1))).isEqualTo("insufficient");
  }

  private static Rig threeSitesThatListAFourth() {
    var three = new Rig(1, List.of(1, 1, 1), "iad", "fra", "sjc");
    List<String> names = List.of("iad", "fra", "sjc", "dub");
    var grown =
        new Topology(
            names,
            List.of(IAD),
            Scenario.rttMillis(Story.NETWORK.only(names)),
            Topology.DEFAULT_RETENTION_SECONDS);
    three.file = Cluster.of(grown.foundedBy(3), "secret", List.of(1, 1, 1, 1));
    for (int each = 0; each < 3; each++) {
      three.machine(each, 0).kill();
      three.machine(each, 0).start();
      three.pass(5_000);
    }
    return three;
  }

  private static boolean startsWhileAFourthIsListed(int site) {
    Rig three = threeSitesThatListAFourth();
    three.machine(site, 0).losePower();
    three.pass(5_000);
    three.machine(site, 0).start();
    three.pass(30_000);
    return three.node(site, 0).serving();
  }

  @Test
  void aFollowerThatMissedItsRestartKnowsTheNewSite() {
    int odd = restartAllButOne();
    startDub();
    Call minted = Call.redeem("acme", mint("dub"), 5);
    assertThat(rig.insist(DUB, minted)).isEqualTo("yes");

    assertThat(reply(odd, minted)).isEqualTo(new Reply.Yes(5, "dub", true));
    assertThat(reply(odd, Call.balance("acme")))
        .isInstanceOfSatisfying(
            Reply.Balance.class, it -> assertThat(it.held()).containsOnlyKeys("iad", "dub"));
    assertThat(rig.ask(IAD, odd, Call.redeem("acme", mint("syd"), 5))).isEqualTo("invalid");
  }

  @Test
  void aNodeThatNeverHadTheNewFileGivesBalancesOnceThatSiteIsGivenUp() {
    var two = new Rig(1, List.of(1, 1), "iad", "fra");
    assertThat(two.insist(IAD, Call.purchase("acme", "opening", 900))).isEqualTo("yes");
    Topology old = two.file.topology();
    var grown =
        new Topology(
            List.of("iad", "fra", "dub"),
            old.stewards(),
            new int[3][3],
            Topology.DEFAULT_RETENTION_SECONDS);
    two.file = Cluster.of(grown.foundedBy(2), "secret", List.of(1, 1, 1));
    two.machine(1, 0).kill();
    two.machine(1, 0).start();
    two.pass(8000);
    List<Reply> fence = new ArrayList<>();
    two.machine(1, 0).execute(() -> two.node(1, 0).orders().fence("dub", false, fence::add));
    two.pass(8000);
    assertThat(fence).singleElement().isInstanceOf(Reply.Yes.class);

    assertThat(two.ask(IAD, 0, Call.balance("acme"))).isEqualTo("yes");
    assertThat(two.ask(IAD, 0, Call.lookup("acme", "job"))).isEqualTo("not_found");
  }

  @Test
  void aLeaderThatNeverHadTheNewFileCallsNoChargedIdInvalid() {
    int odd = restartAllButOne();
    startDub();
    Call minted = Call.redeem("acme", mint("dub"), 5);
    assertThat(rig.insist(DUB, minted)).isEqualTo("yes");
    for (int i = 0; i < 20 && rig.leader(IAD) != odd; i++) {
      restart(IAD, rig.leader(IAD));
    }
    assertThat(rig.leader(IAD)).isEqualTo(odd);

    assertThat(rig.ask(IAD, odd, minted)).isEqualTo("unavailable");
    assertThat(rig.ask(IAD, odd, Call.lookup("acme", minted.id()))).isEqualTo("unavailable");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatWasPausedWhileASiteJoinedCallsNoChargedIdInvalid(boolean asLeader) {
    assertThat(rig.insist(IAD, Call.purchase("acme", "opening", 900))).isEqualTo("yes");
    int leader = rig.leader(IAD);
    int sleeper = asLeader ? leader : (leader + 1) % 3;
    listDub(1);
    restart(IAD, (leader + 2) % 3);
    if (asLeader) {
      restart(IAD, (leader + 1) % 3);
    }
    rig.machine(IAD, sleeper).pause();
    rig.pass(1000);
    if (!asLeader) {
      rig.machine(IAD, leader).execute(() -> rig.node(IAD, leader).handOver(() -> {}));
    }
    startDub();
    Call minted = Call.redeem("acme", mint("dub"), 5);
    assertThat(rig.insist(DUB, minted)).isEqualTo("yes");

    List<Reply> held = rig.send(IAD, sleeper, minted);
    rig.machine(IAD, sleeper).resume();
    rig.pass(2500);

    assertThat(held)
        .singleElement()
        .matches(reply -> !(reply instanceof Reply.Problem no && no.code() == Code.INVALID));
    assertThat(rig.ask(IAD, sleeper, Call.redeem("acme", mint("syd"), 5))).isEqualTo("invalid");
  }

  /** Both new sites were admitted before the first had joined, so its file had no say. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewSiteWhoseFileLacksTheNextCallsNoChargedIdInvalid(boolean cutOff) {
    assertThat(rig.insist(IAD, Call.purchase("acme", "opening", 900))).isEqualTo("yes");
    var topology =
        new Topology(
            List.of("iad", "dub", "syd"),
            List.of(IAD),
            new int[3][3],
            Topology.DEFAULT_RETENTION_SECONDS);
    Cluster both = Cluster.of(topology.foundedBy(1), "secret", List.of(3, 1, 1));
    rig.file = both;
    IntStream.range(0, 3).forEach(number -> restart(IAD, number));
    var firewall = rig.world.wires().unplug(id -> cutOff && id.site() == DUB);
    listDub(1);
    startDub();
    rig.file = both;
    rig.machine(2, 0).start();
    rig.pass(8000);
    Call minted = Call.redeem("acme", mint("syd"), 5);
    assertThat(rig.insist(2, minted)).as("until dub knows of syd").isEqualTo("unavailable");

    assertThat(rig.ask(DUB, 0, minted)).isEqualTo("unavailable");
    assertThat(rig.ask(IAD, 0, Call.redeem("acme", mint("gru"), 5))).isEqualTo("invalid");
    assertThat(rig.ask(IAD, 0, Call.redeem("acme", "nearly-all", 895))).isEqualTo("yes");

    firewall.heal();
    restart(DUB, 0);
    rig.pass(8000);
    assertThat(rig.insist(2, minted)).isEqualTo("yes");
  }

  @Test
  void aNewSiteThatHasJoinedCallsAnIdForNoSiteInvalid() {
    restartAllButOne();
    startDub();

    assertThat(rig.ask(DUB, 0, Call.redeem("acme", mint("gru"), 5))).isEqualTo("invalid");
  }

  @Test
  void aNodeThatWasUnpluggedWhileASiteJoinedCallsNoChargedIdInvalid() {
    rig.world.wires().unplug(id -> id.site() == IAD && id.number() == 2);
    rig.pass(3000);

    assertThat(rig.ask(IAD, 2, Call.redeem("acme", mint("dub"), 5))).isEqualTo("unavailable");
  }
}
