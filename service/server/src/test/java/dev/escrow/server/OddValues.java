package dev.escrow.server;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Values for a request's fields. Most are such as a caller would send, so that the few extreme ones
 * get past the checks of the others.
 */
final class OddValues {
  private static final List<Long> EDGES =
      List.of(
          0L,
          1L << 31,
          1L << 32,
          1L << 53,
          1L << 62,
          Long.MAX_VALUE,
          Long.MAX_VALUE / 1_000,
          Long.MAX_VALUE / 1_000_000,
          999_999_999_999_999_998L,
          253_402_300_800L);
  private static final List<Integer> LENGTHS = List.of(32, 33, 64, 65, 255, 256, 496, 3_000);
  private static final List<String> ODD_TEXTS =
      List.of("", " ", ".", "..", "%", "a/b", "a,a", "\0", "\"", "é", "😀", "req_iad_", "req__0");

  private final RandomGenerator random;
  private final String cluster;
  private final LongSupplier nodeNanos;

  OddValues(RandomGenerator random, String cluster, LongSupplier nodeNanos) {
    this.random = random;
    this.cluster = cluster;
    this.nodeNanos = nodeNanos;
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  boolean isOdd() {
    return random.nextInt(5) == 0;
  }

  /** The sums overflow on purpose. */
  long number(String field) {
    long usual = field.endsWith("nanos") ? nodeNanos.getAsLong() : random.nextInt(3);
    long edge = oneOf(EDGES) + random.nextInt(-1, 2);
    return !isOdd() ? usual : oneOf(List.of(edge, -edge, usual + edge, random.nextLong()));
  }

  String text(String field) {
    if (isOdd()) {
      return random.nextBoolean() ? oneOf(ODD_TEXTS) : "a".repeat(oneOf(LENGTHS));
    }
    return switch (field) {
      case "site", "to" -> "iad";
      case "node", "names" -> "iad-0";
      case "cluster" -> cluster;
      case "version" -> String.valueOf(number(field));
      case "expires_at", "newest_entry" ->
          oneOf(List.of("0000", "1970", "2100", "9999", "+999999999")) + "-12-31T23:59:59Z";
      case "id" -> isOdd() ? "req_iad_" + mintedDigits() : "job-" + random.nextInt(20);
      default -> "acme-" + random.nextInt(3);
    };
  }

  /** A UUIDv7 of the first or the last millisecond. */
  private String mintedDigits() {
    return oneOf(List.of("0000000000", "7zzzzzzzzz")) + "e008000000000000";
  }

  /** Fills the fields that the descriptor lists, so that a new one is swept with no change here. */
  DynamicMessage message(Descriptor type) {
    var message = DynamicMessage.newBuilder(type);
    for (FieldDescriptor field : type.getFields()) {
      if (field.isRepeated()) {
        for (int left = random.nextInt(4); left > 0; left--) {
          message.addRepeatedField(field, valueOf(field));
        }
      } else if (!field.hasPresence() || random.nextBoolean()) {
        message.setField(field, valueOf(field));
      }
    }
    return message.build();
  }

  private Object valueOf(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case STRING -> text(field.getName());
      case LONG -> number(field.getName());
      case INT -> (int) number(field.getName());
      case BOOLEAN -> random.nextBoolean();
      case MESSAGE -> message(field.getMessageType());
      case ENUM -> constantOf(field.getEnumType());
      default -> throw new AssertionError("add values for " + field);
    };
  }

  private Object constantOf(EnumDescriptor type) {
    return isOdd()
        ? type.findValueByNumberCreatingIfUnknown((int) number(""))
        : oneOf(type.getValues());
  }
}
