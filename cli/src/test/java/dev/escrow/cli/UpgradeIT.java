package dev.escrow.cli;

import static dev.escrow.cli.SharedDemo.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.wan.Impairment;
import dev.escrow.client.EscrowClient;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.local.Folders;
import dev.escrow.local.Layout;
import dev.escrow.node.SiteMember;
import dev.escrow.raft.snapshot.CheckpointFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades real processes from each release to this build, and from this build to that of
 * testing/tools/next-release.patch.
 */
class UpgradeIT {
  private static final Path THIS = Run.HOME.toAbsolutePath();
  private static final Path NEXT = THIS.resolve("target/next-release");
  private static final int OLD = ProtocolVersion.NEWEST;
  private static final int NEW = OLD + 1;
  private static final long BOUGHT = 1_000_000_000_000L;

  private final Path dir;
  private final List<Process> archivers = new ArrayList<>();

  UpgradeIT(@TempDir Path dir) {
    this.dir = dir;
  }

  @BeforeAll
  static void buildTheNextRelease() throws Exception {
    Folders.delete(NEXT);
    Path script = THIS.resolve("testing/tools/build-next-release");
    Run build = Run.of(new ProcessBuilder(script.toString(), NEXT.toString()));
    assertThat(build.exit()).as(build.err()).isZero();
  }

  /** A roll takes minutes, so each release has a class of its own, and those run side by side. */
  static void rollsFrom(
      Path dir, String folder, String commit, boolean archiverGoesFirst, int parts, int iadNodes)
      throws Exception {
    var story = new UpgradeIT(dir);
    try {
      story.rollFrom(folder, commit, archiverGoesFirst, parts, iadNodes);
    } finally {
      story.stopTheArchivers();
    }
  }

  private void rollFrom(
      String folder, String commit, boolean archiverGoesFirst, int parts, int iadNodes)
      throws Exception {
    Path released = THIS.resolve("target").resolve(folder);
    Tools.require(
        Files.exists(released.resolve("built-" + commit)),
        "run testing/tools/build-previous-release");
    List<String> sites = List.of("iad", "fra");
    Layout even = Layout.of(sites, 3);
    var layout = new Layout(sites, List.of(iadNodes, 3), even.rttMillis(), even.demand(), parts);
    try (var cluster =
            LocalCluster.start(dir, layout, Topology.DEFAULT_RETENTION_SECONDS, released);
        var iad = client(cluster, "iad");
        var fra = client(cluster, "fra")) {
      assertThat(iad.purchase("acme", iad.newId(), BOUGHT)).isInstanceOf(Reply.Yes.class);
      assertThat(fra.purchase("acme", fra.newId(), BOUGHT)).isInstanceOf(Reply.Yes.class);
      var history = new EarlierCalls(iad, fra, parts);
      Http oldArchiver = replaceTheArchiver(released, cluster);
      awaitStatement(oldArchiver, EarlierCalls.LEFT_BEFORE);
      Http archiver = archiverGoesFirst ? replaceTheArchiver(THIS, cluster) : oldArchiver;
      awaitStatement(archiver, EarlierCalls.LEFT_BEFORE);
      try (var atIad = new SteadyCallers(iad, "iad", "acme");
          var atFra = new SteadyCallers(fra, "fra", "acme")) {
        roll(cluster.nodes(), THIS);
        List<NodeProcess> one = List.of(cluster.nodes("iad").get(Parts.of("acme", parts)));
        awaitCheckpointAfter(newestCheckpoint(one.getFirst()), one.getFirst());
        roll(one, released);
        roll(one, THIS);
        awaitStatement(archiver, EarlierCalls.LEFT_BEFORE);
        awaitStatement(replaceTheArchiver(THIS, cluster), EarlierCalls.LEFT_BEFORE);
        Run finalized = upgrade(cluster, "--finalize");
        assertThat(finalized.exit()).as("%s", finalized).isEqualTo(Exit.YES);
        assertThat(get(one.getFirst(), "/v1/status").at("/protocol/active").asInt())
            .isEqualTo(ProtocolVersion.NEWEST);
        await(
            "the running archiver has registered",
            () -> get(one.getFirst(), "/v1/status").path("archivers").size() == 1);
        roll(one, THIS);

        long redeemed = atIad.finish() + atFra.finish();
        await(
            "the books show exactly " + redeemed,
            () ->
                fra.balance("acme") instanceof Reply.Balance books && books.redeemed() == redeemed);
      }
      history.assertThatAllStandAndCloseTheHolds();
      awaitStatement(replaceTheArchiver(THIS, cluster), EarlierCalls.LEFT_AFTER);
      cluster.nodes().forEach(UpgradeIT::assertThatItCouldReadEverything);
    }
  }

