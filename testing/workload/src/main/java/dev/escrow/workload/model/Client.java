package dev.escrow.workload.model;

import static dev.escrow.workload.model.InvalidWorkloadException.require;

import dev.escrow.api.Call;
import java.util.List;

/**
 * How long callers wait for an attempt, and how they retry.
 *
 * @param lookupShare how often a caller whose redemption was told {@code unavailable} looks its ID
 *     up in place of the next retry, and stops at a yes or a 404. Workload files have no such
 *     callers.
 * @param cancelShare the share of redemptions whose callers also send a cancel, at a random moment.
 *     Workload files have none of those either.
 */
public record Client(
    double timeoutMs,
    double backoffMs,
    List<Target> retryTo,
    double lookupShare,
    double cancelShare) {
  private static final double LONGEST_BACKOFF_MS = 4000;
  private static final long LEAST_READ_TIMEOUT_NANOS = 1_000_000_000;

  public Client {
    retryTo = List.copyOf(retryTo);
    require(timeoutMs > 0 && backoffMs > 0, "timeout_ms and backoff_ms must be above 0");
    require(!retryTo.isEmpty(), "retry_to needs a target");
  }

  public Client(double timeoutMs, double backoffMs, List<Target> retryTo) {
    this(timeoutMs, backoffMs, retryTo, 0, 0);
  }

  public long timeoutNanos() {
    return Math.round(timeoutMs * 1e6);
  }

  /** A read gets at least a second, since it may have to ask every site. A refund gets two. */
  public long timeoutNanos(Call call) {
    if (call.kind() == Call.Kind.REFUND) {
      return Math.max(timeoutNanos(), 2 * LEAST_READ_TIMEOUT_NANOS);
    }
    return call.units() > 0 ? timeoutNanos() : Math.max(timeoutNanos(), LEAST_READ_TIMEOUT_NANOS);
  }

  /** The pause before retry number {@code retry}, counted from 0. */
  public long backoffNanos(int retry, double u) {
    double longestMs = Math.min(LONGEST_BACKOFF_MS, Math.scalb(backoffMs, retry));
    return Math.round(longestMs * (0.5 + u / 2) * 1e6);
  }

  public Target target(int retry) {
    return retryTo.get(retry % retryTo.size());
  }
}
