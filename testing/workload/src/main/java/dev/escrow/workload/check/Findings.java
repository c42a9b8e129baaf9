package dev.escrow.workload.check;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What the checks found in one group of accounts, with the first few examples of each violation.
 */
public record Findings(
    Map<Check, Long> violations,
    Map<Check, List<String>> examples,
    Map<Excuse, Waits> excused,
    Map<Cause, Cases> late) {
  static final int EXAMPLES = 5;

  public record Cases(long count, String example) {}

  public static Findings none() {
    return new Findings(
        new EnumMap<>(Check.class),
        new EnumMap<>(Check.class),
        new EnumMap<>(Excuse.class),
        new EnumMap<>(Cause.class));
  }

  public long count(Check check) {
    return violations.getOrDefault(check, 0L);
  }

  public long total() {
    return violations.values().stream().mapToLong(count -> count).sum();
  }

  public Findings plus(Findings other) {
    Findings sum = none();
    for (Findings part : List.of(this, other)) {
      addAll(sum.violations, part.violations, Long::sum);
      addAll(sum.excused, part.excused, Waits::plus);
      addAll(sum.late, part.late, (a, b) -> new Cases(a.count + b.count, a.example));
      addAll(
          sum.examples,
          part.examples,
          (a, b) -> Stream.concat(a.stream(), b.stream()).limit(EXAMPLES).toList());
    }
    return sum;
  }

  private static <K, V> void addAll(Map<K, V> sum, Map<K, V> part, BinaryOperator<V> plus) {
    part.forEach((key, value) -> sum.merge(key, value, plus));
  }
}
