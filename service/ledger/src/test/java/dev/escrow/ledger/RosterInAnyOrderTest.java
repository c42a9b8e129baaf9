package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Confirmation;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Whatever a {@link RosterGame} does, no unit is made and none is stuck. */
@Tag("long")
class RosterInAnyOrderTest {
  private static final List<String> ACCOUNTS = List.of("acme", "globex", "initech", "umbrella");
  private static final int SEEDS = 600;

  /** Where no ID is repeated and the heir has heard of every sale, nothing is in doubt. */
  @Test
  void theWriteOffIsWhatTheLostSitesHeldOrSpent() {
    RosterGame.playSeeds(SEEDS, random -> new Game(random, true, true));
  }

  /**
   * The same holds if a second site is lost in mid-reconfiguration, even an heir with its steward.
   */
  @Test
  void aSecondLossWritesOffNothingThatASurvivorHasSpent() {
    RosterGame.playSeeds(SEEDS, random -> new Game(random, true, false));
  }

  /**
   * With repeated IDs, unheard sales and a second loss in mid-reconfiguration, figures may be off.
   */
  @Test
  void nothingIsOverspentAndAllThatIsLeftCanBeRedeemed() {
    RosterGame.playSeeds(SEEDS, random -> new Game(random, false, false));
  }

  /**
   * A reconfiguration must count a grant that is held for a stale attempt, whatever comes of that.
   */
  @Test
  void grantsToStaleAttemptsAreNeitherLostNorWrittenOff() {
    RosterGame.playSeeds(SEEDS, random -> new StaleGame(random, true, true));
    RosterGame.playSeeds(SEEDS, random -> new StaleGame(random, false, false));
  }

  /** Half of the redemptions are stale, and their callers are asked for at any time. */
  private static final class StaleGame extends Game {
    private record Ticket(int site, long number) {}

    private final List<Ticket> stale = new ArrayList<>();

    StaleGame(SplittableRandom random, boolean tidy, boolean oneChangeAtATime) {
      super(random, tidy, oneChangeAtATime);
    }

    @Override
    Pending send(int site, Request request) {
      if (!(request instanceof Request.Redeem redeem) || random.nextBoolean()) {
        return sites.send(site, request);
      }
      var lookup = new Request.Lookup(redeem.account(), redeem.id());
      int reader = lookup.decidedBy(sites.ledger(site).topology(), site);
      sites.send(reader, lookup);
      sites.deliver(reader, site, Lane.URGENT);
      sites.elapse(2);
      stale.add(new Ticket(site, sites.ledger(site).nextTicket()));
      return sites.send(site, request.withAge(500, 0));
    }

    @Override
    void step() {
      super.step();
      stale.removeIf(ticket -> !sites.ledger(ticket.site).isParkedAsStale(ticket.number));
      if (!stale.isEmpty() && random.nextInt(30) == 0) {
        Ticket ticket = stale.get(random.nextInt(stale.size()));
        var news = new Confirmation(ticket.number, random.nextInt(4) > 0, 1);
        if (isLost(ticket.site)) {
          sites.confirm(ticket.site, news);
        } else {
          sites.confirmBesideFrames(ticket.site, news);
        }
      }
    }

    @Override
    void quieten() {
      super.quieten();
      stale.forEach(
          ticket ->
              sites.confirm(ticket.site, new Confirmation(ticket.number, random.nextBoolean(), 1)));
      super.quieten();
    }
  }

  private static class Game extends RosterGame {
    private final boolean tidy;
    private final List<Sent> unansweredPurchases = new ArrayList<>();

    /** The purchases that their sellers acknowledged while another site was not cut off. */
    private final Map<Key, Request.Purchase> acknowledgedInReach = new HashMap<>();

    Game(SplittableRandom random, boolean tidy, boolean oneChangeAtATime) {
      super(random, oneChangeAtATime);
      this.tidy = tidy;
    }

    @Override
    void step() {
      notePurchases();
      super.step();
      notePurchases();
    }

    private void notePurchases() {
      for (Sent attempt : unansweredPurchases) {
        Ledger seller = sites.ledger(attempt.site());
        int uncut = seller.topology().roster().members() & ~seller.view().cut();
        if (attempt.pending().isYes() && uncut != 1 << attempt.site()) {
          var purchase = (Request.Purchase) attempt.request();
          acknowledgedInReach.put(purchase.id().key(), purchase);
        }
      }
      unansweredPurchases.removeIf(attempt -> attempt.pending().answer != null);
    }

