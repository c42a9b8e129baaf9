package dev.escrow.raft.shared;

import dev.escrow.host.Loop;
import dev.escrow.raft.model.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one of this node's parts its share of the committed log, on the site's loop. It runs at
 * most a window ahead of the part, and a part that is further behind is fed from the disk.
 *
 * <p>A part that has yet to catch up gets nothing while the site's log needs the processor. The
 * site waits for that log to answer a roll call and to count, and it costs far less than the part's
 * replay. See journal/bug-the-roll-call-waits-for-the-parts.md.
 */
final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final long WINDOW_BYTES = 1 << 20;

  /** A part that is this far behind could not take over in time. */
  private static final int NEAR_TICKS = 8;

  /** A node whose part is this far behind takes no entries, as if it applied them itself. */
  private static final int CONGESTED_TICKS = 40;

  private enum State {
    /** No run has asked, or the last must find another checkpoint. */
    IDLE,
    /** The log has yet to reach the run's checkpoint. */
    UNCONFIRMED,
    FLOWING
  }

  final int part;
  private final Loop loop;
  private final PartPort port;
  private final CommittedLog log;
  private final BooleanSupplier siteGoesFirst;

  /** Where the log ended at each of the last ticks. */
  private final long[] ends = new long[CONGESTED_TICKS + 1];

  private State state = State.IDLE;
  private PartStatus status = PartStatus.UNKNOWN;
  private long run;
  private Lineage checkpoint = Lineage.NONE;
  private boolean isCopied;
  private long index;
  private long postedIndex;
  private long postedBytes;
  private long skippedBytes;
  private boolean isReading;
  private int failedReads;
  private long ticks;

  Feed(int part, Loop loop, PartPort port, CommittedLog log, BooleanSupplier siteGoesFirst) {
    this.part = part;
    this.loop = loop;
    this.port = port;
    this.log = log;
    this.siteGoesFirst = siteGoesFirst;
  }

  void post(Consumer<PartPort> call) {
    loop.execute(() -> call.accept(port));
  }

  PartStatus status() {
    return status;
  }

  void follow(long newRun, Lineage from, boolean copied) {
    state = State.UNCONFIRMED;
    status = PartStatus.UNKNOWN;
    run = newRun;
    checkpoint = from;
    isCopied = copied;
    index = from.committedIndex();
    postedIndex = 0;
    postedBytes = 0;
    skippedBytes = 0;
    isReading = false;
    failedReads = 0;
  }

  /** The site's log starts again from a checkpoint at that index. */
  void restartAfter(long restoredIndex) {
    if (state == State.FLOWING && restoredIndex < index) {
      state = State.IDLE;
      long rewoundRun = run;
      post(to -> to.rewound(rewoundRun));
    }
  }

  void hear(PartStatus next) {
    status = next;
    if (state == State.FLOWING) {
      advance();
    }
  }

  void tick(boolean siteIsReady) {
    ends[(int) (++ticks % ends.length)] = log.end().index();
    if (state == State.UNCONFIRMED) {
      confirm(siteIsReady);
    }
    if (state == State.FLOWING) {
      advance();
      if (postedIndex < index && index == log.end().index()) {
        send(List.of(new Step(log.end(), List.of(), skippedBytes)));
      }
    }
  }

  /** A checkpoint can be ahead of the log for good, if an operator has given up the newer disks. */
  private void confirm(boolean siteIsReady) {
    boolean isReached = log.end().index() >= index;
    if (isReached && !checkpoint.forksFrom(log.lineage())) {
      state = State.FLOWING;
      send(List.of());
    } else if (isReached || (siteIsReady && !isCopied && !log.holds(index))) {
      state = State.IDLE;
      long forkedRun = run;
      post(to -> to.forked(forkedRun));
    }
  }

  private void advance() {
    if (index >= log.recentAfter()) {
      passOnRecent();
    } else if (!isReading && hasRoom(0)) {
      read();
    }
  }

  /** Entries without an item of this part do not wake it, and are counted with the next step. */
  void passOnRecent() {
    if (state != State.FLOWING || isReading || index < log.recentAfter()) {
      return;
    }
    List<Step> steps = new ArrayList<>();
    long bytes = 0;
    long reached = Math.max(index, log.end().index());
    for (Step whole : log.recentAfter(index)) {
      if (!hasRoom(bytes)) {
        reached = index;
        break;
      }
      index = whole.at().index();
      skippedBytes += whole.logBytes();
      Step own = whole.of(part);
      if (!own.items().isEmpty()) {
        steps.add(new Step(own.at(), own.items(), skippedBytes));
        skippedBytes = 0;
        bytes += own.weight();
      }
    }
    index = reached;
    if (!steps.isEmpty()) {
      long unsentBytes = skippedBytes;
      send(steps);
      skippedBytes = unsentBytes;
    }
  }

  private boolean hasRoom(long moreBytes) {
    return postedBytes + moreBytes - status.readBytes() < WINDOW_BYTES
        && (status.isCaughtUp() || !siteGoesFirst.getAsBoolean());
  }

  private void read() {
    long forRun = run;
    isReading =
        log.read(
            index,
            part,
            steps -> finishRead(forRun, () -> passOnRead(steps)),
            () -> finishRead(forRun, this::readFailed));
    if (!isReading) {
      lack(log.keptAfter(index) - 1);
    }
  }

  private void finishRead(long forRun, Runnable next) {
    if (forRun == run && state == State.FLOWING) {
      isReading = false;
      next.run();
    }
  }

  private void passOnRead(List<Step> steps) {
    failedReads = 0;
    index = steps.getLast().at().index();
    send(steps);
    advance();
  }

  /** The file may have been recycled while it was being read, which the next attempt shows. */
  private void readFailed() {
    if (++failedReads < 2) {
      advance();
    } else {
      LOG.warn("The log after entry {} is unreadable, so part {} needs a checkpoint", index, part);
      lack(log.recentAfter() - 1);
    }
  }

  private void lack(long beyondIndex) {
    state = State.IDLE;
    long lackingRun = run;
    post(to -> to.lack(lackingRun, beyondIndex));
  }

  private void send(List<Step> steps) {
    long forRun = run;
    skippedBytes = 0;
    for (Step step : steps) {
      postedIndex = step.at().index();
      postedBytes += step.weight();
    }
    post(to -> to.take(forRun, steps));
  }

  boolean isNear() {
    return state == State.FLOWING && isWithin(NEAR_TICKS);
  }

  boolean isCongested() {
    return status.isCaughtUp() && (status.burden().congested() || !isWithin(CONGESTED_TICKS));
  }

  private boolean isWithin(int pastTicks) {
    return status.readIndex() >= ends[Math.floorMod(ticks - pastTicks, ends.length)];
  }
}
