package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.LostTime;
import dev.escrow.bugs.KnownBug;
import dev.escrow.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A feed says when its site has started from a shorter log. See journal/bug-unseen-shorter-log.md.
 */
class ShorterLogTest {
  private static final List<Integer> ALL = LoneSite.range(0, 3);

  private final LoneSite site = new LoneSite(1, 3, Store.Settings.DEFAULTS);

  private FeedReply.Events page() {
    site.pass(10_000);
    return (FeedReply.Events) site.events(site.leader(), EventQuery.fromOldest());
  }

  @Test
  void theTimeOfTheLostEventsIsListedOnceAndForGood() {
    site.buy(100);
    site.pass(1_000);
    int stale = (site.leader() + 1) % 3;
    site.losePower(List.of(stale));
    site.redeem(10);
    Instant lostAt = page().events().getLast().time();
    site.wipe(ALL.stream().filter(node -> node != stale).toList());
    site.start(ALL);

    FeedReply.Events page = page();

    assertThat(page.events()).map(Event::type).containsExactly(Event.Type.PURCHASE);
    assertThat(page.lostTimes()).hasSize(1);
    LostTime lost = page.lostTimes().getFirst();
    assertThat(lostAt).isBetween(lost.since(), lost.until());
    site.makeLeader((site.leader() + 1) % 3);
    site.losePower(ALL);
    site.start(ALL);
    assertThat(page().lostTimes()).containsExactly(lost);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void soItIsIfTheWholeSiteRestartsBeforeItsFirstEntry() {
    site.buy(100);
    site.pass(1_000);
    int stale = (site.leader() + 1) % 3;
    site.losePower(List.of(stale));
    site.redeem(10);
    site.wipe(ALL.stream().filter(node -> node != stale).toList());
    site.start(ALL);
    assertThat(site.world.runUntil(() -> site.serves(stale), Duration.ofMinutes(1))).isTrue();
    site.losePower(ALL);
    site.start(ALL);

    FeedReply.Events page = page();

    assertThat(page.events()).map(Event::type).containsExactly(Event.Type.PURCHASE);
    KnownBug.showsIf(page.lostTimes().isEmpty(), "nothing tells of the lost events");
    assertThat(page.lostTimes()).hasSize(1);
  }

  @Test
  void aFoundingAndTheLossOfOneDiskAreNoSuchStart() {
    site.buy(100);
    site.losePower(ALL);
    site.wipe(List.of(0));
    site.start(ALL);

    assertThat(page().lostTimes()).isEmpty();
  }
}
