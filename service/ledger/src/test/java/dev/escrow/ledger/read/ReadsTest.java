package dev.escrow.ledger.read;

import static dev.escrow.ledger.Sites.own;
import static dev.escrow.ledger.model.Answer.Balance.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.steward.Book;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A complete read shows every earlier yes, and nothing that was not asked for. */
class ReadsTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");

  @Test
  void aGiftOnItsWayIsNotReadAsRedeemed() {
    var sites = new Sites(3, 250, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD));
    sites.isolate(STEWARD);
    sites.send(WEST, new Request.Redeem(ACME, own("a"), 60)); // The two have only 50.
    sites.deliver(WEST, EAST, Lane.URGENT);
    sites.heal();

    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    for (int holder : List.of(EAST, WEST)) {
      sites.deliver(STEWARD, holder, Lane.URGENT);
      sites.deliver(holder, STEWARD, Lane.URGENT);
    }
    assertThat(read.answer)
        .isInstanceOfSatisfying(
            Answer.Balance.class,
            balance -> {
              assertThat(balance.complete()).isTrue();
              assertThat(redeemed(balance)).isZero();
            });
  }

  /** See journal/bug-lookup-of-the-smaller-charge.md. */
  @Test
  void aLookupInACutDoesNotStateTheSmallerOfTwoCharges() {
    var sites = new Sites(3, 250, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    sites.isolate(WEST);
    sites.settle(EAST, new Request.Redeem(ACME, own("job"), 50));
    sites.settle(WEST, new Request.Redeem(ACME, own("job"), 3));
    sites.settle(EAST, new Request.Redeem(ACME, own("other"), 3));
    sites.settle(WEST, new Request.Redeem(ACME, own("other"), 50));

    var other = new Request.Lookup(ACME, own("other"));
    assertThat(sites.settle(STEWARD, other)).isEqualTo(Answer.No.UNDECIDED);
    assertThat(sites.settle(WEST, new Request.Lookup(ACME, own("job"))))
        .isEqualTo(Answer.No.UNDECIDED);
    sites.heal();
    assertThat(sites.settle(STEWARD, other)).isEqualTo(new Answer.Yes(50, WEST, true));
  }

  @Test
  void aLookupDoesNotStateTheSmallerChargeWhileTheLargerIsInABacklog() {
    var sites = new Sites(3, 250, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    sites.settle(EAST, new Request.Redeem(ACME, own("job"), 3));
    sites.send(WEST, new Request.Redeem(ACME, own("job"), 50));

    Pending lookup = sites.send(STEWARD, new Request.Lookup(ACME, own("job")));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.elapse(1_000);
    assertThat(lookup.answer).isEqualTo(Answer.No.UNDECIDED);
    assertThat(sites.settle(STEWARD, new Request.Lookup(ACME, own("job"))))
        .isEqualTo(new Answer.Yes(50, WEST, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {STEWARD, WEST})
  void aLookupAtAnHeirThatHadChargedTheSmallerItselfDoesNotStateIt(int payer) {
    var sites = new Sites(4, 250, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    sites.settle(payer, new Request.Redeem(ACME, own("job"), 50));
    for (int second = 0; second < 5; second++) {
      sites.elapse(1_000);
      sites.runUntilSettled();
    }
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));
    sites.runUntilSettled();
    assertThat(sites.send(EAST, new Request.Redeem(ACME, own("job"), 3)).isYes()).isTrue();

    Pending lookup = sites.send(EAST, new Request.Lookup(ACME, own("job")));
    sites.reload(EAST);
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.elapse(1_000);
    assertThat(lookup.answer).isEqualTo(new Answer.Yes(50, payer, true));
  }

  @Test
  void aBacklogDoesNotHoldUpTheLookupOfAnIdThatItDoesNotChange() {
    var sites = new Sites(3, 250, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    sites.settle(EAST, new Request.Redeem(ACME, own("job"), 50));
    sites.send(WEST, new Request.Redeem(ACME, own("job"), 3));
    sites.send(WEST, new Request.Redeem(ACME, own("other"), 70));

    Pending lookup = sites.send(STEWARD, new Request.Lookup(ACME, own("job")));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.reload(STEWARD);
    sites.elapse(1_000);
    assertThat(lookup.answer).isEqualTo(new Answer.Yes(50, EAST, true));
  }

  @Test
  void aBacklogOfIdsHoldsUpOnlyWhatADuplicateCouldChange() {
    var sites = new Sites(3, 250, new EvenSplit());
    Key hot = Sites.key("hot");
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    sites.settle(STEWARD, new Request.Purchase(hot, "hot", own("other"), 900, STEWARD));
    sites.settle(EAST, new Request.Redeem(ACME, own("before"), 10));
    sites.isolate(STEWARD);
    sites.settle(EAST, new Request.Redeem(hot, own("twice"), 10));
    sites.settle(WEST, new Request.Redeem(hot, own("twice"), 10));
    sites.heal();

    Pending idle = sites.send(STEWARD, new Request.Balance(ACME));
    Pending busy = sites.send(STEWARD, new Request.Balance(hot));
    Pending tooMuch = sites.send(WEST, new Request.Redeem(ACME, own("too-much"), 891));
    Pending covered = sites.send(WEST, new Request.Redeem(hot, own("covered"), 880));
    Pending rest = sites.send(WEST, new Request.Redeem(hot, own("rest"), 10));
    sites.runUntilQuiet(List.of(Lane.URGENT));

    assertThat(idle.answer).extracting("complete").isEqualTo(true);
    assertThat(tooMuch.answer).isEqualTo(Answer.No.INSUFFICIENT);
    assertThat(covered.isYes()).isTrue();
    assertThat(busy.answer).isNull();
    assertThat(rest.answer).isNull();
    sites.runUntilQuiet();
    assertThat(rest.isYes()).isTrue();
  }

  @Test
  void whileSitesRestateAfterAFenceAReadStatesWhatEachSiteHolds() {
    var sites = new Sites(3, 250, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    List<Long> held =
        List.of(UNKNOWN, sites.ledger(EAST).held(ACME), sites.ledger(WEST).held(ACME));
    assertThat(held).doesNotContain(0L);
    sites.isolate(STEWARD);
    sites.send(EAST, new Request.Fence(STEWARD, false));

    Answer read = sites.settle(EAST, new Request.Balance(ACME));

    assertThat(sites.ledger(EAST).isCounting()).isTrue();
    assertThat(read).extracting("heldBySite", "complete").containsExactly(held, false);
  }

  @Test
  void whatACutOffSiteHasSpentIsNotTakenFromAnotherSitesFigure() {
    var sites = new Sites(3, 250, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    sites.settle(EAST, new Request.Redeem(ACME, own("a"), 10)); // Charged, but not yet reported.
    sites.isolate(EAST);

    Answer read = sites.settle(STEWARD, new Request.Balance(ACME));

    List<Long> held =
        List.of(sites.ledger(STEWARD).held(ACME), UNKNOWN, sites.ledger(WEST).held(ACME));
    assertThat(read).extracting("heldBySite", "complete").containsExactly(held, false);
  }

  /** See journal/bug-stewards-own-figure.md. */
  @Test
  void aLoanFromThePoolToItsOwnSiteDuringAReadStaysInThatSitesFigure() {
    var sites =
        new Sites(
            3,
            250,
            new EvenSplit() {
              @Override
              public void place(Book book) {
                if (book.pool() == 1_000) {
                  book.lend(STEWARD, 300);
                }
              }
            });
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 900, STEWARD));
    sites.isolate(EAST);
    Pending read = sites.send(STEWARD, new Request.Balance(ACME));

    sites.send(STEWARD, new Request.Purchase(ACME, "acme", own("top-up"), 100, STEWARD));
    assertThat(read.answer).isNull();
    sites.runUntilSettled();

    assertThat(sites.ledger(STEWARD).held(ACME)).isEqualTo(1_000);
    assertThat(read.answer)
        .extracting("heldBySite", "complete")
        .containsExactly(List.of(1_000L, UNKNOWN, 0L), false);
  }

  @Test
  void whileSitesRestateAfterAJoinAGiftOnItsWayIsNotReadAsRedeemed() {
    var sites = new Sites(3, 250, new EvenSplit());
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), 100, STEWARD));
    sites.isolate(STEWARD);
    sites.send(WEST, new Request.Redeem(ACME, own("a"), 60));
    sites.deliver(WEST, EAST, Lane.URGENT);
    sites.heal();
    int newcomer = sites.join();
    sites.deliver(newcomer, STEWARD, Lane.URGENT);

    Pending read = sites.send(STEWARD, new Request.Balance(ACME));
    for (int holder : List.of(EAST, WEST, newcomer)) {
      sites.deliver(STEWARD, holder, Lane.URGENT);
      sites.deliver(holder, STEWARD, Lane.URGENT);
    }

    assertThat(sites.ledger(STEWARD).isCounting()).isTrue();
    assertThat(read.answer)
        .isInstanceOfSatisfying(
            Answer.Balance.class,
            balance -> {
              assertThat(balance.complete()).isTrue();
              assertThat(redeemed(balance)).isZero();
            });
  }

  @Test
  @Tag("long")
  void inAnyOrder() {
    for (int seed = 0; seed < 3_000; seed++) {
      new Run(seed).play();
    }
  }

  private static long redeemed(Answer.Balance read) {
    return read.purchased() - read.heldBySite().stream().mapToLong(units -> units).sum();
  }

  private static long sum(Map<Key, Long> units) {
    return units.values().stream().mapToLong(each -> each).sum();
  }

  private static final class Run {
    private record Write(Key id, long units, Pending pending) {}

    private record Read(Request request, Pending pending, long bought, Map<Key, Long> spent) {}

    private final int seed;
    private final SplittableRandom random;
    private final Sites sites = new Sites(3, 250, new EvenSplit());
    private final List<Write> purchases = new ArrayList<>();
    private final List<Write> redemptions = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();

    /** What each complete balance called redeemed, and how many redemptions had been sent. */
    private final List<Map.Entry<Long, Integer>> redeemedByReads = new ArrayList<>();

    Run(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
    }

    void play() {
      for (int step = 0; step < 400; step++) {
        act(step, random.nextInt(3), step == 0 ? 0 : random.nextInt(100));
        checkAnswered();
      }
      sites.heal();
      sites.runUntilQuiet();
      checkAnswered();
      assertThat(reads).as("unanswered, with seed %d", seed).isEmpty();
      for (var read : redeemedByReads) {
        long charged = sum(costs(redemptions.subList(0, read.getValue()), Pending::isYes));
        assertThat(read.getKey()).as("seed %d", seed).isLessThanOrEqualTo(charged);
      }
    }

    private void act(int step, int at, int dice) {
      // A few own IDs are in use at a time, so that sites often charge the same.
      RequestId shared = own("r" + (step / 20 + random.nextInt(3)));
      if (dice < 2) {
        RequestId id = at == STEWARD ? own("p" + step) : sites.minted("p" + step, at);
        var purchase = new Request.Purchase(ACME, "acme", id, 40, at);
        purchases.add(new Write(id.key(), 40, sites.send(at, purchase)));
      } else if (dice < 12) {
        RequestId id = random.nextInt(4) == 0 ? sites.minted("m" + step, at) : shared;
        long units = random.nextBoolean() ? 1 : 10;
        redemptions.add(
            new Write(id.key(), units, sites.send(at, new Request.Redeem(ACME, id, units))));
      } else if (dice < 20) {
        Request read = dice < 16 ? new Request.Balance(ACME) : new Request.Lookup(ACME, shared);
        long bought = sum(costs(purchases, Pending::isYes));
        Map<Key, Long> spent = costs(redemptions, Pending::isYes);
        reads.add(new Read(read, sites.send(STEWARD, read), bought, spent));
      } else if (dice < 23 && seed % 2 == 1) {
        sites.cutOff(random.nextBoolean() ? 0 : random.nextInt(8));
      } else if (dice < 26) {
        sites.elapse(random.nextInt(300));
      } else {
        sites.deliver(at, (at + 1 + random.nextInt(2)) % 3, Lane.ALL.get(random.nextInt(2)));
      }
    }

    private static Map<Key, Long> costs(List<Write> writes, Predicate<Pending> counts) {
      Map<Key, Long> costs = new HashMap<>();
      writes.stream()
          .filter(write -> counts.test(write.pending))
          .forEach(write -> costs.merge(write.id, write.units, Math::max));
      return costs;
    }

    private static boolean mayBeCharged(Pending pending) {
      return !(pending.answer instanceof Answer.No no) || no == Answer.No.UNDECIDED;
    }

    private void checkAnswered() {
      for (Read read : reads) {
        if (read.pending.answer instanceof Answer.Balance balance && balance.complete()) {
          redeemedByReads.add(Map.entry(redeemed(balance), redemptions.size()));
          assertThat(balance.purchased()).as("seed %d", seed).isGreaterThanOrEqualTo(read.bought);
          assertThat(redeemed(balance))
              .as("seed %d", seed)
              .isBetween(sum(read.spent), sum(costs(redemptions, Run::mayBeCharged)));
        }
        if (read.request instanceof Request.Lookup lookup
            && read.pending.answer == Answer.No.NOT_CHARGED) {
          assertThat(read.spent).as("seed %d", seed).doesNotContainKey(lookup.id().key());
        }
      }
      reads.removeIf(read -> read.pending.answer != null);
    }
  }
}
