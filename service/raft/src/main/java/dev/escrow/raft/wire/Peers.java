package dev.escrow.raft.wire;

import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import java.util.List;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Messages to and from the other nodes of this site. */
public final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  public interface Listener {
    void receive(int from, Message message);
  }

  private final Host host;
  private final Encoder scratch = new Encoder();

  public Peers(Host host) {
    this.host = host;
  }

  public int self() {
    return host.self().number();
  }

  public void listen(Listener listener) {
    for (Channel channel : List.of(Channel.LOG, Channel.CATCH_UP)) {
      host.network().listen(channel, (from, bytes) -> deliver(from, bytes, listener));
    }
  }

  public void onPulse(IntConsumer listener) {
    host.network()
        .listen(
            Channel.PULSE,
            (from, _) -> {
              if (from.site() == host.self().site()) {
                listener.accept(from.number());
              }
            });
  }

  /** See {@link dev.escrow.host.Network#onPeerExit}. */
  public void onExit(IntConsumer listener) {
    host.network().onPeerExit(peer -> listener.accept(peer.number()));
  }

  public void pulseWhileBusy(List<Integer> nodes) {
    host.network()
        .pulseWhileBusy(nodes.stream().filter(node -> node != self()).map(this::id).toList());
  }

  public void send(int to, Message message) {
    boolean bulk = message instanceof Message.Request || message instanceof Message.Answer;
    send(to, bulk ? Channel.CATCH_UP : Channel.LOG, Wire.encode(message, scratch));
  }

  /** Sends the very same bytes to each node but this one. */
  public void sendAll(List<Integer> nodes, Message message) {
    byte[] bytes = Wire.encode(message, scratch);
    for (int to : nodes) {
      send(to, Channel.LOG, bytes);
    }
  }

  private void send(int to, Channel channel, byte[] bytes) {
    if (to != self()) {
      host.network().send(id(to), channel, bytes);
    }
  }

  private NodeId id(int node) {
    return new NodeId(host.self().site(), node);
  }

  private void deliver(NodeId from, byte[] bytes, Listener listener) {
    if (from.site() != host.self().site()) {
      return;
    }
    Message message;
    try {
      message = Wire.decode(bytes);
    } catch (MalformedException e) {
      LOG.warn("{} dropped a message from {}: {}", host.self(), from, e.getMessage());
      return;
    }
    listener.receive(from.number(), message);
  }
}
