package dev.escrow.node;

import dev.escrow.core.Answer;
import dev.escrow.core.Request;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * An attempt on its way to the leader that can decide it.
 *
 * @param deadlineNanos on that leader's clock, so that it holds through a pause at either end
 */
record Forwarded(long number, long deadlineNanos, Request request) {
  /** The answer on its way back. */
  record Answered(long number, Answer answer) {
    void encode(Encoder out) {
      answer.encode(out.count(number));
    }

    static Answered decode(Decoder in, int sites) {
      return new Answered(in.count(), Answer.decode(in, sites));
    }
  }

  void encode(Encoder out) {
    request.encode(out.count(number).word(deadlineNanos));
  }

  static Forwarded decode(Decoder in) {
    return new Forwarded(in.count(), in.word(), Request.decode(in));
  }
}
