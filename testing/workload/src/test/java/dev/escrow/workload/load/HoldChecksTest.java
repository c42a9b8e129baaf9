package dev.escrow.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import dev.escrow.workload.Examples;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Check;
import dev.escrow.workload.model.Dist;
import dev.escrow.workload.model.Stream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whole runs with holds, against a right service and against faulty ones. */
class HoldChecksTest {
  /** Its holds never time out. */
  private static class HoldingService extends CentralService {
    private final Map<String, Reply.Hold> holds = new HashMap<>();
    long reserved;
    int refusals;

    @Override
    @Nullable Reply answer(Attempt attempt) {
      Call call = attempt.call();
      if (!attempt.request().isAboutHold()) {
        return super.answer(attempt);
      }
      Reply.Hold hold = holds.get(call.id());
      if (hold == null && !covers(account(call), call.units())) {
        refusals++;
        return problem(Code.INSUFFICIENT);
      }
      if (hold == null) {
        reserved += call.units();
        return put(call, new Reply.Hold("hub", call.units(), HoldState.OPEN, 0, false));
      }
      return call.kind() == Call.Kind.HOLD || hold.state() != HoldState.OPEN
          ? new Reply.Hold("hub", hold.units(), hold.state(), hold.captured(), true)
          : close(call, hold);
    }

    Reply close(Call call, Reply.Hold hold) {
      reserved -= hold.units();
      account(call).redeemed += call.units();
      HoldState state = call.units() > 0 ? HoldState.CAPTURED : HoldState.RELEASED;
      return put(call, new Reply.Hold("hub", hold.units(), state, call.units(), false));
    }

    private Reply put(Call call, Reply.Hold hold) {
      holds.put(call.id(), hold);
      return hold;
    }

    @Override
    boolean covers(Account account, long units) {
      return super.covers(account, units + reserved);
    }
  }

  private static Set<Check> failedChecks(HoldingService service) {
    Stream jobs =
        Stream.steady(
                0, Stream.Op.REDEEM, 200, 5, Dist.between(1, 5), Stream.IdForm.UUID, List.of())
            .withHolds(new Stream.Holds(0.7, Dist.between(1, 9), Dist.between(10, 900), 60, 0.2));
    var rig = new Rig(Examples.threeSites(5, List.of(jobs), List.of()), Shard.WHOLE, service);
    return rig.run().overall().findings().violations().keySet();
  }

  @Test
  void aRightServicePassesThoughItRefusesHolds() {
    var service = new HoldingService();

    assertThat(failedChecks(service)).isEmpty();
    assertThat(service.refusals).isPositive();
  }

  @Test
  void aReleaseThatFreesNothingMakesRefusalsWrong() {
    var service =
        new HoldingService() {
          @Override
          Reply close(Call call, Reply.Hold hold) {
            reserved += call.kind() == Call.Kind.RELEASE ? hold.units() : 0;
            return super.close(call, hold);
          }
        };

    assertThat(failedChecks(service)).contains(Check.WRONG_REFUSAL);
  }

  @Test
  void aCaptureThatChargesTheWholeHoldIsChargedTwice() {
    var service =
        new HoldingService() {
          @Override
          Reply close(Call call, Reply.Hold hold) {
            account(call).redeemed += call.units() > 0 ? hold.units() - call.units() : 0;
            return super.close(call, hold);
          }
        };

    assertThat(failedChecks(service)).contains(Check.CHARGED_TWICE);
  }

  @Test
  void aHoldThatTimesOutEarlyIsLost() {
    var service =
        new HoldingService() {
          @Override
          Reply close(Call call, Reply.Hold hold) {
            reserved -= hold.units();
            return new Reply.Problem(Code.CLOSED, "", HoldState.TIMED_OUT);
          }
        };

    assertThat(failedChecks(service)).contains(Check.LOST);
  }
}
