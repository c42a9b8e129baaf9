package dev.escrow.simulator.planted;

import java.io.IOException;
import java.util.Optional;

/** A check that must tell the shipped classes from those with a bug in them. */
sealed interface Hunter permits Seeds, TestClass {
  /** Runs once, before the other methods. */
  default void prepare(Hunt hunt) {}

  /** Returns any failure on the shipped classes, which would make every catch meaningless. */
  default Optional<String> findFailureWithoutBugs(Hunt hunt)
      throws IOException, InterruptedException {
    return Optional.empty();
  }

  /** Returns the failure that the bug causes, or nothing if it survives. */
  Optional<String> findFailure(Hunt hunt, Bug bug) throws IOException, InterruptedException;
}
