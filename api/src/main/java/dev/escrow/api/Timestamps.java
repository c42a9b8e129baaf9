package dev.escrow.api;

import com.google.protobuf.Timestamp;
import java.time.DateTimeException;
import java.time.Instant;

/** Converts times to and from their gRPC form. */
final class Timestamps {
  private Timestamps() {}

  static Timestamp toTimestamp(Instant time) {
    return Timestamp.newBuilder()
        .setSeconds(time.getEpochSecond())
        .setNanos(time.getNano())
        .build();
  }

  /** A time that is out of range becomes one that {@link Call#problem} refuses. */
  static Instant toInstant(Timestamp time) {
    try {
      return Instant.ofEpochSecond(time.getSeconds(), time.getNanos());
    } catch (DateTimeException | ArithmeticException e) {
      return Instant.MAX;
    }
  }
}
