package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.store.Store;
import dev.escrow.world.NodeFailedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Damage that only the scrubber has read is mended, but never at the price of a site's majority.
 */
class UnreadDamageTest {
  private final List<Integer> stopped = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedNodeServesOnUntilTheNodeThatWasDownIsBack(boolean leads) {
    LoneSite site = siteOf(3);
    int down = (site.leader() + 1) % 3;
    site.losePower(List.of(down));
    awaitThePatrols(site);
    int rotten = leads ? site.leader() : 3 - down - site.leader();
    damage(site, rotten);
    site.pass(60_000);
    assertThat(site.ask(site.leader(), LoneSite.job(-1))).isInstanceOf(Reply.Yes.class);
    assertThat(stopped).isEmpty();

    site.start(List.of(down));
    site.pass(60_000);
    assertThat(stopped).containsExactly(rotten);
    assertThat(site.members()).allMatch(site::serves);
    assertThat(site.redeem(1000)).allMatch(Reply.Yes.class::isInstance);
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aNeededNodeServesOtherCallsThoughARetryHasReadTheDamage() {
    LoneSite site = siteOf(3);
    int rotten = site.leader();
    site.losePower(List.of((rotten + 1) % 3));
    damage(site, rotten);
    try {
      for (int job = 0; job < 3000; job++) {
        var _ = site.ask(rotten, LoneSite.job(job));
      }
    } catch (NodeFailedException failure) {
      site.supervisor.accept(failure);
    }

    KnownBug.showsIf(stopped.equals(List.of(rotten)), "the node stops, and its site with it");
    assertThat(site.ask(site.leader(), LoneSite.job(-1))).isInstanceOf(Reply.Yes.class);
  }

  @Test
  void aSiteOfOneNodeServesOn() {
    LoneSite site = siteOf(1);
    awaitThePatrols(site);
    damage(site, 0);
    site.pass(60_000);

    assertThat(stopped).isEmpty();
    assertThat(site.ask(0, LoneSite.job(-1))).isInstanceOf(Reply.Yes.class);
  }

  /** Nodes that were started together also scrubber together. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoDamagedNodesOfThreeDoNotBothStop(int sound) {
    LoneSite site = siteOf(3);
    awaitThePatrols(site);
    site.supervisor = failure -> site.losePower(List.of(failure.node().number()));
    damage(site, (sound + 1) % 3);
    damage(site, (sound + 2) % 3);
    site.pass(60_000);

    assertThat(site.ask(sound, LoneSite.job(-1))).isInstanceOf(Reply.Yes.class);
  }

  private LoneSite siteOf(int size) {
    var site = new LoneSite(1, size, new Store.Settings(256, 1 << 20, 16 << 10, 0));
    site.supervisor =
        failure -> {
          assertThat(failure).hasStackTraceContaining("the store is damaged");
          stopped.add(failure.node().number());
          site.losePower(List.of(stopped.getLast()));
          site.start(List.of(stopped.getLast()));
        };
    site.buy(1_000_000);
    assertThat(site.redeem(3000)).allMatch(Reply.Yes.class::isInstance);
    return site;
  }

  /** Skips to ten seconds before their first round, and lets the site recover from the pause. */
  private static void awaitThePatrols(LoneSite site) {
    List<Integer> up = site.members().stream().filter(site::serves).toList();
    up.forEach(number -> site.machine(number).pause());
    site.world.runTo(Duration.ofHours(6).minusSeconds(20).toNanos());
    up.forEach(number -> site.machine(number).resume());
    site.pass(10_000);
  }

  private static void damage(LoneSite site, int number) {
    site.disk(number).list("store/").stream()
        .filter(path -> path.contains("charges-0-"))
        .forEach(path -> site.disk(number).corrupt(path, 100));
  }
}
