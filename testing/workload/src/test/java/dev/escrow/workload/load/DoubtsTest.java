package dev.escrow.workload.load;

import static dev.escrow.workload.check.Check.CHARGED_TWICE;
import static dev.escrow.workload.check.Check.DOUBTFUL_REFUSAL;
import static dev.escrow.workload.check.Check.LATE;
import static dev.escrow.workload.check.Check.LOST;
import static dev.escrow.workload.check.Check.UNSETTLED;
import static dev.escrow.workload.check.Check.WRONG_REFUSAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.workload.Examples;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Check;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.model.Accounts;
import dev.escrow.workload.model.Dist;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Count;
import dev.escrow.workload.report.Tally;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whole runs on one account of 1,000 units, in which one request never hears its outcome. */
class DoubtsTest {
  private static final int AMPLE = 50;
  private static final int RUNS_DRY = 400;

  /** It decides the tenth redemption, but answers no call about its ID. */
  private static class LosingOne extends CentralService {
    private int redemptions;
    private @Nullable String lostId;

    @Override
    @Nullable Reply answer(Attempt attempt) {
      Call call = attempt.call();
      if (call.kind() == Call.Kind.REDEEM && ++redemptions == 10) {
        lostId = call.id();
        account(call).redeemed += plantedUnits();
      }
      if (!call.id().equals(lostId)) {
        return super.answer(attempt);
      }
      if (charges()) {
        var _ = super.answer(attempt);
      }
      return null;
    }

    long plantedUnits() {
      return 0;
    }

    boolean charges() {
      return true;
    }
  }

  private static LosingOne offBy(long units, boolean charges) {
    return new LosingOne() {
      @Override
      long plantedUnits() {
        return units;
      }

      @Override
      boolean charges() {
        return charges;
      }
    };
  }

  private static LosingOne keepingBack(long units, boolean charges) {
    return new LosingOne() {
      @Override
      boolean covers(Account account, long asked) {
        return super.covers(account, asked + units);
      }

      @Override
      boolean charges() {
        return charges;
      }
    };
  }

  @Test
  void rightBooksPassWhetherOrNotTheDoubtWasCharged() {
    assertThat(violations(AMPLE, offBy(0, true)))
        .containsOnlyKeys(LATE, UNSETTLED)
        .containsEntry(UNSETTLED, 1L);
    assertThat(violations(AMPLE, offBy(0, false)))
        .containsOnlyKeys(LATE, UNSETTLED)
        .containsEntry(UNSETTLED, 1L);
  }

  @Test
  void oneUnitBeyondTheDoubtIsChargedTwice() {
    assertThat(violations(AMPLE, offBy(1, true))).containsKey(CHARGED_TWICE);
  }

  @Test
  void oneUnitBelowTheKnownChargesIsLost() {
    assertThat(violations(AMPLE, offBy(-1, false))).containsKey(LOST);
  }

  @Test
  void theAccountIsStillDrainedAndOverdrawn() {
    assertThat(violations(AMPLE, keepingBack(1, true)))
        .containsEntry(UNSETTLED, 2L)
        .containsKey(WRONG_REFUSAL);
    assertThat(violations(AMPLE, keepingBack(-1, false)))
        .containsEntry(UNSETTLED, 2L)
        .containsKey(Check.OVERSPENT);
  }

  @Test
  void refusalsThatOnlyTheDoubtExplainsAreCountedApartWithExamples() {
    Tally tally = rig(RUNS_DRY, new LosingOne()).run().overall();

    assertThat(tally.findings().violations()).containsOnlyKeys(LATE, UNSETTLED, DOUBTFUL_REFUSAL);
    assertThat(tally.findings().examples().get(DOUBTFUL_REFUSAL))
        .isNotEmpty()
        .allMatch(story -> story.contains("took the last 1."));
  }

  @Test
  void refusalsThatTheDoubtCannotExplainAreWrong() {
    assertThat(violations(RUNS_DRY, keepingBack(1, true))).containsKey(WRONG_REFUSAL);
  }

  @Test
  void theFeedsDecideDoubtfulRefusalsBothWays() {
    assertThat(afterFeeds(new LosingOne(), 1, false)).containsOnlyKeys(LATE, UNSETTLED);
    assertThat(afterFeeds(keepingBack(1, false), 0, true))
        .containsKey(WRONG_REFUSAL)
        .doesNotContainKey(DOUBTFUL_REFUSAL);
  }

  @Test
  void aFeedThatWasNotReadWholeProvesNoRefusalWrong() {
    assertThat(afterFeeds(new LosingOne(), 0, false))
        .containsOnlyKeys(LATE, UNSETTLED, DOUBTFUL_REFUSAL);
  }

  @Test
  void aSilentSiteHidesNoBooks() {
    int silent = new Accounts(workload(AMPLE)).drainedAt(0);
    var service =
        new CentralService() {
          @Override
          @Nullable Reply answer(Attempt attempt) {
            if (attempt.call().kind() == Call.Kind.BALANCE && attempt.site() == silent) {
              return null;
            }
            account(attempt.call()).redeemed += attempt.call().kind() == Call.Kind.BALANCE ? 1 : 0;
            return super.answer(attempt);
          }
        };

    assertThat(violations(AMPLE, service)).containsKeys(UNSETTLED, CHARGED_TWICE);
  }

  @Test
  void anAccountWhoseBalanceNobodyGivesIsCountedAsUnchecked() {
    var service =
        new CentralService() {
          @Override
          @Nullable Reply answer(Attempt attempt) {
            return attempt.call().kind() == Call.Kind.BALANCE ? null : super.answer(attempt);
          }
        };

    assertThat(rig(AMPLE, service).run().overall().count(Count.UNCHECKED_ACCOUNTS)).isOne();
    assertThat(rig(AMPLE, new LosingOne()).run().overall().count(Count.UNCHECKED_ACCOUNTS))
        .isZero();
  }

  private static Map<Check, Long> afterFeeds(CentralService service, long listed, boolean whole) {
    Driver driver = rig(RUNS_DRY, service).audit();
    List<Request> doubts = driver.doubtsBehindRefusals();
    assertThat(doubts).hasSize(1);
    driver.listedInFeeds(doubts.getFirst(), listed, whole);
    return driver.results().overall().findings().violations();
  }

  private static Map<Check, Long> violations(int perSecond, CentralService service) {
    return rig(perSecond, service).run().overall().findings().violations();
  }

  private static Rig rig(int perSecond, CentralService service) {
    return new Rig(workload(perSecond), Shard.WHOLE, service);
  }

  private static Workload workload(int perSecond) {
    var jobs =
        Stream.steady(
            0, Stream.Op.REDEEM, perSecond, 5, Dist.constant(1), Stream.IdForm.UUID, List.of());
    return Examples.threeSites(5, List.of(jobs), List.of());
  }
}
