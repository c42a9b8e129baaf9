package dev.escrow.node;

import dev.escrow.api.Priority;
import dev.escrow.core.Answer;
import dev.escrow.core.Request;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import java.util.OptionalLong;

/**
 * A copy of an attempt on its way to the leader that can decide it.
 *
 * @param number the same in every copy of the attempt
 * @param deadlineNanos on that leader's clock, so that it holds through a pause at either end
 * @param awaitedNanos on that clock, and never too late, see {@link Attempt#awaitedNanos}
 * @param datedByCaller see {@link Attempt#datedByCaller}
 * @param revivable see {@link Attempt#revivable}
 * @param seenEntries of that leader's ledger, see {@link Attempt#seenEntries}
 * @param seenNanos on that clock, and only from a follower, see {@link Attempt#seenNanos}
 * @param firstSentNanos on that clock, and never too late, if an earlier leader had a copy
 * @param ticket under which an earlier copy was parked, or {@link Attempt#NO_TICKET}
 * @param awaitsDecision see {@link Attempt#awaitsDecision}
 */
record Forwarded(
    long number,
    long deadlineNanos,
    long awaitedNanos,
    boolean datedByCaller,
    boolean revivable,
    long seenEntries,
    OptionalLong seenNanos,
    OptionalLong firstSentNanos,
    long ticket,
    boolean awaitsDecision,
    Priority priority,
    Request request) {
  /** What the two ends of a hop tell each other about a copy. */
  sealed interface News {
    long number();

    default void encode(Encoder out) {
      out.count(number());
      switch (this) {
        case Answered news -> news.answer.encode(out.tag(0));
        case Parked news -> out.tag(1).count(news.ticket);
        case Doubted news -> out.tag(2).count(news.question);
        case Confirmed news -> out.tag(3).flag(news.waiting);
        case Held _ -> out.tag(4);
      }
    }

    static News decode(Decoder in) {
      long number = in.count();
      return switch (in.tag()) {
        case 0 -> new Answered(number, Answer.decode(in));
        case 1 -> new Parked(number, in.count());
        case 2 -> new Doubted(number, in.count());
        case 3 -> new Confirmed(number, in.flag());
        case 4 -> new Held(number);
        default -> throw new MalformedException("unknown kind of news about a call");
      };
    }
  }

  record Answered(long number, Answer answer) implements News {}

  /** The answer will take a while. Should the leader change, the next can find it by the ticket. */
  record Parked(long number, long ticket) implements News {}

  /** The answer will come at the last moment: see {@link Attempts#hold}. */
  record Held(long number) implements News {}

  /** Asks whether the caller still waits: see {@link StaleAttempts}. */
  record Doubted(long number, long question) implements News {}

  /** The reply, under the question's number. It alone goes the same way as the copy. */
  record Confirmed(long number, boolean waiting) implements News {}

  /** The same with its times on a clock that is so far behind. */
  Forwarded onClockBehindBy(long nanos) {
    return new Forwarded(
        number,
        deadlineNanos - nanos,
        awaitedNanos - nanos,
        datedByCaller,
        revivable,
        seenEntries,
        less(seenNanos, nanos),
        less(firstSentNanos, nanos),
        ticket,
        awaitsDecision,
        priority,
        request);
  }

  private static OptionalLong less(OptionalLong time, long nanos) {
    return time.isEmpty() ? time : OptionalLong.of(time.getAsLong() - nanos);
  }

  void encode(Encoder out) {
    out.count(number).word(deadlineNanos);
    out.signed(Math.ceilDiv(deadlineNanos - awaitedNanos, Millis.toNanos(1)));
    out.flag(datedByCaller).flag(revivable).count(seenEntries).flag(seenNanos.isPresent());
    seenNanos.ifPresent(out::word);
    out.flag(firstSentNanos.isPresent());
    firstSentNanos.ifPresent(out::word);
    request.encode(out.count(ticket).flag(awaitsDecision).count(priority.ordinal()));
  }

  static Forwarded decode(Decoder in) {
    long number = in.count();
    long deadlineNanos = in.word();
    return new Forwarded(
        number,
        deadlineNanos,
        deadlineNanos - Millis.toNanos(in.signed()),
        in.flag(),
        in.flag(),
        in.count(),
        in.flag() ? OptionalLong.of(in.word()) : OptionalLong.empty(),
        in.flag() ? OptionalLong.of(in.word()) : OptionalLong.empty(),
        in.count(),
        in.flag(),
        Priority.ALL.get(in.below(Priority.ALL.size())),
        Request.decode(in));
  }
}
