package dev.escrow.server.ingress;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A moment at one node. An HTTP caller sends it back with a call, and so proves that the call was
 * made after that moment, however long a proxy or the network has held it since.
 *
 * @param entries how many entries of the site's log had been applied. Every node of the site can
 *     date a call by that, which it must if a proxy chooses the nodes
 * @param process drawn at random as the node starts
 * @param nanos on that process's clock
 */
public record Stamp(String site, long entries, long process, long nanos) {
  private static final Pattern TEXT =
      Pattern.compile("([0-9a-f]{1,15})\\.([0-9a-f]{1,16})\\.([0-9a-f]{1,16})\\.([!-~]+)");

  public String text() {
    return String.join(
        ".", Long.toHexString(entries), Long.toHexString(process), Long.toHexString(nanos), site);
  }

  /** Null unless {@link #text} could have written it. */
  public static @Nullable Stamp parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    return new Stamp(
        parts.group(4),
        Long.parseLong(parts.group(1), 16),
        Long.parseUnsignedLong(parts.group(2), 16),
        Long.parseUnsignedLong(parts.group(3), 16));
  }
}
