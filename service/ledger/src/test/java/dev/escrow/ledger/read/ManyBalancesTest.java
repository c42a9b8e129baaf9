package dev.escrow.ledger.read;

import static dev.escrow.ledger.Sites.own;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.NoLoans;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.Sites.Pending;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Balances that meet a heal's duplicates cost each entry a bounded walk, and are still true. */
class ManyBalancesTest {
  private static final int STEWARD = 0;
  private static final int EAST = 1;
  private static final int WEST = 2;
  private static final Key ACME = Sites.key("acme");
  private static final long BOUGHT = 1_000_000;
  private static final int JOBS = 4_000;
  private static final int READS = 500;

  private final Sites sites = new Sites(3, 50, new EvenSplit());

  private List<Pending> readAmidDuplicates() {
    sites.settle(STEWARD, new Request.Purchase(ACME, "acme", own("order"), BOUGHT, STEWARD));
    sites.cutOff(0b111);
    List<Request> jobs =
        IntStream.range(0, JOBS)
            .<Request>mapToObj(job -> new Request.Redeem(ACME, own("job " + job), 1))
            .toList();
    assertThat(sites.sendAll(EAST, jobs)).allMatch(Pending::isYes);
    assertThat(sites.sendAll(WEST, jobs)).allMatch(Pending::isYes);
    sites.heal();
    List<Pending> reads =
        sites.sendAll(STEWARD, Collections.nCopies(READS, new Request.Balance(ACME)));
    sites.runUntilQuiet(List.of(Lane.URGENT));
    sites.runUntilQuiet();
    return reads;
  }

  private static long answered(List<Pending> reads) {
    return reads.stream().filter(read -> read.answer != null).count();
  }

  private static long remaining(Answer.Balance balance) {
    return balance.heldBySite().stream().mapToLong(Long::longValue).sum();
  }

  @Test
  void eachEntryTalliesOnlyAFewAndAllAreExact() {
    List<Pending> reads = readAmidDuplicates();
    assertThat(answered(reads)).isLessThan(READS / 2);

    for (long before = answered(reads); before < READS; before = answered(reads)) {
      sites.elapse(1);
      assertThat(answered(reads) - before).isBetween(1L, 5L);
    }

    assertThat(reads)
        .extracting(read -> (Answer.Balance) requireNonNull(read.answer))
        .allMatch(balance -> balance.complete() && remaining(balance) == BOUGHT - JOBS);
  }

  @Test
  void refundsThatWerePromisedInACutCostEachBalanceTheSameHoweverManyThereAre() {
    assertThat(bytesForEachBalanceAtAHeal(8_000))
        .isLessThan(bytesForEachBalanceAtAHeal(800) * 3 / 2);
  }

  /** What a walk allocates shows its length, and does not depend on how busy the machine is. */
  private static long bytesForEachBalanceAtAHeal(int count) {
    var sites = new Sites(4, 50, new NoLoans());
    List<Key> accounts = IntStream.range(0, count).mapToObj(n -> Sites.key("a" + n)).toList();
    sites.meet();
    List<Request> orders = new ArrayList<>();
    List<Request> jobs = new ArrayList<>();
    List<Request> refunds = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      Key account = accounts.get(n);
      orders.add(new Request.Purchase(account, "a" + n, sites.minted("order" + n, EAST), 9, EAST));
      jobs.add(new Request.Redeem(account, own("job " + n), 4));
      refunds.add(new Request.Refund(account, own("job " + n), 4));
    }
    sites.sendAll(EAST, orders);
    sites.runUntilQuiet();
    assertThat(sites.sendAll(EAST, jobs)).allMatch(Pending::isYes);
    sites.isolate(3);
    List<Pending> promised = sites.sendAll(EAST, refunds);
    sites.runUntilQuiet();
    assertThat(promised).allMatch(it -> new Answer.Refunded(4, false, false).equals(it.answer));
    sites.heal();
    List<Pending> reads =
        sites.sendAll(STEWARD, accounts.stream().<Request>map(Request.Balance::new).toList());
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int entry = 0; entry < 10; entry++) {
      sites.elapse(1);
      sites.runUntilQuiet();
    }

    long bytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertThat(reads).allMatch(it -> it.answer instanceof Answer.Balance all && all.complete());
    return bytes / count;
  }

  @Test
  void thoseWhoseTimeIsUpGetBoundsThatHold() {
    List<Pending> reads = readAmidDuplicates();
    sites.reload(STEWARD);

    sites.elapse(1_000);

    assertThat(reads)
        .extracting(read -> (Answer.Balance) requireNonNull(read.answer))
        .anyMatch(balance -> !balance.complete())
        .allSatisfy(
            balance ->
                assertThat(BOUGHT - JOBS)
                    .isBetween(remaining(balance), remaining(balance) + balance.unchecked()));
  }
}
