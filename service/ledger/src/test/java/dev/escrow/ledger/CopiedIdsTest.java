package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.own;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Answer.Yes;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.steward.Book;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An own ID outlives any two sites, and any more that are lost once it has been copied again. */
class CopiedIdsTest {
  private static final int STEWARD = 0;
  private static final int HEIR = 1;
  private static final int WEST = 2;
  private static final int EAST = 3;
  private static final Key ACME = Sites.key("acme");
  private static final long HOUR = 3_600_000;

  /** Enough to fall in many ranges of the index. */
  private static final int JOBS = 20;

  private static final class NoLoans extends EvenSplit {
    @Override
    public void place(Book book) {}
  }

  private Sites sites = new Sites(4, 50, new NoLoans());
  private int lost;

  private static List<Request> jobs(String name, int count) {
    return IntStream.range(0, count)
        .<Request>mapToObj(job -> new Request.Redeem(ACME, own(name + job), 1))
        .toList();
  }

  private void buyAt(int site, long units) {
    RequestId order = sites.minted(sites.wallMillis + " order at " + site, site);
    sites.settle(site, new Request.Purchase(ACME, "acme", order, units, site));
  }

  private void charge(int site, String name, int count) {
    buyAt(site, count);
    Invariants.check(
        sites.sendAll(site, jobs(name, count)).stream().allMatch(Sites.Pending::isYes),
        "it has the rights");
  }

  private void pass(long millis) {
    long parts = Math.max(30, millis / LossStories.STEP_MILLIS);
    for (int part = 0; part < parts; part++) {
      sites.elapse(millis / parts);
      sites.runUntilSettled();
      for (int link = 0; link < sites.count() * sites.count(); link++) {
        if (sites.ledger(link / sites.count()).view().up(link % sites.count())) {
          sites.confirm(link / sites.count(), link % sites.count(), Lane.BULK);
        }
      }
    }
  }

  private int[] survivors() {
    return IntStream.range(0, sites.count()).filter(site -> (lost >> site & 1) == 0).toArray();
  }

  private void lose(int... victims) {
    IntStream.of(victims).forEach(victim -> lost |= 1 << victim);
    sites.cutOff(lost);
  }

  private void fence(int... victims) {
    lose(victims);
    IntStream.of(victims)
        .forEach(site -> sites.send(survivors()[0], new Request.Fence(site, true)));
    sites.runUntilSettled();
  }

  private long held() {
    return IntStream.of(survivors()).mapToLong(site -> sites.ledger(site).held(ACME)).sum();
  }

  private long writtenOff() {
    return IntStream.of(survivors())
        .boxed()
        .flatMap(site -> sites.ledger(site).writtenOff(0).losses().stream())
        .mapToLong(Loss::units)
        .sum();
  }

  private void assertReplayed(String name, int count, int payer) {
    List<Sites.Pending> retries = sites.sendAll(survivors()[0], jobs(name, count));
    sites.runUntilSettled();
    assertThat(retries).extracting(retry -> retry.answer).containsOnly(new Yes(1, payer, true));
  }

