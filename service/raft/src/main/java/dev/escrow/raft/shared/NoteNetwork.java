package dev.escrow.raft.shared;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.raft.shared.Note.Bulletin;
import dev.escrow.raft.vault.Vault;
import dev.escrow.raft.wire.Wire;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries {@link Note}s on a log's channel, and is the network of the Raft classes that share it.
 * Whoever passes on a leader's entries or heartbeat sends the newest {@link Bulletin} just before
 * them, so that it reaches every node in a packet that was due anyway.
 */
final class NoteNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NoteNetwork.class);

  interface Listener {
    void receive(int from, Note note);

    /** The very same object is returned until there is a newer one. */
    default @Nullable Bulletin bulletinToPassOn() {
      return null;
    }

    default void receiveParcel(int from, byte[] message) {}

    default void feltPulse(int node) {}

    default void exited(int node) {}
  }

  private final Host host;
  private final Network network;
  private final int parts;
  private final Listener listener;
  private final Encoder scratch = new Encoder();
  private @Nullable Bulletin bulletin;
  private byte[] bulletinBytes = {};

  /** The nodes that have been sent that bulletin. */
  private long informed;

  NoteNetwork(Host host, int parts, Listener listener) {
    this.host = host;
    this.parts = parts;
    this.listener = listener;
    network = host.network();
  }

  /** The same host, with this network. */
  Host host() {
    return new Host(host.self(), host.loop(), host.disk(), host.bootMemory(), this);
  }

  /** A note to this node itself arrives in a later task. */
  void send(int to, Note note) {
    if (to == host.self().number()) {
      host.loop().execute(() -> listener.receive(to, note));
    } else if (to != NOBODY) {
      network.send(new NodeId(host.self().site(), to), Channel.LOG, Notes.encode(note, scratch));
    }
  }

  @Override
  public void send(NodeId to, Channel channel, byte[] message) {
    if (channel == Channel.LOG && Wire.bringsAppend(message)) {
      inform(to);
    }
    network.send(to, channel, message);
  }

  private void inform(NodeId to) {
    Bulletin newest = listener.bulletinToPassOn();
    if (newest == null) {
      return;
    }
    if (!newest.equals(bulletin)) {
      bulletin = newest;
      bulletinBytes = Notes.encode(newest, scratch);
      informed = 0;
    }
    if ((informed >> to.number() & 1) == 0) {
      informed |= 1L << to.number();
      network.send(to, Channel.LOG, bulletinBytes);
    }
  }

  @Override
  public void listen(Channel channel, Receiver receiver) {
    network.listen(
        channel,
        (from, message) -> {
          boolean isPeer = from.site() == host.self().site();
          if (isPeer && channel == Channel.LOG && Notes.isNote(message)) {
            deliver(from, message);
            return;
          }
          if (isPeer && channel == Channel.CATCH_UP && Vault.isParcel(message)) {
            listener.receiveParcel(from.number(), message);
            return;
          }
          if (isPeer && channel == Channel.PULSE) {
            listener.feltPulse(from.number());
          }
          receiver.receive(from, message);
        });
  }

  private void deliver(NodeId from, byte[] message) {
    Note note;
    try {
      note = Notes.decode(message, parts);
    } catch (MalformedException e) {
      LOG.warn("{} dropped a message from {}: {}", host.self(), from, e.getMessage());
      return;
    }
    listener.receive(from.number(), note);
  }

  @Override
  public void onPeerExit(Consumer<NodeId> other) {
    network.onPeerExit(
        peer -> {
          listener.exited(peer.number());
          other.accept(peer);
        });
  }

  @Override
  public void pulseWhileBusy(List<NodeId> nodes) {
    network.pulseWhileBusy(nodes);
  }

  @Override
  public void beaconWhileBusy(int speaker, List<List<NodeId>> groups, byte[] message) {
    network.beaconWhileBusy(speaker, groups, message);
  }

  @Override
  public byte @Nullable [] keySharedWith(NodeId peer) {
    return network.keySharedWith(peer);
  }
}
