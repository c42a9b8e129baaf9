package dev.escrow.simulator;

import static dev.escrow.simulator.DividedStory.FRA;
import static dev.escrow.simulator.DividedStory.IAD;
import static dev.escrow.simulator.DividedStory.PARTS;
import static dev.escrow.simulator.DividedStory.SJC;
import static dev.escrow.simulator.DividedStory.UNITS;
import static dev.escrow.simulator.DividedStory.accountOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Network.Channel;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.node.Node;
import dev.escrow.node.SiteMember;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Teams;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.status.PartNews;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.model.Fault;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sites of 21 nodes, in which a team of ten is a minority. See journal/teams.md. */
@Tag("long")
@SuppressWarnings("NullAway.Init") // Each story begins by choosing its sites.
class TeamStoriesTest {
  private static final int NODES = 21;

  /** It runs no part. */
  private static final NodeRef CLERK = new NodeRef(FRA, 19);

  private DividedStory divided;
  private Story story;

  private void begin(int iadNodes, int fraNodes) {
    divided = new DividedStory(iadNodes, fraNodes);
    story = divided.story;
    for (int part = 0; part < PARTS; part++) {
      divided.redeem(divided.primary(FRA, part), part, "early", 7).gets("yes", 500);
    }
  }

  @Test
  void nodesKeepOnlyTheirOwnPartsAndPassOnReadsAndOrders() {
    begin(3, NODES);
    for (int part = 0; part < PARTS; part++) {
      assertThat(divided.primary(FRA, part).node()).isEqualTo(part);
      assertThat(holders(part)).hasSize(Teams.SIZE).isEqualTo(divided.team(FRA, part));
    }
    assertThat(IntStream.range(0, PARTS).filter(divided.member(CLERK)::runs)).isEmpty();
    NodeRef own = divided.primary(FRA, 2);
    assertThat(divided.node(own, 2).status().store().filterBudgetBytes())
        .isEqualTo(Node.Settings.DEFAULT.store().filterBytes() / partsOf(own).size());
    List<String> accounts = List.of(accountOf(2));

    FeedReply.Events events = (FeedReply.Events) events(CLERK, 2, EventQuery.fromOldest());
    assertThat(events.events())
        .isNotEmpty()
        .isEqualTo(((FeedReply.Events) events(own, 2, EventQuery.fromOldest())).events());
    assertThat(this.<FeedReply>ask(CLERK, 2, (it, done) -> it.accounts(0, done)))
        .extracting("accounts")
        .isEqualTo(accounts);
    assertThat(this.<Optional<FeedSums>>ask(CLERK, 2, (it, done) -> it.sums(accounts, done)))
        .isPresent()
        .isEqualTo(this.<Optional<FeedSums>>ask(own, 2, (it, done) -> it.sums(accounts, done)));
    assertThat(this.<PartOrders.Surveyed>ask(CLERK, 2, (it, done) -> it.survey("iad", 0, done)))
        .matches(it -> it.isCurrent() && it.survey() != null)
        .isEqualTo(this.<PartOrders.Surveyed>ask(own, 2, (it, done) -> it.survey("iad", 0, done)));
    assertThat(this.<Reply>ask(CLERK, 2, (it, done) -> it.fence("nowhere", false, done)))
        .extracting("code")
        .isEqualTo(Code.INVALID);
    assertThat(divided.member(CLERK).news(2).map(PartNews::reach).orElseThrow())
        .containsEntry("iad", Reach.UP);

    List<FeedReply> waited = new ArrayList<>();
    var later =
        EventQuery.fromOldest().withAfter(events.next()).withPatience(Duration.ofSeconds(30));
    divided.member(CLERK).orders(2).events(later, waited::add);
    story.pass(8_000);
    assertThat(waited).isEmpty();
    divided.redeem(CLERK, 2, "awaited", 1).gets("yes", 50);
    story.pass(1_000);
    assertThat(((FeedReply.Events) waited.getFirst()).events()).hasSize(1);
  }

