package dev.escrow.workload.check;

import static dev.escrow.workload.Examples.EAST;
import static dev.escrow.workload.Examples.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.workload.Examples;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.model.Workload;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RepeatedRetriesTest {
  private static final long SECOND = 1_000_000_000;
  private static final Reply OVERLOADED = new Reply.Problem(Code.OVERLOADED, "");
  private static final Reply UNAVAILABLE = new Reply.Problem(Code.UNAVAILABLE, "");

  private final Workload workload = Examples.threeSites(1000, List.of(), List.of());
  private final Checker checker = new Checker(workload, 1, new Timeline(workload));
  private final Request request = new Request(0, 0, Request.OWN_ID, Call.redeem("acme", "job", 1));
  private long nowNanos;

  @Test
  void aThousandFruitlessRetriesAreAllCountedLateAndLeaveOnlyTheFirstAndTheLast() {
    Attempt first = attempt(EAST, null);
    for (int i = 0; i < 333; i++) {
      attempt(EAST, OVERLOADED);
      attempt(EAST, UNAVAILABLE);
      attempt(EAST, null);
    }

    assertThat(history()).containsExactly(request.latest, first);
    assertThat(checker.violations()).isEqualTo(1000);
  }

  @Test
  void theOnlyAttemptThatMayHaveBeenChargedOutlastsAnyNumberThatWereTurnedAway() {
    attempt(EAST, OVERLOADED);
    Attempt undecided = attempt(EAST, null);
    for (int i = 0; i < 100; i++) {
      attempt(EAST, OVERLOADED);
    }

    assertThat(history()).hasSize(3).contains(undecided);
  }

  @Test
  void anAttemptAtAnotherSiteIsKept() {
    attempt(EAST, null);
    Attempt elsewhere = attempt(WEST, null);
    for (int i = 0; i < 100; i++) {
      attempt(EAST, null);
    }

    assertThat(history()).hasSize(4).contains(elsewhere);
  }

  @Test
  void aRetryAfterALookupsNotFoundIsNotRuledOutAlthoughThoseBeforeItAre() {
    attempt(EAST, null);
    attempt(EAST, null);
    var lookup = new Attempt(request, Call.lookup("acme", "job"), EAST, 1);
    checker.sent(lookup, nowNanos += SECOND);
    checker.ended(lookup, new Reply.Problem(Code.NOT_FOUND, ""), nowNanos += SECOND);
    for (int i = 0; i < 100; i++) {
      attempt(EAST, null);
    }

    assertThat(history().filter(Attempt::isWrite).map(Attempt::isRuledOut))
        .containsExactly(false, false, true, true);
  }

  private Attempt attempt(int site, @Nullable Reply reply) {
    var attempt = new Attempt(request, request.call(), site, 1);
    checker.sent(attempt, nowNanos += SECOND);
    checker.ended(attempt, reply, nowNanos += SECOND);
    checker.time(attempt);
    return attempt;
  }

  private Stream<Attempt> history() {
    return Stream.iterate(request.latest, Objects::nonNull, attempt -> attempt.previous);
  }
}
