package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.world.Wires;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The IDs charged in a cut may hold a duplicate, so a refusal waits for the last of them. */
class BacklogTest {
  private static final long BOUGHT = 100_000_000;

  @Test
  void twoHoursOfAFarSitesIdsHoldUpNoRefusalOnceTheLinkHasHadItsSecond() {
    refusesInTimeAfter(90_000, "fra", "syd");
  }

  @Test
  @Tag("long")
  void aBusySitesBacklogOfIdsHoldsUpNoRefusal() {
    refusesInTimeAfter(700_000, "ord", "fra");
  }

  @Test
  @Tag("long")
  void aBacklogDoesNotFloodASlowLink() {
    var story = storyWithRightsAt("iad", "ord");
    story.world.wires().throttle((from, to) -> from.site() > to.site(), 500_000);
    // The frames that a cut catches are lost or only held, by chance.
    for (int cuts = 0; cuts < 4; cuts++) {
      chargeInACutAndHeal(story, "ord", 100_000);
      story.pass(1000);
      for (int i = 0; i < 50; i++) {
        var call = Call.redeem("empty", story.ownId(), 1);
        story.ask(story.leader("ord"), call).gets("insufficient", 500);
        story.pass(100);
      }
    }
  }

  private static void refusesInTimeAfter(int ids, String steward, String holder) {
    var story = storyWithRightsAt(steward, holder);
    chargeInACutAndHeal(story, holder, ids);
    story.pass(1000);
    story.redeem(holder, story.ownId(), BOUGHT - ids).gets("insufficient", 400);
  }

  private static Story storyWithRightsAt(String steward, String holder) {
    var story = new Story(1, steward, holder);
    story.buy(holder, story.mintedId(holder), BOUGHT).answer();
    story.pass(3000);
    return story;
  }

  private static void chargeInACutAndHeal(Story story, String site, int ids) {
    Wires.Fault cut = story.isolate(site);
    for (int millis = 0; millis < 2000; millis++) {
      for (int i = 0; i < ids / 2000; i++) {
        story.redeem(site, story.ownId(), 1);
      }
      story.pass(1);
    }
    story.redeem(site, story.ownId(), 1).gets("yes", 200);
    cut.heal();
  }
}
