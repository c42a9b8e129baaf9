package dev.escrow.raft;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.shared.Contacts;
import dev.escrow.raft.shared.SharedLog;
import dev.escrow.raft.snapshot.CheckpointFiles;
import dev.escrow.raft.wal.Files;
import dev.escrow.raft.wal.Seal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a node of a divided site. Each of its parts has a loop, a folder and a network of its
 * own. In a site of five or more, every third node runs only one part.
 */
final class DividedNode {
  interface Opener {
    void open(SharedLog shared, int part, Host host);
  }

  final SharedLog shared;

  private final Host host;
  private final int parts;
  private final int teamNodes;
  private final Opener opener;
  private final List<Consumer<NodeId>> exitListeners = new ArrayList<>();
  private final Map<Integer, PartLoop> loops = new TreeMap<>();
  private final Map<Channel, Map<Integer, Network.Receiver>> receivers =
      new EnumMap<>(Channel.class);

  DividedNode(
      Host host,
      Set<Integer> founders,
      int parts,
      int teamNodes,
      RaftLog.Settings settings,
      Opener opener) {
    this.teamNodes = teamNodes;
    this.host = host;
    this.parts = parts;
    this.opener = opener;
    Host site = new Host(host.self(), host.loop(), host.disk(), host.bootMemory(), new Lane(parts));
    shared =
        new SharedLog(
            site, founders, parts, /* version= */ 1, settings, new Gateways(), this::team);
  }

  static String folderOf(int part) {
    return "parts/" + part + "/";
  }

  /** Where the newest sound checkpoint in that folder lies. */
  static long savedIndex(Disk disk, String folder) {
    long index = Position.ORIGIN.index();
    for (String path : disk.list(folder + "checkpoints/")) {
      if (path.endsWith(CheckpointFiles.MANIFEST)) {
        try (Disk.File file = disk.open(path)) {
          byte[] bytes = Files.read(file, 0, file.size());
          if (Seal.intactLength(bytes, 0, 0, Seal.UNSALTED) > 0) {
            index = Math.max(index, Position.read(Seal.open(bytes, 0, 0, Seal.UNSALTED)).index());
          }
        }
      }
    }
    return index;
  }

  RaftLog log() {
    return (RaftLog) shared.log();
  }

  void start() {
    shared.start();
    openLogged();
  }

  void handOver(Runnable done) {
    shared.handOver(done);
  }

  /** A node goes on with a part that it has once run. */
  void want(Set<Integer> members) {
    for (int part = 0; part < parts; part++) {
      long team = team(part, List.copyOf(new TreeSet<>(members)));
      if (!loops.containsKey(part) && (isIn(team) || !host.disk().list(folderOf(part)).isEmpty())) {
        open(part);
      }
    }
  }

  private void openLogged() {
    host.loop().schedule(100_000_000, this::openLogged);
    for (int part = 0; part < parts; part++) {
      if (!loops.containsKey(part) && isIn(shared.team(part)) && log().ready()) {
        open(part);
      }
    }
  }

  private boolean isIn(long team) {
    return (team >> host.self().number() & 1) != 0;
  }

  private long team(int part, List<Integer> nodes) {
    long team = -1;
    for (int at = 2; nodes.size() >= 5 && at < nodes.size(); at += 3) {
      team &= part == at / 3 % parts ? -1 : ~(1L << nodes.get(at));
    }
    return teamNodes > 0 ? smallTeam(part, nodes) : team;
  }

  private long smallTeam(int part, List<Integer> nodes) {
    long team = 0;
    for (int rank = part * teamNodes; rank < (part + 1) * teamNodes; rank++) {
      team |= 1L << nodes.get(rank % nodes.size());
    }
    return team;
  }

  private void open(int part) {
    loops.put(part, new PartLoop(host.loop()));
    Disk folder = WatchedDisk.folderOf(host.disk(), folderOf(part));
    opener.open(
        shared, part, new Host(host.self(), loop(part), folder, host.bootMemory(), new Lane(part)));
  }

  PartLoop loop(int part) {
    return requireNonNull(loops.get(part));
  }

  void hintExit(int node) {
    exitListeners.forEach(listener -> listener.accept(new NodeId(0, node % Site.TWIN)));
  }

  void stall(int part, long millis) {
    loop(part).stall(millis * 1_000_000);
  }

  private void deliver(Channel channel, NodeId from, byte[] message) {
    boolean isTagged = isTagged(channel);
    int lane = isTagged ? message[0] : parts;
    byte[] rest = isTagged ? Arrays.copyOfRange(message, 1, message.length) : message;
    Network.Receiver receiver = requireNonNull(receivers.get(channel)).get(lane);
    if (receiver != null && lane == parts) {
      receiver.receive(from, rest);
    } else if (receiver != null) {
      loop(lane).execute(() -> receiver.receive(from, rest));
    }
  }

  private static boolean isTagged(Channel channel) {
    return channel == Channel.LOG || channel == Channel.CATCH_UP;
  }

  /** The network of one part, or of the site if its number is that of the parts. */
  private final class Lane implements Network {
    private final int number;

    Lane(int number) {
      this.number = number;
    }

    @Override
    public void send(NodeId to, Channel channel, byte[] message) {
      byte[] sent =
          isTagged(channel)
              ? ByteBuffer.allocate(1 + message.length).put((byte) number).put(message).array()
              : message;
      host.network().send(to, channel, sent);
    }

    @Override
    public void listen(Channel channel, Receiver receiver) {
      if (receivers.putIfAbsent(channel, new TreeMap<>()) == null) {
        host.network().listen(channel, (from, message) -> deliver(channel, from, message));
      }
      requireNonNull(receivers.get(channel)).put(number, receiver);
    }

    @Override
    public void onPeerExit(Consumer<NodeId> listener) {
      exitListeners.add(listener);
      host.network().onPeerExit(listener);
    }

    @Override
    public void pulseWhileBusy(List<NodeId> nodes) {
      host.network().pulseWhileBusy(nodes);
    }

    @Override
    public void beaconWhileBusy(int speaker, List<List<NodeId>> groups, byte[] message) {
      host.network().beaconWhileBusy(speaker, groups, message);
    }

    @Override
    public byte @Nullable [] keySharedWith(NodeId peer) {
      return host.network().keySharedWith(peer);
    }
  }

  private static final class Gateways implements Contacts {
    @Override
    public List<Integer> sites() {
      return List.of();
    }

    @Override
    public List<NodeId> someNodesOf(int site) {
      return List.of(new NodeId(site, 0));
    }

    @Override
    public boolean refuses(NodeId sender) {
      return false;
    }
  }
}
