package dev.escrow.server.http;

import dev.escrow.api.CallBatches;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the values of the headers that shape a call. */
public final class RequestHeaders {
  private static final Pattern WAIT =
      Pattern.compile("\\s*wait\\s*=\\s*(\"?)([0-9]{1,18})\\1\\s*(;.*)?", Pattern.CASE_INSENSITIVE);

  private RequestHeaders() {}

  /**
   * How long the {@code Prefer} headers (RFC 7240) ask the node to keep trying, or 0 if they do
   * not. As the RFC says, the first {@code wait} counts, and what is not understood is ignored.
   */
  static long waitNanos(List<String> values) {
    for (String value : values) {
      for (String preference : value.split(",", -1)) {
        Matcher wait = WAIT.matcher(preference);
        if (wait.matches()) {
          long nanos = TimeUnit.SECONDS.toNanos(Long.parseLong(wait.group(2)));
          return Math.min(nanos, CallBatches.MAX_TIMEOUT_NANOS);
        }
      }
    }
    return 0;
  }

  /**
   * The ID in an {@code Idempotency-Key}. A value in double quotes is a string of RFC 9651, and any
   * other is the ID as it stands. Gives null for a malformed string, since a wrong guess at its
   * meaning could charge one request under two IDs.
   */
  public static @Nullable String id(String value) {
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
