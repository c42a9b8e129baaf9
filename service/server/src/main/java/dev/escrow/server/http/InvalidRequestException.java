package dev.escrow.server.http;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;

/** A mistake in a request. The message tells its caller what to change. */
public final class InvalidRequestException extends Exception {
  private static final long serialVersionUID = 1;

  public InvalidRequestException(String detail) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }

  public Reply.Problem problem() {
    return new Reply.Problem(Code.INVALID, String.valueOf(getMessage()));
  }
}
