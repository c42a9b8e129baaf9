package dev.escrow.simulator;

import dev.escrow.ledger.steward.Placement;
import dev.escrow.node.Node;
import dev.escrow.simulator.rivals.EvenSplit;
import dev.escrow.simulator.rivals.ExactShortfall;
import dev.escrow.simulator.rivals.ReserveAndDemand;
import dev.escrow.simulator.rivals.ThresholdAndHalf;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The placements that the simulator can compare, by name. */
public final class Policies {
  public static final String SHIPPED = "shipped";

  private static final SortedMap<String, Placement> BY_NAME =
      new TreeMap<>(
          Map.of(
              SHIPPED,
              Node.Settings.DEFAULT.placement(),
              "even",
              new EvenSplit(),
              "balegas",
              new ThresholdAndHalf(),
              "antidote",
              new ExactShortfall(),
              "starting",
              new ReserveAndDemand()));

  private Policies() {}

  public static Placement named(String name) {
    Placement placement = BY_NAME.get(name);
    if (placement == null) {
      throw new IllegalArgumentException(
          "there is no policy '" + name + "'; choose from " + BY_NAME.keySet());
    }
    return placement;
  }
}
