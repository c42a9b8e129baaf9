package dev.escrow.raft;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Network.Channel;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that has lost its majority to restarts recovers although some nodes do not return. */
class AbsentNodesTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 6, 20, 60})
  @Tag("long")
  void anEvenSiteSparesOneNodeAlthoughOnlyOneOtherHasTheLastEntries(int size) {
    Site site = Site.running(1, size);
    List<Integer> holders = commitOnABareMajorityAndLosePower(site);
    holders.subList(2, holders.size()).forEach(node -> site.disk(node).wipe());

    site.start(allBut(site, holders.subList(0, 1)));

    site.awaitEntries(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 7, 20})
  void aSiteWaitsWhileTheAbsentMayHaveTheOnlyIntactCopies(int size) {
    Site site = Site.running(2, size);
    List<Integer> older = site.followers();
    var images = older.stream().map(node -> site.disk(node).snapshot()).toList();
    List<Integer> holders = commitOnABareMajorityAndLosePower(site);
    List<Integer> absent = holders.subList(0, 2 - size % 2);
    for (int node : holders.subList(absent.size(), holders.size())) {
      site.disk(node).restore(images.get(older.indexOf(node)));
    }

    site.start(allBut(site, absent));
    site.assertStalled();

    site.start(absent.subList(0, 1));
    site.awaitEntries(10);
  }

  @Test
  void halfOfASiteThatNeverRestartedVouchesForTheRest() {
    Site site = Site.running(3, 20);
    List<Integer> followers = site.followers();
    site.losePower(followers.subList(0, 10));

    site.start(followers.subList(5, 10));

    site.awaitEntries(10);
    site.awaitMillis("they rejoin", () -> followers.subList(5, 10).stream().allMatch(site::ready));
  }

  @Test
  void aPausedLeaderCannotCommitOnForgottenAcknowledgements() {
    Site site = Site.running(4, 6);
    int leader = site.leader();
    List<Integer> forgetful = site.followers().subList(0, 2);
    int late = site.followers().get(2);
    var fewHear = site.dropping((from, to) -> from == leader && !forgetful.contains(to));
    site.runMillis(20); // The latest entries are one acknowledgement short of a majority.
    var leaderApart =
        site.dropping(
            (from, to) -> (from == leader) != (to == leader) && from != late && to != late);
    var lateOnlyAnswers =
        site.world
            .wires()
            .filter(
                (from, to, channel, bytes) ->
                    (from.number() == late || to.number() == late)
                        && (to.number() == leader || !isPartOfARollCall(channel, bytes)));
    site.machine(leader).pause();
    forgetful.forEach(site::wipeAndRestart);
    site.awaitEntries(10);

    lateOnlyAnswers.heal();
    fewHear.heal();
    var lateApart = site.dropping((from, to) -> to == late && from != leader);
    site.machine(leader).resume();
    site.runMillis(1000);

    leaderApart.heal();
    lateApart.heal();
    site.awaitRecovery();
  }

  @Test
  void aVoteThatIsForgottenBeforeTheLastOneIsCastDoesNotCount() {
    Site site = Site.running(5, 5);
    List<Integer> left = site.followers().subList(0, 3);
    int candidate = left.get(0);
    int forgetful = left.get(1);
    site.disk(left.get(2)).setSyncNanos(30_000_000);
    List<Integer> voters = new ArrayList<>();
    site.world
        .wires()
        .filter(
            (from, _, channel, bytes) -> {
              Message message = channel == Channel.LOG ? Wire.decode(bytes) : null;
              if (message instanceof Message.Vote vote && vote.poll() == Message.Poll.ELECTION) {
                voters.add(from.number());
              }
              return message instanceof Message.RequestVote && from.number() != candidate;
            });
    site.losePower(allBut(site, left));
    site.awaitMillis("the first vote is cast", () -> voters.contains(forgetful));
    site.runMillis(1);
    site.wipeAndRestart(forgetful);

    site.runMillis(100);
    assertThat(voters).contains(left.get(2));
    assertThat(site.log(candidate).leader()).isEqualTo(NOBODY);
  }

  @Test
  void aNodeThatIsDeclaredLostIsNotAwaitedAndMayComeBack() {
    Site site = Site.running(5, 3);
    site.losePower(site.founders);
    site.start(List.of(0, 1));
    site.assertStalled();
    site.runMillis(8000);
    assertThat(site.log(0).obstacle()).contains(new Obstacle.Silence(List.of(2)));

    assertThat(site.declareLost(2)).isEmpty();
    site.awaitEntries(10);
    assertThat(site.log(0).obstacle()).isEmpty();

    site.start(List.of(2));
    site.awaitRecovery();
  }

  @Test
  void aDeclarationDoesNotOutlastTheOutage() {
    Site site = Site.running(6, 3);
    site.losePower(site.founders);
    site.start(List.of(0, 1));
    site.runMillis(100);
    site.declareLost(2);
    site.awaitEntries(10);

    site.wipeAndRestart(0);

    site.assertStalled();
  }

  @Test
  void aListedNodeThatNeverJoinedCanBeDeclaredLost() {
    Site site = Site.running(7, 20);
    site.want(Site.range(0, 21));
    site.losePower(site.founders);
    site.start(site.founders);
    site.assertStalled();

    assertThat(site.declareLost(20)).isEmpty();
    site.awaitEntries(10);
  }

  @Test
  void aNodeThatIsRetiredDuringTheOutageIsSpared() {
    Site site = Site.running(8, 20);
    site.losePower(site.founders);
    site.want(Site.range(1, 20));
    site.start(site.wanted());

    site.awaitRecovery();
  }

  @Test
  void aNodeThatAnswersCannotBeDeclaredLost() {
    Site site = Site.running(9, 5);
    site.losePower(site.founders);
    site.start(Site.range(0, 4));
    site.runMillis(200);

    assertThat(site.declareLost(3)).hasSize(4).allMatch(why -> why.contains("answers"));
  }

  @Test
  void lostAndEmptyDisksMustNotMakeAMajority() {
    Site site = Site.running(10, 20);
    List<Integer> holders = commitOnABareMajorityAndLosePower(site);
    holders.subList(9, 11).forEach(node -> site.disk(node).wipe());
    site.start(allBut(site, holders.subList(0, 9)));
    site.runMillis(200);

    holders.subList(0, 8).forEach(node -> assertThat(site.declareLost(node)).isEmpty());
    assertThat(site.declareLost(holders.get(8))).hasSize(11);
    site.assertStalled();

    site.start(holders.subList(0, 1));
    site.awaitEntries(10);
  }

  @Test
  void anEmptyDiskThatAnswersAfterTheDeclarationCountsAgainstIt() {
    Site site = Site.running(11, 3);
    List<Integer> holders = commitOnABareMajorityAndLosePower(site);
    site.disk(holders.get(1)).wipe();
    site.start(allBut(site, holders));
    site.runMillis(200);
    assertThat(site.declareLost(holders.get(0))).isEmpty();

    site.start(holders.subList(1, 2));

    site.assertStalled();
  }

  @Test
  void aSiteIsNeverFoundedWithoutOneOfItsNodes() {
    Site site = new Site(12, 4);
    site.start(Site.range(0, 3));
    site.runMillis(200);

    assertThat(site.declareLost(3)).hasSize(3);
    site.assertStalled();
  }

  /** Returns that majority, beginning with its leader. */
  private static List<Integer> commitOnABareMajorityAndLosePower(Site site) {
    List<Integer> behind = site.followers().subList(0, (site.founders.size() - 1) / 2);
    List<Integer> holders = new ArrayList<>(List.of(site.leader()));
    holders.addAll(site.followers().subList(behind.size(), site.founders.size() - 1));
    var cut = site.unplug(Set.copyOf(behind));
    site.awaitEntries(100);
    site.losePower(site.founders);
    cut.heal();
    site.runMillis(200); // New messages would wait behind what the cut has held back.
    return holders;
  }

  private static List<Integer> allBut(Site site, List<Integer> nodes) {
    return site.founders.stream().filter(node -> !nodes.contains(node)).toList();
  }

  private static boolean isPartOfARollCall(Channel channel, byte[] bytes) {
    Message message = channel == Channel.LOG ? Wire.decode(bytes) : null;
    return message instanceof Message.RollCall || message instanceof Message.Present;
  }
}
