package dev.escrow.cli;

import dev.escrow.server.config.Address;
import java.net.InetAddress;
import java.util.List;
import picocli.CommandLine.Option;

/** Keeps a token from leaving this machine without TLS by mistake. */
final class ClearText {
  // Lets a command reach a cluster that has no TLS from another machine. The gain was not measured.
  // It is off because others could read the token. Turn it on only for a test cluster on a closed
  // network. See journal/bug-secrets-and-slips.md.
  @Option(
      names = "--insecure",
      description = "Send the token without TLS even beyond loopback, where others can read it.")
  boolean allowed;

  /** Makes sure that a token may be sent to all of these without TLS. */
  void check(List<Address> addresses) {
    for (Address address : addresses) {
      if (!allowed && !isLoopback(address)) {
        throw new IllegalArgumentException(
            "the token would go to "
                + address
                + " in clear text; give --ca (see escrow init), or accept that with --insecure");
      }
    }
  }

  private static boolean isLoopback(Address address) {
    InetAddress host = address.resolve().getAddress();
    return host != null && host.isLoopbackAddress();
  }
}
