package dev.escrow.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.HoldState;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.status.Readiness;
import dev.escrow.raft.RaftLog;
import dev.escrow.store.Store;
import dev.escrow.world.Machine;
import dev.escrow.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts this build on the files that each release wrote, which testing/tools/pin-formats has
 * saved. Their logs hold the digests that the release had, so a replay that decides anything
 * differently halts a node.
 */
class ReleasedFilesTest {
  static final Path FIXTURES = Path.of("src/test/resources/released-files");
  private static final int IAD = 0;
  private static final int FRA = 1;
  private static final int SIN = 2;
  static final List<String> SITES = List.of("iad", "fra", "sin");
  private static final long BOUGHT = 100_000;
  private static final int JOBS = 300;
  private static final String AT_REST = "-at-rest.zip";
  private static final String IN_A_CUT = "-in-a-cut.zip";

  /** This one ends in a cut too. */
  private static final String MIGRATED = "-migrated.zip";

  private static final Call OLD_ORDER = Call.purchase("old", "order", 1_000);
  private static final Call OLD_JOB = Call.redeem("old", "job", 30);

  /** They are small, so that a short history fills checkpoints, spools and files of IDs. */
  private static final Node.Settings SETTINGS =
      new Node.Settings(
          Node.Settings.DEFAULT.placement(),
          RaftLog.Settings.DEFAULT.checkpointingEvery(16 << 10),
          new Store.Settings(32, 1 << 20, 256, 1 << 20));

  private final World world = new World(1);
  private int replaysFromTheStart;

  /** While there is one, a machine that starts runs it in place of a node. */
  private @Nullable MigratedStart migration;

  private final Observer firstEntries =
      new Observer() {
        @Override
        public void applying(long number, Entry entry) {
          replaysFromTheStart += number == 0 ? 1 : 0;
        }
      };
  private final Node[] nodes = new Node[SITES.size()];
  private final Loop[] loops = new Loop[SITES.size()];
  private final List<Machine> machines =
      IntStream.range(0, SITES.size())
          .mapToObj(site -> world.addMachine(new NodeId(site, 0), this::boot))
          .toList();

