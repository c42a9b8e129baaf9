package dev.escrow.cli;

import static dev.escrow.cli.SharedDemo.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.MintedId;
import dev.escrow.local.DemoFile;
import dev.escrow.local.MachineMemory;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Translator;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real build of the previous release writes the data, and this release must open it whole. */
class MigrationIT {
  private static final Path NEW = Run.HOME.toAbsolutePath();
  private static final Path OLD = NEW.resolve("target/previous-release");
  private static final List<String> SITES = List.of("iad", "fra", "sin");
  private static final long BOUGHT = 100_000;

  /** A request that got a yes at that site. */
  private record Sent(String site, String account, String id, long units) {}

  private interface Start {
    void run() throws Exception;
  }

  private final Path dir;
  private final Map<String, Process> running = new HashMap<>();
  private final List<Sent> purchases = new ArrayList<>();
  private final List<Sent> redemptions = new ArrayList<>();
  private String token = "";

  MigrationIT(@TempDir Path dir) {
    this.dir = dir;
  }

  @BeforeAll
  static void requireThePreviousRelease() {
    Tools.require(
        Files.exists(OLD.resolve("cli/target/escrow.jar")),
        "run testing/tools/build-previous-release");
  }

  @AfterEach
  void stopAll() {
    List.copyOf(running.keySet()).forEach(this::kill);
  }

  @Test
  void aDemoWithDuplicatesAndAFencedStewardOpensWhole() throws Exception {
    startDemo(OLD);
    List<String> accounts = twoAccountsOfEachSteward();
    trade(accounts, SITES);
    assertThat(migrateDemo().err()).contains("a cluster is running");

    assertThat(onDemo(OLD, "fault", "cut", "fra", "rest").exit()).isZero();
    for (String account : accounts) {
      redeem("iad", account, "twice", 7);
      redeem("fra", account, "twice", 7);
    }
    stopAll();
    Map<Path, Integer> before = hashesOfFiles();
    assertThat(migrateDemo().err()).contains("not at rest", "start the old release");
    assertThat(runNode(NEW, "iad-0").err()).contains("escrow migrate");
    assertThat(hashesOfFiles()).isEqualTo(before);

    startDemo(OLD);
    awaitBalances(accounts, Map.of());
    assertThat(onDemo(OLD, "fault", "kill", "fra", "all").exit()).isZero();
    await("the steward is fenced", () -> onDemo(OLD, "fence", "fra", "--for-ever").exit() == 0);
    await("one is credited", () -> onDemo(OLD, "credit", accounts.getFirst()).exit() == 0);
    Map<String, JsonNode> losses = losses(OLD);
    assertThat(losses).containsOnlyKeys(accounts);
    awaitBalances(accounts, losses);

    assertThat(onceAtRest(() -> startDemo(OLD), this::migrateDemo).out()).contains("Done");
    assertThat(migrateDemo().out()).contains("Done");
    assertThat(runNode(OLD, "iad-0").err()).contains("belongs to another release");

    startDemo(NEW);
    List<String> members = List.of("iad", "sin");
    awaitBalances(accounts, losses);
    assertThat(losses(NEW)).isEqualTo(losses);
    for (Sent paid : redemptions) {
      if (paid.id().equals("job-fra")) {
        JsonNode reply = redeemAgain("sin", paid);
        assertThat(reply.path("replayed").asBoolean()).isTrue();
        assertThat(reply.path("site").asText()).isEqualTo("fra");
      }
    }
    retryEverythingAt(members);
    awaitBalances(accounts, losses);

    assertThat(onDemo(NEW, "status").out()).contains("take no new own-ID purchase");
    Path none = Files.createFile(dir.resolve("payments.txt"));
    await(
        "they reopen", () -> onDemo(NEW, "reopen", "--count=0", "--payments=" + none).exit() == 0);
    buy("sin", accounts.getFirst(), "after", 5);
    await(
        "all are credited",
        () ->
            onDemo(NEW, "credit", "--all", "--machines-stopped", "--without-archive").exit() == 0);
    spendExactlyTheRest("sin", accounts);
  }

