package dev.escrow.ledger;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The random refunds, withdrawals and freezes in an {@link OracleGame}, and reads that meet them.
 */
final class BillingCallers {
  private final SplittableRandom random;
  private final Key account;
  private final BiConsumer<Integer, Request> send;
  private final List<RequestId> jobs = new ArrayList<>();

  BillingCallers(SplittableRandom random, Key account, BiConsumer<Integer, Request> send) {
    this.random = random;
    this.account = account;
    this.send = send;
  }

  /** A redemption or a hold has been sent under this ID. */
  void noteJob(RequestId id) {
    jobs.add(id);
  }

  /**
   * @param minted a new ID of that site
   */
  void call(int site, int steward, RequestId minted) {
    long units = 1 + random.nextLong(4);
    switch (random.nextInt(20)) {
      case 0, 1 -> send.accept(site, new Request.Freeze(account, random.nextInt(4) == 0));
      case 2 -> send.accept(site, Request.Redeem.ofWithdrawal(account, minted, units));
      case 3, 4 ->
          send.accept(site, Request.Redeem.ofWithdrawal(account, Sites.own("withdrawal"), units));
      case 5, 6 -> send.accept(steward, new Request.Balance(account));
      default -> refund(random.nextInt(3) == 0 ? steward : site, units);
    }
  }

  void cancel(int site) {
    followUp(site, id -> new Request.Cancel(account, id));
  }

  private void refund(int site, long total) {
    followUp(site, id -> new Request.Refund(account, id, total));
  }

  /** Makes a call about an earlier job, which is often one of the latest. */
  private void followUp(int site, Function<RequestId, Request> call) {
    if (!jobs.isEmpty()) {
      int back = random.nextInt(random.nextBoolean() ? jobs.size() : Math.min(3, jobs.size()));
      RequestId id = jobs.get(jobs.size() - 1 - back);
      send.accept(id.minted() ? id.mintedFor() : site, call.apply(id));
    }
  }
}