    @Override
    public void call(int site) {
      String account = ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
      boolean buying = random.nextInt(4) == 0;
      int number = tidy ? sent.size() : random.nextInt(12);
      String name = account + buying + number;
      RequestId id =
          random.nextInt(3) == 0
              ? new RequestId(Sites.key(name + " at " + site), site, Sites.EPOCH_MILLIS)
              : Sites.own(name);
      Request request =
          buying
              ? new Request.Purchase(Sites.key(account), account, id, 5 + number % 20, site)
              : new Request.Redeem(Sites.key(account), id, 1 + number % 5);
      int decider = request.decidedBy(sites.ledger(site).topology(), site);
      // Two losses in a row could take both copies of a purchase, so then all hear of each at once.
      boolean unheard = buying && (decider == doomed || isLost(decider) || !oneChangeAtATime);
      boolean anyIsLost = survivors().count() < sites.count();
      if (tidy && unheard && (oneChangeAtATime ? isLost(decider) : anyIsLost)) {
        return;
      }
      sent.add(new Sent(decider, request, send(decider, request)));
      if (buying && decider == site) {
        unansweredPurchases.add(sent.getLast());
      }
      if (tidy && unheard) {
        super.quieten();
      }
    }

    Pending send(int site, Request request) {
      return sites.send(site, request);
    }

    @Override
    public void audit() {
      ACCOUNTS.forEach(this::audit);
    }

    private void audit(String name) {
      Key account = Sites.key(name);
      int steward = stewardOf(account);
      var balance = read(steward, account);
      long held = held(account);
      assertThat(held + cost(account, _ -> true)).isLessThanOrEqualTo(bought(account));

      assertThat(held + cost(account, this::isPaidBySurvivor))
          .as("what the survivors hold and have spent, with each purchase ID counted once")
          .isLessThanOrEqualTo(boughtOnce(account));

      if (sites.ledger(steward).lostBooks() == 0) {
        assertThat(balance.purchased()).isLessThanOrEqualTo(bought(account));
      }
      long writtenOff = writtenOff(steward, name);
      if (survivors().count() == sites.count() - 1) {
        assertThat(balance.purchased())
            .as("purchased, after one loss")
            .isGreaterThanOrEqualTo(
                acknowledgedInReach.values().stream()
                    .filter(purchase -> purchase.account().equals(account))
                    .mapToLong(Request.Purchase::units)
                    .sum());
      }
      if (tidy) {
        assertThat(balance.purchased()).isEqualTo(bought(account));
        assertThat(balance.purchased() - held - writtenOff)
            .isBetween(cost(account, yes -> !isLost(yes.site())), cost(account, _ -> true));
      }
      if (writtenOff > 0) {
        sites.settle(steward, new Request.Credit(account, writtenOff));
        sites.settle(steward, new Request.Credit(account, writtenOff));
      }
      if (held + writtenOff > 0) {
        Request rest = new Request.Redeem(account, Sites.own(name + "rest"), held + writtenOff);
        assertThat(sites.settle(survivor(), rest)).isInstanceOf(Answer.Yes.class);
      }
      Request more = new Request.Redeem(account, Sites.own(name + "more"), 1);
      assertThat(sites.settle(survivor(), more)).isEqualTo(Answer.No.INSUFFICIENT);
    }

    /** A sale counts at each site that made it, and a lost site may not have answered. */
    private long bought(Key account) {
      Map<String, Long> sales = new HashMap<>();
      for (Sent attempt : sent) {
        if (attempt.request() instanceof Request.Purchase p && p.account().equals(account)) {
          int seller =
              attempt.pending().answer instanceof Answer.Yes yes ? yes.site() : attempt.site();
          if (!(attempt.pending().answer instanceof Answer.No)) {
            sales.put(p.id().key() + " by " + seller, p.units());
          }
        }
      }
      return sales.values().stream().reduce(0L, Long::sum);
    }

    private long boughtOnce(Key account) {
      Map<Key, Long> sales = new HashMap<>();
      for (Sent attempt : sent) {
        if (attempt.request() instanceof Request.Purchase p
            && p.account().equals(account)
            && !(attempt.pending().answer instanceof Answer.No)) {
          sales.put(p.id().key(), p.units());
        }
      }
      return sales.values().stream().reduce(0L, Long::sum);
    }

    private boolean isPaidBySurvivor(Sent attempt) {
      return attempt.pending().answer instanceof Answer.Yes yes && !isLost(yes.site());
    }

    private long cost(Key account, Predicate<Sent> which) {
      Map<Key, Long> costs = new HashMap<>();
      for (Sent attempt : sent) {
        if (attempt.request() instanceof Request.Redeem r
            && r.account().equals(account)
            && attempt.pending().isYes()
            && which.test(attempt)) {
          costs.put(r.id().key(), r.units());
        }
      }
      return costs.values().stream().reduce(0L, Long::sum);
    }
  }
}
