package dev.escrow.workload.model;

import static dev.escrow.workload.model.InvalidWorkloadException.require;

import java.util.List;

/**
 * Accounts that behave alike.
 *
 * @param moveS how often demand moves, or {@link #STAYS}
 * @param boughtAt one weight for each site, and a last one for {@code home}
 */
public record Group(
    String name,
    int count,
    Dist allowance,
    Weights home,
    double moveS,
    List<Double> spread,
    Weights boughtAt) {
  public static final double STAYS = Double.POSITIVE_INFINITY;

  public Group {
    spread = List.copyOf(spread);
    require(count >= 1, "count must be at least 1");
    require(moveS > 0, "move_s must be above 0");
    require(spread.stream().allMatch(share -> share >= 0), "a share cannot be negative");
    require(
        spread.stream().mapToDouble(share -> share).sum() <= 1 + 1e-9,
        "the shares of spread add up to more than 1");
    require(boughtAt.size() == home.size() + 1, "bought_at weighs every site, and then home");
  }

  /** A group whose demand stays put, and which buys at home. */
  public Group(String name, int count, Dist allowance, Weights home, List<Double> spread) {
    this(name, count, allowance, home, STAYS, spread, Weights.only(home.size(), home.size() + 1));
  }

  /** A small group is audited in full, and is scaled by its units instead of its count. */
  public boolean isSmall() {
    return count < 1000;
  }

  Group scaled(double c) {
    return isSmall()
        ? new Group(name, count, allowance.times(c), home, moveS, spread, boughtAt)
        : new Group(name, (int) Math.ceil(count * c), allowance, home, moveS, spread, boughtAt);
  }
}
