package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.SiteMember;
import dev.escrow.node.config.Cluster;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.vault.Vault;
import dev.escrow.store.Store;
import dev.escrow.world.Machine;
import dev.escrow.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * As {@link ReleasedFilesTest}, for a divided cluster. A team is a minority of fra, so its log has
 * been trimmed by the vault's seals.
 */
@Tag("long")
class ReleasedPartsTest {
  private static final Path FIXTURES = Path.of("src/test/resources/released-parts");
  private static final List<String> SITES = List.of("iad", "fra");
  private static final List<Integer> SIZES = List.of(3, 21);
  private static final int IAD = 0;
  private static final int FRA = 1;
  private static final int PARTS = 2;
  private static final long BOUGHT = 100_000;
  private static final int JOBS = 200;
  private static final Node.Settings SETTINGS =
      new Node.Settings(
          Node.Settings.DEFAULT.placement(),
          RaftLog.Settings.DEFAULT.checkpointingEvery(16 << 10),
          new Store.Settings(32, 1 << 20, 256, 1 << 20));

  private final World world = new World(1);
  private final Cluster cluster =
      Cluster.of(
              new Topology(
                  SITES,
                  List.of(IAD),
                  new int[][] {{0, 80}, {80, 0}},
                  Topology.DEFAULT_RETENTION_SECONDS),
              "secret",
              SIZES)
          .withParts(PARTS);
  private final Map<NodeId, SiteMember> members = new HashMap<>();
  private final List<Machine> machines =
      Stream.of(IAD, FRA)
          .flatMap(site -> IntStream.range(0, SIZES.get(site)).mapToObj(n -> new NodeId(site, n)))
          .map(id -> world.addMachine(id, this::boot))
          .toList();

