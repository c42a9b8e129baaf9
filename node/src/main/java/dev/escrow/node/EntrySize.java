package dev.escrow.node;

/**
 * How many requests fill an entry. While a node applies one it sends no heartbeat and passes
 * nothing on, and a request may take ten times as long on a slow machine, in cold code, or if it
 * opens an account. So the size follows the time that the last entries took.
 */
final class EntrySize {
  static final int LARGEST = 8192;
  private static final int SMALLEST = 1024;
  private static final long APPLY_NANOS = Millis.toNanos(25);

  private int requests = 2 * SMALLEST;

  int requests() {
    return requests;
  }

  void applied(int applied, long tookNanos) {
    if (2 * applied >= requests) {
      long fitting = applied * APPLY_NANOS / Math.max(1, tookNanos);
      requests = Math.clamp((requests + Math.min(fitting, 3L * requests)) / 2, SMALLEST, LARGEST);
    }
  }
}