  private Http replaceTheArchiver(Path release, LocalCluster cluster) throws Exception {
    String listen = "127.0.0.1:" + FreePorts.take(1).getFirst();
    String token = cluster.credentials().token();
    stopTheArchivers();
    Process archiver =
        new ProcessBuilder(
                release.resolve("escrow").toString(),
                "archive",
                "--to=" + dir.resolve("archive"),
                "--config=" + dir.resolve("cluster.json"),
                "--token=" + token,
                "--listen=" + listen)
            .inheritIO()
            .start();
    archivers.add(archiver);
    return new Http(URI.create("http://" + listen), token);
  }

  /** The statement ends now, so an archiver that has stopped copying never completes it. */
  private static void awaitStatement(Http http, long closing) throws Exception {
    String path =
        "/v1/accounts/%s/statement?until=%s"
            .formatted(EarlierCalls.ACCOUNT, Instant.ofEpochMilli(System.currentTimeMillis() + 1));
    await(
        "the statement is complete, and closes at " + closing,
        () -> {
          try {
            JsonNode statement = http.get(path).json();
            return statement.path("complete").asBoolean()
                && statement.path("closing").asLong() == closing;
          } catch (IOException _) {
            return false; // It does not listen yet.
          }
        });
  }

  @AfterEach
  void stopTheArchivers() {
    archivers.forEach(archiver -> archiver.destroyForcibly().onExit().join());
  }

  @Test
  void noCallFailsWhileNodesRollForwardAndBackAndAFinalizeMeetsFaults() throws Exception {
    try (var cluster = LocalCluster.start(dir, Layout.of(List.of("iad", "fra"), 3));
        var iad = client(cluster, "iad");
        var fra = client(cluster, "fra")) {
      assertThat(iad.purchase("acme", iad.newId(), BOUGHT)).isInstanceOf(Reply.Yes.class);
      assertThat(fra.purchase("acme", fra.newId(), BOUGHT)).isInstanceOf(Reply.Yes.class);
      try (var atIad = new SteadyCallers(iad, "iad", "acme");
          var atFra = new SteadyCallers(fra, "fra", "acme")) {
        rollOneSiteForwardAndBack(cluster);
        roll(cluster.nodes(), NEXT);
        assertThat(upgrade(cluster).out()).contains("can still go back");
        finalizeAmidFaults(cluster);
        assertThatTheNewRuleHolds(cluster, iad);
        assertThatOnlyTheNewReleaseReadsTheFiles(cluster.nodes("fra").getFirst());

        long redeemed = atIad.finish() + atFra.finish();
        assertThat(iad.redeem("acme", atIad.id(0), 1)).isEqualTo(new Reply.Yes(1, "iad", true));
        await(
            "the books show exactly " + redeemed,
            () ->
                fra.balance("acme") instanceof Reply.Balance books && books.redeemed() == redeemed);
      }
      cluster.nodes().forEach(UpgradeIT::assertThatItCouldReadEverything);
    }
  }

  private void rollOneSiteForwardAndBack(LocalCluster cluster) throws Exception {
    List<NodeProcess> nodes = cluster.nodes("iad");
    roll(nodes.subList(0, 1), NEXT);
    String earlier = newestCheckpoint(nodes.getFirst());
    roll(nodes.subList(1, nodes.size()), NEXT);

    Run refused = upgrade(cluster, "--finalize");
    assertThat(refused.exit()).isEqualTo(Exit.NO);
    assertThat(refused.out()).contains("older release: fra-0, fra-1, fra-2");

    awaitCheckpointAfter(earlier, nodes.getFirst());
    roll(nodes.subList(0, 1), THIS);
    assertThat(order(cluster, "iad").body()).contains("only once all of its nodes");
    roll(nodes.subList(1, nodes.size()), THIS);
  }

