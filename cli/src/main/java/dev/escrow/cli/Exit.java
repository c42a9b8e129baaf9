package dev.escrow.cli;

import dev.escrow.api.Reply;
import java.util.stream.IntStream;

/** How the commands that call a cluster end, for scripts. */
final class Exit {
  static final int YES = 0;
  static final int BAD_INPUT = 2;
  static final int NO = 3;
  static final int UNDECIDED = 4;

  private Exit() {}

  /** The code for several results: a "no" matters more than a result that is undecided. */
  static int ofAll(IntStream exits) {
    return exits.filter(exit -> exit != YES).min().orElse(YES);
  }

  static int of(Reply reply) {
    if (!(reply instanceof Reply.Problem problem)) {
      return YES;
    }
    return switch (problem.code()) {
      case INSUFFICIENT,
          CUT_OFF,
          ID_REUSED,
          EXPIRED,
          NOT_FOUND,
          CLOSED,
          EXCEEDS,
          FROZEN,
          CANCELLED ->
          NO;
      case UNAVAILABLE, OVERLOADED -> UNDECIDED;
      case INVALID, UNAUTHENTICATED, FORBIDDEN, TOO_LARGE -> BAD_INPUT;
    };
  }
}