  @Test
  void aDestroyedTeamIsSilentThenRebuiltAndItsStandInsAreDismissedLater() {
    begin(3, NODES);
    trimTheLog(FRA);
    List<NodeRef> team = divided.team(FRA, 0);
    NodeRef steward = divided.primary(IAD, 0);
    Wires.Fault noRebuild = withholdCopies();
    team.forEach(story::cutPower);

    assertThat(takesForCut(steward, FRA, 5_000)).isFalse();
    assertThat(story.cluster.primary(FRA, 0)).isEmpty();
    divided.redeem(CLERK, 0, "meanwhile", 1).gets("unavailable", 500);
    assertThat(this.<Reply>ask(CLERK, 0, PartOrders::retire))
        .extracting("code")
        .isEqualTo(Code.UNAVAILABLE);
    assertThat(divided.member(CLERK).news(0)).isEmpty();
    divided.redeem(steward, 0, "own-rights", 1).gets("yes", 50);
    assertThat(divided.redeem(steward, 0, "all", UNITS + 1).answer()).isEqualTo("unavailable");
    divided.redeem(CLERK, 1, "other-part", 1).gets("yes", 50);

    noRebuild.heal();
    assertThat(takesForCut(steward, FRA, 5_000)).isFalse();
    assertThat(divided.redeem(CLERK, 0, "early", 7).replayed()).isTrue();
    divided.redeem(steward, 0, "too-much", UNITS).gets("insufficient", 500);
    assertThat(divided.team(FRA, 0))
        .hasSize(Teams.SIZE + 3)
        .doesNotContain(divided.sequencer(FRA), divided.primary(FRA, 1), divided.primary(FRA, 2));

    team.forEach(node -> story.cluster.restart(node, Fault.Disk.EMPTY, 0));
    assertThat(divided.longestGapMillis(CLERK, 0, 25_000)).isLessThan(500);
    assertThat(divided.team(FRA, 0)).isEqualTo(team);
    story.pass(75_000);
    assertThat(holders(0)).isEqualTo(team);
    assertThat(divided.redeem(CLERK, 0, "early", 7).replayed()).isTrue();
  }

  @Test
  void standInsAtTwoSitesFindEachOther() {
    begin(NODES, NODES + 2); // Fra keeps its majority without a team and one more node.
    NodeRef third = divided.primary(SJC, 0);
    for (int site : List.of(IAD, FRA)) divided.team(site, 0).forEach(story::cutPower);

    assertThat(takesForCut(third, FRA, 5_000) || takesForCut(third, IAD, 1_000)).isFalse();
    story.cutPower(divided.primary(FRA, 0));
    assertThat(takesForCut(divided.primary(IAD, 0), FRA, 3_000)).isFalse();

    divided.redeem(CLERK, 0, "too-much", UNITS).gets("insufficient", 500);
  }

  @Test
  void aThinTeamGetsStandInsBeforeItIsLost() {
    begin(3, NODES);
    List<NodeRef> team = divided.team(FRA, 0);
    team.subList(0, 9).forEach(story::cutPower);
    story.pass(13_000);

    story.cutPower(team.getLast());

    assertThat(divided.longestGapMillis(CLERK, 0, 2_000)).isLessThan(500);
  }

  @Test
  void aTeamThatIsHeardButCannotCopyTheLogGetsStandIns() {
    begin(3, NODES);
    trimTheLog(FRA);
    List<NodeRef> team = divided.team(FRA, 0);
    story
        .world
        .wires()
        .filter(
            (_, to, channel, _) ->
                channel == Channel.CATCH_UP && team.contains(new NodeRef(to.site(), to.number())));
    team.forEach(story::cutPower);
    team.forEach(node -> story.cluster.restart(node, Fault.Disk.EMPTY, 0));
    story.pass(13_000);

    assertThat(team).noneMatch(story.cluster::isReady);
    divided.redeem(CLERK, 0, "early", 7).gets("yes", 500);
    assertThat(divided.redeem(CLERK, 0, "early", 7).replayed()).isTrue();
  }

  @Test
  void standInsThatAreDownWhenTheyAreDismissedAreNotCalledRetired() {
    begin(3, NODES);
    List<NodeRef> team = divided.team(FRA, 0);
    team.forEach(story::cutPower);
    story.pass(5_000);
    List<NodeRef> standIns = new ArrayList<>(divided.team(FRA, 0));
    standIns.removeAll(team);
    assertThat(standIns).hasSize(3);
    divided.redeem(divided.primary(IAD, 0), 0, "copied-by-stand-ins", 1).gets("yes", 500);
    story.pass(15_000);
    divided.team(IAD, 0).forEach(story::cutPower);
    story.world.wires().filter((_, _, channel, _) -> channel == Channel.INDEX);
    team.forEach(node -> story.cluster.restart(node, Fault.Disk.EMPTY, 0));
    story.pass(3_000);

    standIns.forEach(story::cutPower);
    story.pass(12_000);

    Node primary = divided.node(divided.primary(FRA, 0), 0);
    assertThat(divided.team(FRA, 0)).as("which may have the last copies").containsAll(standIns);
    assertThat(primary.status().alarms()).noneMatch(alarm -> alarm.contains("retired nodes"));
  }

