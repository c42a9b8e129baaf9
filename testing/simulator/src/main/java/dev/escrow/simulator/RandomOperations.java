package dev.escrow.simulator;

import dev.escrow.ledger.model.Topology;
import java.util.ArrayList;
import java.util.List;

/** The operations of one run. */
final class RandomOperations {
  final List<Operation> operations = new ArrayList<>();

  /** How many nodes each site ever has, a site that joins included. */
  final List<Integer> listedNodes = new ArrayList<>();

  /** The fewest members that each site has. Faults may lose a minority of so many disks. */
  final List<Integer> fewestMembers = new ArrayList<>();

  final int founders;

  private int lost = Topology.NOBODY;

  /** Any one, two or all three of a join, a change of members and a loss. */
  RandomOperations(Dice dice, double withinS) {
    this(dice, withinS, dice.between(1, 7));
  }

  /** Has each kind of operation or not, whatever others there are. */
  static RandomOperations ofAnyKinds(Dice dice, double withinS) {
    var plan = new RandomOperations(dice, withinS, dice.between(0, 7));
    if (dice.chance(0.4)) plan.operations.add(new Operation.Migrate());
    for (int moves = dice.chance(0.5) ? dice.between(1, 4) : 0; moves > 0; moves--) {
      plan.operations.add(new Operation.MoveSlots(dice.upTo(withinS), /* amongAll= */ true));
    }
    if (dice.chance(0.35)) {
      int site = dice.between(0, plan.founders - 1);
      // One founder must remain.
      if (plan.founders == 2 && plan.lost != Topology.NOBODY) site = plan.lost;
      plan.operations.add(new Operation.RetireSite(dice.upTo(withinS), site));
    }
    if (dice.chance(0.6)) {
      long from = anyRetention(dice);
      long to = dice.chance(0.5) ? from : anyRetention(dice);
      plan.operations.add(new Operation.SetRetention(dice.upTo(withinS), from, to));
    }
    return plan;
  }

  /** Under these, IDs expire during the load, or only generations pass, or neither happens. */
  private static long anyRetention(Dice dice) {
    if (dice.chance(0.65)) return (long) dice.scale(2, 12);
    return dice.chance(0.5) ? AgingIds.WHOLE_RUN_SECONDS : Topology.DEFAULT_RETENTION_SECONDS;
  }

  private RandomOperations(Dice dice, double withinS, int kinds) {
    boolean joins = (kinds & 1) != 0;
    founders = dice.between(2, dice.chance(0.9) ? 4 : 7);
    for (int site = 0; site < founders + (joins ? 1 : 0); site++) {
      listedNodes.add(dice.oneOf(List.of(1, 2, 3, 3, 3, 4, 5)));
    }
    fewestMembers.addAll(listedNodes);
    if (joins) operations.add(new Operation.AddSite(dice.upTo(withinS), true));
    if ((kinds & 2) != 0) changeMembers(dice, dice.upTo(withinS));
    if ((kinds & 4) != 0) loseSite(dice, dice.upTo(withinS));
  }

  /**
   * The fault timeline counts a node that is not a member as failed. The members are therefore
   * always most of the listed nodes, or the checks would excuse the site as being down.
   */
  private void changeMembers(Dice dice, double atS) {
    int site = dice.between(0, founders - 1);
    int before = dice.between(3, 5);
    int added = dice.between(0, 2);
    int retired = dice.between(added == 0 ? 1 : 0, (before + added - 1) / 2);
    listedNodes.set(site, before + added);
    fewestMembers.set(site, Math.min(before, before + added - retired));
    operations.add(new Operation.ChangeMembers(atS, site, added, retired));
  }

  private void loseSite(Dice dice, double atS) {
    lost = dice.between(0, founders - 1);
    operations.add(
        new Operation.LoseSite(
            atS,
            lost,
            dice.oneOf(List.of(Operation.Manner.values())),
            dice.upTo(3),
            dice.scale(0.02, 3),
            dice.scale(0.02, 5)));
  }
}