  @Test
  void theFirstCreditAfterAMigrationLeavesOutWhatOnlyTheArchiveKnows() throws Exception {
    startDemo(OLD);
    String account = twoAccountsOfEachSteward().getFirst();
    trade(List.of(account), SITES);
    buy("iad", "emptied", "only-order", 1);
    redeem("iad", "emptied", "only-job", 1);
    awaitBalances(List.of(account, "emptied"), Map.of());
    assertThat(onceAtRest(() -> startDemo(OLD), this::migrateDemo).out()).contains("Done");
    startDemo(NEW);
    // That account has no event, so only a comparison with the cluster shows it to the archive.
    await("the archive has compared the accounts", () -> exported().contains("emptied"));
    buy("sin", account, mint("sin"), BOUGHT);

    assertThat(onDemo(NEW, "fault", "cut", "sin", "rest").exit()).isZero();
    redeem("sin", account, mint("sin"), 7);
    String left = ":" + (unitsOf(purchases, account) - unitsOf(redemptions, account)) + "}";
    await("the archive has the redemption", () -> exported().replace(" ", "").contains(left));
    assertThat(onDemo(NEW, "fault", "kill", "sin", "all").exit()).isZero();
    await("the site is fenced", () -> onDemo(NEW, "fence", "sin", "--for-ever").exit() == 0);

    String[] listing = {"credit", "--from-archive=archive", "--json"};
    await("the archive is adjusted", () -> onDemo(NEW, listing).exit() == 0);
    assertThat(onDemo(NEW, listing).json().path("spent").path(account).asLong()).isEqualTo(7);
  }

  private String exported() throws Exception {
    Path file = dir.resolve("balances.jsonl");
    return onDemo(NEW, "export", file.toString(), "--from-archive=archive").exit() == 0
        ? Files.readString(file)
        : "";
  }

  @Test
  void aClusterMigratedInStepsKeepsItsIdsForSitesThatJoinLater() throws Exception {
    addSite("iad", 3);
    addSite("fra", 1);
    startNodes(OLD);
    stopAll();
    addSite("sin", 1);
    startNodes(OLD);
    List<String> accounts = twoAccountsOfEachSteward();
    trade(accounts, SITES);
    awaitBalances(accounts, Map.of());
    assertThat(onceAtRest(() -> startNodes(OLD), this::exportAndMakeManifest).exit()).isZero();

    assertThat(step("convert", "iad-0").exit()).isZero();
    assertThat(runNode(OLD, "iad-0").err()).contains("sealed by escrow migrate");
    assertThat(runNode(NEW, "iad-0").err()).contains("a migration that is not finished");
    assertThat(migrate("compare").err()).contains("iad-1.digest is missing");
    assertThat(step("finish", "iad-0").err()).contains("approval is missing");

    assertThat(step("cancel", "iad-0").err()).contains("may be approved elsewhere");
    assertThat(migrate("abort").exit()).isZero();
    assertThat(migrate("compare").err()).contains("has been aborted");
    assertThat(step("cancel", "iad-0").exit()).isZero();
    startNodes(OLD);
    kill("iad-0"); // It misses these, and must get them from its site's source.
    for (String account : accounts) {
      redeem("iad", account, "late", 11);
    }
    awaitBalances(accounts, Map.of());
    stopAll();
    assertThat(migrate("manifest").exit()).isZero();
    assertThat(step("convert", "iad-1").err()).contains("has run since its export");
    assertThat(step("export", "fra-0").exit()).isZero();
    assertThat(migrate("manifest").err()).contains("not of the same moment");
    assertThat(onceAtRest(() -> startNodes(OLD), this::exportAndMakeManifest).exit()).isZero();
    assertThat(migrate("manifest", "--without=iad-1,iad-2").err()).contains("only 1 of the 3");

    for (String node : nodes()) {
      assertThat(step("convert", node).exit()).isZero();
    }
    Path digest = dir.resolve("work/iad-2.digest");
    Files.writeString(
        digest, Files.readString(digest).replace("\"ledger\" : \"", "\"ledger\" : \"0"));
    assertThat(migrate("compare").err()).contains("different digests");
    assertThat(step("convert", "iad-2").exit()).isZero();
    assertThat(migrate("compare").exit()).isZero();
    assertThat(migrate("abort").err()).contains("is approved");
    assertThat(step("cancel", "fra-0").err()).contains("is approved");
    // This is what a finish leaves if it is interrupted between its two renamings.
    Files.move(dataOf("fra-0").resolve("state"), dataOf("fra-0").resolve("migration/old-state"));
    for (String node : nodes()) {
      assertThat(step("finish", node).exit()).isZero();
    }

    startNodes(NEW);
    awaitBalances(accounts, Map.of());
    retryEverythingAt(SITES);
    stopAll();
    addSite("syd", 1);
    startNodes(NEW);
    for (String account : accounts) {
      redeem("syd", account, "first", 1);
    }
    List<Sent> kept = redemptions.stream().filter(paid -> paid.id().equals("late")).toList();
    redemptions.removeAll(kept);
    retryEverythingAt(List.of("syd"));
    redemptions.addAll(kept);
    awaitBalances(accounts, Map.of());
    spendExactlyTheRest("sin", accounts);
    for (Sent paid : kept) {
      // The account is empty, so only the duplicate index can give this yes.
      assertThat(redeemAgain("syd", paid).path("site").asText()).isEqualTo("iad");
    }
  }

