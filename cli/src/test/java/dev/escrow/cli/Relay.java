package dev.escrow.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Passes TCP connections on to one address, so that a test can end them. */
final class Relay implements AutoCloseable {
  private final ServerSocket door = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();

  Relay(String host, int port) throws IOException {
    Thread.startVirtualThread(() -> accept(host, port));
  }

  int port() {
    return door.getLocalPort();
  }

  private void accept(String host, int port) {
    try {
      while (true) {
        Socket caller = door.accept();
        Socket node = new Socket(host, port);
        sockets.add(caller);
        sockets.add(node);
        Thread.startVirtualThread(() -> copy(caller, node));
        Thread.startVirtualThread(() -> copy(node, caller));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private static void copy(Socket from, Socket to) {
    try (to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // The connection has ended.
    }
  }

  void dropConnections() throws IOException {
    for (Socket socket; (socket = sockets.poll()) != null; ) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    door.close();
    dropConnections();
  }
}
