package dev.escrow.api;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Pattern;

/**
 * Says which request IDs a proxy could turn into another.
 *
 * <p>Many proxies <em>tidy</em> a path: they decode it, merge its slashes and resolve its dot
 * segments. A node refuses a path in which a slash of the ID is left. But if none is left, as when
 * {@code /job} becomes {@code job}, it cannot tell. So no new request may have such an ID.
 */
public final class IdsInPaths {
  /** What a caller with an {@linkplain #isAmbiguous ambiguous} ID is told. */
  public static final String ADVICE =
      "a proxy that tidies paths could confuse this ID with another; put a letter before its first and after its last character, and use no '..' between slashes";

  private static final Pattern PADDED_BASE_64 = Pattern.compile("[A-Za-z0-9+]{16,}={1,2}");

  private IdsInPaths() {}

  /** Whether a path that names the ID could be taken for another ID's without anybody noticing. */
  public static boolean isAmbiguous(String id) {
    if (id.indexOf('/') < 0) {
      return id.equals("..") || hasLostSlashes(id);
    }
    Deque<String> segments = new ArrayDeque<>();
    for (String segment : id.split("/", -1)) {
      if (segment.equals("..")) {
        if (segments.pollLast() == null) {
          return true;
        }
      } else if (!segment.isEmpty() && !segment.equals(".")) {
        segments.addLast(segment);
      }
    }
    return segments.size() == 1 && !hasLostSlashes(segments.getFirst());
  }

  /**
   * Whether the text is padded base 64 of an impossible length. One such ID in 64 begins with a
   * slash, and may be used, because its length shows when a proxy has dropped that.
   */
  public static boolean hasLostSlashes(String text) {
    return text.endsWith("=") && text.length() % 4 != 0 && PADDED_BASE_64.matcher(text).matches();
  }
}
