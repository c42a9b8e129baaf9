package dev.escrow.node.parts;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.node.request.SiteMoment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says to its deputy for a part that it does not run, and back. A <em>run</em> is a
 * random number that names one process of the deputy, outside which its clock means nothing.
 */
public sealed interface Passing {
  Encoder encode(Encoder out);

  /** The message begins with its part. */
  default byte[] encode(int part) {
    return encode(new Encoder().count(part)).take();
  }

  static Passing decode(Decoder in) {
    try {
      return switch (in.tag()) {
        case 0 -> new Hail();
        case 1 -> new Reading(in.word(), in.word(), in.flag(), in.flag());
        case 2 -> Calls.decode(in);
        case 3 -> Replies.of(ReplyBatch.parseFrom(in.blob()), null);
        case 4 -> new Question(in.count(), in.count());
        case 5 -> new Confirmation(in.count(), in.flag());
        case 6 -> new Gone(in.count());
        case 7 -> new WantNews();
        case 8 -> new News(in.blob());
        case 9 -> new Errand(in.count(), in.blob());
        case 10 -> new Answer(in.count(), in.blob());
        case 11 -> new Recall(in.count());
        case 12 -> Replies.of(ReplyBatch.parseFrom(in.blob()), decodeMoment(in));
        default -> throw new MalformedException("an unknown message about passed calls");
      };
    } catch (InvalidProtocolBufferException _) {
      throw new MalformedException("passed calls or replies that cannot be read");
    }
  }

  private static void encodeMoment(SiteMoment moment, Encoder out) {
    out.anySigned(moment.entries()).count(moment.term()).word(moment.leaderNanos());
  }

  private static SiteMoment decodeMoment(Decoder in) {
    return new SiteMoment(in.anySigned(), in.count(), in.word());
  }

  /** Asks for a {@link Reading}. */
  record Hail() implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(0);
    }
  }

  /**
   * The deputy's clock.
   *
   * @param takesCalls whether it runs the part, and has been sent the calls of this run
   */
  record Reading(long run, long nanos, boolean takesCalls, boolean serves) implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(1).word(run).word(nanos).flag(takesCalls).flag(serves);
    }
  }

  /** A call, whose times are lower bounds on the deputy's clock. */
  record Dated(
      long tag, Call call, long earliestNanos, long deadlineNanos, @Nullable SiteMoment stamp) {}

  /** Some calls of one caller, of which the first one's tag names them all. */
  record Calls(long run, boolean modest, boolean answersQuestions, List<Dated> calls)
      implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      CallBatch.Builder batch = CallBatch.newBuilder();
      calls.forEach(dated -> batch.addCalls(CallBatches.toMessage(dated.tag, dated.call, 0)));
      out.tag(2).word(run).flag(modest).flag(answersQuestions);
      out.blob(batch.build().toByteArray());
      for (Dated dated : calls) {
        out.word(dated.earliestNanos).word(dated.deadlineNanos).flag(dated.stamp != null);
        if (dated.stamp != null) {
          encodeMoment(dated.stamp, out);
        }
      }
      return out;
    }

    private static Calls decode(Decoder in) throws InvalidProtocolBufferException {
      var passed = new Calls(in.word(), in.flag(), in.flag(), new ArrayList<>());
      CallBatches.read(
          CallBatch.parseFrom(in.blob()),
          0,
          new CallBatches.Receiver() {
            @Override
            public void call(long tag, Call call, long unused) {
              passed.calls.add(
                  new Dated(tag, call, in.word(), in.word(), in.flag() ? decodeMoment(in) : null));
            }

            @Override
            public void reject(long tag, Reply.Problem problem) {
              throw new MalformedException(problem.detail());
            }
          });
      return passed;
    }
  }

  /**
   * The replies to some calls, in the form that clients get.
   *
   * @param moment from version 14, if the calls had stamps: one that comes after these replies
   */
  record Replies(ReplyBatch batch, @Nullable SiteMoment moment) implements Passing {
    private static Replies of(ReplyBatch batch, @Nullable SiteMoment moment) {
      if (batch.getYesTagsCount() != batch.getYesUnitsCount()) {
        throw new MalformedException("passed yeses without their units");
      }
      return new Replies(batch, moment);
    }

    @Override
    public Encoder encode(Encoder out) {
      out.tag(moment == null ? 3 : 12).blob(batch.toByteArray());
      if (moment != null) {
        encodeMoment(moment, out);
      }
      return out;
    }
  }

  /** Whether the caller still waits for the call with that tag. */
  record Question(long tag, long number) implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(4).count(tag).count(number);
    }
  }

  /** The caller's own answer to the question with that number. */
  record Confirmation(long number, boolean waiting) implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(5).count(number).flag(waiting);
    }
  }

  /** The caller of the {@link Calls} that begin with that tag may have gone. */
  record Gone(long firstTag) implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(6).count(firstTag);
    }
  }

  /** Asks for {@link News}. */
  record WantNews() implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(7);
    }
  }

  /** How the part stands, or no bytes if the deputy is not up to date with it. */
  record News(byte[] bytes) implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(8).blob(bytes);
    }
  }

  /** One of the {@link PassedOrders}. */
  record Errand(long tag, byte[] bytes) implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(9).count(tag).blob(bytes);
    }
  }

  /** It has no bytes if the deputy could not carry the errand out. */
  record Answer(long tag, byte[] bytes) implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(10).count(tag).blob(bytes);
    }
  }

  /** Nobody waits for that errand any longer. */
  record Recall(long tag) implements Passing {
    @Override
    public Encoder encode(Encoder out) {
      return out.tag(11).count(tag);
    }
  }
}
