package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.simulator.LargeSiteFaults.Kind;
import dev.escrow.world.Hardware;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Random games on sites of 8 to 60 nodes, with faults inside the sites and large edits of their
 * members. Throughout, no right may be made or lost, and no refusal may be unfounded.
 */
@Tag("long")
class LargeSitesGameTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long SEEDS = Long.getLong("seeds", 8);
  private static final long LONGEST_STALL_MILLIS = 3000;
  private static final Hardware UNEVEN = Hardware.PLAIN_ONE_CORE.withoutStalls();

  @Test
  void everySiteRecoversFromFaultsThatPass() {
    playSeeds(LargeSitesGameTest::playPassingFaults);
  }

  @Test
  void aMinorityNeitherStallsItsSiteNorCutsItOff() {
    playSeeds(LargeSitesGameTest::playFaultsOfMinorities);
  }

  @Test
  void everyReadyNodeGivesVerdictsBesideFaultsThatLast() {
    playSeeds(LargeSitesGameTest::playLastingFaults);
  }

  @Test
  void sitesWhoseRolesFollowTheMachinesSpeedsRecoverFromFaultsThatPass() {
    playSeeds(UNEVEN, LargeSitesGameTest::playPassingFaults);
  }

  @Test
  void aMinorityDoesNotStallASiteWhoseRolesFollowTheMachinesSpeeds() {
    playSeeds(UNEVEN, LargeSitesGameTest::playFaultsOfMinorities);
  }

  private static void playSeeds(Consumer<LargeSites> play) {
    playSeeds(Hardware.INSTANT, play);
  }

  private static void playSeeds(Hardware hardware, Consumer<LargeSites> play) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .parallel()
        .forEach(seed -> play(seed, hardware, play));
  }

  private static void play(long seed, Hardware hardware, Consumer<LargeSites> play) {
    var game = new LargeSites(seed, hardware);
    try {
      game.open();
      play.accept(game);
    } catch (RuntimeException | AssertionError e) {
      game.say("failed; replay with -Dseed=" + seed, "-Dseeds=1");
      throw new AssertionError(game.story(), e);
    }
  }

  private static void playPassingFaults(LargeSites game) {
    Dice dice = game.dice;
    List<Kind> kinds = new ArrayList<>(dice.someOf(List.of(Kind.values()), dice.between(2, 7)));
    if (dice.chance(0.6)) kinds.addAll(List.of(Kind.EDIT, Kind.EDIT, Kind.LOST_DISKS));
    strikeAndRecover(game, faults -> faults.strike(dice.oneOf(kinds)));
  }

  private static void playFaultsOfMinorities(LargeSites game) {
    Map<Integer, Long> lastEntryMillis = new HashMap<>();
    game.histories.addReader(
        chapter -> {
          int site = chapter.site();
          assertThat(chapter.ledger().view().cut()).as("the sites cut from %d", site).isZero();
          Long lastMillis = lastEntryMillis.put(site, game.nowMillis());
          if (game.isLoaded() && lastMillis != null) {
            assertThat(game.nowMillis() - lastMillis)
                .as("the stall of site %d", site)
                .isLessThan(LONGEST_STALL_MILLIS);
          }
        });
    strikeAndRecover(game, LargeSiteFaults::strikeAMinority);
  }

  private static void strikeAndRecover(LargeSites game, Consumer<LargeSiteFaults> strike) {
    Dice dice = game.dice;
    for (int step = dice.between(4, 18); step > 0; step--) {
      game.pass((long) dice.scale(20, 2500));
      LargeSite site = dice.chance(0.6) ? game.sites.getFirst() : dice.oneOf(game.sites);
      if (dice.chance(0.4)) site.takeImages();
      strike.accept(new LargeSiteFaults(game, site));
    }
    game.pass((long) dice.scale(100, 4000));
    game.healAll();

    boolean settled = game.until(() -> game.sites.stream().allMatch(LargeSite::isSettled), 60_000);
    game.sites.stream().filter(site -> !site.isSettled()).forEach(LargeSite::describe);
    assertThat(settled).as("every site serves with the wanted members").isTrue();
    game.pass(2000);
    game.stopLoad();
    game.pass(10_000);
    game.audit();
  }

  private static void playLastingFaults(LargeSites game) {
    for (LargeSite site : game.sites) {
      for (int faults = game.dice.between(0, 3); faults > 0; faults--) {
        game.pass((long) game.dice.scale(20, 1500));
        new LargeSiteFaults(game, site).strikeForGood();
      }
    }
    game.pass(25_000);
    game.stopLoad();
    game.pass(3000);

    for (LargeSite site : game.sites) {
      Map<Integer, String> answers = new TreeMap<>();
      for (int node : site.wanted()) {
        if (site.node(node).running() != null && site.status(node).ready()) {
          answers.put(node, "nothing");
          site.ask(node, game.tooMuch(), reply -> answers.put(node, Rig.text(reply)));
        }
      }
      game.pass(2500);
      assertThat(answers.values())
          .as("the answers of site %d: %s", site.index, answers)
          .hasSizeGreaterThan(site.wanted().size() / 2)
          .containsOnly("insufficient");
    }
  }
}