  private void finalizeAmidFaults(LocalCluster cluster) throws Exception {
    NodeProcess dead = cluster.nodes("fra").getLast();
    dead.kill();
    Run refused = upgrade(cluster, "--finalize");
    assertThat(refused.exit()).isEqualTo(Exit.NO);
    assertThat(refused.out()).contains("down: fra-2");
    roll(List.of(dead), NEXT);

    cluster.injector().add(Impairment.cut(Set.of(0), Set.of(1), /* oneWay= */ false));
    // A command that is interrupted after its first call has done just this.
    assertThat(order(cluster, "iad").status()).isEqualTo(200);
    NodeProcess leader = leader(cluster, "iad");
    leader.kill();
    Run inTheCut = upgrade(cluster, "--finalize", "--wait=0");
    assertThat(inTheCut.exit()).as(inTheCut.err()).isEqualTo(Exit.UNDECIDED);
    for (String site : List.of("iad", "fra")) {
      JsonNode protocol = get(leader(cluster, site), "/v1/status").path("protocol");
      assertThat(protocol.path("accepted").asInt()).isEqualTo(NEW);
      assertThat(protocol.path("active").asInt()).isEqualTo(OLD);
    }

    cluster.injector().heal();
    awaitNewVersion(cluster.nodes("fra"));
    roll(List.of(leader), NEXT);
    awaitNewVersion(cluster.nodes());
  }

  private static void assertThatTheNewRuleHolds(LocalCluster cluster, EscrowClient iad)
      throws Exception {
    NodeProcess far = cluster.nodes("fra").getFirst();
    long newest = get(far, "/v1/events?last=0").path("next").asLong();
    assertThat(iad.setThreshold("globex", 7)).isInstanceOf(Reply.Yes.class);
    try (var fra = client(cluster, "fra")) {
      var query =
          EventQuery.fromOldest()
              .withAfter(newest)
              .withAccount("globex")
              .withPatience(Duration.ofMinutes(1));
      assertThat(((FeedReply.Events) fra.events(query)).events())
          .extracting(Event::type, Event::units)
          .contains(tuple(Event.Type.THRESHOLD, 7L));
    }
  }

  private static void assertThatOnlyTheNewReleaseReadsTheFiles(NodeProcess node) throws Exception {
    awaitCheckpointAfter(newestCheckpoint(node), node);
    assertThat(lastWordsOfThisRelease(node))
        .contains("format (protocol " + NEW + ")", "nothing in it has been changed");
    roll(List.of(node), NEXT);
  }

  @Test
  void anUpgradeThatOneSiteAcceptedTooEarlyWaitsForTheOtherAndThenEndsByItself() throws Exception {
    try (var cluster = LocalCluster.start(dir, Layout.of(List.of("iad", "fra"), 1))) {
      NodeProcess iad = cluster.nodes().getFirst();
      NodeProcess fra = cluster.nodes().getLast();
      roll(List.of(iad), NEXT);

      assertThat(order(cluster, "iad").status()).isEqualTo(200);

      awaitAlarm(fra, "waits for nodes of this site");
      assertThat(http(fra).buy("acme", "order", 5).status()).isEqualTo(200);
      assertThat(lastWordsOfThisRelease(iad)).contains("follows version " + NEW);

      roll(List.of(iad, fra), NEXT);

      awaitNewVersion(cluster.nodes());
      assertThat(upgrade(cluster, "--finalize").exit()).isEqualTo(Exit.YES);

      fra.emptyDisk();
      fra.install(THIS);
      fra.restart();

      awaitAlarm(fra, "upgrade this node");
      awaitAlarm(iad, "cannot work with that of fra-0");
    }
  }

  private static void roll(List<NodeProcess> nodes, Path release) throws Exception {
    for (NodeProcess node : nodes) {
      node.stop();
      node.install(release);
      node.restart();
      await(
          node.endpoint().name() + " is ready",
          () -> node.hasCrashed() || node.endpoint().isReady());
      assertThat(node.hasCrashed()).as(Files.readString(node.log())).isFalse();
      assertThatItCouldReadEverything(node);
    }
  }

