package dev.escrow.raft.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.raft.Site;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Displaced;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.UnrecordedReturns;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class MembershipTest {
  @Test
  void aSiteGrowsFromThreeToTwentyAndBackWithoutPausing() {
    Site site = Site.running(1, 3);
    site.awaitEntries(2000);
    site.want(Site.range(1, 21));
    site.start(Site.range(3, 21));
    assertNoPauseFor(site, 1000);
    assertThat(site.log(site.leader()).progress().members()).hasSize(20);

    site.want(Site.range(18, 21));
    assertNoPauseFor(site, 1000);
    assertThat(site.log(site.leader()).progress().members()).containsExactly(18, 19, 20);
    assertThat(Site.range(0, 18)).noneMatch(site::ready);

    site.losePower(Site.range(0, 21));
    site.start(site.wanted());
    site.awaitRecovery();
  }

  @Test
  void aDeadNodeIsReplaced() {
    Site site = Site.running(2, 3);
    int dead = site.followers().getFirst();
    site.machine(dead).kill();
    Set<Integer> members = new TreeSet<>(Site.range(0, 4));
    members.remove(dead);
    site.want(members);
    site.machine(3).start();
    site.awaitRecovery();

    site.machine(site.leader()).kill();
    site.awaitEntries(10);
  }

  @Test
  void aLoneNodeGrowsIntoASiteAndARemovedOneComesBack() {
    Site site = Site.running(3, 1);
    site.want(Site.range(1, 4));
    site.start(Site.range(1, 5));
    site.awaitRecovery();
    site.want(Set.of(2));
    site.awaitRecovery();
    site.want(Set.of(1, 3, 4));
    site.awaitRecovery();
  }

  @Test
  void aLeaderWithAnOlderListDoesNotUndoALaterOne() {
    Site site = Site.running(6, 3);
    site.want(Site.range(0, 5));
    site.start(Site.range(3, 5));
    site.awaitRecovery();

    site.log(site.leader()).wantMembers(site.founders, 3, List.of(), List.of());
    site.awaitEntries(400);

    assertThat(site.log(site.leader()).progress().members()).hasSize(5);
  }

  @Test
  void aLeaderWithAListFromBeforeAReturnDoesNotUndoIt() {
    Site site = Site.running(6, 5);
    site.want(Site.range(0, 4));
    site.awaitRecovery();
    site.want(site.founders);
    site.awaitRecovery();

    site.log(site.leader()).wantMembers(Site.range(0, 4), 5, List.of(), List.of());
    site.awaitEntries(400);

    assertThat(site.log(site.leader()).progress().members()).hasSize(5);
    assertThat(site.log(site.leader()).obstacle()).contains(new UnrecordedReturns(List.of()));
  }

  @Test
  void aLeaderWithAListFromBeforeAPositionPassedOnDoesNotRemoveItsHolder() {
    Site site = Site.running(6, 5);
    site.want(Site.range(0, 4));
    site.awaitRecovery();
    site.passOn(4, site.founders);
    site.awaitRecovery();

    site.log(site.leader()).wantMembers(Site.range(0, 4), 64, List.of(), List.of());
    site.awaitEntries(400);

    assertThat(site.log(site.leader()).progress().members()).hasSize(5);
    assertThat(site.log(site.leader()).highestMember()).isEqualTo(64);
  }

  /** As when a leader is started with a file that running nodes refuse. */
  @Test
  void aLeaderDoesNotTakeUpAListThatPassesOnAMembersPosition() {
    Site site = Site.running(6, 3);

    site.passOn(site.followers().getFirst(), site.founders);
    site.awaitEntries(400);

    assertThat(site.log(site.leader()).highestMember()).isEqualTo(2);
    assertThat(site.log(site.leader()).obstacle()).containsInstanceOf(Displaced.class);
  }

  /** The operator's word would start a second site beside the two members. */
  @Test
  void newNodesAtMembersPositionsDoNotPassForEmptiedDisks() {
    Site site = Site.running(6, 3);
    site.founders.forEach(node -> site.machine(node).kill());
    for (int position : List.of(0, 1)) {
      site.disk(position).wipe();
      site.passOn(position, site.founders);
    }

    site.start(site.founders);
    site.assertStalled();
    site.runMillis(10_000);

    assertThat(site.log(2).obstacle()).contains(new Displaced(List.of(0, 1)));
  }

  @Test
  void aSiteThatHasOutgrownItsFoundersCanUseARetiredFoundersPosition() {
    Site site = Site.running(6, 3);
    site.want(Site.range(1, 8));
    site.start(Site.range(3, 8));
    site.awaitRecovery();

    site.passOn(0, Site.range(0, 8));
    site.awaitRecovery();

    assertThat(site.log(site.leader()).progress().members()).hasSize(8);
  }

  /** An earlier return does not count for a later one. */
  @Test
  void aNodeThatHasLeftComesBackOnlyOnceTheListRecordsThat() {
    Site site = Site.running(6, 4);
    for (int time = 0; time < 2; time++) {
      site.want(Site.range(0, 3));
      site.awaitRecovery();

      site.wantWithoutRecord(site.founders);
      site.awaitEntries(400);
      assertThat(site.log(site.leader()).progress().members()).hasSize(3);
      assertThat(site.log(site.leader()).obstacle()).contains(new UnrecordedReturns(List.of(3)));

      site.want(Site.range(0, 3));
      site.want(site.founders);
      site.awaitRecovery();
    }
  }

  /** The retired node stays until its replacement has joined, which never starts. */
  @Test
  void anEditThatCannotFinishIsUndoneWithNoRecord() {
    Site site = Site.running(6, 3);
    site.want(Site.range(1, 4));
    site.awaitEntries(100);

    site.wantWithoutRecord(site.founders);

    site.awaitRecovery();
    assertThat(site.log(site.leader()).obstacle()).isEmpty();
  }

  /** Neither its list nor its log names the present leader, which it must not take for retired. */
  @Test
  void aNodeThatKeptRunningIsTakenBackByMembersThatItNeverKnew() {
    Site site = Site.running(7, 3);
    site.start(Site.range(3, 9));
    site.want(Site.range(3, 6));
    site.awaitRecovery();
    site.runMillis(1000);
    site.want(Site.range(6, 9));
    site.awaitRecovery();
    site.runMillis(11_000);

    site.want(Site.range(0, 3));
    site.awaitRecovery();
  }

  /** By its own log it is still a member, and its leader is a stranger. */
  @Test
  void aNodeThatMissedItsOwnRemovalIsTakenBack() {
    Site site = Site.running(8, 3);
    int away = site.followers().getFirst();
    var cut = site.dropping((from, to) -> from == away || to == away);
    site.start(Site.range(3, 6));
    site.want(Site.range(3, 6));
    site.awaitRecovery();

    site.want(Set.of(away));
    cut.heal();
    site.awaitRecovery();
  }

  @Test
  void theLogOutranksALaterListOfFounders() {
    Site site = Site.running(4, 3);
    site.losePower(site.founders);
    site.disk(0).wipe();
    site.founders = Site.range(0, 5);
    site.start(site.wanted());
    site.awaitRecovery();
    assertThat(site.log(0).progress().members()).containsExactly(0, 1, 2);
  }

  /** Each list has a majority among those who hold it, and each would elect a leader. */
  @Test
  void nodesWithDifferentListsOfFoundersFoundNothing() {
    Site site = new Site(5, 3);
    site.start(Site.range(0, 2));
    site.founders = Site.range(0, 7);
    site.want(site.founders);
    site.start(Site.range(2, 7));
    site.assertStalled();
    assertThat(site.history.length()).isZero();

    site.losePower(Site.range(0, 2));
    site.start(Site.range(0, 2));
    site.awaitRecovery();
  }

  private static void assertNoPauseFor(Site site, int entries) {
    for (int entry = 0; entry < entries; entry++) {
      assertThat(site.awaitEntries(1)).isLessThan(50);
    }
  }
}
