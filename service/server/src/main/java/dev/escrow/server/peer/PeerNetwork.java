package dev.escrow.server.peer;

import static dev.escrow.base.Invariants.check;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.escrow.host.Network;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.node.config.Cluster;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.NodePositions;
import dev.escrow.server.machine.ConnectionLimit;
import dev.escrow.server.machine.DescriptorBudget;
import dev.escrow.server.machine.NettyLoop;
import dev.escrow.server.machine.Sockets;
import dev.escrow.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Messages between nodes over TCP, all on the node's loop.
 *
 * <p>Two nodes share a connection. Answers then carry TCP's acknowledgements, which would otherwise
 * be half of all packets. Both take up the newest, and if two cross, the node that comes later in
 * the cluster file answers on the one that the other has chosen.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class PeerNetwork implements Network {

  /** Two machines that run as one peer, and a process whose end this node has not yet noticed. */
  private static final int MAX_RUNS_PER_PEER = 3;

  private static final Channel[] CHANNELS = Channel.values();
  private static final String OTHER_RELEASE = "it runs a release with other rules or formats";

  /** Bulk copies have a connection of their own, so that nothing waits behind them. */
  private record Lane(NodeId peer, boolean bulk) {}

  /**
   * What has one incoming connection at a time. Two processes of a peer each get one: see {@link
   * PeerConnection}.
   */
  private record Sender(Lane lane, long run) {}

  private final NodeId self;
  private final @Nullable Tls tls;
  private final NettyLoop loop;
  private final Complaints complaints = new Complaints();
  private final ConnectionLimit limit;
  private final AddressBook addresses;
  private final FencedPeers fencedPeers;
  private final Dialer dialer;
  private final FormerHolders formerHolders;
  private final SecretKey secretWithoutTls;
  private final PairKeys keys;
  private final Seals seals;
  private final SiteSizes sizes;
  private final PositionDisputes positions;
  private final Datagrams datagrams;
  private final IncompatiblePeers incompatible;
  private final Map<Channel, Receiver> receivers = new EnumMap<>(Channel.class);
  private final Map<Lane, PeerConnection> links = new HashMap<>();
  private final Map<Sender, Inlet> inlets = new LinkedHashMap<>();
  private final Map<io.netty.channel.Channel, NodeId> connectedPeers = new HashMap<>();

  /** The pulse's thread reads these two as well. */
  private volatile ClusterFile file;

  private volatile Set<NodeId> members;
  private List<String> fenced = List.of();
  private Consumer<NodeId> exitListener = _ -> {};
  private long droppedMessages;
  private long wanDatagramBytes;

  public PeerNetwork(ClusterFile file, NodeId self, @Nullable Tls tls, NettyLoop loop) {
    this.file = file;
    this.members = Set.copyOf(file.nodeIds());
    this.self = self;
    this.tls = tls;
    this.loop = loop;
    this.secretWithoutTls = new SecretKeySpec(file.identityUpTo(0).getBytes(UTF_8), "Generic");
    this.keys = new PairKeys(self, this::secretSharedWith);
    this.seals = new Seals(self, keys, Instant.now());
    this.sizes = new SiteSizes(self);
    this.positions = new PositionDisputes(self);
    this.incompatible = new IncompatiblePeers(loop::nanos);
    this.limit = DescriptorBudget.ofThisProcess(file).limitFor(DescriptorBudget.Port.PEER, _ -> 0);
    this.addresses = new AddressBook(loop, Address::resolve, this::dialNow);
    this.fencedPeers =
        new FencedPeers(
            self.site(),
            file.partCount(),
            this::isFenced,
            (from, notice) -> loop.runNow(() -> deliver(from, Channel.SITES, notice)));
    this.dialer =
        new Dialer(
            file,
            self,
            tls,
            addresses,
            seals,
            sizes,
            loop,
            complaints,
            this::hearSizes,
            fencedPeers);
    this.formerHolders = new FormerHolders(self.site(), loop, dialer);
    this.datagrams = new Datagrams(loop, seals, addresses, this::deliverDatagram);
  }

  /** Opens the port and dials the usual peers. Not for the loop. It all closes with the loop. */
  public void open(Address listening) {
    Sockets.listen(
        listening,
        loop.thread(),
        limit,
        socket -> {
          socket.pipeline().addLast(new BusyNotes(seals, this::deliverNote));
          if (tls != null) {
            socket.pipeline().addLast(tls.fromPeer(socket.alloc()));
          }
          socket.pipeline().addLast(new Inlet(socket, null));
        });
    datagrams.open(listening);
    loop.execute(() -> reconfigure(file));
  }

  /** Takes up new peers and addresses. On the loop. */
  public void reconfigure(ClusterFile changed) {
    ClusterFile earlier = file;
    file = changed;
    Map.copyOf(connectedPeers)
        .forEach(
            (socket, peer) -> {
              if (earlier.placeOf(peer) != changed.placeOf(peer)) {
                socket.close();
              }
            });
    members = Set.copyOf(file.nodeIds());
    dialer.reconfigure(file);
    formerHolders.reconfigure(file);
    addresses.list(members.stream().map(peer -> file.member(peer).peer()).toList());
    Cluster layout = file.cluster();
    for (int site = 0; site < file.sites().size(); site++) {
      // Retired nodes too, since one that was restored from an image must hear of the newer ones.
      for (int number :
          site == self.site() ? layout.listed(site) : layout.gatewaysFor(self, site)) {
        var peer = new NodeId(site, number);
        if (!peer.equals(self)) {
          link(new Lane(peer, /* bulk= */ false)).stayConnected();
        }
      }
    }
  }

  /** Closes the connections whose certificates have been revoked since they opened. On the loop. */
  public void closeRevoked() {
    Map.copyOf(connectedPeers)
        .forEach(
            (socket, peer) -> {
              if (socket.isActive() && !holdsListedKey(socket, peer)) {
                socket.close();
              }
            });
  }

  @Override
  public void send(NodeId to, Channel channel, byte[] message) {
    check(message.length <= MAX_MESSAGE_BYTES, "messages fit in a frame");
    check(mayCarry(to, channel), "the channel may leave the site");
    if (to.equals(self)) {
      loop.execute(() -> deliver(self, channel, message));
    } else if (channel.isDatagram() && members.contains(to)) {
      int bytes = datagrams.send(to, file.member(to).peer(), channel, message);
      wanDatagramBytes += to.site() == self.site() ? 0 : bytes;
    } else if (!members.contains(to)
        || !link(new Lane(to, channel == Channel.CATCH_UP)).send(channel.ordinal(), message)) {
      droppedMessages++;
    }
  }

  @Override
  public void listen(Channel channel, Receiver receiver) {
    receivers.put(channel, receiver);
  }

  @Override
  public void onPeerExit(Consumer<NodeId> listener) {
    exitListener = listener;
  }

  @Override
  public void pulseWhileBusy(List<NodeId> nodes) {
    datagrams.pulseWhileBusy(
        nodes.stream().filter(members::contains).toList(), to -> file.member(to).peer());
  }

  @Override
  public void beaconWhileBusy(int speaker, List<List<NodeId>> groups, byte[] message) {
    datagrams.beaconWhileBusy(
        speaker,
        groups.stream().map(nodes -> nodes.stream().filter(members::contains).toList()).toList(),
        to -> file.member(to).peer(),
        message);
  }

  @Override
  public byte @Nullable [] keySharedWith(NodeId peer) {
    PairKeys.Keys pair = keys.with(peer);
    return pair == null ? null : pair.relaying().getEncoded();
  }

  /** The most that any peer has said of the size of this node's site. On the loop. */
  public SiteSize reportedSize() {
    return sizes.reported();
  }

  /** See {@link PositionDisputes#unsettled}. On the loop. */
  public Optional<String> disputedPosition() {
    return positions.unsettled(file);
  }

  /** Tells the peers how many of this site's nodes have joined, if that is news. On the loop. */
  public void reportJoined(int joined) {
    if (sizes.noteJoined(self.site(), joined)) {
      reportSizes(_ -> true);
    }
  }

  /** Takes the names of the sites that every part has fenced. On the loop. */
  public void noteFenced(List<String> sites) {
    fenced = sites;
  }

  /** From now on, a peer is refused unless it knows this version of the protocol. */
  public void setVersion(int version) {
    seals.setVersion(version);
  }

  /** On the loop. */
  public IncompatiblePeers incompatiblePeers() {
    return incompatible;
  }

  /** Running totals by metric name. On the loop. */
  public Map<String, Long> counters() {
    return Map.of(
        "escrow_wan_sent_bytes_total",
        dialer.wanSentBytes() + wanDatagramBytes,
        "escrow_peer_dropped_messages_total",
        droppedMessages,
        "escrow_peer_refused_connections_total",
        complaints.count());
  }

  /** A report can stop this node, so that of a retired or fenced node is ignored. */
  private void hearSizes(NodeId from, SiteSizes.Report report) {
    if (!isRetired(from)) {
      believeSizes(from, report);
    }
  }

  private void believeSizes(NodeId from, SiteSizes.Report report) {
    if (!isFenced(from) && sizes.hear(from, report)) {
      reportSizes(peer -> peer.site() == from.site());
    }
  }

  private boolean worksWith(Dialect theirs) {
    return Dialect.ofThisRelease(seals.version()).worksWith(theirs);
  }

  private void noteIncompatible(NodeId peer, Dialect theirs) {
    String explanation = Dialect.ofThisRelease(seals.version()).explainConflictWith(theirs);
    incompatible.add(peer, file.member(peer).name(), explanation);
  }

  private boolean isFenced(NodeId node) {
    return node.site() != self.site() && fenced.contains(file.sites().get(node.site()).name());
  }

  private boolean isRetired(NodeId node) {
    return members.contains(node)
        && !file.sites().get(node.site()).members().contains(node.number());
  }

  /** A peer that is not connected now is told in the first frame of its next connection. */
  private void reportSizes(Predicate<NodeId> receivers) {
    links.forEach(
        (lane, link) -> {
          if (!lane.bulk() && receivers.test(lane.peer())) {
            link.send(Frames.SIZES, sizes.reportFor(lane.peer(), file).encode());
          }
        });
  }

  private @Nullable SecretKey secretSharedWith(NodeId peer) {
    if (!members.contains(peer)) {
      return null;
    }
    return tls == null ? secretWithoutTls(peer) : tls.secretSharedWith(file, peer);
  }

  /** It differs for each holder of a position, as the secrets from certificates do. */
  private SecretKey secretWithoutTls(NodeId peer) {
    int own = SiteSizes.successionOf(self, file);
    int theirs = SiteSizes.successionOf(peer, file);
    if (own == 0 && theirs == 0) {
      return secretWithoutTls;
    }
    byte[] common = secretWithoutTls.getEncoded();
    var secret = ByteBuffer.allocate(common.length + 2 * Integer.BYTES).put(common);
    secret.putInt(comesEarlier(peer) ? theirs : own).putInt(comesEarlier(peer) ? own : theirs);
    return new SecretKeySpec(secret.array(), "Generic");
  }

  private boolean holdsListedKey(io.netty.channel.Channel socket, NodeId peer) {
    return tls == null || tls.holdsListedKey(socket.pipeline().get(SslHandler.class), file, peer);
  }

  private void noteConnected(io.netty.channel.Channel socket, NodeId peer) {
    connectedPeers.put(socket, peer);
    socket.closeFuture().addListener(_ -> connectedPeers.remove(socket));
  }

  private boolean mayCarry(NodeId peer, Channel channel) {
    return peer.site() == self.site() || channel.crossesSites();
  }

  private PeerConnection link(Lane lane) {
    return links.computeIfAbsent(
        lane,
        key ->
            new PeerConnection(
                key.peer(),
                key.bulk(),
                dialer,
                loop,
                socket -> introduced(key, socket),
                () -> redialFailed(key)));
  }

  private void redialFailed(Lane lane) {
    if (!lane.bulk() && lane.peer().site() == self.site()) {
      exitListener.accept(lane.peer());
    }
  }

  private void introduced(Lane lane, io.netty.channel.Channel socket) {
    noteConnected(socket, lane.peer());
    if (!lane.bulk()) {
      Dialer.listen(socket, new Inlet(socket, lane));
    }
  }

  /** A peer's connections are not weighed, so it must not get one for each run that it invents. */
  private void shutOldestIfTooMany(Lane lane) {
    List<Sender> runs = inlets.keySet().stream().filter(run -> run.lane().equals(lane)).toList();
    if (runs.size() > MAX_RUNS_PER_PEER) {
      requireNonNull(inlets.remove(runs.getFirst())).shut();
    }
  }

  private boolean comesEarlier(NodeId peer) {
    return peer.site() == self.site() ? peer.number() < self.number() : peer.site() < self.site();
  }

  private void deliverNote(Seals.Opened note) {
    loop.runNow(() -> deliver(note.from(), note.channel(), note.message()));
  }

  private void dialNow(Address found) {
    links.forEach(
        (lane, link) -> {
          if (file.member(lane.peer()).peer().equals(found)) {
            link.dialNow();
          }
        });
  }

  private void deliverDatagram(
      NodeId from, InetSocketAddress source, Channel channel, byte[] message) {
    addresses.heard(file.member(from).peer(), source);
    if (mayCarry(from, channel)) {
      deliver(from, channel, message);
    }
  }

  private void deliver(NodeId from, Channel channel, byte[] message) {
    Receiver receiver = receivers.get(channel);
    if (receiver != null) {
      receiver.receive(from, message);
    }
  }

  /** What comes in on a connection. Anything amiss closes it, and nothing more is taken from it. */
  private final class Inlet extends ByteToMessageDecoder {
    private final io.netty.channel.Channel socket;
    private @Nullable Hello hello;
    private @Nullable Lane lane;
    private boolean shut;

    /** The lane is known already if this node dialled. */
    Inlet(io.netty.channel.Channel socket, @Nullable Lane lane) {
      this.lane = lane;
      this.socket = socket;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
      if (shut) {
        in.skipBytes(in.readableBytes());
        return;
      }
      Frames.Frame frame = Frames.read(in, lane == null ? Hello.MOST_BYTES : MAX_MESSAGE_BYTES);
      if (frame == null) {
        return;
      }
      if (lane == null) {
        welcome(Hello.decode(frame));
        return;
      }
      NodeId from = lane.peer();
      int type = frame.type();
      if (type == Frames.HELLO && hello == null) {
        hello = Hello.decode(frame);
        if (!worksWith(hello.dialect())) {
          noteIncompatible(from, hello.dialect());
          throw new CorruptedFrameException(OTHER_RELEASE);
        }
        checkHolder(from, hello);
        incompatible.remove(from);
        hearSizes(from, hello.sizes());
        seals.learn(from, hello.run(), hello.datagramNumber());
        link(lane).identify(socket, hello.run());
        tellPositions(hello);
        return;
      }
      require(hello == null || hello.dialect().knows(seals.version()), OTHER_RELEASE);
      if (type == Frames.SIZES) {
        hearSizes(from, SiteSizes.Report.read(ByteBuffer.wrap(frame.message())));
        return;
      }
      if (type == Frames.POSITIONS && from.site() == self.site()) {
        positions.hear(from, NodePositions.decode(frame.message()), file);
        return;
      }
      require(type < CHANNELS.length && mayCarry(from, CHANNELS[type]), "it used a wrong channel");
      if (!lane.bulk() && comesEarlier(from)) {
        link(lane).share(socket);
      }
      loop.runNow(() -> deliver(from, CHANNELS[type], frame.message()));
    }

    private void welcome(Hello claim) {
      NodeId from = claim.from();
      boolean unlisted = from.site() == self.site() && !members.contains(from);
      require(
          unlisted || (members.contains(from) && !from.equals(self)), "it is not one of our peers");
      checkSameCluster(claim.cluster(), Math.max(from.site(), self.site()));
      tellPositions(claim);
      require(claim.to().equals(self), "it was meant for another node");
      fencedPeers.tellIfFenced(from, socket);
      if (tls != null && !tls.isCertified(socket.pipeline().get(SslHandler.class))) {
        require(!unlisted && holdsListedKey(socket, from), Dialer.UNCERTIFIED);
        complaints.about("from " + socket.remoteAddress(), Dialer.UNCERTIFIED);
        socket
            .pipeline()
            .replace(this, null, fencedPeers.noticeReader(from, claim.roundTripMillis()));
        return;
      }
      if (!worksWith(claim.dialect())) {
        if (!unlisted && holdsListedKey(socket, from)) {
          noteIncompatible(from, claim.dialect());
          // The reply lets the peer name the cause too.
          dialer.greet(socket, from, claim.bulk(), claim.roundTripMillis());
          socket.flush();
        }
        throw new CorruptedFrameException(OTHER_RELEASE);
      }
      if (unlisted && isNewerNodeOf(self.site())) {
        hearSizes(from, claim.sizes());
      }
      require(!unlisted, "it is not in our cluster file");
      checkHolder(from, claim);
      boolean proven = holdsListedKey(socket, from);
      if ((isRetired(from) || !proven) && !claim.bulk()) {
        tellSizes(from);
      }
      if (!proven
          && tls != null
          && tls.provesNewerKey(socket.pipeline().get(SslHandler.class), file, from)) {
        hearSizes(from, claim.sizes());
      }
      require(proven, "its certificate is revoked, or is not that of " + file.member(from).name());
      noteConnected(socket, from);
      incompatible.remove(from);
      hearSizes(from, claim.sizes());
      hello = claim;
      addresses.doubt(file.member(from).peer());
      limit.trust(socket.remoteAddress());

      // The sender has given its older connection up, though we may never be told.
      lane = new Lane(from, claim.bulk());
      var sender = new Sender(lane, lane.bulk() ? 0 : claim.run());
      Inlet other = inlets.get(sender);
      if (other != null && other.hello != null && claim.precedes(other.hello)) {
        shut();
        return;
      }
      if (other != null) {
        other.shut();
      }
      inlets
          .entrySet()
          .removeIf(old -> old.getKey().lane().equals(lane) && !old.getValue().socket.isActive());
      inlets.remove(sender); // So that the order is that of the connections.
      inlets.put(sender, this);
      shutOldestIfTooMany(lane);
      seals.learn(from, claim.run(), claim.datagramNumber());
      PeerConnection link = link(lane);
      if (!lane.bulk()) {
        link.identify(socket, claim.run());
        dialer.prepareToSend(socket, from, /* bulk= */ false, claim.roundTripMillis());
        dialer.greet(socket, from, /* bulk= */ false, claim.roundTripMillis());
        socket.closeFuture().addListener(_ -> loop.execute(() -> link.closed(socket)));
        link.share(socket);
      } else {
        loop.execute(link::dialNow);
      }
    }

    private void checkSameCluster(String identity, int lastSite) {
      if (!identity.equals(file.identityUpTo(lastSite))) {
        OptionalInt parts = file.partsOf(identity, lastSite);
        require(parts.isPresent(), "its secret, sites or stewards differ from ours");
        throw new CorruptedFrameException(
            "parts is %d in its cluster file and %d in ours; every node needs the figure that the cluster was founded with"
                .formatted(parts.orElseThrow(), file.partCount()));
      }
    }

    /** Of two nodes that claim one position, the later is believed about the sites' sizes. */
    private void checkHolder(NodeId from, Hello claim) {
      int ahead = Integer.compare(claim.sizes().succession(), SiteSizes.successionOf(from, file));
      if (ahead > 0 && isNewerNodeOf(from.site())) {
        believeSizes(from, claim.sizes());
      }
      if (ahead != 0 && !claim.bulk()) {
        tellSizes(from);
      }
      require(ahead <= 0, "it is not in our cluster file");
      require(ahead == 0, "its position has passed to " + file.member(from).name());
    }

    /** The peer may have been restored from an image, and must hear this even if it is refused. */
    private void tellSizes(NodeId peer) {
      ByteBuf report = socket.alloc().ioBuffer();
      Frames.write(report, Frames.SIZES, sizes.reportFor(peer, file).encode());
      socket.writeAndFlush(report);
    }

    /**
     * A node with no record of its own can learn only from its site that its file is out of order.
     * It must hear this even if that is why it is refused, and whichever of the two has dialled.
     */
    private void tellPositions(Hello claim) {
      if (claim.from().site() == self.site()
          && !claim.bulk()
          && seals.version() >= ProtocolVersion.FOURTH
          && worksWith(claim.dialect())) {
        ByteBuf names = socket.alloc().ioBuffer();
        Frames.write(names, Frames.POSITIONS, NodePositions.of(file).encode());
        socket.writeAndFlush(names);
      }
    }

    private boolean isNewerNodeOf(int site) {
      return tls == null || tls.provesUnlisted(socket.pipeline().get(SslHandler.class), file, site);
    }

    private void require(boolean holds, String complaint) {
      if (!holds) {
        throw new CorruptedFrameException(complaint);
      }
    }

    private void shut() {
      shut = true;
      socket.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!shut) {
        complaints.about("from " + socket.remoteAddress(), cause);
      }
      shut();
    }
  }
}
