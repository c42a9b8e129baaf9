package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Key;
import dev.escrow.core.Request;
import dev.escrow.node.Forwarded.Answered;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Attempts that cross one link because the site at its far end must decide them. They are not
 * durable: if one is lost, its caller retries.
 */
final class RemoteCalls implements Attempt.Origin {
  private static final long REMEMBER_NANOS = Millis.toNanos(10_000);
  private static final int MAX_PER_PACKET = 4096;

  private record LateYes(Answer.Yes yes, long atNanos) {}

  private final Attempts attempts;
  private final Runnable hurry;

  // Those that this site sends.
  private final Map<Long, Attempt> sent = new LinkedHashMap<>();
  private final ArrayDeque<Forwarded> unsent = new ArrayDeque<>();
  private long nextNumber;

  /**
   * While partitioned, a caller is told to retry before a far site's yes can come. It waits here.
   */
  private final Map<Key, LateYes> lateYeses = new LinkedHashMap<>();

  // Those that it receives.
  private final ArrayDeque<Answered> answers = new ArrayDeque<>();
  private long lastNumber = -1;

  /** Numbers start at random, so that an answer meant for an earlier leader matches nothing. */
  RemoteCalls(Attempts attempts, RandomGenerator random, Runnable hurry) {
    this.attempts = attempts;
    this.hurry = hurry;
    nextNumber = random.nextLong(1L << 55);
  }

  void send(Attempt attempt, long theirClockAheadNanos) {
    LateYes late = attempt.isRead() ? null : lateYeses.get(idOf(attempt));
    if (late != null && late.yes.units() == unitsOf(attempt)) {
      attempts.answer(attempt, new Answer.Yes(late.yes.units(), late.yes.site(), true));
      return;
    }
    attempt.passedOn = true;
    sent.put(nextNumber, attempt);
    unsent.add(
        new Forwarded(nextNumber++, attempt.deadlineNanos + theirClockAheadNanos, attempt.request));
    hurry.run();
  }

  void receive(Answered answered, long nowNanos) {
    Attempt attempt = sent.remove(answered.number());
    if (attempt == null) {
      return;
    }
    if (attempt.done && !attempt.isRead() && answered.answer() instanceof Answer.Yes yes) {
      lateYeses.putIfAbsent(idOf(attempt), new LateYes(yes, nowNanos));
    }
    attempts.answer(attempt, answered.answer());
  }

  /** Returns the attempts whose answers will not come now. */
  List<Attempt> giveUp() {
    List<Attempt> lost = sent.values().stream().filter(attempt -> !attempt.done).toList();
    sent.clear();
    unsent.clear();
    return lost;
  }

  /**
   * A packet may come by two routes, and a second copy could be charged after the first's refusal.
   */
  boolean isFirstCopy(Forwarded call) {
    boolean first = call.number() > lastNumber;
    lastNumber = Math.max(lastNumber, call.number());
    return first;
  }

  void senderChanged() {
    lastNumber = -1;
    answers.clear();
  }

  @Override
  public void answer(long tag, Answer answer) {
    answers.add(new Answered(tag, answer));
  }

  @Override
  public void flush() {
    hurry.run();
  }

  boolean hasMore() {
    return !unsent.isEmpty() || !answers.isEmpty();
  }

  List<Forwarded> takeCalls() {
    return take(unsent);
  }

  List<Answered> takeAnswers() {
    return take(answers);
  }

  private static <T> List<T> take(ArrayDeque<T> queue) {
    List<T> taken = new ArrayList<>();
    while (!queue.isEmpty() && taken.size() < MAX_PER_PACKET) {
      taken.add(queue.remove());
    }
    return taken;
  }

  void forgetOld(long nowNanos) {
    dropWhile(
        sent.values(), attempt -> attempt.done && nowNanos - attempt.arrivedNanos > REMEMBER_NANOS);
    dropWhile(lateYeses.values(), late -> nowNanos - late.atNanos > REMEMBER_NANOS);
  }

  private static <T> void dropWhile(Collection<T> oldestFirst, Predicate<T> old) {
    for (Iterator<T> items = oldestFirst.iterator(); items.hasNext() && old.test(items.next()); ) {
      items.remove();
    }
  }

  private static Key idOf(Attempt write) {
    return (write.request instanceof Request.Redeem r
            ? r.id()
            : ((Request.Purchase) write.request).id())
        .key();
  }

  private static long unitsOf(Attempt write) {
    return write.request instanceof Request.Redeem r
        ? r.units()
        : ((Request.Purchase) write.request).units();
  }
}
