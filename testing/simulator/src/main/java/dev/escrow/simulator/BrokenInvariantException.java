package dev.escrow.simulator;

/** The sites' own state is wrong, whether or not a client has been told anything wrong yet. */
final class BrokenInvariantException extends RuntimeException {
  BrokenInvariantException(String message) {
    super(message);
  }
}
