package dev.escrow.node.request;

import dev.escrow.api.Priority;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.config.Millis;
import java.util.OptionalLong;

/**
 * A copy of an attempt on its way to the leader that can decide it.
 *
 * @param number the same in every copy of the attempt
 * @param deadlineNanos on that leader's clock, so that it holds through a pause at either end
 * @param awaitedNanos on that clock, and never too late, see {@link Attempt#awaitedNanos}. A call
 *     that its stamp alone places has its deadline here, and is dated as it arrives
 * @param datedByCaller see {@link Attempt#datedByCaller}
 * @param revivable see {@link Attempt#revivable}
 * @param seenEntries of that leader's ledger, see {@link Attempt#seenEntries}
 * @param seenNanos on that clock, and only from a follower, see {@link Attempt#seenNanos}
 * @param firstSentNanos on that clock, and never too late, if an earlier leader had a copy
 * @param ticket under which an earlier copy was parked, or {@link Attempt#NO_TICKET}
 * @param awaitsDecision see {@link Attempt#awaitsDecision}
 * @param modest see {@link Attempt#modest}. It is false until version 12 is active
 */
public record Forwarded(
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
    boolean modest,
    Request request) {
  /** What the two ends of a hop tell each other about a copy. */
  public sealed interface News {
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

  public record Answered(long number, Answer answer) implements News {}

  /** The answer will take a while. Should the leader change, the next can find it by the ticket. */
  public record Parked(long number, long ticket) implements News {}

  /** The answer will come at the last moment: see {@link Attempts#hold}. */
  public record Held(long number) implements News {}

  /** Asks whether the caller still waits: see {@code StaleAttempts}. */
  public record Doubted(long number, long question) implements News {}

  /** The reply, under the question's number. It alone goes the same way as the copy. */
  public record Confirmed(long number, boolean waiting) implements News {}

  /** The same with its times on a clock that is so far behind. */
  public Forwarded onClockBehindBy(long nanos) {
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
        modest,
        request);
  }

  private static OptionalLong less(OptionalLong time, long nanos) {
    return time.isEmpty() ? time : OptionalLong.of(time.getAsLong() - nanos);
  }

  public void encode(Encoder out) {
    out.count(number).word(deadlineNanos);
    out.signed(Math.ceilDiv(deadlineNanos - awaitedNanos, Millis.toNanos(1)));
    out.flag(datedByCaller).flag(revivable).count(seenEntries).flag(seenNanos.isPresent());
    seenNanos.ifPresent(out::word);
    out.flag(firstSentNanos.isPresent());
    firstSentNanos.ifPresent(out::word);
    int rank = priority.ordinal() + (modest ? Priority.ALL.size() : 0);
    request.encode(out.count(ticket).flag(awaitsDecision).count(rank));
  }

  public static Forwarded decode(Decoder in) {
    long number = in.count();
    long deadlineNanos = in.word();
    long awaitedNanos = deadlineNanos - Millis.toNanos(in.signed());
    boolean datedByCaller = in.flag();
    boolean revivable = in.flag();
    long seenEntries = in.count();
    OptionalLong seenNanos = in.flag() ? OptionalLong.of(in.word()) : OptionalLong.empty();
    OptionalLong firstSentNanos = in.flag() ? OptionalLong.of(in.word()) : OptionalLong.empty();
    long ticket = in.count();
    boolean awaitsDecision = in.flag();
    int priorities = Priority.ALL.size();
    int rank = in.below(2 * priorities);
    return new Forwarded(
        number,
        deadlineNanos,
        awaitedNanos,
        datedByCaller,
        revivable,
        seenEntries,
        seenNanos,
        firstSentNanos,
        ticket,
        awaitsDecision,
        Priority.ALL.get(rank % priorities),
        rank >= priorities,
        Request.decode(in));
  }
}
