package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnresolvedTest {
  private final Unresolved unresolved = new Unresolved();

  @Test
  void knowsMostRetriesOfABusyOutageAndMistakesFewOtherCallsForThem() {
    IntStream.range(0, 50_000).forEach(job -> unresolved.add(redemption(job), 0));

    assertThat(known(0, 50_000)).isGreaterThan(45_000);
    assertThat(known(50_000, 100_000)).isLessThan(50);
    assertThat(knows(Call.lookup("acme", "job-49999"))).isFalse();
  }

  @Test
  void knowsEveryRetryOfABacklogOfAMillion() {
    IntStream.range(0, 1_000_000).forEach(job -> unresolved.add(redemption(job), 0));

    assertThat(known(0, 1_000_000)).isEqualTo(1_000_000);
  }

  @Test
  void takesNoFreshCallForARetry() {
    var random = new SplittableRandom(1);
    Supplier<Call> next = () -> Call.redeem("acme", Long.toHexString(random.nextLong()), 1);
    Stream.generate(next).limit(500_000).forEach(call -> unresolved.add(call, 0));

    assertThat(Stream.generate(next).limit(500_000).filter(this::knows)).isEmpty();
  }

  @Test
  void forgetsAWriteAfterTwoGenerations() {
    unresolved.add(redemption(0), 0);
    unresolved.forgetOld(SECONDS.toNanos(11));
    assertThat(known(0, 1)).isOne();

    unresolved.forgetOld(SECONDS.toNanos(22));
    assertThat(known(0, 1)).isZero();
  }

  private boolean knows(Call call) {
    return unresolved.find(call) != Unresolved.ABSENT;
  }

  private long known(int fromJob, int toJob) {
    return IntStream.range(fromJob, toJob).filter(job -> knows(redemption(job))).count();
  }

  private static Call redemption(int job) {
    return Call.redeem("acme", "job-" + job, 1);
  }
}
