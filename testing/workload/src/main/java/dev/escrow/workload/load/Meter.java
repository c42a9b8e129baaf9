package dev.escrow.workload.load;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Findings;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.check.Waits;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Count;
import dev.escrow.workload.report.Tally;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts and times a shard's load, group by group. It judges nothing. No job waits for a refund or
 * a freeze, so those are not among the requests and their waits.
 */
final class Meter {
  /** A request sent this long after it was due shows that the driver could not keep the rate. */
  private static final long BEHIND_NANOS = 100_000_000;

  private final Timeline timeline;
  private final long warmupNanos;
  private final long durationNanos;
  private final long[][] counts;
  private final Waits[] yesWaits;
  private final Waits[] noWaits;
  private final Waits[] localWaits;
  private final Waits[] wanWaits;

  /** Only a workload that cuts links is compared with the ideal. */
  private final @Nullable CentralCounter ideal;

  private long opened;
  private long waitedOnWan;
  private long slowestNanos;
  private long slowestLocalNanos;

  Meter(Workload workload, int accounts, Shard shard, Timeline timeline) {
    this.timeline = timeline;
    warmupNanos = Workload.nanos(workload.warmupS());
    durationNanos = Workload.nanos(workload.durationS());
    int groups = workload.groups().size();
    counts = new long[groups][Count.values().length];
    yesWaits = new Waits[groups];
    noWaits = new Waits[groups];
    Arrays.setAll(yesWaits, group -> new Waits());
    Arrays.setAll(noWaits, group -> new Waits());
    localWaits = new Waits[groups];
    Arrays.setAll(localWaits, group -> new Waits());
    wanWaits = new Waits[groups];
    Arrays.setAll(wanWaits, group -> new Waits());
    boolean cuts = workload.faults().stream().anyMatch(f -> f.action() instanceof Fault.Cut);
    ideal = cuts ? new CentralCounter(accounts, shard.count()) : null;
  }

  void opened(int account, long units) {
    opened++;
    if (ideal != null) {
      ideal.buy(account, units);
    }
  }

  void started(Job job, long nowNanos) {
    if (job.isCorrection()) {
      return;
    }
    add(job, Count.REQUESTS, true);
    add(job, Count.TIMED_REQUESTS, job.dueNanos >= warmupNanos);
    add(job, Count.SENT_BEHIND, nowNanos - job.dueNanos > BEHIND_NANOS);
    if (ideal == null) {
      return;
    }
    if (job.isPurchase()) {
      ideal.buy(job.account(), job.call().units());
    } else if (job.charges()) {
      job.dueInCut = timeline.latest().hasCut();
      boolean served = ideal.redeem(job.account(), job.call().units());
      add(job, Count.IDEAL_YESES_IN_CUTS, served && job.dueInCut);
    }
  }

  void retried(Job job, long waitedNanos) {
    add(job, Count.RETRIES_HELD_BACK, waitedNanos > BEHIND_NANOS);
  }

  /** The audit's last read of an account's balance. */
  void audited(Attempt read) {
    boolean isChecked = read.reply() instanceof Reply.Balance || read.got(Code.NOT_FOUND);
    add(read.request(), Count.UNCHECKED_ACCOUNTS, !isChecked);
  }

  void ended(Attempt attempt) {
    Job job = (Job) attempt.request();
    if (job.isCorrection()) {
      return;
    }
    add(job, Count.ATTEMPTS, true);
    if (!attempt.isYes()) {
      add(job, Count.INSUFFICIENT, attempt.got(Code.INSUFFICIENT));
      add(job, Count.CUT_OFF, attempt.got(Code.CUT_OFF));
      add(job, Count.ID_REUSED, attempt.got(Code.ID_REUSED));
      add(job, Count.UNAVAILABLE, attempt.got(Code.UNAVAILABLE));
      add(job, Count.OVERLOADED, attempt.got(Code.OVERLOADED));
      add(job, Count.TIMEOUTS, attempt.reply() == null);
    } else if (!job.hadYes && job.charges()) {
      add(job, Count.REDEEMED_IDS, true);
      counts[job.group()][Count.UNITS_SPENT.ordinal()] += attempt.call().units();
    }
  }

  /** The first final answer to a request or a retry. */
  void answered(Job job, boolean yes, long nowNanos) {
    if (job.isCorrection()) {
      countRefund(job, yes && job.call().kind() == Call.Kind.REFUND);
      return;
    }
    long waitNanos = nowNanos - job.dueNanos;
    slowestNanos = Math.max(slowestNanos, waitNanos);
    if (job.waitedOnWan) {
      waitedOnWan++;
    } else {
      slowestLocalNanos = Math.max(slowestLocalNanos, waitNanos);
    }
    add(job, yes ? Count.YESES : Count.REFUSALS, true);
    add(job, Count.YESES_IN_CUTS, yes && job.dueInCut);
    add(job, Count.ANSWERED_UNDER_LOAD, nowNanos >= warmupNanos && nowNanos < durationNanos);
    if (job.dueNanos >= warmupNanos) {
      (yes ? yesWaits : noWaits)[job.group()].record(waitNanos);
      add(job, yes ? Count.WAN_YESES : Count.WAN_REFUSALS, job.waitedOnWan);
      (job.waitedOnWan ? wanWaits : localWaits)[job.group()].record(waitNanos);
    }
  }

  private void countRefund(Job job, boolean isRefunded) {
    add(job, Count.REFUNDS, isRefunded);
    if (isRefunded && ideal != null) {
      ideal.buy(job.account(), job.call().units());
    }
  }

  long opened() {
    return opened;
  }

  long total(Count count) {
    return Arrays.stream(counts).mapToLong(group -> group[count.ordinal()]).sum();
  }

  /** The longest wait since this was last asked. */
  long takeSlowestNanos() {
    long slowest = slowestNanos;
    slowestNanos = 0;
    return slowest;
  }

  /** The same among the answers that waited for no other site. */
  long takeSlowestLocalNanos() {
    long slowest = slowestLocalNanos;
    slowestLocalNanos = 0;
    return slowest;
  }

  /** How many answers have waited for another site, those of the warm-up included. */
  long waitedOnWan() {
    return waitedOnWan;
  }

  Tally tally(int group, Findings findings) {
    Map<Count, Long> named = new EnumMap<>(Count.class);
    for (Count count : Count.values()) {
      named.put(count, counts[group][count.ordinal()]);
    }
    return new Tally(
        named, yesWaits[group], noWaits[group], localWaits[group], wanWaits[group], findings);
  }

  private void add(Request request, Count count, boolean happened) {
    counts[request.group()][count.ordinal()] += happened ? 1 : 0;
  }
}