  @Test
  void aNewNodeAmongOldOnesBlamesTheirReleaseAndDoesNotAdviseDeclaringThemLost() throws Exception {
    addSite("iad", 3);
    start("iad-0", nodeCommand(OLD, "iad-0"));
    start("iad-1", nodeCommand(OLD, "iad-1"));
    start("iad-2", nodeCommand(NEW, "iad-2"));
    Callable<String> alarms =
        () -> yes(() -> http("iad").get("/v1/status")).path("alarms").toString();

    await(
        "both are named", () -> alarms.call().contains("cannot work with this one: iad-0, iad-1"));

    assertThat(alarms.call())
        .contains("older than 1.0", "escrow migrate")
        .doesNotContain("declare-lost");
    assertThat(dir.resolve("iad-2.log")).content().contains("older than 1.0");
    assertThat(dir.resolve("iad-0.log")).content().contains("a release with other rules");
  }

  private List<String> twoAccountsOfEachSteward() {
    Cluster cluster = file().cluster();
    var translator = new Translator(cluster);
    return cluster.topology().stewards().stream()
        .flatMap(
            steward ->
                IntStream.range(0, 1_000)
                    .mapToObj(number -> "account-" + number)
                    .filter(
                        name -> cluster.topology().stewardOf(translator.account(name)) == steward)
                    .limit(2))
        .toList();
  }

  /** Buys and redeems under both kinds of ID at every site, which leaves rights at each. */
  private void trade(List<String> accounts, List<String> sites) throws Exception {
    for (String account : accounts) {
      buy("iad", account, "order", BOUGHT);
      for (String site : sites) {
        buy(site, account, mint(site), BOUGHT);
        redeem(site, account, "job-" + site, 10);
        redeem(site, account, mint(site), 3);
        redeem(site, account, "/ambiguous-" + site, 2);
      }
    }
  }

  private static String mint(String site) {
    return MintedId.mint(site, System.currentTimeMillis(), new SplittableRandom());
  }

  private void buy(String site, String account, String id, long units) throws Exception {
    yes(() -> http(site).buy(account, id, units));
    purchases.add(new Sent(site, account, id, units));
  }

  private void redeem(String site, String account, String id, long units) throws Exception {
    yes(() -> http(site).redeem(account, id, units));
    if (redemptions.stream()
        .noneMatch(paid -> paid.account.equals(account) && paid.id.equals(id))) {
      redemptions.add(new Sent(site, account, id, units));
    }
  }

  private JsonNode redeemAgain(String site, Sent paid) throws Exception {
    return yes(() -> http(site).redeem(paid.account, paid.id, paid.units));
  }

  /** It leaves out the IDs that were minted for a fenced site, which no site decides. */
  private void retryEverythingAt(List<String> sites) throws Exception {
    String fenced = yes(() -> http("iad").get("/v1/status")).path("fenced").toString();
    for (String site : sites) {
      for (Sent sale : purchases) {
        if (MintedId.parse(sale.id) == null || !fenced.contains(sale.site)) {
          JsonNode reply = yes(() -> http(site).buy(sale.account, sale.id, sale.units));
          assertThat(reply.path("replayed").asBoolean()).as("%s at %s", sale, site).isTrue();
        }
      }
      for (Sent paid : redemptions) {
        if (MintedId.parse(paid.id) == null || !fenced.contains(paid.site)) {
          String path =
              "/v1/accounts/" + paid.account + "/redemptions/" + Operator.encoded(paid.id);
          assertThat(yes(() -> http(site).get(path)).path("units").asLong()).isEqualTo(paid.units);
          redeemAgain(site, paid);
        }
      }
    }
  }

