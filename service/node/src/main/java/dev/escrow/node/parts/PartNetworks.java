package dev.escrow.node.parts;

import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Cluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides a process's network into one for each part and one for the site's log.
 *
 * <p>Every message ends in a byte that names its share and the number of parts, so it reaches only
 * the same share of a cluster that is divided in the same way. The host's network is used only on
 * the host's loop, and each share's receivers run on that share's.
 */
public final class PartNetworks {
  /** Takes the messages of the parts that this process does not run. */
  public interface Doorstep {
    void receive(int part, NodeId from, Channel channel, byte[] message);
  }

  /** Another way for the parts' datagrams to other sites. */
  public interface Carrier {
    /** Returns false if the datagram must go straight. */
    boolean take(int part, NodeId to, byte[] datagram);
  }

  private final Host host;
  private final int parts;

  /** By part, and last the site's. */
  private final @Nullable Share[] shares;

  private Doorstep doorstep = (_, _, _, _) -> {};
  private Carrier carrier = (_, _, _) -> false;

  /** On the host's loop, like all of this class's own methods. */
  public PartNetworks(Host host, int parts) {
    this.host = host;
    this.parts = parts;
    shares = new Share[parts + 1];
    for (Channel channel : Channel.values()) {
      host.network().listen(channel, (from, message) -> receive(from, channel, message));
    }
    host.network()
        .onPeerExit(
            peer ->
                Arrays.stream(shares)
                    .filter(Objects::nonNull)
                    .forEach(share -> share.onOwnLoop(() -> share.noteExit(peer))));
  }

  public void onAbsentPart(Doorstep next) {
    doorstep = next;
  }

  public void offerDatagramsTo(Carrier next) {
    carrier = next;
  }

  public Network ofSite() {
    return ofPart(parts, host.loop());
  }

  /** The network for use on that loop. */
  public Network ofPart(int part, Loop loop) {
    var share = new Share(part, loop);
    shares[part] = share;
    return share;
  }

  /** The part gets no more messages. */
  public void close(int part) {
    Share share = shares[part];
    if (share != null) {
      share.isClosed = true;
      shares[part] = null;
    }
  }

  /** Ends the beacons that would say that the part is busy, once it runs no more. */
  public void silence(int part) {
    host.network().beaconWhileBusy(part, List.of(), new byte[0]);
  }

  /** Sends a message in the name of a part, which this process need not run. */
  public void send(int part, NodeId to, Channel channel, byte[] message) {
    host.network().send(to, channel, tagged(message, part, parts));
  }

  /** The part whose message this is in a cluster of so many, or a number that is no part's. */
  public static int partOf(byte[] message, int parts) {
    return message.length == 0
        ? parts
        : Byte.toUnsignedInt(message[message.length - 1]) - firstTag(parts);
  }

  /** The message as it travels for that share. */
  public static byte[] tagged(byte[] message, int part, int parts) {
    byte[] tagged = Arrays.copyOf(message, message.length + Cluster.PART_TAG_BYTES);
    tagged[message.length] = (byte) (firstTag(parts) + part);
    return tagged;
  }

  /** Each number of parts has its own range of tags. */
  private static int firstTag(int parts) {
    return parts * (parts + 1) / 2;
  }

  private void receive(NodeId from, Channel channel, byte[] tagged) {
    int part = partOf(tagged, parts); // A pulse is empty, and is the site's.
    if (part < 0 || part > parts) {
      return;
    }
    byte[] message = Arrays.copyOf(tagged, Math.max(0, tagged.length - Cluster.PART_TAG_BYTES));
    deliver(part, from, channel, message);
  }

  /** Gives a share a message that has come from that node. */
  public void deliver(int part, NodeId from, Channel channel, byte[] message) {
    Share share = shares[part];
    if (share != null) {
      share.onOwnLoop(() -> share.deliver(from, channel, message));
    } else if (part < parts) {
      doorstep.receive(part, from, channel, message);
    }
  }

  private final class Share implements Network {
    private final int part;
    private final Loop loop;
    private final boolean sharesLoop;
    private final Map<Channel, Receiver> receivers = new EnumMap<>(Channel.class);
    private final List<Consumer<NodeId>> exitListeners = new ArrayList<>();
    private volatile boolean isClosed;

    // A message for many nodes is copied once.
    private byte @Nullable [] lastMessage;
    private byte[] lastTagged = {};

    Share(int part, Loop loop) {
      this.part = part;
      this.loop = loop;
      sharesLoop = loop.equals(host.loop());
    }

    @Override
    public void send(NodeId to, Channel channel, byte[] message) {
      if (channel == Channel.EXPRESS && part < parts) {
        onHostsLoop(() -> sendDatagram(to, message));
      } else {
        byte[] tagged = tag(message);
        onHostsLoop(() -> host.network().send(to, channel, tagged));
      }
    }

    private void sendDatagram(NodeId to, byte[] datagram) {
      if (!carrier.take(part, to, datagram)) {
        PartNetworks.this.send(part, to, Channel.EXPRESS, datagram);
      }
    }

    @SuppressWarnings("ReferenceEquality")
    private byte[] tag(byte[] message) {
      if (message != lastMessage) {
        lastMessage = message;
        lastTagged = tagged(message, part, parts);
      }
      return lastTagged;
    }

    @Override
    public void listen(Channel channel, Receiver receiver) {
      receivers.put(channel, receiver);
    }

    void deliver(NodeId from, Channel channel, byte[] message) {
      Receiver receiver = receivers.get(channel);
      if (receiver != null && !isClosed) {
        receiver.receive(from, message);
      }
    }

    @Override
    public void onPeerExit(Consumer<NodeId> listener) {
      exitListeners.add(listener);
    }

    void noteExit(NodeId peer) {
      if (!isClosed) {
        exitListeners.forEach(listener -> listener.accept(peer));
      }
    }

    /** A pulse names no part, so only the site's log has one. */
    @Override
    public void pulseWhileBusy(List<NodeId> nodes) {
      if (part == parts) {
        host.network().pulseWhileBusy(nodes);
      }
    }

    @Override
    public void beaconWhileBusy(int speaker, List<List<NodeId>> groups, byte[] message) {
      byte[] tagged = tag(message);
      onHostsLoop(() -> host.network().beaconWhileBusy(part, groups, tagged));
    }

    @Override
    public byte @Nullable [] keySharedWith(NodeId peer) {
      return host.network().keySharedWith(peer);
    }

    private void onHostsLoop(Runnable task) {
      runOn(host.loop(), task);
    }

    void onOwnLoop(Runnable task) {
      runOn(loop, task);
    }

    private void runOn(Loop other, Runnable task) {
      if (sharesLoop) {
        task.run();
      } else {
        other.execute(task);
      }
    }
  }
}
