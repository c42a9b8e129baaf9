package dev.escrow.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.workload.Examples;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Check;
import dev.escrow.workload.model.Dist;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Count;
import dev.escrow.workload.report.Figures;
import dev.escrow.workload.report.Report;
import dev.escrow.workload.report.Tally;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RetryLineTest {
  private static final int PLACES = 8;
  private static final int OUTAGE_S = 20;

  private final Workload workload = Examples.file("peak").scaled(0.002).withNodes(3);

  /** Turns everything away at once for the load's first seconds. */
  private static class Outage extends CentralService {
    LongSupplier loadNanos = () -> -1;
    long turnedAway;

    @Override
    @Nullable Reply answer(Attempt attempt) {
      if (loadNanos.getAsLong() >= 0 && loadNanos.getAsLong() < Workload.nanos(OUTAGE_S)) {
        turnedAway++;
        return problem(Code.OVERLOADED);
      }
      return super.answer(attempt);
    }
  }

  @Test
  void aBacklogCostsNoMoreThanItsPlacesAndEveryRequestIsStillAnswered() {
    var unlimited = new Outage();
    var limited = new Outage();

    Tally all = play(unlimited, Integer.MAX_VALUE);
    Tally few = play(limited, PLACES);

    long mostRetries = 10L * OUTAGE_S * PLACES * workload.sites();
    long mostFirstAttempts = 1_000L * OUTAGE_S;
    assertThat(limited.turnedAway).isLessThan(mostFirstAttempts + mostRetries);
    assertThat(unlimited.turnedAway).isGreaterThan(2 * limited.turnedAway);
    assertThat(few.count(Count.YESES) + few.count(Count.REFUSALS))
        .isEqualTo(few.count(Count.REQUESTS));
    assertThat(few.findings().total()).isEqualTo(few.findings().count(Check.LATE)).isPositive();
    assertThat(all.count(Count.RETRIES_HELD_BACK)).isZero();
    assertThat(all.findings().total()).isEqualTo(all.findings().count(Check.LATE));
  }

  @Test
  void aBacklogLeavesAsFastAsTheSiteTakesIt() {
    var service =
        new Outage() {
          long lastAnswerNanos;

          @Override
          @Nullable Reply answer(Attempt attempt) {
            if (attempt.request() instanceof Job
                && !attempt.isLookup()
                && loadNanos.getAsLong() < Workload.nanos(OUTAGE_S + 10)) {
              lastAnswerNanos = loadNanos.getAsLong();
            }
            return super.answer(attempt);
          }
        };
    var jobs =
        Stream.steady(
            0, Stream.Op.REDEEM, 1000, OUTAGE_S, Dist.constant(1), Stream.IdForm.UUID, List.of());
    var rig =
        new Rig(Examples.threeSites(OUTAGE_S, List.of(jobs), List.of()), Shard.WHOLE, service, 1);
    service.loadNanos = rig::loadNanos;

    Tally tally = rig.run().overall();

    // One place at each site, at 5 ms an answer, would take over half a minute.
    assertThat(tally.count(Count.RETRIES_HELD_BACK)).isGreaterThan(15_000);
    assertThat(service.lastAnswerNanos).isLessThan(Workload.nanos(OUTAGE_S + 1));
    assertThat(tally.findings().violations()).containsOnlyKeys(Check.LATE);
  }

  @Test
  void aRunWhoseDriverFellBehindIsInvalid() {
    var onTime = new Rig(workload, Shard.WHOLE, new CentralService());
    var stalled = new Rig(workload, Shard.WHOLE, new CentralService());
    stalled.stallAt(Workload.nanos(30), Workload.nanos(2));

    Report report = stalled.report(Figures.UNKNOWN);

    assertThat(report.tree().path("valid").asBoolean()).isFalse();
    assertThat(report.summary()).contains("INVALID");
    assertThat(onTime.report(Figures.UNKNOWN).tree().path("valid").asBoolean()).isTrue();
  }

  private Tally play(Outage service, int places) {
    var rig = new Rig(workload, Shard.WHOLE, service, places);
    service.loadNanos = rig::loadNanos;
    return rig.run().overall();
  }
}
