package dev.escrow.raft.vault;

import static dev.escrow.raft.RaftLog.TICK_NANOS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Decides which of one part's fragments a node reads next, so that rot is found within minutes. The
 * parts take turns, a tick each. Each round goes through all fragments in a random order, lest all
 * nodes overlook the same file.
 */
final class Patrol {
  private static final long LONGEST_ROUND_TICKS = MINUTES.toNanos(10) / TICK_NANOS;
  private static final long SHORTEST_ROUND_TICKS = SECONDS.toNanos(10) / TICK_NANOS;

  // A turn's reading, which comes to between 1.3 and 42 MB a second.
  private static final long LEAST_TURN_BYTES = 32 << 10;
  private static final long MOST_TURN_BYTES = 1 << 20;

  /** The pieces of a fragment, from the first stripe up to but not including the second. */
  record Stretch(Coding file, long from, long to) {}

  private final int parts;
  private final RandomGenerator random;
  private final List<Coding> unread = new ArrayList<>();
  private long stripe;
  private long creditBytes;
  private long restTicks;
  private boolean isHurried;
  private boolean hurriesNext;

  Patrol(int parts, RandomGenerator random) {
    this.parts = parts;
    this.random = random;
  }

  /** Rot seldom comes alone, so this round and a whole further one go at full speed. */
  void hurry() {
    isHurried = true;
    hurriesNext = true;
  }

  /** Call it at each turn. Returns whether a new round has begun, over those files. */
  boolean beginsRound(List<Coding> files) {
    restTicks -= parts;
    if (!unread.isEmpty() || (restTicks > 0 && !hurriesNext)) {
      return false;
    }
    unread.addAll(files.stream().distinct().toList());
    Collections.shuffle(unread, random);
    restTicks = SHORTEST_ROUND_TICKS;
    isHurried = hurriesNext;
    hurriesNext = false;
    return true;
  }

  /**
   * @param isWanted whether a file is still there to be read
   */
  Optional<Stretch> next(long heldBytes, Predicate<Coding> isWanted) {
    while (!unread.isEmpty() && !isWanted.test(unread.getLast())) {
      skipFile();
    }
    long turnBytes =
        isHurried
            ? MOST_TURN_BYTES
            : Math.clamp(
                heldBytes * parts / LONGEST_ROUND_TICKS, LEAST_TURN_BYTES, MOST_TURN_BYTES);
    creditBytes = Math.min(creditBytes, 0) + turnBytes;
    if (unread.isEmpty() || creditBytes <= 0) {
      return Optional.empty();
    }
    Coding file = unread.getLast();
    long from = stripe;
    while (creditBytes > 0 && stripe < file.stripes()) {
      creditBytes -= file.pieceBytes(stripe++);
    }
    return Optional.of(new Stretch(file, from, stripe));
  }

  /** So a file's last stretch is read only after all its others have proved sound. */
  void ended(Stretch stretch, boolean wasSound) {
    if (!wasSound || stretch.to == stretch.file.stripes()) {
      skipFile();
    }
  }

  private void skipFile() {
    unread.removeLast();
    stripe = 0;
  }
}