  @BeforeAll
  static void saveThisBuildsFilesIfAsked() throws IOException {
    if (Boolean.getBoolean("escrow.saveFiles")) {
      for (String ending : List.of(AT_REST, IN_A_CUT, MIGRATED)) {
        var cluster = new ReleasedFilesTest();
        cluster.playAHistory(ending);
        SavedDisks.save(
            FIXTURES.resolve("protocol-" + ProtocolVersion.NEWEST + ending),
            cluster.machines,
            machine -> SITES.get(machine.id().site()));
      }
    }
  }

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURES)) {
      return files.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void aClusterGoesOnFromAReleasesFilesWithItsBooksIdsHoldsAndEvents(Path fixture)
      throws IOException {
    loadDisks(fixture, site -> machines.get(site).disk());
    world.runFor(Duration.ofMinutes(5));
    start();

    assertThat(replaysFromTheStart).as("the nodes that could not use their checkpoints").isZero();
    assertThatEverythingStands(fixture);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void oneOrderInACutTakesItToTheNewestVersionAtTheHeal(Path fixture) throws IOException {
    loadDisks(fixture, site -> machines.get(site).disk());
    world.runFor(Duration.ofMinutes(5));
    start();
    var cut = world.wires().cut((from, to) -> (from.site() == SIN) != (to.site() == SIN));

    machines
        .get(IAD)
        .execute(() -> nodes[IAD].orders().acceptVersion(ProtocolVersion.NEWEST, _ -> {}));
    world.runFor(Duration.ofSeconds(5));
    cut.heal();
    world.runFor(Duration.ofSeconds(5));

    assertThat(nodes).allMatch(node -> node.ledger().activeVersion() == ProtocolVersion.NEWEST);
    assertThatEverythingStands(fixture);
  }

  /** See journal/bug-old-holds-at-a-finalize.md. */
  @Test
  void aSiteAtTheFirstVersionNamesAHoldWhoseCaptureAFinalizeWouldRefuse() throws IOException {
    loadDisks(FIXTURES.resolve("protocol-11.zip"), site -> machines.get(site).disk());
    world.runFor(Duration.ofMinutes(5));
    start();
    long almostADayAgo = loops[FRA].wallMillis() - Duration.ofDays(1).minusSeconds(20).toMillis();
    String old = MintedId.mint("fra", almostADayAgo, new Random(1));
    for (int job = 0; job < 600; job++) {
      String id = job == 500 ? old : "held-" + job;
      assertThat(ask(FRA, Call.hold("acme", id, 1, 604_800))).isInstanceOf(Reply.Hold.class);
    }

    world.runFor(Duration.ofSeconds(60));
    ask(FRA, Call.redeem("acme", "moves-the-ledgers-clock", 1));
    world.runFor(Duration.ofSeconds(10));
    assertThat(nodes[FRA].status().alarms()).singleElement().asString().contains(old);

    ask(FRA, Call.release("acme", "fra", old));
    world.runFor(Duration.ofSeconds(10));
    assertThat(nodes[FRA].status().alarms()).isEmpty();
  }

  private void assertThatEverythingStands(Path fixture) {
    for (int job = 0; job < JOBS; job++) {
      assertThat(ask(job % 3, Call.redeem("acme", idOf(job), 2)))
          .isEqualTo(new Reply.Yes(2, SITES.get(job % 3), true));
    }
    assertThat(ask(SIN, Call.purchase("acme", "order", BOUGHT)))
        .isEqualTo(new Reply.Yes(BOUGHT, "iad", true));
    assertThat(ask(FRA, Call.capture("acme", "fra", "open", 30)))
        .isEqualTo(new Reply.Hold("fra", 50, HoldState.CAPTURED, 30, false));
    assertThat(ask(FRA, Call.refund("acme", "refunded", 4)))
        .isEqualTo(new Reply.Refund(4, true, true));
    assertThat(((Reply.Problem) ask(SIN, Call.redeem("frozen", "job", 1))).code())
        .isEqualTo(Code.FROZEN);
    world.runFor(Duration.ofSeconds(5));

    long remaining = BOUGHT - 2 * JOBS - 30 - (10 - 4) - 20 - 7;
    assertThat(((Reply.Balance) ask(FRA, Call.balance("acme"))).remaining()).isEqualTo(remaining);
    assertThat(IntStream.range(0, SITES.size()).mapToLong(this::changeByEvents).sum())
        .isEqualTo(remaining);
    if (fixture.toString().endsWith(MIGRATED)) {
      assertThat(ask(FRA, OLD_JOB)).isEqualTo(new Reply.Yes(30, "fra", true));
      assertThat(ask(SIN, OLD_ORDER)).isEqualTo(new Reply.Yes(1_000, "iad", true));
      assertThat(((Reply.Balance) ask(FRA, Call.balance("old"))).remaining()).isEqualTo(970);
    }
  }

  private void migrate() {
    migration =
        new MigratedStart(cluster(), SETTINGS.placement(), world, new Histories(SITES.size()));
    migration.addAccount(OLD_ORDER, 30);
    migration.addCharge(OLD_JOB, FRA);
    machines.forEach(Machine::start);
    world.runFor(Duration.ofSeconds(5));
    machines.forEach(Machine::kill);
    migration = null;
  }

  private void playAHistory(String ending) {
    if (ending.equals(MIGRATED)) {
      migrate();
    }
    start();
    succeed(IAD, Call.purchase("acme", "order", BOUGHT));
    succeed(FRA, Call.purchase("frozen", "order", 5));
    succeed(FRA, Call.freeze("frozen"));
    succeed(FRA, Call.hold("acme", "open", 50, 3_600));
    succeed(SIN, Call.redeem("acme", "refunded", 10));
    succeed(SIN, Call.refund("acme", "refunded", 4));
    succeed(IAD, Call.withdraw("acme", "charge-back", 20));
    for (int job = 0; job < JOBS; job++) {
      if (job == JOBS * 2 / 3 && !ending.equals(AT_REST)) {
        world.wires().unplug(node -> node.site() == SIN);
        world.runFor(Duration.ofSeconds(2));
      }
      succeed(job % 3, Call.redeem("acme", idOf(job), 2));
    }
    succeed(FRA, Call.redeem("acme", "twice", 7));
    succeed(SIN, Call.redeem("acme", "twice", 7));
    world.runFor(Duration.ofSeconds(1));
    // These entries carry the digests of all that came before.
    IntStream.range(0, SITES.size()).forEach(site -> succeed(site, Call.localBalance("acme")));
    machines.forEach(Machine::kill);
  }

  private static String idOf(int job) {
    return job % 2 == 0
        ? "job-" + job
        : MintedId.mint(SITES.get(job % 3), World.EPOCH_MILLIS, new Random(job));
  }

  static Cluster cluster() {
    int[][] rttMillis = {{0, 80, 200}, {80, 0, 160}, {200, 160, 0}};
    var topology = new Topology(SITES, List.of(IAD), rttMillis, Topology.DEFAULT_RETENTION_SECONDS);
    return Cluster.of(topology, "secret", List.of(1, 1, 1));
  }

  private void boot(Host host) {
    if (migration != null) {
      migration.convert(host, () -> {});
      return;
    }
    var node = new Node(cluster(), host, SETTINGS, firstEntries);
    nodes[host.self().site()] = node;
    loops[host.self().site()] = host.loop();
    host.loop().execute(node::start);
  }

  /** The machines are new, so each site needs an operator's word. */
  private void start() {
    machines.forEach(Machine::start);
    world.runFor(Duration.ofSeconds(1));
    for (Machine machine : machines) {
      machine.execute(
          () ->
              assertThat(nodes[machine.id().site()].orders().confirmMembers(Set.of(0))).isEmpty());
    }
    world.runFor(Duration.ofSeconds(5));
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.status().readiness()).isEqualTo(Readiness.READY));
  }

  private long changeByEvents(int site) {
    FeedReply page =
        await(
            site,
            done -> nodes[site].orders().events(EventQuery.fromOldest().withAccount("acme"), done));
    return ((FeedReply.Events) page).events().stream().mapToLong(Event::change).sum();
  }

  private void succeed(int site, Call call) {
    assertThat(ask(site, call)).isNotInstanceOf(Reply.Problem.class);
    world.runFor(Duration.ofMillis(20));
  }

  private Reply ask(int site, Call call) {
    return await(
        site,
        done ->
            nodes[site].submit(
                nodes[site].prepare(call),
                loops[site].nanos() + SECONDS.toNanos(5),
                new Waiter(done),
                0));
  }

  record Waiter(Consumer<Reply> done) implements Caller {
    @Override
    public void reply(long tag, Reply reply) {
      done.accept(reply);
    }

    @Override
    public void flush() {}
  }

  private <T> T await(int site, Consumer<Consumer<T>> question) {
    List<T> answers = new ArrayList<>();
    machines.get(site).execute(() -> question.accept(answers::add));
    world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(10));
    return answers.getFirst();
  }

  static void loadDisks(Path fixture, IntFunction<Disk> diskOfSite) throws IOException {
    SavedDisks.load(fixture, site -> diskOfSite.apply(SITES.indexOf(site)));
  }
}
