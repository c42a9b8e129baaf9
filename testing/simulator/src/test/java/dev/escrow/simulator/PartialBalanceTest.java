package dev.escrow.simulator;

import static dev.escrow.simulator.Story.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** While a site is out of reach, a balance has only the figures that are known. */
class PartialBalanceTest {
  private final Story story = new Story(3, "iad", "ord", "sin");

  @Test
  void withoutTheStewardItHasOnlyThisSitesRights() {
    assertThat(readAtOrdWithout("iad"))
        .isEqualTo(new Reply.PartialBalance(Map.of("ord", held("ord"))));
  }

  @Test
  void withoutAnotherSiteItHasTheRightsOfTheRest() {
    assertThat(readAtOrdWithout("sin"))
        .isEqualTo(new Reply.PartialBalance(Map.of("iad", held("iad"), "ord", held("ord"))));
  }

  private Reply readAtOrdWithout(String site) {
    story.buy("iad", story.ownId(), 900).answer();
    story.pass(3000);
    story.isolate(site);
    story.pass(2000);
    return story.ask(story.follower("ord", 1), Call.balance(ACCOUNT)).reply();
  }

  private long held(String site) {
    Reply local = story.ask(story.leader(site), Call.localBalance(ACCOUNT)).reply();
    return ((Reply.LocalBalance) local).held();
  }
}