  @BeforeAll
  static void saveThisBuildsFilesIfAsked() throws IOException {
    if (Boolean.getBoolean("escrow.saveFiles")) {
      var story = new ReleasedPartsTest();
      story.playAHistory();
      SavedDisks.save(
          FIXTURES.resolve("protocol-" + ProtocolVersion.NEWEST + ".zip"),
          story.machines,
          ReleasedPartsTest::nameOf);
    }
  }

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURES)) {
      return files.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aDividedClusterGoesOnFromAReleasesFilesAndTakesUpTheNewestVersion(Path fixture)
      throws IOException {
    load(fixture);
    start();
    assertThatEverythingStands();

    for (int part = 0; part < PARTS; part++) {
      for (Node node : replicas(part).filter(Node::leads).toList()) {
        node.orders().acceptVersion(ProtocolVersion.NEWEST, _ -> {});
      }
    }
    world.runFor(Duration.ofSeconds(5));

    for (int part = 0; part < PARTS; part++) {
      assertThat(replicas(part).map(node -> node.ledger().activeVersion()))
          .containsOnly(ProtocolVersion.NEWEST);
    }
    assertThatEverythingStands();
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aFinalizeThatReachesOnePartEndsInAll(Path fixture) throws IOException {
    load(fixture);
    start();

    for (Node node : replicas(0).filter(Node::leads).toList()) {
      node.orders().acceptVersion(ProtocolVersion.NEWEST, _ -> {});
    }
    world.runFor(Duration.ofSeconds(5));

    assertThat(replicas(1).map(node -> node.ledger().activeVersion()))
        .containsOnly(ProtocolVersion.NEWEST);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aDestroyedTeamsPartIsRebuiltFromAReleasesVault(Path fixture) throws IOException {
    load(fixture);
    List<Machine> team =
        machines.stream()
            .filter(machine -> machine.id().site() == FRA && cluster.runs(machine.id(), 0))
            .toList();
    team.forEach(machine -> machine.disk().wipe());
    assertThat(machines)
        .filteredOn(machine -> machine.id().site() == FRA)
        .allMatch(machine -> machine.disk().list(SiteMember.folderOf(0)).isEmpty())
        .anyMatch(machine -> !machine.disk().list(Vault.FOLDER).isEmpty());

    start();

    assertThatEverythingStands();
  }

  private void assertThatEverythingStands() {
    for (int part = 0; part < PARTS; part++) {
      String account = accountOf("acme", part);
      for (int job = 0; job < JOBS; job++) {
        assertThat(ask(siteOf(job), Call.redeem(account, "job-" + job, 2)))
            .isEqualTo(new Reply.Yes(2, SITES.get(siteOf(job)), true));
      }
      assertThat(ask(FRA, Call.purchase(account, "order", BOUGHT)))
          .isEqualTo(new Reply.Yes(BOUGHT, "iad", true));
      assertThat((Reply.Hold) ask(FRA, Call.capture(account, "fra", "open", 30)))
          .extracting(Reply.Hold::state)
          .isEqualTo(HoldState.CAPTURED);
      assertThat(ask(FRA, Call.refund(account, "refunded", 4)))
          .isEqualTo(new Reply.Refund(4, true, true));
      assertThat(((Reply.Problem) ask(FRA, Call.redeem(accountOf("frozen", part), "j", 1))).code())
          .isEqualTo(Code.FROZEN);
      world.runFor(Duration.ofSeconds(5));
      assertThat(((Reply.Balance) ask(FRA, Call.balance(account))).remaining())
          .isEqualTo(BOUGHT - 2 * JOBS - 30 - (10 - 4) - 7);
    }
  }

  private void playAHistory() {
    start();
    for (int part = 0; part < PARTS; part++) {
      String account = accountOf("acme", part);
      succeed(IAD, Call.purchase(account, "order", BOUGHT));
      succeed(FRA, Call.purchase(accountOf("frozen", part), "order", 5));
      succeed(FRA, Call.freeze(accountOf("frozen", part)));
      succeed(FRA, Call.hold(account, "open", 50, 3_600));
      succeed(FRA, Call.redeem(account, "refunded", 10));
      succeed(FRA, Call.refund(account, "refunded", 4));
      succeed(IAD, Call.redeem(account, "twice", 7));
      succeed(FRA, Call.redeem(account, "twice", 7));
    }
    var disk = machines.getLast().disk();
    String oldest = disk.list("log/").getFirst();
    for (int job = 0; job < JOBS; job++) {
      for (int part = 0; part < PARTS; part++) {
        succeed(siteOf(job), Call.redeem(accountOf("acme", part), "job-" + job, 2));
      }
    }
    succeed(FRA, Call.purchase("filler", "order", BOUGHT));
    for (int job = 0; job < 3_000 && disk.exists(oldest); job++) {
      succeed(FRA, Call.redeem("filler", "job-" + job, 1));
    }
    assertThat(disk.list("log/")).doesNotContain(oldest);
    // These entries carry the digests of all that came before.
    for (int part = 0; part < PARTS; part++) {
      succeed(IAD, Call.localBalance(accountOf("acme", part)));
      succeed(FRA, Call.localBalance(accountOf("acme", part)));
    }
    machines.forEach(Machine::kill);
  }

  private static int siteOf(int job) {
    return job % 4 == 0 ? IAD : FRA;
  }

  private static String accountOf(String prefix, int part) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> prefix + "-" + n)
        .filter(name -> Parts.of(name, PARTS) == part)
        .findFirst()
        .orElseThrow();
  }

  private static String nameOf(Machine machine) {
    return SITES.get(machine.id().site()) + "-" + machine.id().number();
  }

  private void load(Path fixture) throws IOException {
    Map<String, Machine> named = new HashMap<>();
    machines.forEach(machine -> named.put(nameOf(machine), machine));
    SavedDisks.load(fixture, name -> requireNonNull(named.get(name)).disk());
    world.runFor(Duration.ofMinutes(5));
  }

  private void boot(Host host) {
    var member = new SiteMember(cluster, host, SETTINGS, new SiteMember.Shell() {});
    members.put(host.self(), member);
    host.loop().execute(member::start);
  }

  private SiteMember member(NodeId id) {
    return requireNonNull(members.get(id));
  }

  private Stream<Node> replicas(int part) {
    return machines.stream().flatMap(machine -> Stream.ofNullable(member(machine.id()).node(part)));
  }

  /** The machines are new, so each site needs an operator's word. */
  private void start() {
    machines.forEach(Machine::start);
    world.runFor(Duration.ofSeconds(1));
    for (Machine machine : machines) {
      Set<Integer> nodes = Set.copyOf(cluster.members().get(machine.id().site()));
      machine.execute(() -> assertThat(member(machine.id()).confirmMembers(nodes)).isEmpty());
    }
    world.runFor(Duration.ofSeconds(20));
  }

  private void succeed(int site, Call call) {
    assertThat(ask(site, call)).isNotInstanceOf(Reply.Problem.class);
    world.runFor(Duration.ofMillis(20));
  }

  /** Asks the site's last node, which at fra runs no part. */
  private Reply ask(int site, Call call) {
    SiteMember member = member(new NodeId(site, SIZES.get(site) - 1));
    int part = Parts.of(call.account(), PARTS);
    List<Reply> replies = new ArrayList<>();
    var intake = member.intake(part, new ReleasedFilesTest.Waiter(replies::add));
    long nowNanos = member.loop(part).nanos();
    intake.add(call, nowNanos, nowNanos + SECONDS.toNanos(5), 0);
    member.loop(part).execute(intake::submit);
    world.runUntil(() -> !replies.isEmpty(), Duration.ofSeconds(10));
    return replies.getFirst();
  }
}