  @Test
  void noPartAcceptsAVersionBeforeTheNodesThatRunNoPartHaveSaidThatTheyKnowIt() {
    begin(3, NODES);
    NodeRef primary = divided.primary(FRA, 0);
    assertThat(answerToNextVersion(primary)).as("since no node knows it").isEqualTo(Code.INVALID);
    NodeRef sequencer = divided.sequencer(FRA);
    assertThat(divided.team(FRA, 0)).doesNotContain(sequencer);

    story.cutPower(sequencer);
    story.pass(2_000);
    assertThat(answerToNextVersion(primary)).isEqualTo(Code.UNAVAILABLE);

    story.cluster.restart(sequencer, Fault.Disk.INTACT, 0);
    story.pass(2_000);
    assertThat(answerToNextVersion(primary)).isEqualTo(Code.INVALID);
  }

  private Code answerToNextVersion(NodeRef at) {
    Reply reply = ask(at, 0, (it, done) -> it.acceptVersion(ProtocolVersion.NEWEST + 1, done));
    return ((Reply.Problem) reply).code();
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aStewardsStandInsRefuseAfterAFenceWithNoOperator() {
    begin(NODES, 3);
    NodeRef clerk = new NodeRef(IAD, CLERK.node());
    divided.team(IAD, 0).forEach(story::cutPower);
    nodes(0, 3).forEach(story::cutPower);
    story.pass(8_000);
    for (int part = 0; part < PARTS; part++) {
      assertThat(this.<Reply>ask(clerk, part, (it, done) -> it.fence("fra", false, done)))
          .isInstanceOf(Reply.Yes.class);
    }
    story.pass(15_000);

    String answer = divided.redeem(clerk, 0, "too-much", UNITS).answer();
    assertThat(KnownBug.showsAs("unavailable", answer)).isEqualTo("insufficient");
  }

  @Test
  void aSiteLosesPowerWithItsFirstPartsTeamDestroyedAndStartsByItself() {
    begin(3, NODES);
    trimTheLog(FRA);
    List<NodeRef> team = divided.team(FRA, 0);
    List<NodeRef> nodes = nodes(0, NODES);
    nodes.forEach(story::cutPower);
    nodes.forEach(
        node ->
            story.cluster.restart(
                node, team.contains(node) ? Fault.Disk.EMPTY : Fault.Disk.INTACT, 0));
    story.pass(10_000);

    for (int part = 0; part < PARTS; part++) {
      assertThat(divided.redeem(CLERK, part, "early", 7).replayed()).isTrue();
    }
  }

  @Test
  void aSiteIsFencedWhileATeamOfItsStewardIsDestroyed() {
    begin(NODES, 3);
    NodeRef clerk = new NodeRef(IAD, CLERK.node());
    trimTheLog(IAD);
    List<NodeRef> team = divided.team(IAD, 0);
    team.forEach(story::cutPower);
    nodes(0, 3).forEach(story::cutPower);
    for (int millis = 0; millis < 8_000; millis += 20) {
      story.pass(20);
      assertThat(divided.team(IAD, 0))
          .filteredOn(node -> !team.contains(node) && divided.member(node).runs(0))
          .as("stand-ins, which a balancer must not drop")
          .allMatch(node -> divided.node(node, 0).status().ready());
    }

    for (int part = 0; part < PARTS; part++) {
      assertThat(this.<Reply>ask(clerk, part, (it, done) -> it.fence("fra", false, done)))
          .isInstanceOf(Reply.Yes.class);
    }
    story.pass(5_000);

    assertThat(divided.member(clerk).sharedLog().orElseThrow().fenced()).isEqualTo(1 << FRA);
    divided.redeem(clerk, 0, "after-the-fence", 1).gets("yes", 500);
    // As in any site, the index waits for nodes that may have the only copies of the lost site's
    // IDs.
    for (int part = 0; part < 2; part++) {
      assertThat(divided.node(divided.primary(IAD, part), part).status().alarms())
          .anyMatch(alarm -> alarm.contains("may hold a fenced site's request IDs"));
    }
    team.forEach(node -> story.cluster.restart(node, Fault.Disk.EMPTY, 0));
    story.pass(8_000);

    List<Long> before = balances(clerk);
    for (int part = 0; part < PARTS; part++) {
      divided.redeem(clerk, part, "early", 7).gets("yes", 500);
    }
    story.pass(5_000);
    assertThat(balances(clerk)).as("after retries of the lost site's charges").isEqualTo(before);
    divided.redeem(clerk, 0, "too-much", UNITS).gets("insufficient", 500);
  }

  @Test
  void teamsFollowTheMembersAndARetiredNodeTakesUpNoPart() {
    begin(3, NODES);
    List<Integer> fewer =
        nodes(0, NODES).stream().map(NodeRef::node).filter(n -> n % 4 != 0).toList();
    List<Integer> before = partsOf(new NodeRef(FRA, 0));

    setMembers(fewer);
    assertThat(divided.longestGapMillis(CLERK, 0, 20_000)).isLessThan(500);
    assertThat(story.cluster.committedMembers(FRA)).containsExactlyInAnyOrderElementsOf(fewer);
    assertThat(partsOf(new NodeRef(FRA, 0))).isEqualTo(before);

    for (int part = 0; part < PARTS; part++) {
      long regulars = Teams.of(PARTS, fewer).team(part);
      assertThat(divided.team(FRA, part))
          .hasSize(Teams.SIZE)
          .allMatch(node -> (regulars >> node.node() & 1) != 0 && story.cluster.isReady(node));
      assertThat(divided.redeem(CLERK, part, "early", 7).replayed()).isTrue();
    }
  }

  private List<Long> balances(NodeRef at) {
    List<Reply> replies =
        IntStream.range(0, PARTS)
            .mapToObj(part -> story.ask(at, Call.balance(accountOf(part))).reply())
            .toList();
    assertThat(replies).hasOnlyElementsOfType(Reply.Balance.class);
    return replies.stream().map(reply -> ((Reply.Balance) reply).remaining()).toList();
  }

  /** So that a part can no longer be rebuilt from the log alone. */
  private void trimTheLog(int site) {
    NodeRef at = new NodeRef(site, CLERK.node());
    var disk = story.cluster.node(at).machine().disk();
    String oldest = disk.list("log/").getFirst();
    for (int second = 0; second < 20 && disk.exists(oldest); second++) {
      divided.longestGapMillis(at, 1, 1_000);
    }
    assertThat(disk.list("log/")).doesNotContain(oldest);
  }

  private Wires.Fault withholdCopies() {
    return story.world.wires().filter((_, _, channel, _) -> channel == Channel.CATCH_UP);
  }

  private boolean takesForCut(NodeRef primary, int site, int withinMillis) {
    return story.world.runUntil(
        () -> divided.node(primary, 0).ledger().view().of(site) == Reach.CUT,
        Duration.ofMillis(withinMillis));
  }

  private static List<NodeRef> nodes(int from, int to) {
    return IntStream.range(from, to).mapToObj(number -> new NodeRef(FRA, number)).toList();
  }

  private List<Integer> partsOf(NodeRef node) {
    var disk = story.cluster.node(node).machine().disk();
    return IntStream.range(0, PARTS)
        .filter(
            part ->
                divided.member(node).node(part) != null
                    || !disk.list(SiteMember.folderOf(part)).isEmpty())
        .boxed()
        .toList();
  }

  /** The nodes of fra that run the part or have any of its files. */
  private List<NodeRef> holders(int part) {
    return nodes(0, NODES).stream().filter(node -> partsOf(node).contains(part)).toList();
  }

  private void setMembers(List<Integer> members) {
    Cluster file = story.file;
    List<List<Integer>> all = new ArrayList<>(file.members());
    all.set(FRA, members);
    Cluster edited =
        new Cluster(file.topology(), file.secret(), file.listedCounts(), all).withParts(PARTS);
    story.cluster.nodes().forEach(node -> node.setClusterFile(edited));
  }

  private FeedReply events(NodeRef at, int part, EventQuery query) {
    return ask(at, part, (orders, done) -> orders.events(query, done));
  }

  private <T> T ask(NodeRef at, int part, BiConsumer<PartOrders, Consumer<T>> order) {
    List<T> answers = new ArrayList<>();
    SiteMember member = divided.member(at);
    member.loop(part).execute(() -> order.accept(member.orders(part), answers::add));
    story.world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(6));
    return answers.getFirst();
  }
}