  /** A loss counts as redeemed, and its credit as purchased. */
  private void awaitBalances(List<String> accounts, Map<String, JsonNode> losses) throws Exception {
    for (String account : accounts) {
      JsonNode loss = losses.getOrDefault(account, Output.object());
      var balance = new AtomicReference<JsonNode>();
      await(
          account + " has a complete balance",
          () -> {
            JsonNode latest = yes(() -> http("iad").get("/v1/accounts/" + account));
            balance.set(latest);
            return latest.path("complete").asBoolean();
          });
      JsonNode figures = requireNonNull(balance.get());
      assertThat(List.of(figures.path("purchased").asLong(), figures.path("redeemed").asLong()))
          .as(account)
          .containsExactly(
              unitsOf(purchases, account) + loss.path("credited").asLong(),
              unitsOf(redemptions, account) + loss.path("units").asLong());
    }
  }

  private void spendExactlyTheRest(String site, List<String> accounts) throws Exception {
    for (String account : accounts) {
      redeem(site, account, "rest", unitsOf(purchases, account) - unitsOf(redemptions, account));
      assertThat(decided(() -> http("iad").redeem(account, "more", 1)).outcome())
          .isEqualTo("402 insufficient");
    }
  }

  private static long unitsOf(List<Sent> requests, String account) {
    return requests.stream()
        .filter(each -> each.account.equals(account))
        .mapToLong(Sent::units)
        .sum();
  }

  private Map<String, JsonNode> losses(Path release) throws Exception {
    Map<String, JsonNode> byName = new TreeMap<>();
    await(
        "the losses are listed",
        () -> {
          Run listing = onDemo(release, "fence", "fra", "--for-ever", "--json");
          if (listing.exit() == 0) {
            listing
                .json()
                .path("accounts")
                .forEach(loss -> byName.put(loss.path("account").asText(), loss));
          }
          return listing.exit() == 0;
        });
    return byName;
  }

  private static JsonNode yes(Callable<Http.Response> call) throws Exception {
    Http.Response response = decided(call);
    assertThat(response.outcome()).as(response.body()).isEqualTo("200");
    return response.json();
  }

  /** Sites that have just started, or that a busy machine starves, may not reach each other yet. */
  private static Http.Response decided(Callable<Http.Response> call) throws Exception {
    var last = new AtomicReference<Http.Response>();
    await(
        "a call is decided",
        () -> {
          try {
            Http.Response response = call.call();
            last.set(response);
            return !response.outcome().matches(".* (cut_off|unavailable|overloaded)");
          } catch (ConnectException _) {
            return false;
          }
        });
    return requireNonNull(last.get());
  }

  private Http http(String site) {
    ClusterFile file = file();
    return httpOf(file.sites().get(file.topology().sites().indexOf(site)).nodes().getLast());
  }

  private Http httpOf(ClusterFile.Member node) {
    return new Http(URI.create("http://" + node.http()), token);
  }

  /** Follows the advice that a refusal gives: runs the old release for longer, and tries again. */
  private Run onceAtRest(Start startOldRelease, Callable<Run> migration) throws Exception {
    for (int seconds = 2; ; seconds *= 2) {
      Thread.sleep(1000L * seconds);
      stopAll();
      Run run = migration.call();
      if (!run.err().contains("not at rest") || seconds > 60) {
        assertThat(run.err()).isEmpty();
        return run;
      }
      startOldRelease.run();
    }
  }

  private Run migrateDemo() throws Exception {
    return onDemo(NEW, "migrate", "--from=" + OLD);
  }

  private Run exportAndMakeManifest() throws Exception {
    for (String node : nodes()) {
      assertThat(step("export", node).err()).isEmpty();
    }
    return migrate("manifest");
  }

  private Run step(String step, String node) throws Exception {
    return migrate(step, "--from=" + OLD, "--name=" + node, "--data=" + dataOf(node));
  }