  @Test
  @Tag("long")
  void sitesAreLostOneOrTwoAtATimeUntilOneIsLeft() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 40); seed++) {
      try {
        loseAllButOne(new SplittableRandom(seed));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private void loseAllButOne(SplittableRandom random) {
    sites = new Sites(6, random.nextBoolean() ? List.of(0) : List.of(1, 3, 4), 50, new NoLoans());
    lost = 0;
    int[] payers = new int[sites.count()];
    int rounds = 0;
    while (survivors().length > 1) {
      payers[rounds] = anySurvivor(random);
      charge(payers[rounds], "job " + rounds++ + " ", JOBS);
      sites.cutOff(lost | (random.nextBoolean() ? random.nextInt(1 << sites.count()) : 0));
      pass(30_000);
      sites.reload(anySurvivor(random));
      sites.cutOff(lost);
      pass(30_000);
      int first = anySurvivor(random);
      lose(first);
      boolean two = survivors().length > 1 && random.nextBoolean();
      fence(two ? new int[] {first, anySurvivor(random)} : new int[] {first});
      pass(30_000);
    }
    for (int round = 0; round < rounds; round++) {
      assertReplayed("job " + round + " ", JOBS, payers[round]);
    }
    assertThat(held()).isZero();
  }

  private int anySurvivor(SplittableRandom random) {
    return survivors()[random.nextInt(survivors().length)];
  }

  @Test
  void aStewardIsLostBeforeItHasToldANewHeirAnything() {
    charge(STEWARD, "job", JOBS);
    pass(HOUR);
    fence(HEIR);
    fence(STEWARD);

    assertReplayed("job", JOBS, STEWARD);
  }

  @Test
  void aSiteThatIsCutOffIsNotReliedOn() {
    buyAt(WEST, JOBS);
    sites.isolate(EAST);
    sites.sendAll(WEST, jobs("job", JOBS));
    pass(3_000);
    fence(STEWARD, WEST);

    assertReplayed("job", JOBS, WEST);
  }

  @Test
  void aSiteThatIsCutOffWithItsCopiesOnTheWayIsNotReliedOn() {
    charge(WEST, "job", JOBS);
    sites.elapse(500);
    sites.isolate(EAST);
    pass(3_000);
    fence(STEWARD, WEST);

    assertReplayed("job", JOBS, WEST);
  }

  @Test
  void aSiteThatIsUpAndTakesNothingIsNotReliedOn() {
    charge(WEST, "job", JOBS);
    for (int second = 0; second < 20; second++) {
      sites.elapse(1_000);
      sites.deliver(WEST, HEIR, Lane.BULK);
      sites.confirm(WEST, HEIR, Lane.BULK);
    }
    fence(STEWARD, WEST);

    assertReplayed("job", JOBS, WEST);
  }

  @Test
  void whatASiteChargedAloneIsCopiedAfterTheHeal() {
    buyAt(WEST, 5_000);
    sites.isolate(WEST);
    sites.sendAll(WEST, jobs("job", 5_000));
    pass(HOUR);
    sites.heal();
    pass(30_000);
    fence(STEWARD, WEST);

    assertReplayed("job", 5_000, WEST);
  }

  /** The retries are charged after one of the fences, or before both. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRetryThatASurvivorPaysForCostsOnce(int fencesBefore) {
    buyAt(EAST, 100);
    charge(WEST, "job", JOBS);
    pass(HOUR);
    lose(STEWARD, WEST);
    int[] victims = {STEWARD, WEST};
    fence(IntStream.of(victims).limit(fencesBefore).toArray());
    assertThat(sites.sendAll(EAST, jobs("job", JOBS))).allMatch(Sites.Pending::isYes);
    pass(3_000);
    fence(IntStream.of(victims).skip(fencesBefore).toArray());
    pass(30_000);

    assertThat(held()).isEqualTo(100);
    assertThat(writtenOff()).isZero();
  }

  /** The first payer is lost before its copies leave, and the steward has made the retry void. */
  private void loseAllThatKnowOfTheFirstOfTwoPayments() {
    buyAt(EAST, 1);
    charge(WEST, "job", 1);
    sites.deliver(WEST, STEWARD, Lane.BULK);
    lose(WEST);
    sites.sendAll(EAST, jobs("job", 1));
    pass(30_000);
    sites.settle(EAST, new Request.Redeem(ACME, own("the duplicate's unit"), 1));
    pass(30_000);
    fence(STEWARD, WEST);
    pass(30_000);
    Invariants.check(held() == 0, "nothing is left");
  }

  @Test
  void theRetryOfASurvivorsVoidPaymentIsNotToldInsufficient() {
    loseAllThatKnowOfTheFirstOfTwoPayments();
    Sites.Pending retry = sites.sendAll(survivors()[0], jobs("job", 1)).getFirst();
    pass(30_000);

    assertThat(retry.answer).isEqualTo(new Yes(1, EAST, true));
  }

  @Test
  void aRetryOfAVoidPaymentThatAThirdSitePaysForIsReturned() {
    loseAllThatKnowOfTheFirstOfTwoPayments();
    charge(survivors()[0], "job", 1);
    pass(30_000);

    assertThat(held()).isEqualTo(1);
  }

  /** Its payer has said yes, so a voided charge replays for as long as any other. */
  @Test
  void aLaterVoidPaymentLastsForItsOwnPeriodAndNoLonger() {
    charge(WEST, "job", 1);
    pass(20 * HOUR);
    charge(EAST, "job", 1);
    pass(30_000);
    sites.settle(EAST, new Request.Redeem(ACME, own("the duplicate's unit"), 1));
    fence(STEWARD, WEST);
    pass(10 * HOUR);
    assertReplayed("job", 1, EAST);
    pass(18 * HOUR);
    Sites.Pending anew = sites.sendAll(HEIR, jobs("job", 1)).getFirst();
    pass(30_000);

    assertThat(anew.answer).isEqualTo(No.INSUFFICIENT);
  }

  /** The heir gets one of the charges late, after another site has had a copy. */
  @Test
  void aDuplicateWhoseReportIsOnlyHeldUpIsReturnedOnce() {
    fence(STEWARD);
    buyAt(EAST, 100);
    charge(WEST, "job", JOBS);
    sites.elapse(500);
    sites.deliver(WEST, EAST, Lane.BULK);
    sites.cutOff(lost | 1 << WEST);
    sites.sendAll(EAST, jobs("job", JOBS));
    pass(3_000);
    sites.cutOff(lost);
    pass(30_000);

    assertThat(held()).isEqualTo(100);
  }

  @Test
  void copyingAnIdAgainDoesNotLengthenItsPeriod() {
    charge(WEST, "job", JOBS);
    pass(20 * HOUR);
    fence(STEWARD, WEST);
    pass(8 * HOUR);
    fence(HEIR);

    assertThat(sites.sendAll(EAST, jobs("job", JOBS)))
        .extracting(retry -> retry.answer)
        .containsOnly(No.INSUFFICIENT);
  }

  @Test
  void anIdOutlivesAPayerThatWasCutOffFromItsStewardAlone() {
    buyAt(WEST, JOBS);
    sites.isolate(STEWARD);
    sites.sendAll(WEST, jobs("job", JOBS));
    pass(HOUR);
    fence(WEST);
    pass(30_000);
    Invariants.check(!sites.ledger(STEWARD).isCounting(), "the census has ended");

    assertReplayed("job", JOBS, WEST);
  }
}
