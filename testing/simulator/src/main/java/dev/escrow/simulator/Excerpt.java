package dev.escrow.simulator;

import dev.escrow.workload.model.Group;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Workload;
import java.util.List;
import java.util.Optional;

/**
 * A few seconds of a workload at its final rates, with no faults. One process simulates every
 * replica of every site, so the customer's 436 nodes fit in its memory only for such a run.
 *
 * @param seconds how long the waits are measured, after the warm-up
 * @param maxAccounts the most accounts that a group keeps. Its streams keep their rates
 * @param ids the form of every request ID, or none to keep each stream's own
 */
public record Excerpt(int seconds, int maxAccounts, Optional<Stream.IdForm> ids) {
  /** The first second runs at half the rate, and the next at the full one. */
  private static final int WARMUP_S = 2;

  public Excerpt {
    if (seconds < 1 || maxAccounts < 1) {
      throw new IllegalArgumentException("an excerpt needs at least 1 second and 1 account");
    }
  }

  /** The workload's final rate, in requests a second. A batch counts by its median size. */
  public static double finalRate(Workload workload) {
    return workload.streams().stream()
        .mapToDouble(stream -> stream.phases().getLast().rate() * stream.batch().draw(0.5))
        .sum();
  }

  public Workload of(Workload whole) {
    return of(whole, whole.seed(), finalRate(whole));
  }

  /** The same with another seed, and with all streams scaled to this many requests a second. */
  public Workload of(Workload whole, long seed, double rate) {
    double factor = rate / finalRate(whole);
    return new Workload(
        whole.name(),
        seed,
        whole.wan(),
        whole.nodes(),
        WARMUP_S + seconds,
        WARMUP_S,
        whole.client(),
        whole.groups().stream().map(this::shrink).toList(),
        whole.streams().stream().map(stream -> shorten(stream, factor)).toList(),
        List.of(),
        whole.scale());
  }

  private Group shrink(Group group) {
    return new Group(
        group.name(),
        Math.min(group.count(), maxAccounts),
        group.allowance(),
        group.home(),
        group.moveS(),
        group.spread(),
        group.boughtAt());
  }

  private Stream shorten(Stream stream, double factor) {
    Stream.Phase last = stream.phases().getLast();
    double rate = last.rate() * factor;
    return new Stream(
        stream.group(),
        stream.op(),
        List.of(
            new Stream.Phase(1, rate / 2, last.at()),
            new Stream.Phase(WARMUP_S - 1 + seconds, rate, last.at())),
        0,
        WARMUP_S + seconds,
        stream.popularity(),
        stream.batch(),
        stream.units(),
        ids.orElse(stream.id()),
        stream.thenRedeemAt(),
        stream.repeats(),
        stream.holds(),
        stream.refunds());
  }
}
