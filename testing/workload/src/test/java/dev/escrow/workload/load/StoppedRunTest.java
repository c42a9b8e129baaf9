package dev.escrow.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.workload.Examples;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Check;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Count;
import dev.escrow.workload.report.Tally;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A run that is stopped has charges whose yeses no client has heard. */
class StoppedRunTest {
  /** It charges every redemption, but a tenth of the IDs never hear that. */
  private static class LosingYeses extends CentralService {
    @Override
    @Nullable Reply answer(Attempt attempt) {
      Reply reply = super.answer(attempt);
      Call call = attempt.call();
      boolean isLost = call.kind() == Call.Kind.REDEEM && call.id().hashCode() % 10 == 0;
      return isLost && reply instanceof Reply.Yes ? null : reply;
    }
  }

  @Test
  void aRefusalThatOnlyAnUnheardChargeExplainsIsCountedApart() {
    Tally tally = stop(new LosingYeses());

    assertThat(tally.count(Count.REFUSALS)).isPositive();
    assertThat(tally.findings().violations()).containsOnlyKeys(Check.LATE, Check.DOUBTFUL_REFUSAL);
  }

  @Test
  void aUnitKeptBackIsStillFound() {
    var keepingBack =
        new LosingYeses() {
          @Override
          boolean covers(Account account, long units) {
            return super.covers(account, units + 1);
          }
        };

    assertThat(stop(keepingBack).findings().violations()).containsKey(Check.WRONG_REFUSAL);
  }

  private static Tally stop(CentralService service) {
    Workload workload = Examples.file("peak").scaled(0.002).withNodes(3);
    return new Rig(workload, Shard.WHOLE, service).stopAt(Workload.nanos(140)).overall();
  }
}
