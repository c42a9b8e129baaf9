package dev.escrow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request's target.
 *
 * @param path as it was sent
 * @param segments the parts between the path's slashes, percent-decoded
 * @param query null if the target has no question mark
 */
public record Target(String path, List<String> segments, @Nullable String query) {
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*");

  /** A server must also accept a target with a scheme and a host: RFC 9112, section 3.2.2. */
  public static Target of(String uri) {
    String target = uri.startsWith("/") ? uri : SCHEME_AND_HOST.matcher(uri).replaceFirst("");
    int mark = target.indexOf('?');
    String path = mark < 0 ? target : target.substring(0, mark);
    String[] segments = path.startsWith("/") ? path.substring(1).split("/", -1) : new String[0];
    Arrays.setAll(segments, i -> decoded(segments[i]));
    return new Target(path, Arrays.asList(segments), mark < 0 ? null : target.substring(mark + 1));
  }

  /** The segment at that position, or the empty string if the path is shorter. */
  public String segment(int position) {
    return position < segments.size() ? segments.get(position) : "";
  }

  boolean hasParameters() {
    return !parameters().isEmpty();
  }

  public String parameters() {
    return query == null ? "" : query;
  }

  /** A broken escape gives the empty string, which is neither an account nor an ID. */
  static String decoded(String segment) {
    try {
      return segment.indexOf('%') < 0
          ? segment
          : URLDecoder.decode(segment.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      return "";
    }
  }
}
