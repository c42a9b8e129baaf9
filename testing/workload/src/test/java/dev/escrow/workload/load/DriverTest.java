package dev.escrow.workload.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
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
import dev.escrow.workload.report.Results;
import dev.escrow.workload.report.Tally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DriverTest {
  private final Workload smoke = Examples.file("smoke");

  @ParameterizedTest
  @CsvSource({"peak, 0.002", "churn, 0.002", "faults, 0.001", "partition-2h, 0.005", "racers, 0.3"})
  void anIdealCounterPassesEveryCheck(String name, double scale) {
    Workload workload = Examples.file(name).scaled(scale).withNodes(3);

    Report report = new Rig(workload, Shard.WHOLE, new CentralService()).report(Figures.UNKNOWN);

    assertThat(report.passed()).as(report.summary()).isTrue();
    assertThat(report.tree().path("rates_not_reached")).isEmpty();
  }

  @Test
  void theHotAccountSellsExactlyWhatWasBought() {
    Results results = run(Examples.file("hot-drain").scaled(0.01), new CentralService());

    assertThat(results.groups().getFirst().count(Count.REDEEMED_IDS)).isEqualTo(46_000);
    assertThat(results.overall().findings().total()).isZero();
  }

  @Test
  void lostRequestsAndLostAnswersAreOnlyLate() {
    var flaky =
        new CentralService() {
          final SplittableRandom random = new SplittableRandom(1);

          @Override
          @Nullable Reply answer(Attempt attempt) {
            Reply reply =
                random.nextInt(30) == 0 ? problem(Code.UNAVAILABLE) : super.answer(attempt);
            return random.nextInt(30) == 0 ? null : reply;
          }
        };

    Tally tally = run(Examples.file("racers").scaled(0.3), flaky).overall();

    assertThat(tally.findings().violations()).containsOnlyKeys(Check.LATE);
    assertThat(tally.count(Count.YESES) + tally.count(Count.REFUSALS))
        .isEqualTo(tally.count(Count.REQUESTS));
  }

  @Test
  void shardsAddUpToTheWholeAcrossMachines() throws IOException {
    Results sum = new Rig(smoke, new Shard(0, 3), new CentralService()).run();
    for (int shard = 1; shard < 3; shard++) {
      String json = new Rig(smoke, new Shard(shard, 3), new CentralService()).run().toJson();
      sum = sum.plus(Results.fromJson(json));
    }

    Tally whole = run(smoke, new CentralService()).overall();
    assertThat(sum.overall().counts()).isEqualTo(whole.counts());
    assertThat(sum.overall().waits().encode()).isEqualTo(whole.waits().encode());
  }

  @Test
  void findingsSurviveTheTripBetweenMachines() throws IOException {
    var busy =
        new CentralService() {
          int calls;

          @Override
          @Nullable Reply answer(Attempt attempt) {
            return ++calls % 20 == 0 ? problem(Code.UNAVAILABLE) : super.answer(attempt);
          }
        };
    Results results = run(smoke, busy);

    assertThat(results.overall().findings().excused()).isNotEmpty();
    assertThat(results.overall().findings().examples()).isNotEmpty();
    assertThat(Results.fromJson(results.toJson()).toJson()).isEqualTo(results.toJson());
  }

  @Test
  void retriesGoToEachTargetInTurnWithTheSameId() {
    Stream one =
        Stream.steady(0, Stream.Op.REDEEM, 1, 1, Dist.constant(1), Stream.IdForm.NAME, List.of());
    List<Attempt> attempts = new ArrayList<>();
    var slowToAnswer =
        new CentralService() {
          @Override
          @Nullable Reply answer(Attempt attempt) {
            if (attempt.call().id().equals("scheduler/queue/default/job-0-0-0")) {
              attempts.add(attempt);
              return attempts.size() < 4 ? null : super.answer(attempt);
            }
            return super.answer(attempt);
          }
        };

    Tally tally = run(Examples.threeSites(1, List.of(one), List.of()), slowToAnswer).overall();

    Attempt first = attempts.getFirst();
    assertThat(attempts.subList(1, 3)).allMatch(retry -> retry.site() == first.site());
    assertThat(attempts.get(1).node()).isEqualTo(first.node());
    assertThat(attempts.get(2).node()).isNotEqualTo(first.node());
    assertThat(attempts.get(3).site()).isNotEqualTo(first.site());
    // Three timeouts, and backoffs of 100, 200 and 400 ms cut by up to half.
    assertThat(tally.waits().percentileMs(100)).isBetween(3350.0, 3710.0);
  }

  @Test
  void theReportHasTheContractsMembersOverallAndByGroup() {
    Figures figures =
        new Figures() {
          @Override
          public @Nullable Long wanBytes(int group) {
            return group == OVERALL ? 7_575_000L : null;
          }
        };
    Report report = new Rig(smoke, Shard.WHOLE, new CentralService()).report(figures);

    JsonNode json = report.tree();
    for (JsonNode part : List.of(json, json.at("/groups/hot"))) {
      assertThat(part.path("violations").fieldNames())
          .toIterable()
          .containsExactly(
              "overspent",
              "lost",
              "charged_twice",
              "wrong_refusal",
              "late",
              "unsettled",
              "doubtful_refusal");
      assertThat(part.at("/wait_ms/yes/p999").asDouble()).isBetween(5.0, 5.01);
      assertThat(part.path("served_vs_ideal").asDouble()).isBetween(0.7, 0.9);
      assertThat(part.path("transfers_per_1000").isNull()).isTrue();
    }
    assertThat(json.path("wan_bytes_per_request").asDouble()).isEqualTo(1000);
    assertThat(json.at("/groups/hot/achieved_per_s").asDouble()).isBetween(99.9, 100.1);
    assertThat(report.summary()).contains("PASSED: overspent 0, lost 0");
  }

  @Test
  void aClusterThatRefusesTheOpeningStopsTheRun() {
    var locked =
        new CentralService() {
          @Override
          Reply purchase(Account account, Call call) {
            return problem(Code.UNAUTHENTICATED);
          }
        };

    assertThatThrownBy(() -> run(smoke, locked)).hasMessageContaining("cannot open account");
  }

  private static Results run(Workload workload, CentralService service) {
    return new Rig(workload, Shard.WHOLE, service).run();
  }
}
