package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Each own ID is sent to several sites, some with other units, while rights are scarce. So there
 * are duplicates, grants and withdrawals in flight when a site is lost. The books must then be
 * exact to the unit, but for the limits of docs/guarantees.md, which are worked out ID by ID from
 * what the callers were told.
 */
@Tag("long")
class BooksInAnyOrderTest {
  private static final String NAME = "acme";
  private static final Key ACME = Sites.key(NAME);
  private static final int SEEDS = 1_500;

  /** Most of these games touch no limit at all. */
  @Test
  void theBooksAreExactWhenTheLostSitesSpentNothing() {
    RosterGame.playSeeds(SEEDS, random -> new Game(random, false));
  }

  @Test
  void theBooksAreOffByNoMoreThanWhatTheLostSitesSpent() {
    RosterGame.playSeeds(SEEDS, random -> new Game(random, true));
  }

  /** A yes that was not a replay. */
  private record Payment(int site, long units) {}

  private static final class Game extends RosterGame {
    private final boolean doomedSitesSpend;
    private final Map<Key, List<Payment>> payments = new HashMap<>();
    private final List<Sent> waiting = new ArrayList<>();
    private long bought;
    private int newestId;

    Game(SplittableRandom random, boolean doomedSitesSpend) {
      super(random, true);
      this.doomedSitesSpend = doomedSitesSpend;
    }

    @Override
    public void call(int site) {
      if (bought == 0 || random.nextInt(12) == 0) {
        buy(site);
      } else if (doomedSitesSpend || (site != doomed && !isLost(site))) {
        newestId += random.nextInt(3) == 0 ? 1 : 0;
        int number = newestId - (random.nextInt(8) == 0 ? random.nextInt(6) : 0);
        int units = 1 + Math.floorMod(random.nextInt(8) == 0 ? random.nextInt() : number, 4);
        Request request = new Request.Redeem(ACME, Sites.own("job" + number), units);
        sent.add(new Sent(site, request, sites.send(site, request)));
        waiting.add(sent.getLast());
      }
    }

    /** No purchase may be forgotten here, so all sites hear of one that a doomed site sells. */
    private void buy(int site) {
      String name = "order" + bought;
      RequestId id = random.nextInt(4) == 0 ? Sites.own(name) : sites.minted(name, site);
      var order = new Request.Purchase(ACME, NAME, id, 1 + random.nextInt(12), site);
      int seller = order.decidedBy(sites.ledger(site).topology(), site);
      if (!isLost(seller) && !(sites.send(seller, order).answer instanceof Answer.No)) {
        bought += order.units();
        if (seller == doomed || !id.minted()) {
          quieten();
        }
      }
    }

    @Override
    void step() {
      super.step();
      int site = random.nextInt(sites.count());
      int steward = sites.ledger(site).topology().stewardOf(ACME);
      switch (random.nextInt(40)) {
        case 0 -> sites.elapse(random.nextInt(8_000));
        case 1, 2, 3, 4 -> sites.confirm(site, steward, Lane.BULK);
        case 5, 6, 7, 8, 9, 10 -> sites.deliver(site, steward, Lane.BULK);
        case 11, 12, 13, 14, 15, 16 -> sites.deliver(site, steward, Lane.URGENT);
        case 17, 18, 19, 20, 21, 22 -> sites.deliver(steward, site, Lane.URGENT);
        default -> {}
      }
      notePayments();
    }

    @Override
    void quieten() {
      super.quieten();
      notePayments();
    }

    private void notePayments() {
      for (Sent attempt : waiting) {
        if (attempt.pending().answer instanceof Answer.Yes yes && !yes.replayed()) {
          payments
              .computeIfAbsent(
                  ((Request.Redeem) attempt.request()).id().key(), _ -> new ArrayList<>())
              .add(new Payment(attempt.site(), yes.units()));
        }
      }
      waiting.removeIf(attempt -> attempt.pending().answer != null);
    }

    @Override
    public void audit() {
      int steward = stewardOf(ACME);
      long purchased = read(steward, ACME).purchased();
      long charged = purchased - held(ACME) - writtenOff(steward, NAME);
      long cost = total(paid -> most(paid, _ -> true));

      assertThat(purchased).as("purchased").isEqualTo(bought);
      assertThat(sites.heldEverywhere(ACME) + cost)
          .as("what any site holds, even a lost one, and what was spent")
          .isLessThanOrEqualTo(bought);
      assertThat(charged)
          .as("what is neither held nor written off, given " + payments.values())
          .isBetween(cost - total(this::mayBeWrittenOff), cost);
    }

    /** What a lost site spent may not have been reported. */
    private long mayBeWrittenOff(List<Payment> paid) {
      return paid.stream().filter(p -> isLost(p.site)).mapToLong(Payment::units).sum();
    }

    private long total(ToLongFunction<List<Payment>> ofOneId) {
      return payments.values().stream().mapToLong(ofOneId).sum();
    }

    private static long most(List<Payment> paid, Predicate<Payment> which) {
      return paid.stream().filter(which).mapToLong(Payment::units).max().orElse(0);
    }
  }
}