  /** A node gets over a checkpoint or a message that it cannot read, so only its log shows that. */
  private static void assertThatItCouldReadEverything(NodeProcess node) {
    assertThat(node.log())
        .content()
        .doesNotContain("Halting", "Ignoring a message", "cannot use checkpoints/");
  }

  private static String lastWordsOfThisRelease(NodeProcess node) throws Exception {
    node.stop();
    assertThatItCouldReadEverything(node);
    node.install(THIS);
    node.restart();
    await("the old release gives up", node::hasCrashed);
    String log = Files.readString(node.log());
    Files.delete(node.log());
    return log;
  }

  /** The folder's name, even if the checkpoint is still being written. */
  private static String newestCheckpoint(NodeProcess node) {
    return checkpointFiles(node)
        .map(name -> name.split("\\.", 2)[0])
        .max(String::compareTo)
        .orElse("");
  }

  private static void awaitCheckpointAfter(String earlier, NodeProcess node) throws Exception {
    String manifest = earlier + CheckpointFiles.MANIFEST;
    await(
        "there is a new checkpoint",
        () ->
            checkpointFiles(node)
                .anyMatch(
                    name ->
                        name.endsWith(CheckpointFiles.MANIFEST) && name.compareTo(manifest) > 0));
  }

  private static Stream<String> checkpointFiles(NodeProcess node) {
    // A divided cluster has the busy account's under its part.
    return Stream.of("", SiteMember.folderOf(Parts.of("acme", 2)))
        .map(part -> node.data().resolve("state/" + part + "checkpoints"))
        .flatMap(folder -> Stream.ofNullable(folder.toFile().list()))
        .flatMap(Stream::of);
  }

  private static void awaitNewVersion(List<NodeProcess> nodes) throws Exception {
    for (NodeProcess node : nodes) {
      await(
          node.endpoint().name() + " follows the new version",
          () -> get(node, "/v1/status").path("protocol").path("active").asInt() == NEW);
    }
  }

  private static void awaitAlarm(NodeProcess node, String words) throws Exception {
    await(
        node.endpoint().name() + " says " + words,
        () ->
            !node.endpoint().metrics().isEmpty()
                && get(node, "/v1/status").path("alarms").toString().contains(words));
  }

  private static NodeProcess leader(LocalCluster cluster, String site) throws Exception {
    List<NodeProcess> found = new ArrayList<>();
    await(site + " has a leader", () -> cluster.leader(site).map(found::add).isPresent());
    return found.getFirst();
  }

  /** The lead may move at any time, so this tries until a leader has decided. */
  private static Http.Response order(LocalCluster cluster, String site) throws Exception {
    List<Http.Response> responses = new ArrayList<>();
    await(
        site + " decides the order",
        () -> {
          Http http = http(leader(cluster, site));
          responses.add(http.sendOnce(http.request("PUT", "/v1/protocol/" + NEW, "", "")));
          return responses.getLast().status() != 503;
        });
    return responses.getLast();
  }

  private Run upgrade(LocalCluster cluster, String... options) throws Exception {
    ProcessBuilder command =
        Run.escrowCommand(
            "upgrade",
            "--config=" + dir.resolve("cluster.json"),
            "--token=" + cluster.credentials().token());
    return Run.of(
        command.command(Stream.concat(command.command().stream(), Stream.of(options)).toList()));
  }

  private static EscrowClient client(LocalCluster cluster, String site) {
    List<String> addresses =
        cluster.nodes(site).stream().map(node -> node.endpoint().grpc()).toList();
    return EscrowClient.builder(site, addresses)
        .token(cluster.credentials().token())
        .timeout(Duration.ofMinutes(1))
        .build();
  }

  private static JsonNode get(NodeProcess node, String path) throws Exception {
    return http(node).get(path).json();
  }

  private static Http http(NodeProcess node) {
    return new Http(node.endpoint().http(), node.endpoint().credentials().token());
  }
}
