package dev.escrow.server;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports for nodes that a test starts later. They lie below the ephemeral range, because the system
 * may give a port in that range to any process meanwhile, such as another node that is starting.
 *
 * <p>A process claims a block of them by listening just below it until it exits. The blocks are
 * those that the demo and the bench claim in the same way, so no two builds pick the same port.
 */
final class FreePorts {
  private static final int FIRST_CLAIM = 20_099;
  private static final int LAST_CLAIM = 32_000;
  private static final int BLOCK = 400;

  private static final List<ServerSocket> CLAIMS = new ArrayList<>();
  private static int next = FIRST_CLAIM;

  private FreePorts() {}

  static synchronized List<Integer> take(int count) throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (; ports.size() < count; next++) {
      if ((next - FIRST_CLAIM) % BLOCK == 0) {
        claimABlock();
      } else if (isFree(next)) {
        ports.add(next);
      }
    }
    return ports;
  }

  private static void claimABlock() throws IOException {
    for (; next <= LAST_CLAIM; next += BLOCK) {
      try {
        CLAIMS.add(new ServerSocket(next, 1, InetAddress.getLoopbackAddress()));
        return;
      } catch (BindException _) {
        // Another process has that block.
      }
    }
    throw new BindException("no block of ports is free");
  }

  private static boolean isFree(int port) throws IOException {
    try {
      new ServerSocket(port).close();
      new DatagramSocket(port).close();
      return true;
    } catch (BindException taken) {
      return false;
    }
  }
}
