package dev.escrow.server.http;

import org.jspecify.annotations.Nullable;

/** Reads the values of the headers that shape a call. */
final class RequestHeaders {
  private RequestHeaders() {}

  /**
   * The ID in an {@code Idempotency-Key}. A value in double quotes is a string of RFC 9651, and any
   * other is the ID as it stands. Gives null for a malformed string, since a wrong guess at its
   * meaning could charge one request under two IDs.
   */
  static @Nullable String id(String value) {
    int end = value.length() - 1;
    if (end < 1 || value.charAt(0) != '"' || value.charAt(end) != '"') {
      return value;
    }
    var id = new StringBuilder();
    for (int i = 1; i < end; i++) {
      boolean escaped = value.charAt(i) == '\\' && i + 1 < end;
      char c = value.charAt(escaped ? ++i : i);
      if (escaped != (c == '"' || c == '\\')) {
        return null;
      }
      id.append(c);
    }
    return id.toString();
  }
}
