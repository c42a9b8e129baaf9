package dev.escrow.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * How to run one node.
 *
 * @param listening the addresses that it binds. Others reach it at those in the file, which differ
 *     behind a NAT
 * @param runtime a folder that no image of a disk holds, and that is emptied when the machine
 *     starts
 * @param tls the folder of its certificate and key, or null for plain TCP
 * @param tokenKeys the file of keys that sign tokens, or null to let every caller do everything
 * @param insecure whether it may listen beyond loopback without both of those
 */
public record Settings(
    ClusterFile file,
    NodeId self,
    ClusterFile.Member listening,
    Path data,
    Path runtime,
    @Nullable Path tls,
    @Nullable Path tokenKeys,
    boolean insecure) {
  /** For a node that listens on its addresses in the file. */
  public Settings(
      ClusterFile file,
      NodeId self,
      Path data,
      Path runtime,
      @Nullable Path tls,
      @Nullable Path tokenKeys,
      boolean insecure) {
    this(file, self, file.member(self), data, runtime, tls, tokenKeys, insecure);
  }

  ClusterFile.Member member() {
    return file.member(self);
  }

  List<Address> addresses() {
    return addressesOf(listening);
  }

  private static List<Address> addressesOf(ClusterFile.Member node) {
    return List.of(node.peer(), node.http(), node.grpc());
  }

  /**
   * Waits until each of the node's own names leads to this machine. An orchestrator may register a
   * name only after the process has started, or leave it at the last machine's address for a while.
   */
  void awaitOwnNames(Duration patience) {
    long limitNanos = System.nanoTime() + patience.toNanos();
    for (Address address : addresses()) {
      for (int tries = 0; !address.isNumeric() && !isOfThisMachine(address); tries++) {
        if (System.nanoTime() - limitNanos >= 0) {
          throw new SetupException(
              "cannot listen on " + address + ": the name does not lead to this machine");
        }
        if (tries == 0) {
          LoggerFactory.getLogger(Server.class)
              .warn(
                  "Waiting up to {} s for the name {} to lead to this machine",
                  patience.toSeconds(),
                  address.host());
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(500));
      }
    }
  }

  private static boolean isOfThisMachine(Address address) {
    try (var _ = new DatagramSocket(new Address(address.host(), 0).resolve())) {
      return true;
    } catch (IOException unknownOrForeign) {
      return false;
    }
  }

  /** A node on loopback is still exposed if a relay serves its advertised addresses. */
  void checkExposure() {
    for (Address address : addresses()) {
      if (address.resolve().isUnresolved()) {
        throw new SetupException("cannot listen on " + address + ": no such host");
      }
    }
    if (!insecure && (tls == null || tokenKeys == null)) {
      addresses().forEach(Settings::requireLoopback);
      addressesOf(member()).forEach(Settings::requireLoopback);
    }
  }

  private static void requireLoopback(Address address) {
    InetAddress host = address.resolve().getAddress();
    if (host == null || !host.isLoopbackAddress()) {
      throw new SetupException(
          "anyone who can reach "
              + address
              + " could spend or forge units; give --tls and --token-keys (see escrow init),"
              + " or accept that with --insecure");
    }
  }
}
