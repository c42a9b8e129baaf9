package dev.escrow.server.ingress;

import dev.escrow.node.request.SiteMoment;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A moment at one node. An HTTP caller sends it back with a call, and so proves that the call was
 * made after that moment, however long a proxy or the network has held it since.
 *
 * @param moment by which every node of the site can date a call, as it must if a proxy chooses the
 *     nodes
 * @param process drawn at random as the node starts
 * @param nanos on that process's clock
 */
public record Stamp(String site, SiteMoment moment, long process, long nanos) {
  private static final Pattern TEXT =
      Pattern.compile(
          "([0-9a-f]{1,15})\\.".repeat(2) + "([0-9a-f]{1,16})\\.".repeat(3) + "([!-~]+)");

  public String text() {
    return String.join(
        ".",
        Long.toHexString(moment.entries()),
        Long.toHexString(moment.term()),
        Long.toHexString(moment.leaderNanos()),
        Long.toHexString(process),
        Long.toHexString(nanos),
        site);
  }

  /** Null unless {@link #text} could have written it. */
  public static @Nullable Stamp parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    return new Stamp(
        parts.group(6),
        new SiteMoment(number(parts, 1), number(parts, 2), number(parts, 3)),
        number(parts, 4),
        number(parts, 5));
  }

  private static long number(Matcher parts, int group) {
    return Long.parseUnsignedLong(parts.group(group), 16);
  }
}
