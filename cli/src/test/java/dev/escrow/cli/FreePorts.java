package dev.escrow.cli;

import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ports for nodes that a test starts later. They lie below the ephemeral range, because the system
 * may give a port in that range to any process meanwhile, such as another node that is starting.
 */
final class FreePorts {
  private static final int FIRST = 20_000;
  private static final int COUNT = 12_000;

  /** The search starts at random, so that two builds on one machine seldom try the same ports. */
  private static int offset = ThreadLocalRandom.current().nextInt(COUNT);

  private FreePorts() {}

  static synchronized List<Integer> take(int count) throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int tried = 0; ports.size() < count; tried++) {
      if (tried == COUNT) {
        throw new BindException("fewer than " + count + " ports are free");
      }
      int port = FIRST + offset++ % COUNT;
      if (isFree(port)) {
        ports.add(port);
      }
    }
    return ports;
  }

  private static boolean isFree(int port) throws IOException {
    try {
      new ServerSocket(port).close();
      return true;
    } catch (BindException taken) {
      return false;
    }
  }
}