  private Run migrate(String... words) throws Exception {
    ProcessBuilder command = command(NEW, "migrate", "--config=cluster.json", "--work=work");
    command.command().addAll(List.of(words));
    return Run.of(command);
  }

  private Run onDemo(Path release, String... words) throws Exception {
    ProcessBuilder command = command(release, words);
    command.command().add("--dir=" + dir);
    return Run.of(command);
  }

  private ProcessBuilder command(Path release, String... words) {
    var command = new ProcessBuilder(release.resolve("escrow").toString());
    command.command().addAll(List.of(words));
    command.environment().put("ESCROW_BUILT", "1");
    command.environment().put("ESCROW_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
    return command.directory(dir.toFile());
  }

  private ProcessBuilder nodeCommand(Path release, String node) throws IOException {
    ProcessBuilder command =
        command(
            release,
            "node",
            "--found",
            "--config=cluster.json",
            "--name=" + node,
            "--data=" + dataOf(node),
            "--runtime=" + Files.createDirectories(MachineMemory.of(dir.resolve(node))));
    command.environment().merge("ESCROW_JAVA_OPTS", " -Xmx256m", String::concat);
    return command;
  }

  /** For a node that must refuse to start. */
  private Run runNode(Path release, String node) throws Exception {
    return Run.of(nodeCommand(release, node));
  }

  private void startDemo(Path release) throws Exception {
    Files.deleteIfExists(dir.resolve("demo.json"));
    Process demo = start("demo", command(release, "demo", "--nodes=1", "--dir=" + dir));
    while (!Files.exists(dir.resolve("demo.json"))) {
      assertThat(demo.isAlive()).as(Files.readString(dir.resolve("demo.log"))).isTrue();
      Thread.sleep(50); // The demo gives up by itself if its nodes do not start.
    }
    token = DemoFile.read(dir).token();
  }

  private void startNodes(Path release) throws Exception {
    for (String node : nodes()) {
      start(node, nodeCommand(release, node));
    }
    for (String node : nodes()) {
      Http http = httpOf(file().member(file().find(node)));
      await(node + " is ready", () -> yes(() -> http.get("/v1/status")).path("ready").asBoolean());
    }
    List<String> sites = file().topology().sites();
    for (String site : sites) {
      await(
          site + " counts every site",
          () -> {
            JsonNode balance = yes(() -> http(site).get("/v1/accounts/nobody"));
            return balance.path("complete").asBoolean()
                && balance.path("held").size() == sites.size();
          });
    }
  }

  private Process start(String name, ProcessBuilder command) throws IOException {
    Process process =
        command
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve(name + ".log").toFile())
            .start();
    running.put(name, process);
    return process;
  }

  private void kill(String name) {
    Process process = requireNonNull(running.remove(name));
    List<ProcessHandle> all =
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
    all.forEach(ProcessHandle::destroyForcibly);
    all.forEach(each -> each.onExit().join());
  }

  /** The first two sites are the founders and the stewards. */
  private void addSite(String name, int nodes) throws IOException {
    Path path = dir.resolve("cluster.json");
    List<ClusterFile.Site> sites = new ArrayList<>(Files.exists(path) ? file().sites() : List.of());
    var free = FreePorts.take(3 * nodes).stream().map(Address::loopback).iterator();
    sites.add(
        new ClusterFile.Site(
            name,
            IntStream.range(0, nodes)
                .mapToObj(
                    n ->
                        new ClusterFile.Member(
                            name + "-" + n, free.next(), free.next(), free.next()))
                .toList()));
    int founders = Math.min(2, sites.size());
    new ClusterFile("secret", null, SITES.subList(0, founders), null, founders, sites).write(path);
  }

  private Map<Path, Integer> hashesOfFiles() throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(dir)) {
      for (Path path : paths.toList()) {
        hashes.put(path, Files.isDirectory(path) ? 0 : Arrays.hashCode(Files.readAllBytes(path)));
      }
    }
    return hashes;
  }

  private List<String> nodes() {
    return file().sites().stream().flatMap(site -> site.nodeNames().stream()).toList();
  }

  private Path dataOf(String node) {
    return dir.resolve(node).resolve("data");
  }

  private ClusterFile file() {
    return ClusterFile.read(dir.resolve("cluster.json"));
  }
}
