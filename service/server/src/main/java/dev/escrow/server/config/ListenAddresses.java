package dev.escrow.server.config;

import io.netty.util.NetUtil;
import java.util.List;
import java.util.stream.Stream;

/** Reads the addresses that a node binds, where they differ from those that it advertises. */
public final class ListenAddresses {
  private ListenAddresses() {}

  /** The text is a host, which keeps the advertised ports, or three addresses with commas. */
  public static ClusterFile.Member parse(String text, ClusterFile.Member advertised) {
    boolean isHost = !text.contains(":") || NetUtil.isValidIpV6Address(text);
    Stream<String> each =
        isHost
            ? Stream.of(advertised.peer(), advertised.http(), advertised.grpc())
                .map(address -> text + ":" + address.port())
            : Stream.of(text.split(",", -1));
    List<Address> all = each.map(Address::parse).toList();
    if (all.size() != 3) {
      throw new SetupException(
          "--listen takes a host with no port, or HOST:PORT for peers, HTTP and gRPC with commas between them");
    }
    return new ClusterFile.Member(advertised.name(), all.get(0), all.get(1), all.get(2));
  }
}
