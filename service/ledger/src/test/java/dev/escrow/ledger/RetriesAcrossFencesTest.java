package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A few own IDs are charged and looked up at many sites, across two fences and the ends of their
 * retention periods. However often an heir returns a duplicate, each ID has cost its units.
 */
@Tag("long")
class RetriesAcrossFencesTest {
  private static final String NAME = "acme";
  private static final Key ACME = Sites.key(NAME);
  private static final long HOUR = 3_600_000;
  private static final int SEEDS = 300;

  @Test
  void noReturnedDuplicateMakesARight() {
    RosterGame.playSeeds(SEEDS, Game::new);
  }

  private static final class Game extends RosterGame {
    private long bought;
    private int newestId;

    Game(SplittableRandom random) {
      super(random, random.nextBoolean());
    }

    @Override
    public void call(int site) {
      newestId += random.nextInt(8) == 0 ? 1 : 0;
      int number = newestId - random.nextInt(random.nextBoolean() ? 1 : 6);
      RequestId id = Sites.own("job" + number);
      int units = 1 + Math.floorMod(random.nextInt(8) == 0 ? random.nextInt() : number, 4);
      Request request =
          switch (random.nextInt(8)) {
            case 0 ->
                new Request.Purchase(ACME, NAME, sites.minted("order" + bought, site), 9, site);
            case 1, 2 -> new Request.Lookup(ACME, id);
            default -> new Request.Redeem(ACME, id, units);
          };
      bought += request instanceof Request.Purchase order ? order.units() : 0;
      int decider = request.decidedBy(sites.ledger(site).topology(), site);
      sent.add(new Sent(decider, request, sites.send(decider, request)));
    }

    @Override
    void step() {
      super.step();
      switch (random.nextInt(120)) {
        case 0 -> sites.elapse(random.nextLong(26 * HOUR));
        case 1 -> sites.elapse(random.nextLong(HOUR));
        case 2, 3 -> quieten();
        case 4, 5, 6, 7 -> sites.confirm(survivor(), stewardOf(ACME), Lane.BULK);
        default -> {}
      }
      audit();
    }

    /** The lost sites' rights count too, or they would hide as many that were made. */
    @Override
    public void audit() {
      Map<Key, Long> costs = new HashMap<>();
      for (Sent attempt : sent) {
        if (attempt.request() instanceof Request.Redeem job && attempt.pending().isYes()) {
          costs.merge(job.id().key(), job.units(), Math::max);
        }
      }
      long cost = costs.values().stream().reduce(0L, Long::sum);
      assertThat(sites.heldEverywhere(ACME) + cost).isLessThanOrEqualTo(bought);
    }
  }
}
