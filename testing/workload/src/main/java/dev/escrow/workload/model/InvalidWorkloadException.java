package dev.escrow.workload.model;

/** A workload that breaks a rule of {@code FORMAT.md}. The message says what to change. */
public final class InvalidWorkloadException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  InvalidWorkloadException(String message) {
    super(message);
  }

  static void require(boolean rule, String message) {
    if (!rule) {
      throw new InvalidWorkloadException(message);
    }
  }
}
