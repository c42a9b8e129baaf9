package dev.escrow.simulator;

import java.util.ArrayList;
import java.util.List;

/** The operations of one run: any one, two or all three kinds. */
final class RandomOperations {
  final List<Operation> operations = new ArrayList<>();

  /** How many nodes each site ever has, a site that joins included. */
  final List<Integer> listedNodes = new ArrayList<>();

  /** The fewest members that each site has. Faults may lose a minority of so many disks. */
  final List<Integer> fewestMembers = new ArrayList<>();

  final int founders;

  RandomOperations(Dice dice, double withinS) {
    int kinds = dice.between(1, 7);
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
    operations.add(
        new Operation.LoseSite(
            atS,
            dice.between(0, founders - 1),
            dice.oneOf(List.of(Operation.Manner.values())),
            dice.upTo(3),
            dice.scale(0.02, 3),
            dice.scale(0.02, 5)));
  }
}
