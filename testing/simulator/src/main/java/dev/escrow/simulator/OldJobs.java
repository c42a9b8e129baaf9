package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Request;
import dev.escrow.simulator.Procedure.Question;
import dev.escrow.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * A few accounts that were used before a {@link MigratedStart}, and whose callers now only retry
 * those calls or ask for their refunds, at any site. None of that may change a balance.
 */
final class OldJobs {
  private static final String PREFIX = "migrated-";
  private static final int ACCOUNTS = 4;
  private static final int JOBS_EACH = 6;
  private static final long JOB_UNITS = 5;
  private static final long SPENT = JOBS_EACH * JOB_UNITS;
  private static final long GAP_NANOS = 100_000_000;

  private final Scenario scenario;
  private final World world;
  private final Dice dice;
  private final List<Call> purchases = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();

  /** Own IDs are left out if they may be forgotten, and so be charged again. */
  OldJobs(Scenario scenario, World world, MigratedStart start, boolean withOwnIds) {
    this.scenario = scenario;
    this.world = world;
    dice = new Dice(world.splitRandom());
    List<String> founders = scenario.foundingFile().topology().sites();
    for (int number = 0; number < ACCOUNTS; number++) {
      String account = PREFIX + number;
      purchases.add(Call.purchase(account, "old", SPENT + dice.oneOf(List.of(0, 7, 1000))));
      start.addAccount(purchases.getLast(), SPENT);
      for (int job = 0; job < JOBS_EACH; job++) {
        int payer = dice.between(0, founders.size() - 1);
        boolean own = withOwnIds && dice.chance(0.7);
        String id =
            own
                ? "job-" + job
                : MintedId.mint(founders.get(payer), world.wallMillis(), dice.random());
        calls.add(Call.redeem(account, id, JOB_UNITS));
        start.addCharge(calls.getLast(), payer);
        if (own) calls.add(Call.refund(account, id, JOB_UNITS));
      }
    }
    calls.addAll(purchases);
  }

  static boolean includes(Request.Redeem request) {
    return request.id().label().unpack().account().startsWith(PREFIX);
  }

  void retryUntil(long endNanos, Clients clients) {
    if (world.nanos() >= endNanos) return;
    Call call = dice.oneOf(calls);
    int site = dice.between(0, scenario.workload().sites() - 1);
    clients.call(site, call, reply -> require(isRight(call, reply), call, reply));
    world.schedule(GAP_NANOS, () -> retryUntil(endNanos, clients));
  }

  private static boolean isRight(Call call, Reply reply) {
    if (!(reply instanceof Reply.Problem problem)) {
      return reply instanceof Reply.Yes yes
          && yes.units() == call.units()
          && (yes.replayed() || isOwnRedemption(call));
    }
    return problem.code().unresolved()
        || (problem.code() == Code.CUT_OFF && isOwnRedemption(call))
        || (problem.code() == Code.EXPIRED
            && (call.kind() == Call.Kind.REFUND || MintedId.parse(call.id()) != null));
  }

  private static boolean isOwnRedemption(Call call) {
    return call.kind() == Call.Kind.REDEEM && MintedId.parse(call.id()) == null;
  }

  /** Reads the settled balances at a site that is still a member. */
  List<Question> audit(int site, Clients clients, Histories histories) {
    return purchases.stream()
        .map(purchase -> readBalance(purchase, site, clients, histories))
        .toList();
  }

  private static Question readBalance(
      Call purchase, int site, Clients clients, Histories histories) {
    Call call = Call.balance(purchase.account());
    return new Question(
        done -> clients.call(site, call, done),
        reply -> {
          if (!(reply instanceof Reply.Balance balance)) return false;
          long gone = SPENT + histories.writtenOff(purchase.account());
          require(
              balance.purchased() == purchase.units() && balance.redeemed() == gone, call, reply);
          return true;
        });
  }

  private static void require(boolean isRight, Call call, Reply reply) {
    if (!isRight) {
      throw new BrokenInvariantException("after the migration, %s got %s".formatted(call, reply));
    }
  }
}
