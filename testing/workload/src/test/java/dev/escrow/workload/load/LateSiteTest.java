package dev.escrow.workload.load;

import static dev.escrow.workload.Examples.FAR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.workload.Examples;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Check;
import dev.escrow.workload.model.Dist;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The load lasts 5 s, and the far site is switched on at 30 s. */
class LateSiteTest {
  private static final long SWITCHED_ON_NANOS = Workload.nanos(30);

  @Test
  void itsOwnRequestsHaveTenSecondsFromItsStart() {
    assertThat(violationsIfOthersWaitUntil(0)).containsOnlyKeys(Check.LATE);
  }

  @Test
  void otherSitesRequestsHaveTenSecondsFromTheEndOfTheLoad() {
    assertThat(violationsIfOthersWaitUntil(20)).containsOnlyKeys(Check.LATE, Check.UNSETTLED);
  }

  private static Map<Check, Long> violationsIfOthersWaitUntil(int second) {
    var service =
        new CentralService() {
          LongSupplier loadNanos = () -> -1;

          @Override
          @Nullable Reply answer(Attempt attempt) {
            boolean isSilent =
                attempt.request() instanceof Job job
                    && loadNanos.getAsLong()
                        < (job.site == FAR || attempt.site() == FAR
                            ? SWITCHED_ON_NANOS
                            : Workload.nanos(second));
            return isSilent ? null : super.answer(attempt);
          }
        };
    var jobs =
        Stream.steady(
            0, Stream.Op.REDEEM, 20, 5, Dist.constant(1), Stream.IdForm.MINTED, List.of());
    var rig = new Rig(Examples.threeSites(5, List.of(jobs), List.of()), Shard.WHOLE, service);
    service.loadNanos = rig::loadNanos;
    return rig.runWithLateSite(FAR, SWITCHED_ON_NANOS).overall().findings().violations();
  }
}
