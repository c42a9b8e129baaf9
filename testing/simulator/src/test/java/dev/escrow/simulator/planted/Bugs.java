package dev.escrow.simulator.planted;

import java.util.List;
import java.util.stream.Stream;

/** Mistakes that a careful person could make, each of which breaks a promise of the contract. */
final class Bugs {
  static final List<Bug> ALL =
      Stream.of(
              RefusalBugs.ALL,
              FenceBugs.ALL,
              ExpiryBugs.ALL,
              DuplicateBugs.ALL,
              LookupBugs.ALL,
              RightsBugs.ALL,
              HoldBugs.ALL,
              FeedBugs.ALL,
              BillingBugs.ALL,
              MoveBugs.ALL,
              BatchBugs.ALL,
              ReplicationBugs.ALL,
              VaultBugs.ALL)
          .flatMap(List::stream)
          .toList();

  private Bugs() {}

  static Bug named(String name) {
    return ALL.stream()
        .filter(bug -> bug.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no bug is called " + name));
  }
}
