package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When the log asks its machine for a checkpoint that shares nothing with earlier ones. */
class FullCheckpointsTest {
  @Test
  void aHealthyNodeAsksForNone() {
    Site site = Site.running(1, 1);

    site.awaitEntries(2000);

    assertThat(site.disk(0).list("checkpoints/")).isNotEmpty();
    assertThat(site.tally(0).fullCheckpoints).isZero();
  }

  @Test
  void aNodeAsksForOneAfterTwelveHoursThoughItHasSavedOthersMeanwhile() {
    Site site = Site.running(2, 1);
    site.entryBytes = 20_000;
    site.entryEveryNanos = Duration.ofMinutes(20).toNanos();

    site.world.runFor(Duration.ofHours(11));
    assertThat(site.disk(0).list("checkpoints/")).isNotEmpty();
    assertThat(site.tally(0).fullCheckpoints).isZero();
    site.world.runFor(Duration.ofMinutes(90));

    assertThat(site.tally(0).fullCheckpoints).isOne();
  }

  @Test
  void aSourceWhoseCheckpointProvesDamagedAsksForOne() {
    Site site = Site.running(3, 2);
    site.awaitEntries(1400);
    int source = site.leader();
    site.loaded = false;
    site.runMillis(100);
    site.disk(source).list("checkpoints/").stream()
        .filter(path -> path.endsWith("state"))
        .forEach(site.disk(source)::corrupt);

    site.wipeAndRestart(1 - source);
    site.awaitMillis("it catches up", () -> site.ready(1 - source));

    assertThat(site.tally(source).fullCheckpoints).isPositive();
  }

  @Test
  void aNodeThatIsNearlyShortOfSpaceAsksForThem() {
    Site site = Site.running(4, 1);
    site.awaitEntries(1400);

    site.disk(0).setCapacity(site.disk(0).usedBytes() + (300 << 10));
    site.awaitEntries(1400);

    assertThat(site.tally(0).fullCheckpoints).isPositive();
  }
}
