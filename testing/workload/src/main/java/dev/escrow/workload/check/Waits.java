package dev.escrow.workload.check;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** Durations, kept to three significant digits. They merge and serialise without loss. */
public final class Waits {
  private final Histogram micros;

  public Waits() {
    this(new Histogram(3));
  }

  private Waits(Histogram micros) {
    this.micros = micros;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Waits decode(byte[] bytes) {
    return new Waits(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0));
  }

  @JsonValue
  public byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), micros.encodeIntoByteBuffer(buffer));
  }

  public void record(long nanos) {
    micros.recordValue(Math.max(0, nanos) / 1000);
  }

  public Waits plus(Waits other) {
    Waits sum = new Waits();
    sum.micros.add(micros);
    sum.micros.add(other.micros);
    return sum;
  }

  public long count() {
    return micros.getTotalCount();
  }

  public double percentileMs(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }
}
