package dev.escrow.server.peer;

import static dev.escrow.server.Clusters.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.bugs.KnownBug;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.node.wire.Packet.Envelope;
import dev.escrow.server.Clusters;
import dev.escrow.server.Mutations;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.machine.NettyLoop;
import dev.escrow.server.security.Authority;
import dev.escrow.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PeerNetworkTest {
  private static final SiteSizes.Report NO_SIZES = new SiteSizes.Report(0, 0, 0);
  private static final Dialect OURS = Dialect.ofThisRelease(ProtocolVersion.OLDEST);
  private static final NodeId IAD_0 = new NodeId(0, 0);
  private static final NodeId IAD_1 = new NodeId(0, 1);
  private static final NodeId IAD_3 = new NodeId(0, 3);
  private static final NodeId FRA_0 = new NodeId(1, 0);
  private static final NodeId FRA_3 = new NodeId(1, 3);

  private record Heard(NodeId from, Channel channel, String text) {}

  private final ClusterFile file = Clusters.of(4);
  private final List<Peer> peers = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Path folder;

  PeerNetworkTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @AfterEach
  void stopAll() {
    peers.forEach(peer -> peer.loop.close());
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesArriveWholeAndInOrder(boolean secured) {
    Peer receiver = new Peer(file, IAD_1, secured ? tls(IAD_1) : null);
    Peer sender = new Peer(file, IAD_0, secured ? tls(IAD_0) : null);
    sender.sendUntilHeard(receiver, Channel.LOG);
    sender.sendUntilHeard(receiver, Channel.CATCH_UP);
    List<String> texts = IntStream.range(0, 500).mapToObj("x"::repeat).toList();
    String largest = "y".repeat(Network.MAX_MESSAGE_BYTES);

    sender.send(IAD_1, Channel.CATCH_UP, largest);
    texts.forEach(text -> sender.send(IAD_1, Channel.CALLS, text));

    await("all", () -> receiver.texts(Channel.CALLS).size() == 500);
    await("the copy", () -> receiver.texts(Channel.CATCH_UP).contains(largest));
    assertThat(receiver.texts(Channel.CALLS)).isEqualTo(texts);
    assertThat(receiver.heard).allMatch(heard -> heard.from().equals(IAD_0));
    assertThat(sender.counter("escrow_wan_sent_bytes_total")).isZero();
  }

  @Test
  void aMessageToAFarNodeWaitsForItsConnectionAndIsCounted() {
    Peer receiver = new Peer(file, FRA_3, null);
    Peer sender = new Peer(file, IAD_3, null); // No gateway, or the receiver would dial too.

    sender.send(FRA_3, Channel.SITES, "grant");

    await("it", () -> receiver.heard.contains(new Heard(IAD_3, Channel.SITES, "grant")));
    assertThat(sender.counter("escrow_wan_sent_bytes_total"))
        .isEqualTo(2 * Frames.HEADER_BYTES + Hello.BYTES + "grant".length());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerOfTheSameSiteThatClosesItsPortIsReportedAsExited(boolean secured) {
    Peer watcher = new Peer(file, IAD_1, secured ? tls(IAD_1) : null);
    Peer near = new Peer(file, IAD_0, secured ? tls(IAD_0) : null);
    Peer far = new Peer(file, FRA_0, secured ? tls(FRA_0) : null);
    near.sendUntilHeard(watcher, Channel.LOG);
    far.sendUntilHeard(watcher, Channel.SITES);
    List<NodeId> exited = new CopyOnWriteArrayList<>();
    watcher.loop.call(
        () -> {
          watcher.network.onPeerExit(exited::add);
          return true;
        });

    far.loop.close();
    near.loop.close();

    await("the exit", () -> !exited.isEmpty());
    assertThat(exited).containsOnly(IAD_0);
  }

  @Test
  void sealedDatagramsCrossSites() {
    Peer receiver = new Peer(file, IAD_0, tls(IAD_0));
    new Peer(file, FRA_0, tls(FRA_0)).sendUntilHeard(receiver, Channel.EXPRESS);
  }

  @Test
  void aNodeHasAPulseWhileItsLoopIsBusy() {
    Peer follower = new Peer(file, IAD_1, null);
    Peer leader = new Peer(file, IAD_0, null);
    leader.sendUntilHeard(follower, Channel.BEACON);

    leader.loop.call(
        () -> {
          leader.network.pulseWhileBusy(List.of(IAD_1));
          await("pulses", () -> follower.texts(Channel.PULSE).size() >= 3);
          return true;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBusyLoopsBeaconAlsoArrivesOverTcp(boolean secure) {
    Peer busy = new Peer(file, IAD_3, secure ? tls(IAD_3) : null);
    Peer far = new Peer(file, FRA_3, secure ? tls(FRA_3) : null);

    busy.loop.call(
        () -> {
          busy.network.beaconWhileBusy(0, List.of(List.of(FRA_3)), "busy".getBytes(UTF_8));
          await("a note", () -> far.texts(Channel.BUSY).contains("busy"));
          return true;
        });
  }

  @Test
  void aNodeAnswersOneOfItsSiteOnTheConnectionThatItWasCalledOn() throws IOException {
    Peer node = new Peer(file, IAD_0, null);
    Address address = file.member(IAD_0).peer();
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(stream(hello(IAD_1, IAD_0), Channel.LOG));
      await("the question", () -> !node.heard.isEmpty());

      node.send(IAD_1, Channel.LOG, "answer");

      socket.getInputStream().skipNBytes(Frames.HEADER_BYTES + Hello.BYTES);
      byte[] frame = socket.getInputStream().readNBytes(Frames.HEADER_BYTES + "answer".length());
      assertThat(new String(frame, UTF_8)).endsWith("answer");
    }
  }

  @Test
  void aNodeOfAnotherSiteThatWasCalledNeedsNoConnectionOfItsOwnEvenForDatagrams() {
    Peer called = new Peer(file, FRA_3, tls(FRA_3));
    Peer caller = new Peer(file, IAD_3, tls(IAD_3));
    caller.sendUntilHeard(called, Channel.SITES);

    called.sendUntilHeard(caller, Channel.EXPRESS);
    called.sendUntilHeard(caller, Channel.SITES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherEndOfASharedConnectionCanRestart(int number) {
    var restarting = new NodeId(0, number);
    var staying = new NodeId(0, 1 - number);
    Peer other = new Peer(file, staying, tls(staying));
    Peer first = new Peer(file, restarting, tls(restarting));
    other.sendUntilHeard(first, Channel.LOG);

    first.loop.close();
    Peer second = new Peer(file, restarting, tls(restarting));

    other.sendUntilHeard(second, Channel.CALLS);
    second.sendUntilHeard(other, Channel.CALLS);
  }

  /** Which of them counts is for the log to decide, so neither may cut the other off. */
  @Test
  void twoMachinesThatRunAsOnePeerAreBothHeardAndBothReached() {
    Peer other = new Peer(file, IAD_0, null);
    Peer listed = new Peer(file, IAD_1, null);
    listed.sendUntilHeard(other, Channel.LOG, "listed");
    Peer twin = new Peer(withoutTheAddressOfIad1(), IAD_1, null);
    twin.sendUntilHeard(other, Channel.LOG, "twin");

    other.send(IAD_1, Channel.CALLS, "to both");

    await("both", () -> listed.heard.size() == 1 && twin.heard.size() == 1);
    listed.sendUntilHeard(other, Channel.CALLS);
  }

  @Test
  void aPeerThatInventsRunsKeepsOnlyItsNewestConnections() throws IOException {
    Peer node = new Peer(file, IAD_0, null);
    Address address = file.member(IAD_0).peer();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int run = 1; run <= 10; run++) {
        sockets.add(new Socket(address.host(), address.port()));
        var hello =
            new Hello(file.identityUpTo(1), FRA_3, IAD_0, false, run, 1, 0, NO_SIZES, 0, OURS);
        sockets.getLast().getOutputStream().write(stream(hello, Channel.SITES));
        await("it is heard", () -> node.heard.size() == sockets.size());
      }

      for (Socket older : sockets.subList(0, 7)) {
        older.setSoTimeout(20_000);
        assertThatCode(older.getInputStream()::readAllBytes)
            .as("its end")
            .doesNotThrowAnyException();
      }
      node.send(FRA_3, Channel.SITES, "answer");
      for (Socket newer : sockets.subList(7, 10)) {
        newer.setSoTimeout(20_000);
        newer.getInputStream().skipNBytes(2 * Frames.HEADER_BYTES + Hello.BYTES);
        assertThat(newer.getInputStream().readNBytes("answer".length()))
            .asString(UTF_8)
            .isEqualTo("answer");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aRestartedPeerIsReachedAgain() {
    Peer sender = new Peer(file, IAD_0, tls(IAD_0));
    Peer first = new Peer(file, FRA_0, tls(FRA_0));
    sender.sendUntilHeard(first, Channel.SITES);

    first.loop.close();
    Peer second = new Peer(file, FRA_0, tls(FRA_0));

    sender.sendUntilHeard(second, Channel.SITES);
    second.sendUntilHeard(sender, Channel.SITES);
  }

  @Test
  void aPeerThatDoesNotReadCostsBoundedMemory() throws Exception {
    try (var deaf = new ServerSocket()) {
      deaf.bind(file.member(IAD_1).peer().resolve());
      Peer sender = new Peer(file, IAD_0, null);
      byte[] mebibyte = new byte[1 << 20];

      for (int n = 0; n < 200; n++) {
        sender.loop.execute(() -> sender.network.send(IAD_1, Channel.CATCH_UP, mebibyte));
      }

      assertThat(sender.counter("escrow_peer_dropped_messages_total")).isGreaterThan(150);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatTheFileLacksIsHeardOnlyAboutTheSizeOfItsSite(boolean secured) {
    Peer restored = new Peer(withIad(2), IAD_0, secured ? tls(IAD_0) : null);
    Peer newer = new Peer(file, IAD_3, secured ? tls(IAD_3) : null);

    newer.reportJoined(4);
    newer.send(IAD_0, Channel.LOG, "entries");

    restored.awaitReport(new SiteSize(4, 4));
    assertThat(restored.heard).isEmpty();
  }

  @Test
  void anotherSiteRepeatsWhatItHearsOfASitesSize() {
    Peer restored = new Peer(withIad(2), IAD_1, null);
    new Peer(file, FRA_0, null);
    restored.awaitReport(new SiteSize(4, 0));

    new Peer(withoutTheAddressOfIad1(), IAD_3, null).reportJoined(4);

    restored.awaitReport(new SiteSize(4, 4));
  }

  /** See journal/bug-a-member-overstates-a-site.md. */
  @Test
  @ExpectedToFail(
      value = "restored nodes may hear of their site's growth from one far node alone",
      withExceptions = KnownBug.class)
  void oneFarNodeCannotOverstateASite() {
    Peer victim = new Peer(withIad(2), IAD_1, null);
    Peer liar = new Peer(file, FRA_0, null);

    liar.sendUntilHeard(victim, Channel.SITES);

    int listed = victim.loop.call(victim.network::reportedSize).listed();
    KnownBug.showsIf(listed == 4, "it believes that its site has four nodes");
    assertThat(listed).isLessThanOrEqualTo(2);
  }

  /** At its own site the exchange hides the one peer that is up, which refuses its connections. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNodeHearsFromItsSiteThatNodesHaveChangedPlacesInItsFile(int site) {
    var sites = new ArrayList<>(file.sites());
    var nodes = new ArrayList<>(sites.get(site).nodes());
    Collections.swap(nodes, 1, 2);
    sites.set(site, new ClusterFile.Site(sites.get(site).name(), nodes));
    Peer established = new Peer(file, IAD_1, null);
    established.network.setVersion(ProtocolVersion.FOURTH);
    Peer right = new Peer(withIad(4, "iad-2"), IAD_3, null);

    Peer wrong = new Peer(file.withSites(sites), IAD_0, null);

    await("the dispute", () -> wrong.loop.call(wrong.network::disputedPosition).isPresent());
    right.sendUntilHeard(established, Channel.LOG);
    assertThat(right.loop.call(right.network::disputedPosition)).isEmpty();
  }

  @Test
  void aDisputeWithOneNodeEndsOnceMostOfTheSiteAgreesWithThisOne() {
    var sites = new ArrayList<>(file.sites());
    var nodes = new ArrayList<>(sites.get(1).nodes());
    Collections.swap(nodes, 1, 2);
    sites.set(1, new ClusterFile.Site(sites.get(1).name(), nodes));
    Peer wrong = new Peer(file.withSites(sites), IAD_3, null, ProtocolVersion.FOURTH);
    new Peer(file, IAD_1, null, ProtocolVersion.FOURTH);
    Peer sound = new Peer(file, IAD_0, null, ProtocolVersion.FOURTH);
    await("the dispute", () -> sound.loop.call(sound.network::disputedPosition).isPresent());

    new Peer(file, new NodeId(0, 2), null, ProtocolVersion.FOURTH);

    await("its end", () -> sound.loop.call(sound.network::disputedPosition).isEmpty());
    await("the other's", () -> wrong.loop.call(wrong.network::disputedPosition).isPresent());
  }

  @Test
  void aListedCertificateCannotPassForANewerNode() {
    Peer receiver = new Peer(withIad(2), IAD_0, tls(IAD_0));

    new Peer(file, IAD_3, tls(IAD_1)).send(IAD_0, Channel.LOG, "entries");

    await("refusals", () -> receiver.counter("escrow_peer_refused_connections_total") >= 2);
    assertThat(receiver.loop.call(receiver.network::reportedSize)).isEqualTo(SiteSize.UNKNOWN);
  }

  @Test
  void aNodeThatWasRenamedCannotPassForANewerNode() {
    Tls oldName = tls(IAD_1);
    ClusterFile renamed = withIad1Renamed();
    Authority.certify(folder, renamed);
    Peer receiver = new Peer(renamed, IAD_0, Tls.load(folder, renamed, IAD_0));

    new Peer(file, IAD_3, oldName).send(IAD_0, Channel.LOG, "entries");

    await("refusals", () -> receiver.counter("escrow_peer_refused_connections_total") >= 2);
    assertThat(receiver.loop.call(receiver.network::reportedSize)).isEqualTo(SiteSize.UNKNOWN);
  }

  /** However soon after the restored node's list it was certified. */
  @Test
  void aNodeThatIsNewerThanTheListOfCertificatesIsHeardAboutTheSizeOfItsSite() {
    Authority.certify(folder, withIad(2));
    Peer restored = new Peer(withIad(2), IAD_0, Tls.load(folder, withIad(2), IAD_0));

    new Peer(file, IAD_3, tls(IAD_3)).reportJoined(4);

    restored.awaitReport(new SiteSize(4, 4));
  }

  private ClusterFile withIad1Renamed() {
    var nodes = new ArrayList<>(file.sites().getFirst().nodes().subList(0, 2));
    ClusterFile.Member old = nodes.get(1);
    nodes.set(1, new ClusterFile.Member("renamed", old.peer(), old.http(), old.grpc()));
    return withIad(nodes, List.of());
  }

  @Test
  void aRetiredNodeHearsOfItsSitesSizeEvenFromASiteThatRefusesItsCertificate() {
    new Peer(withIad(4, "iad-0"), FRA_0, tls(FRA_0));

    new Peer(withIad(2), IAD_0, tls(IAD_1)).awaitReport(new SiteSize(4, 0));
  }

  @Test
  void aRestoredNodeWhoseKeyWasReplacedHearsOfItsSitesSizeFromANewerNode() {
    Peer restored = new Peer(withIad(2), IAD_0, tls(IAD_0));
    Authority.revoke(folder, file, IAD_0);

    new Peer(file, IAD_3, tls(IAD_3)).reportJoined(4);

    restored.awaitReport(new SiteSize(4, 4));
  }

  @Test
  void aRestoredNodeWhoseKeyWasReplacedHearsOfItsSitesSizeFromASiteThatItDials() {
    var restored = new NodeId(0, 1);
    Tls oldKeys = tls(restored);
    Authority.revoke(folder, file, restored);
    new Peer(withoutTheAddressOfIad1(), FRA_0, tls(FRA_0));

    new Peer(withIad(2), restored, oldKeys).awaitReport(new SiteSize(4, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredNodeHearsOfItsSitesSizeFromAGatewayWithANewKey(boolean restoredNodeDials)
      throws InterruptedException {
    Tls oldKeys = tls(IAD_1);
    revokeASecondLater(FRA_0);
    new Peer(restoredNodeDials ? withoutTheAddressOfIad1() : file, FRA_0, tls(FRA_0));
    ClusterFile oldFile = restoredNodeDials ? withIad(2) : withoutTheAddressOfFra0(withIad(2));

    new Peer(oldFile, IAD_1, oldKeys).awaitReport(new SiteSize(4, 0));
  }

  @Test
  void aRevokedKeyIsNotBelievedAboutTheSizeOfASite() throws InterruptedException {
    Tls stolen = tls(FRA_0);
    revokeASecondLater(FRA_0);
    Peer receiver = new Peer(withIad(2), IAD_0, tls(IAD_0));

    new Peer(file, FRA_0, stolen);

    await("refusals", () -> receiver.counter("escrow_peer_refused_connections_total") >= 4);
    assertThat(receiver.loop.call(receiver.network::reportedSize)).isEqualTo(SiteSize.UNKNOWN);
  }

  /** Certificates are dated to the second. */
  private void revokeASecondLater(NodeId node) throws InterruptedException {
    Thread.sleep(1100);
    Authority.revoke(folder, file, node);
  }

  @Test
  void aRestoredNodeThatIsRetiredHearsOfItsSitesSizeFromANodeThatItDoesNotKnow() {
    Peer restored = new Peer(withIad(2), IAD_0, tls(IAD_0));

    new Peer(withIad(4, "iad-0", "iad-1"), IAD_3, tls(IAD_3)).reportJoined(4);

    restored.awaitReport(new SiteSize(4, 4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPositionsEarlierHolderIsNotHeardAndLearnsOfItsSitesSize(boolean secured) {
    Tls earlierKeys = secured ? tls(IAD_1) : null;
    ClusterFile later = withPositionsPassedOn(200, "iad-1");
    Peer receiver = new Peer(later, IAD_0, secured ? tls(later, IAD_0) : null);
    Peer holder = new Peer(later, IAD_1, secured ? tls(later, IAD_1) : null);
    Peer earlier = new Peer(file, IAD_1, earlierKeys);

    earlier.awaitReport(new SiteSize(200, 0));
    for (Channel channel : List.of(Channel.LOG, Channel.BEACON)) {
      earlier.send(IAD_0, channel, "from the earlier one");
      holder.sendUntilHeard(receiver, channel);
    }

    await("refusals", () -> receiver.counter("escrow_peer_refused_connections_total") >= 2);
    assertThat(receiver.heard).extracting(Heard::text).containsOnly("ping");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierHolderThatKnowsNoLiveAddressHearsOfItsSitesSize(boolean secured) {
    Peer earlier = new Peer(file, IAD_1, secured ? tls(IAD_1) : null);
    ClusterFile later = withPositionsPassedOn(66, "iad-0", "iad-1");

    new Peer(later, IAD_0, secured ? tls(later, IAD_0) : null).reportJoined(66);

    earlier.awaitReport(new SiteSize(66, 66));
    assertThat(earlier.heard).isEmpty();
  }

  /** These are retired first, and then as many later nodes as need be. */
  private ClusterFile withPositionsPassedOn(int listed, String... first) {
    var nodes = new ArrayList<>(file.sites().getFirst().nodes());
    var retired = new ArrayList<>(List.of(first));
    List<ClusterFile.Member> spare =
        Clusters.of(34).sites().stream().flatMap(site -> site.nodes().stream()).toList();
    for (int place = nodes.size(); place < listed; place++) {
      boolean isLive = place >= 64 && place < 64 + first.length;
      // A later node has the addresses of the one whose position it takes.
      ClusterFile.Member at =
          place < spare.size() ? spare.get(place) : nodes.get(placeOf(retired.get(place - 64)));
      nodes.add(new ClusterFile.Member("iad-" + place, at.peer(), at.http(), at.grpc()));
      if (!isLive) {
        retired.add("iad-" + place);
      }
    }
    return withIad(nodes, retired);
  }

  private static int placeOf(String name) {
    return Integer.parseInt(name.substring("iad-".length()));
  }

  @Test
  void aRetiredNodeIsNotBelievedAboutTheSizeOfItsSite() {
    Peer receiver = new Peer(withIad(2, "iad-1"), IAD_0, null);

    new Peer(file, IAD_1, null).sendUntilHeard(receiver, Channel.LOG);

    assertThat(receiver.loop.call(receiver.network::reportedSize)).isEqualTo(SiteSize.UNKNOWN);
  }

  @Test
  void aFencedSiteIsNotBelievedAboutTheSizeOfThisOne() {
    Peer receiver = new Peer(withIad(2), IAD_0, null);
    receiver.noteFenced("fra");

    new Peer(file, FRA_3, null).sendUntilHeard(receiver, Channel.SITES);

    assertThat(receiver.loop.call(receiver.network::reportedSize)).isEqualTo(SiteSize.UNKNOWN);
  }

  /** Only gateways are dialled, so each case has one direction. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevokedNodeOfAFencedSiteIsToldOfTheFenceAndOfNothingElse(boolean revokedNodeDials) {
    NodeId revokedId = revokedNodeDials ? FRA_3 : FRA_0;
    NodeId survivorId = revokedNodeDials ? IAD_0 : IAD_3;
    Tls oldKeys = tls(revokedId);
    Authority.revoke(folder, file, revokedId);
    Peer survivor = new Peer(file, survivorId, tls(survivorId));
    survivor.noteFenced("fra");

    Peer revoked = new Peer(file, revokedId, oldKeys);

    await("the notice", () -> !revoked.heard.isEmpty());
    String notice = new String(Envelope.noticeOfFence(0, 1), UTF_8);
    assertThat(revoked.heard).containsOnly(new Heard(survivorId, Channel.SITES, notice));
    assertThat(survivor.heard).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aFencedSiteIsToldThoughTheAuthorityHasBeenReplaced(boolean itDials, boolean dismissed)
      throws IOException {
    NodeId fencedId = itDials ? FRA_3 : FRA_0;
    NodeId survivorId = itDials ? IAD_0 : IAD_3;
    Tls oldFiles = tls(fencedId);
    if (dismissed) {
      Authority.revoke(folder, file, fencedId);
    }
    deleteTheAuthority();
    Peer survivor = new Peer(file, survivorId, tls(survivorId));
    survivor.noteFenced("fra");

    Peer fenced = new Peer(file, fencedId, oldFiles);

    await("the notice", () -> !fenced.heard.isEmpty());
    String notice = new String(Envelope.noticeOfFence(0, 1), UTF_8);
    assertThat(fenced.heard).containsOnly(new Heard(survivorId, Channel.SITES, notice));
    assertThat(survivor.heard).isEmpty();
  }

  @Test
  void aListedKeyWithoutTheAuthoritysCertificateIsHeardAboutNothingElse() throws IOException {
    Peer honest = new Peer(file, IAD_0, tls(IAD_0));
    deleteTheAuthority();
    Peer uncertified = new Peer(file, FRA_0, tls(FRA_0));

    uncertified.send(IAD_0, Channel.SITES, "grant");
    honest.send(FRA_0, Channel.SITES, "grant");

    assertNeitherHears(honest, uncertified);
    assertThat(honest.loop.call(honest.network::reportedSize)).isEqualTo(SiteSize.UNKNOWN);
  }

  @Test
  void aStrangersNewerCertificateStopsNobody(@TempDir Path forged) throws InterruptedException {
    Authority.certify(folder, withIad(3));
    Peer honest = new Peer(withIad(3), IAD_0, Tls.load(folder, withIad(3), IAD_0));
    Thread.sleep(1_100); // Certificates are dated in seconds.
    Authority.certify(forged, file);

    new Peer(file, IAD_3, Tls.load(forged, file, IAD_3)).reportJoined(4);
    Peer stranger = new Peer(file, FRA_0, Tls.load(forged, file, FRA_0));
    stranger.noteFenced("iad");

    assertNeitherHears(honest, stranger);
    assertThat(honest.loop.call(honest.network::reportedSize)).isEqualTo(SiteSize.UNKNOWN);
  }

  /** The nodes keep their keys. */
  private void deleteTheAuthority() throws IOException {
    try (var files = Files.newDirectoryStream(folder, "{*.pem,ca.key}")) {
      for (Path each : files) {
        Files.delete(each);
      }
    }
  }

  @Test
  void aRevokedNodesNoticeOfAFenceIsNotBelieved() {
    Peer revoked = new Peer(file, FRA_0, tls(FRA_0));
    revoked.noteFenced("iad");
    Authority.revoke(folder, file, FRA_0);

    assertNeitherHears(new Peer(file, IAD_0, tls(IAD_0)), revoked);
  }

  @Test
  void anotherSiteMayUseOnlyItsChannel() throws Exception {
    Peer receiver = new Peer(file, IAD_0, null);

    inject(hello(FRA_0, IAD_0), Channel.SITES, Channel.LOG, Channel.SITES);

    assertThat(receiver.heard).containsExactly(new Heard(FRA_0, Channel.SITES, "SITES"));
  }

  @Test
  void aNodeWithOtherRulesOrFormatsIsNotHeard() throws Exception {
    Peer receiver = new Peer(file, IAD_0, null);
    var otherRules =
        new Dialect(OURS.spoken(), OURS.oldest(), OURS.spoken() - 1, OURS.fingerprint());
    var otherFormats =
        new Dialect(OURS.spoken(), OURS.oldest(), OURS.newest(), (short) (OURS.fingerprint() ^ 1));

    inject(hello(IAD_1, IAD_0, otherRules), Channel.CALLS);
    inject(hello(IAD_1, IAD_0, otherFormats), Channel.CALLS);

    assertThat(receiver.heard).isEmpty();
    assertThat(receiver.counter("escrow_peer_refused_connections_total")).isEqualTo(2);
  }

  @Test
  void aPeerOfAnIncompatibleReleaseIsNamedInAnAlarmUntilItReturnsWithAFittingOne()
      throws Exception {
    Peer receiver = new Peer(file, IAD_0, null);
    IncompatiblePeers incompatible = receiver.network.incompatiblePeers();
    int next = ProtocolVersion.NEWEST + 1;

    inject(hello(IAD_1, IAD_0, new Dialect(next, next - 1, next, (short) 0)), Channel.CALLS);

    assertThat(receiver.heard).isEmpty();
    assertThat(receiver.loop.call(incompatible::alarms))
        .singleElement()
        .asString()
        .contains("cannot work with that of iad-1", "is at " + next, "upgrade this node");

    inject(
        hello(IAD_1, IAD_0, new Dialect(OURS.spoken(), OURS.oldest(), next, (short) 0)),
        Channel.CALLS);

    assertThat(receiver.heard).hasSize(1);
    assertThat(receiver.loop.call(incompatible::alarms)).isEmpty();
  }

  @Test
  void aWrongHelloIsTheLastThingRead() throws Exception {
    Peer receiver = new Peer(file, IAD_0, null);
    String otherCluster = new ClusterFile("other", null, null, null, file.sites()).identity();

    inject(new Hello(otherCluster, FRA_0, IAD_0, false, 1, 1, 0, NO_SIZES, 0, OURS), Channel.SITES);
    inject(hello(new NodeId(7, 0), IAD_0), Channel.SITES);
    inject(hello(IAD_0, IAD_0), Channel.SITES);
    inject(hello(FRA_0, IAD_1), Channel.SITES);

    assertThat(receiver.heard).isEmpty();
    assertThat(receiver.counter("escrow_peer_refused_connections_total")).isEqualTo(4);
  }

  @Test
  void knowingTheSecretIsNotEnoughWhereThereIsTls() throws Exception {
    Peer receiver = new Peer(file, IAD_0, tls(IAD_0));

    inject(hello(FRA_0, IAD_0), Channel.SITES);

    assertThat(receiver.heard).isEmpty();
  }

  @Test
  void aNodeCannotPassForOneOfAnotherSite() {
    Peer receiver = new Peer(file, IAD_0, tls(IAD_0));
    Peer impostor = new Peer(file, IAD_1, tls(FRA_0));

    impostor.send(IAD_0, Channel.LOG, "vote");
    receiver.send(IAD_1, Channel.LOG, "entries");

    assertNeitherHears(receiver, impostor);
  }

  @Test
  void aCertificateFromAnotherAuthorityIsWorthless() throws Exception {
    Peer receiver = new Peer(file, IAD_0, tls(IAD_0));
    Path forged = folder.resolve("forged");
    Authority.certify(forged, file);
    Files.write(
        forged.resolve("ca.pem"),
        Files.readAllBytes(folder.resolve("ca.pem")),
        StandardOpenOption.APPEND);
    Peer forger = new Peer(file, FRA_0, Tls.load(forged, file, FRA_0));

    forger.send(IAD_0, Channel.SITES, "transfer");
    forger.send(IAD_0, Channel.EXPRESS, "transfer");
    receiver.send(FRA_0, Channel.SITES, "transfer");

    assertNeitherHears(receiver, forger);
  }

  @Test
  void aNodeCannotSendBeaconsOrPulsesInAnothersName() {
    Peer receiver = new Peer(file, IAD_0, tls(IAD_0));
    Peer impostor = new Peer(file, IAD_1, tls(FRA_0));
    Peer honest = new Peer(file, IAD_3, tls(IAD_3));

    for (int round = 0; round < 20; round++) {
      impostor.send(IAD_0, Channel.BEACON, "forged");
      impostor.send(IAD_0, Channel.PULSE, "forged");
      honest.sendUntilHeard(receiver, Channel.BEACON, "round " + round);
    }

    assertThat(receiver.heard).allMatch(heard -> heard.from().equals(IAD_3));
  }

  @ParameterizedTest
  @EnumSource(names = {"BEACON", "PULSE"})
  void aRecordedDatagramIsTakenOnceAndNotAgainAfterARestart(Channel channel) throws Exception {
    Address tapped = file.member(IAD_0).http();
    try (var tap = DatagramChannel.open().bind(tapped.resolve())) {
      tap.configureBlocking(false);
      Peer receiver = new Peer(file, IAD_0, tls(IAD_0));
      Peer sender = new Peer(withFirstNodeAt(tapped), IAD_1, tls(IAD_1));
      Peer marker = new Peer(file, IAD_3, tls(IAD_3));
      var recorded = ByteBuffer.allocate(100);
      while (tap.receive(recorded) == null) {
        sender.send(IAD_0, channel, "recorded");
        Thread.sleep(5);
      }
      marker.sendUntilHeard(receiver, channel, "up");

      tap.send(recorded.flip(), file.member(IAD_0).peer().resolve());
      tap.send(recorded.rewind(), file.member(IAD_0).peer().resolve());
      marker.sendUntilHeard(receiver, channel, "last");
      assertThat(receiver.texts(channel)).containsOnlyOnce("recorded");

      sender.loop.close();
      receiver.loop.close();
      Peer restarted = new Peer(file, IAD_0, tls(IAD_0));
      marker.sendUntilHeard(restarted, channel, "up");
      tap.send(recorded.rewind(), file.member(IAD_0).peer().resolve());
      marker.sendUntilHeard(restarted, channel, "last");
      assertThat(restarted.texts(channel)).doesNotContain("recorded");
    }
  }

  @Test
  void beaconsNeedNoConnectionNotEvenAnEarlierOne() {
    Peer receiver = new Peer(file, IAD_3, tls(IAD_3));
    Peer sender = new Peer(file, FRA_3, tls(FRA_3));

    sender.sendUntilHeard(receiver, Channel.BEACON, "x".repeat(968));

    // Each is 1,000 bytes once it is sealed, and nothing else was sent.
    assertThat(sender.counter("escrow_wan_sent_bytes_total"))
        .isPositive()
        .matches(bytes -> bytes % 1_000 == 0);
  }

  @Test
  void eachTwoNodesShareAKeyOfTheirOwn() {
    Network iad = new Peer(file, IAD_0, tls(IAD_0)).network;
    Network fra = new Peer(file, FRA_0, tls(FRA_0)).network;
    Network impostor = new Peer(file, FRA_3, tls(FRA_0)).network;
    Network third = new Peer(file, IAD_1, tls(IAD_1)).network;

    assertThat(iad.keySharedWith(FRA_0))
        .isNotNull()
        .isEqualTo(fra.keySharedWith(IAD_0))
        .isNotEqualTo(third.keySharedWith(FRA_0))
        .isNotEqualTo(third.keySharedWith(IAD_0));
    assertThat(iad.keySharedWith(FRA_3)).isNotEqualTo(impostor.keySharedWith(IAD_0));
    assertThat(iad.keySharedWith(new NodeId(7, 0))).isNull();
  }

  @Test
  void aRevokedNodeIsShutOutWithoutARestartAndItsNewKeyIsLetIn() {
    Tls honestTls = tls(IAD_0);
    Peer honest = new Peer(file, IAD_0, honestTls);
    Peer stolen = new Peer(file, FRA_0, tls(FRA_0));
    Peer bystander = new Peer(file, IAD_1, tls(IAD_1));
    stolen.sendUntilHeard(honest, Channel.SITES);
    stolen.sendUntilHeard(honest, Channel.BEACON);
    byte[] oldKey = stolen.network.keySharedWith(IAD_0);

    Authority.revoke(folder, file, FRA_0);
    honestTls.reload(file);
    honest.loop.call(
        () -> {
          honest.network.closeRevoked();
          return true;
        });
    honest.send(FRA_0, Channel.SITES, "transfer");
    await(
        "refusals",
        () -> {
          for (Channel channel : List.of(Channel.SITES, Channel.BEACON, Channel.EXPRESS)) {
            stolen.send(IAD_0, channel, "revoked");
          }
          return honest.counter("escrow_peer_refused_connections_total") >= 6;
        });

    assertThat(honest.heard).noneMatch(heard -> heard.text().equals("revoked"));
    assertThat(stolen.heard).isEmpty();
    assertThat(honest.network.keySharedWith(FRA_0)).isNotEqualTo(oldKey);
    bystander.sendUntilHeard(honest, Channel.LOG);
    stolen.loop.close();
    Peer replacement = new Peer(file, FRA_0, tls(FRA_0));
    replacement.sendUntilHeard(honest, Channel.SITES, "new");
    replacement.sendUntilHeard(honest, Channel.BEACON, "new");
  }

  @Test
  void aRenewedCertificateNeedsNoNewList() throws IOException {
    Peer receiver = new Peer(file, IAD_0, tls(IAD_0));
    Files.delete(folder.resolve("fra-0.pem"));

    new Peer(file, FRA_0, tls(FRA_0)).sendUntilHeard(receiver, Channel.SITES);
  }

  @Test
  void aBrokenListRaisesAnAlarmAndChangesNothing() throws IOException {
    Tls tls = tls(IAD_0);
    Files.writeString(folder.resolve(Authority.NODES_FILE), "");

    tls.reload(file);

    assertThat(tls.alarm()).get().asString().contains("nodes.pem");
    assertThat(tls.secretSharedWith(file, FRA_0)).isNotNull();
  }

  @Test
  void aCallerWithNoCertificateIsNotAPeer() throws Exception {
    Peer receiver = new Peer(file, IAD_0, tls(IAD_0));
    Address address = file.member(IAD_0).peer();
    var socket = new Socket(address.host(), address.port());

    try (Socket caller = Clusters.secure(socket, folder)) {
      caller.getOutputStream().write(stream(hello(FRA_0, IAD_0), Channel.SITES));
      assertThat(caller.getInputStream().read()).isEqualTo(-1);
    } catch (IOException refused) {
      // It may be told in an alert or by a reset, and while it writes or reads.
    }

    await("a refusal", () -> receiver.counter("escrow_peer_refused_connections_total") > 0);
    assertThat(receiver.heard).isEmpty();
  }

  @Test
  void aNodeDoesNotStartWithAnothersCertificate() throws Exception {
    tls(IAD_0);
    Files.move(
        folder.resolve("fra-0.pem"),
        folder.resolve("iad-0.pem"),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> tls(IAD_0)).hasMessageContaining("spiffe://escrow/iad/iad-0");
  }

  @Test
  void damagedStreamsDeliverOnlyWhatWasSent() throws Exception {
    Peer receiver = new Peer(file, IAD_0, null);
    var random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
    byte[] valid = stream(hello(IAD_1, IAD_0), Channel.values());

    for (int round = Integer.getInteger("fuzz.rounds", 2_000); round > 0; round--) {
      inject(Mutations.of(valid, random));
    }

    assertThat(receiver.heard)
        .isNotEmpty()
        .allMatch(
            heard -> heard.from().equals(IAD_1) && heard.text().equals(heard.channel().name()));
  }

  @Test
  @Timeout(60)
  void damagedDatagramsDeliverOnlyWhatWasSent() throws Exception {
    Address tapped = file.member(IAD_0).http();
    Peer receiver = new Peer(file, IAD_0, null);
    Peer sender = new Peer(file, FRA_0, null);
    Peer recorded = new Peer(withFirstNodeAt(tapped), FRA_3, null);
    try (var tap = DatagramChannel.open().bind(tapped.resolve())) {
      tap.configureBlocking(false);
      var datagram = ByteBuffer.allocate(100);
      while (tap.receive(datagram) == null) {
        recorded.send(IAD_0, Channel.BEACON, "ping");
        sender.sendUntilHeard(receiver, Channel.BEACON);
        Thread.sleep(5);
      }

      for (int at = 0; at < datagram.position(); at++) {
        byte[] damaged = Arrays.copyOf(datagram.array(), datagram.position());
        damaged[at] ^= 1;
        tap.send(ByteBuffer.wrap(damaged), file.member(IAD_0).peer().resolve());
      }
      await(
          "a later one",
          () -> {
            sender.send(IAD_0, Channel.BEACON, "last");
            return receiver.texts(Channel.BEACON).contains("last");
          });
    }

    assertThat(receiver.heard)
        .containsOnly(
            new Heard(FRA_0, Channel.BEACON, "ping"), new Heard(FRA_0, Channel.BEACON, "last"));
  }

  private static void assertNeitherHears(Peer honest, Peer intruder) {
    await("refusals", () -> honest.counter("escrow_peer_refused_connections_total") >= 6);
    assertThat(honest.heard).isEmpty();
    assertThat(intruder.heard).isEmpty();
  }

  private ClusterFile withIad(int size, String... retired) {
    return withIad(file.sites().getFirst().nodes().subList(0, size), List.of(retired));
  }

  private ClusterFile withoutTheAddressOfIad1() {
    var nodes = new ArrayList<>(file.sites().getFirst().nodes());
    nodes.set(1, Clusters.of(2).member(IAD_1));
    return withIad(nodes, List.of());
  }

  private static ClusterFile withoutTheAddressOfFra0(ClusterFile known) {
    var nodes = new ArrayList<>(known.sites().getLast().nodes());
    nodes.set(0, Clusters.of(1).member(FRA_0));
    var sites = List.of(known.sites().getFirst(), new ClusterFile.Site("fra", nodes));
    return new ClusterFile(known.secret(), null, null, null, sites);
  }

  private ClusterFile withIad(List<ClusterFile.Member> nodes, List<String> retired) {
    var iad = new ClusterFile.Site("iad", nodes, retired);
    return new ClusterFile(file.secret(), null, null, null, List.of(iad, file.sites().getLast()));
  }

  /** The file, except that iad-0's peers send to this address. */
  private ClusterFile withFirstNodeAt(Address address) {
    var nodes = new ArrayList<>(file.sites().getFirst().nodes());
    ClusterFile.Member first = nodes.getFirst();
    nodes.set(0, new ClusterFile.Member(first.name(), address, first.peer(), first.grpc()));
    return withIad(nodes, List.of());
  }

  private Tls tls(NodeId node) {
    return tls(file, node);
  }

  private Tls tls(ClusterFile edition, NodeId node) {
    Authority.certify(folder, edition);
    return Tls.load(folder, edition, node);
  }

  private Hello hello(NodeId from, NodeId to) {
    return hello(from, to, OURS);
  }

  private Hello hello(NodeId from, NodeId to, Dialect dialect) {
    int lastSite = Math.min(Math.max(from.site(), to.site()), file.sites().size() - 1);
    return new Hello(file.identityUpTo(lastSite), from, to, false, 1, 1, 0, NO_SIZES, 0, dialect);
  }

  /** After the hello, each channel's name on that channel. */
  private static byte[] stream(Hello hello, Channel... channels) {
    ByteBuf bytes = Unpooled.buffer();
    Frames.write(bytes, Frames.HELLO, hello.encode());
    for (Channel channel : channels) {
      Frames.write(bytes, channel.ordinal(), channel.name().getBytes(UTF_8));
    }
    return ByteBufUtil.getBytes(bytes);
  }

  private void inject(Hello hello, Channel... channels) throws IOException {
    inject(stream(hello, channels));
  }

  /** Sends the bytes to iad-0, and waits until it has closed the connection. */
  private void inject(byte[] bytes) throws IOException {
    Address address = file.member(IAD_0).peer();
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(bytes);
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } catch (SocketException reset) {
      // It closed with bytes unread.
    }
  }

  private final class Peer {
    final NodeId self;
    final NettyLoop loop = new NettyLoop(failures::add);
    final PeerNetwork network;
    final List<Heard> heard = new CopyOnWriteArrayList<>();

    Peer(ClusterFile file, NodeId self, @Nullable Tls tls) {
      this(file, self, tls, null);
    }

    Peer(ClusterFile file, NodeId self, @Nullable Tls tls, @Nullable Integer version) {
      this.self = self;
      network = new PeerNetwork(file, self, tls, loop);
      if (version != null) {
        network.setVersion(version);
      }
      for (Channel channel : Channel.values()) {
        network.listen(
            channel,
            (from, bytes) -> heard.add(new Heard(from, channel, new String(bytes, UTF_8))));
      }
      peers.add(this);
      network.open(file.member(self).peer());
    }

    void send(NodeId to, Channel channel, String text) {
      loop.execute(() -> network.send(to, channel, text.getBytes(UTF_8)));
    }

    void sendUntilHeard(Peer other, Channel channel) {
      sendUntilHeard(other, channel, "ping");
    }

    void sendUntilHeard(Peer other, Channel channel, String text) {
      await(
          "a connection",
          () -> {
            send(other.self, channel, text);
            return other.texts(channel).contains(text);
          });
    }

    void noteFenced(String site) {
      loop.call(
          () -> {
            network.noteFenced(List.of(site));
            return true;
          });
    }

    void reportJoined(int joined) {
      loop.execute(() -> network.reportJoined(joined));
    }

    void awaitReport(SiteSize size) {
      await("a report of " + size, () -> loop.call(network::reportedSize).equals(size));
    }

    List<String> texts(Channel channel) {
      return heard.stream().filter(each -> each.channel() == channel).map(Heard::text).toList();
    }

    long counter(String name) {
      return loop.call(network::counters).getOrDefault(name, -1L);
    }
  }
}
