package dev.escrow.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No processor is ever idle here, and each turn works for 20 ms. */
class ReadQueueTest implements Loop {
  private long nanos;
  private long waitNanos;
  private long restedNanos;

  @ParameterizedTest
  @CsvSource({"1, 0", "10, 20"})
  void readersRestOnlyWhileTheNodeIsBehind(long waitMillis, long restMillis) {
    waitNanos = Millis.toNanos(waitMillis);
    new ReadQueue(this).add(() -> this::work);
    assertThat(restedNanos).isEqualTo(Millis.toNanos(restMillis));
  }

  private Runnable work() {
    nanos += Millis.toNanos(20);
    return ReadQueue::end;
  }

  @Override
  public void offload(Runnable work, Runnable then) {
    work.run();
    execute(then);
  }

  @Override
  public void offloadReads(Runnable work, Runnable then) {
    offload(work, then);
  }

  @Override
  public void execute(Runnable task) {
    nanos += waitNanos;
    task.run();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    restedNanos += delayNanos;
    execute(task);
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public RandomGenerator random() {
    return new SplittableRandom(1);
  }

  @Override
  public boolean hasSpareProcessors() {
    return false;
  }

  @Override
  public double idleProcessors() {
    return 0;
  }

  @Override
  public int referenceNanos() {
    return 0;
  }

  @Override
  public long processorNanos() {
    return nanos;
  }
}
