package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.ledger.Corruption;
import dev.escrow.ledger.model.Digest;
import dev.escrow.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites in which the state of some replica is made wrong. */
class DivergenceTest {
  private static final long BOUGHT = 100_000;

  private final List<Integer> halted = new ArrayList<>();
  private int nextJob;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOddNodeHaltsWithinASecondAndSaysWhyEvenIfItLeads(boolean leads) {
    LoneSite site = site(3);
    int leader = site.leader();
    int odd = leads ? leader : followers(site).getFirst();
    Corruption.addRights(site.ledger(odd), 1);
    work(site, leader == odd ? followers(site).getFirst() : leader, 1000);
    assertThat(halted).containsExactly(odd);

    site.wipe(List.of(odd));
    site.pass(2000);
    site.start(List.of(odd));
    work(site, site.leader(), 5000);
    assertThat(halted).containsExactly(odd);
    assertThat(site.members()).allMatch(site::serves);
    assertTheBooksAreRight(site);
  }

  @Test
  void aLeaderThatHasStoredOneIdTooManyHaltsAlone() {
    LoneSite site = site(3);
    int leader = site.leader();
    int follower = followers(site).getFirst();
    Corruption.addId(site.ledger(leader));
    work(site, follower, 3000);

    assertThat(halted).containsExactly(leader);
    assertTheBooksAreRight(site);
  }

  @Test
  void twoOfFiveThatAreWrongInTheSameWayAreOutvotedThoughOneLeads() {
    LoneSite site = site(5);
    List<Integer> odd = List.of(site.leader(), followers(site).getFirst());
    odd.forEach(node -> Corruption.addRights(site.ledger(node), 1));
    work(site, followers(site).getLast(), 3000);
    assertThat(halted).containsExactlyInAnyOrderElementsOf(odd);
    assertTheBooksAreRight(site);
  }

  @Test
  void withoutAMajorityNoNodeHaltsAndAnAlarmLastsUntilThereIsOne() {
    LoneSite site = site(3);
    int leader = site.leader();
    int odd = followers(site).getFirst();
    List<Integer> absent = List.of(followers(site).getLast());
    site.losePower(absent);
    Corruption.addRights(site.ledger(odd), 1);
    work(site, leader, 2000);
    assertThat(halted).isEmpty();
    assertThat(site.alarms(leader)).singleElement().asString().contains("no majority agrees");

    site.start(absent);
    site.pass(5000);
    assertThat(halted).containsExactly(odd);
    assertThat(site.alarms(site.leader())).isEmpty();
    assertTheBooksAreRight(site);
  }

  @Test
  void aNodeWhoseCheckpointIsWrongHaltsAgainAtEachStart() {
    LoneSite site = site(3);
    int leader = site.leader();
    int odd = followers(site).getFirst();
    List<Integer> absent = List.of(followers(site).getLast());
    // With a node down there is no verdict yet, so the odd one lives to save a checkpoint.
    site.losePower(absent);
    Corruption.addRights(site.ledger(odd), 1);
    List<String> checkpoints = site.disk(odd).list("checkpoints/");
    while (site.disk(odd).list("checkpoints/").equals(checkpoints)) {
      work(site, leader, 100);
    }
    site.pass(1000);
    site.start(absent);
    site.pass(5000);
    for (int start = 0; start < 2; start++) {
      site.start(List.of(odd));
      work(site, leader, 2000);
    }
    assertThat(halted).containsExactly(odd, odd, odd);
  }

  @Test
  void nodesThatRestartOrCopyACheckpointAreNotTakenForOdd() {
    LoneSite site = site(3);
    for (int node : site.members()) {
      site.losePower(List.of(node));
      site.pass(2000);
      work(site, site.leader(), 3000);
      if (node != 0) {
        site.disk(node).wipe();
      }
      site.start(List.of(node));
      work(site, site.leader(), 3000);
    }
    assertThat(halted).isEmpty();
    assertThat(site.members()).allMatch(node -> site.ledger(node).digest().round() > 50);
  }

  private LoneSite site(int size) {
    var site = new LoneSite(1, size, Store.Settings.DEFAULTS);
    site.supervisor =
        failure -> {
          assertThat(failure.getCause())
              .isInstanceOf(Digest.MismatchException.class)
              .hasMessageContainingAll("differs from that of a majority", "empty folder");
          halted.add(failure.node().number());
          site.machine(failure.node().number()).kill();
        };
    site.buy(BOUGHT);
    work(site, site.leader(), 1000);
    return site;
  }

  private static List<Integer> followers(LoneSite site) {
    int leader = site.leader();
    return site.members().stream().filter(node -> node != leader).toList();
  }

  private void work(LoneSite site, int at, long millis) {
    for (long passed = 0; passed < millis; passed += 5) {
      var _ = site.send(at, LoneSite.job(nextJob++));
      site.pass(5);
    }
  }

  /** Every job is sent once more, so that each is charged exactly once whatever became of it. */
  private void assertTheBooksAreRight(LoneSite site) {
    assertThat(site.redeem(nextJob)).allMatch(Reply.Yes.class::isInstance);
    assertThat(site.ask(site.leader(), Call.localBalance(LoneSite.ACCOUNT)))
        .isEqualTo(new Reply.LocalBalance(LoneSite.NAME, BOUGHT - nextJob));
  }
}
