package dev.escrow.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.workload.Examples;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Check;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whole runs against a faulty service, to show that the driver asks what the checks need. */
class PlantedBugsTest {
  @Test
  void anOverdraftIsOverspent() {
    var service =
        new CentralService() {
          @Override
          boolean covers(Account account, long units) {
            return super.covers(account, units - 1);
          }
        };
    assertThat(failedChecks(service)).contains(Check.OVERSPENT, Check.UNSETTLED);
  }

  @Test
  void aUnitKeptBackIsAWrongRefusal() {
    var service =
        new CentralService() {
          @Override
          boolean covers(Account account, long units) {
            return super.covers(account, units + 1);
          }
        };
    assertThat(failedChecks(service)).containsOnly(Check.WRONG_REFUSAL, Check.UNSETTLED);
  }

  @Test
  void idsThatAreForgottenBeforeTheAuditAreLost() {
    var service =
        new CentralService() {
          @Override
          Reply balance(Account account) {
            account.redemptions.clear();
            return super.balance(account);
          }
        };
    assertThat(failedChecks(service)).contains(Check.LOST);
  }

  @Test
  void oneChargeThatComesBackIsLost() {
    var service =
        new CentralService() {
          int calls;

          @Override
          Reply redeem(Account account, Call call) {
            account.redeemed -= ++calls == 100 ? 1 : 0;
            return super.redeem(account, call);
          }
        };
    assertThat(failedChecks(service)).contains(Check.LOST);
  }

  @Test
  void aReplayThatIsQuietlyPaidForIsChargedTwice() {
    var service =
        new CentralService() {
          @Override
          Reply redeem(Account account, Call call) {
            account.redeemed += account.redemptions.getOrDefault(call.id(), 0L);
            return super.redeem(account, call);
          }
        };
    assertThat(failedChecks(service)).contains(Check.CHARGED_TWICE);
  }

  @Test
  void aRefusalThatIsRememberedAsAChargeIsChargedTwice() {
    var service =
        new CentralService() {
          @Override
          Reply redeem(Account account, Call call) {
            Reply reply = super.redeem(account, call);
            account.redemptions.putIfAbsent(call.id(), call.units());
            return reply;
          }
        };
    assertThat(failedChecks(service)).contains(Check.CHARGED_TWICE);
  }

  @Test
  void rightsThatNoSiteHoldsAreUnsettled() {
    var service =
        new CentralService() {
          @Override
          Reply balance(Account account) {
            return new Reply.Balance(account.purchased, account.redeemed, Map.of());
          }
        };
    assertThat(failedChecks(service)).containsOnly(Check.UNSETTLED);
  }

  @Test
  void unitsThatStayUncheckedAreUnsettled() {
    var service =
        new CentralService() {
          @Override
          Reply balance(Account account) {
            var totals = new Reply.UncheckedTotals(account.purchased, account.redeemed, 1);
            return new Reply.PartialBalance(
                ((Reply.Balance) super.balance(account)).held(), Optional.of(totals));
          }
        };
    assertThat(failedChecks(service)).containsOnly(Check.UNSETTLED);
  }

  @Test
  void aRequestThatIsNeverAnsweredIsLateAndUnsettled() {
    var service =
        new CentralService() {
          @Override
          @Nullable Reply answer(Attempt attempt) {
            return attempt.call().id().endsWith("job-2-9-0") ? null : super.answer(attempt);
          }
        };
    assertThat(failedChecks(service)).containsOnly(Check.LATE, Check.UNSETTLED);
  }

  @Test
  void aCutOffSiteThatSitsOnItsRightsIsCaughtByAProbe() {
    var service =
        new CentralService() {
          @Override
          @Nullable Reply answer(Attempt attempt) {
            Reply reply = super.answer(attempt);
            return reply instanceof Reply.LocalBalance ? new Reply.LocalBalance("sin", 8) : reply;
          }
        };
    var results = new Rig(Examples.file("smoke"), Shard.WHOLE, service).run();

    assertThat(results.overall().findings().examples().get(Check.WRONG_REFUSAL))
        .anyMatch(story -> story.startsWith("cut_off, but the site then held"));
  }

  @Test
  void aRefusalThatRestsOnChargesBeyondACutIsWrong() {
    var service =
        new CentralService() {
          @Override
          @Nullable Reply answer(Attempt attempt) {
            cutOff = 0;
            return super.answer(attempt);
          }
        };
    var workload = Examples.file("partition-2h").scaled(0.005).withNodes(3);

    var violations =
        new Rig(workload, Shard.WHOLE, service).run().overall().findings().violations();

    assertThat(violations).containsOnlyKeys(Check.WRONG_REFUSAL);
  }

  private static Set<Check> failedChecks(CentralService service) {
    var results = new Rig(Examples.file("smoke"), Shard.WHOLE, service).run();
    return results.overall().findings().violations().keySet();
  }
}
