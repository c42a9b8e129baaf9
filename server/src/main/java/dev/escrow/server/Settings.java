package dev.escrow.server;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SetupException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run one node.
 *
 * @param runtime a folder that no image of a disk holds, and that is emptied when the machine
 *     starts
 * @param tls the folder of its certificate and key, or null for plain TCP
 * @param tokenKeys the file of keys that sign tokens, or null to let every caller do everything
 * @param insecure whether it may listen beyond loopback without both of those
 */
public record Settings(
    ClusterFile file,
    NodeId self,
    Path data,
    Path runtime,
    @Nullable Path tls,
    @Nullable Path tokenKeys,
    boolean insecure) {
  ClusterFile.Member member() {
    return file.member(self);
  }

  List<Address> addresses() {
    return List.of(member().peer(), member().http(), member().grpc());
  }

  void checkExposure() {
    for (Address address : addresses()) {
      InetAddress host = address.resolve().getAddress();
      if (host == null) {
        throw new SetupException("cannot listen on " + address + ": no such host");
      }
      if (!host.isLoopbackAddress() && !insecure && (tls == null || tokenKeys == null)) {
        throw new SetupException(
            "anyone who can reach "
                + address
                + " could spend or forge units; give --tls and --token-keys (see escrow init),"
                + " or accept that with --insecure");
      }
    }
  }
}
