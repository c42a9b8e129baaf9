package dev.escrow.api;

import java.util.Locale;

/** Why a call got no yes. */
public enum Code {
  INSUFFICIENT(402),
  CUT_OFF(503),
  UNAVAILABLE(503),
  OVERLOADED(429),
  ID_REUSED(422),
  EXPIRED(410),
  NOT_FOUND(404),
  INVALID(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  TOO_LARGE(413),
  CLOSED(409),
  EXCEEDS(422),
  FROZEN(409),
  CANCELLED(409);

  private static final Code[] ALL = values();

  private final int httpStatus;
  private final String text = name().toLowerCase(Locale.ROOT);

  Code(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int httpStatus() {
    return httpStatus;
  }

  /** The name in the contract, such as {@code cut_off}. */
  public String text() {
    return text;
  }

  /** A code from a later version reads as {@link #UNAVAILABLE}, which claims nothing. */
  public static Code ofText(String text) {
    for (Code code : ALL) {
      if (code.text.equals(text)) {
        return code;
      }
    }
    return UNAVAILABLE;
  }

  /** Whether nothing was decided, so that the call should be sent again with the same ID. */
  public boolean unresolved() {
    return this == UNAVAILABLE || this == OVERLOADED;
  }
}
