package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** See journal/bug-retired-leader-wins-again.md. */
class RetiringLeaderTest {
  @Test
  void oneWithTheOnlyFastDiskDoesNotKeepWinningTheLeadBack() {
    for (int seed = 1; seed <= 10; seed++) {
      Site site = Site.running(seed, 5);
      site.entryEveryNanos = 50_000_000;
      Set<Integer> rest = new TreeSet<>(site.followers());
      rest.forEach(node -> site.disk(node).setSyncNanos(550_000_000));
      site.runMillis(2_000);
      long termBefore = site.log(site.leader()).term();

      site.want(rest);
      site.runMillis(60_000);

      RaftLog stayer = site.log(rest.iterator().next());
      assertThat(stayer.progress().members()).as("members in seed %d", seed).isEqualTo(rest);
      assertThat(stayer.term() - termBefore).as("terms in seed %d", seed).isLessThanOrEqualTo(12);
    }
  }

  @Test
  void onFastDisksItStillStandsAtOnceIfItsSuccessorDies() {
    Site site = Site.running(1, 3);
    int retiring = site.leader();
    long term = site.log(retiring).term();
    site.want(new TreeSet<>(site.followers()));
    site.awaitMillis("it hands over", () -> site.log(retiring).term() > term);

    int successor =
        site.wanted().stream()
            .filter(node -> site.log(node).term() > term)
            .findFirst()
            .orElseThrow();
    site.machine(successor).killSilently();

    assertThat(site.awaitEntries(5)).isLessThan(1_000);
  }
}
