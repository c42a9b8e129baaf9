package dev.escrow.workload.load;

import dev.escrow.api.Call;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.model.Draws;
import dev.escrow.workload.model.Stream;
import org.jspecify.annotations.Nullable;

/** A request of the load, with what the driver needs to retry it, repeat it and measure it. */
final class Job extends Request {
  /** Which request of which stream this is: {@code s, k, j} in {@code FORMAT.md}. */
  record Place(int stream, long arrival, long inBatch) {
    long hash(long seed, int purpose) {
      return Draws.hash(Draws.hash(seed, purpose, stream, arrival), inBatch);
    }
  }

  final Stream stream;
  final Place place;
  final int site;
  final long dueNanos;

  @Nullable Attempt first;
  int retries;

  /** The chain of retries, if it is still going, and the repeats that have not ended. */
  int unfinished = 1;

  /** Its place among the {@link OpenJobs}. */
  int slot;

  boolean hadYes;
  boolean dueInCut;
  boolean waitedOnWan;
  boolean awaitsLateSite;

  Job(Stream stream, Place place, int account, int site, long dueNanos, Call call) {
    this(stream, place, account, site, site, dueNanos, call);
  }

  /**
   * @param home the site that the job's first request was sent to
   */
  private Job(
      Stream stream, Place place, int account, int home, int site, long dueNanos, Call call) {
    super(
        account,
        stream.group(),
        stream.id() == Stream.IdForm.MINTED || call.kind() == Call.Kind.HOLD || call.namesSite()
            ? home
            : OWN_ID,
        call);
    this.stream = stream;
    this.place = place;
    this.site = site;
    this.dueNanos = dueNanos;
  }

  /** Whether this is the redemption that {@code then_redeem_at} adds to a purchase. */
  boolean followsPurchase() {
    return stream.op() == Stream.Op.BUY && !isPurchase();
  }

  /** Whether a yes for it is a charge. */
  boolean charges() {
    return call().kind() == Call.Kind.REDEEM || call().kind() == Call.Kind.CAPTURE;
  }

  /** A request that takes the same job on from that time. */
  Job followedBy(Call next, int nextSite, long nextDueNanos) {
    return new Job(stream, place, account(), site, nextSite, nextDueNanos, next);
  }

  int firstNode() {
    return first == null ? Attempt.ANY_NODE : first.node();
  }
}
