package dev.escrow.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.core.Sites.Pending;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sites are lost, fenced and added amid traffic, and the others hear of it in any order. */
class RosterInAnyOrderTest {
  private static final List<String> ACCOUNTS = List.of("acme", "globex", "initech", "umbrella");
  private static final int SEEDS = Integer.getInteger("seeds", 600);

  private record Sent(int site, Request request, Pending pending) {}

  /** Where no ID is repeated and the heir has heard of every sale, nothing is in doubt. */
  @Test
  void theWriteOffIsWhatTheLostSitesHeldOrSpent() {
    playSeeds(true);
  }

  /** With repeated IDs, unheard sales and a second loss in mid-census, figures may be off. */
  @Test
  void nothingIsOverspentAndAllThatIsLeftCanBeRedeemed() {
    playSeeds(false);
  }

  private static void playSeeds(boolean tidy) {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Game(new SplittableRandom(seed), tidy).play();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static final class Game {
    private final SplittableRandom random;
    private final boolean tidy;
    private final Whimsy placement;
    private final Sites sites;
    private final List<Sent> sent = new ArrayList<>();
    private int lost;
    private int doomed;

    Game(SplittableRandom random, boolean tidy) {
      this.random = random;
      this.tidy = tidy;
      placement = new Whimsy(random);
      List<Integer> stewards = List.of(0, 1, 2).subList(0, 1 + random.nextInt(3));
      sites = new Sites(4, stewards, random.nextBoolean() ? 250 : 50, placement);
    }

    void play() {
      for (int losses = 1 + random.nextInt(2); losses > 0; losses--) {
        doomed = survivor();
        steps(random.nextInt(250));
        lost |= 1 << doomed;
        sites.cutOff(lost);
        steps(random.nextInt(60));
        int witness = survivor();
        sites.cutOff(lost);
        sites.send(witness, new Request.Fence(doomed, true));
        if (!tidy && (lost & ~fencedAt(witness)) != 0) {
          sites.send(survivor(), new Request.Fence(doomed, true));
        }
        if (random.nextBoolean()) {
          steps(random.nextInt(60));
          sites.join();
          sites.cutOff(lost);
        }
        steps(random.nextInt(300));
        if (tidy) {
          quieten();
        }
      }
      quieten();
      // An order is lost with its site if that had told no other.
      for (int site = 0; site < sites.count(); site++) {
        if (isLost(site)) {
          sites.send(survivor(), new Request.Fence(site, true));
        }
      }
      quieten();
      placement.calm = true;
      assertThat(sent).allMatch(attempt -> isLost(attempt.site) || attempt.pending.answer != null);
      ACCOUNTS.forEach(this::audit);
    }

    private int fencedAt(int site) {
      return sites.ledger(site).topology().roster().fenced();
    }

    private void quieten() {
      placement.calm = true;
      sites.cutOff(lost);
      sites.runUntilSettled();
      placement.calm = false;
    }

    private void steps(int count) {
      for (int step = 0; step < count; step++) {
        int site = random.nextInt(sites.count());
        int other = random.nextInt(sites.count());
        switch (random.nextInt(50)) {
          case 0 -> sites.cutOff(lost | 1 << site);
          case 1, 2 -> sites.cutOff(lost);
          case 3 -> sites.reload(site);
          case 4 -> sites.elapse(random.nextInt(400));
          case 5, 6, 7, 8, 9, 10, 11, 12, 13, 14 -> call(site);
          case 15, 16, 17, 18, 19, 20, 21, 22, 23, 24 -> sites.confirm(site, other, Lane.URGENT);
          default -> sites.deliver(site, other, random.nextInt(4) == 0 ? Lane.BULK : Lane.URGENT);
        }
      }
    }

    private void call(int site) {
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
      boolean unheard = buying && (decider == doomed || isLost(decider));
      if (tidy && unheard && isLost(decider)) {
        return;
      }
      sent.add(new Sent(decider, request, sites.send(decider, request)));
      if (tidy && unheard) {
        quieten();
      }
    }

    private void audit(String name) {
      Key account = Sites.key(name);
      int steward = sites.ledger(survivor()).topology().stewardOf(account);
      var balance =
          (Answer.Balance) requireNonNull(sites.settle(steward, new Request.Balance(account)));
      long held = survivors().mapToLong(site -> sites.ledger(site).held(account)).sum();
      assertThat(balance.complete()).isTrue();
      assertThat(balance.heldBySite().stream().mapToLong(units -> units).sum()).isEqualTo(held);
      assertThat(held + cost(account, _ -> true)).isLessThanOrEqualTo(bought(account));

      assertThat(held + cost(account, this::isPaidBySurvivor))
          .as("what the survivors hold and have spent, with each purchase ID counted once")
          .isLessThanOrEqualTo(boughtOnce(account));

      long writtenOff =
          sites.ledger(steward).writtenOff(0).losses().stream()
              .filter(loss -> loss.account().equals(name))
              .mapToLong(Loss::units)
              .findFirst()
              .orElse(0);
      if (tidy) {
        assertThat(balance.purchased()).isEqualTo(bought(account));
        assertThat(balance.purchased() - held - writtenOff)
            .isBetween(cost(account, yes -> !isLost(yes.site)), cost(account, _ -> true));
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
        if (attempt.request instanceof Request.Purchase p && p.account().equals(account)) {
          int seller = attempt.pending.answer instanceof Answer.Yes yes ? yes.site() : attempt.site;
          if (!(attempt.pending.answer instanceof Answer.No)) {
            sales.put(p.id().key() + " by " + seller, p.units());
          }
        }
      }
      return sales.values().stream().reduce(0L, Long::sum);
    }

    private long boughtOnce(Key account) {
      Map<Key, Long> sales = new HashMap<>();
      for (Sent attempt : sent) {
        if (attempt.request instanceof Request.Purchase p
            && p.account().equals(account)
            && !(attempt.pending.answer instanceof Answer.No)) {
          sales.put(p.id().key(), p.units());
        }
      }
      return sales.values().stream().reduce(0L, Long::sum);
    }

    private boolean isPaidBySurvivor(Sent attempt) {
      return attempt.pending.answer instanceof Answer.Yes yes && !isLost(yes.site());
    }

    private long cost(Key account, Predicate<Sent> which) {
      Map<Key, Long> costs = new HashMap<>();
      for (Sent attempt : sent) {
        if (attempt.request instanceof Request.Redeem r
            && r.account().equals(account)
            && attempt.pending.isYes()
            && which.test(attempt)) {
          costs.put(r.id().key(), r.units());
        }
      }
      return costs.values().stream().reduce(0L, Long::sum);
    }

    private boolean isLost(int site) {
      return (lost >> site & 1) != 0;
    }

    private IntStream survivors() {
      return IntStream.range(0, sites.count()).filter(site -> !isLost(site));
    }

    private int survivor() {
      int[] left = survivors().toArray();
      return left[random.nextInt(left.length)];
    }
  }
}
