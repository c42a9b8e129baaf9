package dev.escrow.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.bugs.KnownBug;
import dev.escrow.client.EscrowClient;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Translator;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator fences a site of a secured cluster, credits its losses and replaces it. */
class LostSiteIT {
  private static final List<String> ACCOUNTS =
      IntStream.range(0, 20).mapToObj(n -> "account-" + n).toList();
  private static final long BOUGHT = 1_000;

  private final Path dir;
  private final Map<String, Process> nodes = new HashMap<>();
  private final Map<String, EscrowClient> clients = new HashMap<>();

  LostSiteIT(@TempDir Path dir) {
    this.dir = dir;
  }

  @AfterEach
  void stopAll() {
    clients.values().forEach(EscrowClient::close);
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void theOthersSettleWithoutItAndANewSiteRedeemsEverything() throws Exception {
    init("--site=iad=127.0.0.1", "--site=fra=127.0.0.1", "--site=sin=127.0.0.1");
    start("iad", "fra", "sin");
    for (String account : ACCOUNTS) {
      assertThat(client("iad").purchase(account, "order", BOUGHT)).isInstanceOf(Reply.Yes.class);
      assertThat(client("fra").redeem(account, "job", 10)).isInstanceOf(Reply.Yes.class);
    }
    SharedDemo.await(
        "sin holds some of each",
        () -> ACCOUNTS.stream().allMatch(account -> heldAt("sin", account) > 0));
    assertThat(order("admin", "fence", "sin", "--for-ever").err()).contains("still serving");

    requireNonNull(nodes.get("sin")).destroyForcibly().onExit().join();
    SharedDemo.await(
        "sin is cut off",
        () -> client("iad").balance(ACCOUNTS.getFirst()) instanceof Reply.PartialBalance);
    assertThat(order("read", "fence", "sin", "--dry-run").out())
        .contains("were last held at sin", "iad would take over", "Nothing has changed");
    JsonNode foretold = order("read", "fence", "sin", "--dry-run", "--json").json();
    assertThat(foretold.path("accounts")).hasSameSizeAs(ACCOUNTS);
    assertThat(order("purchase", "fence", "sin", "--for-ever").err()).contains("role admin");

    JsonNode losses =
        order("admin", "fence", "sin", "--for-ever", "--json").json().path("accounts");
    assertThat(losses).hasSameSizeAs(ACCOUNTS);
    for (JsonNode loss : losses) {
      var balance = (Reply.Balance) client("fra").balance(loss.path("account").asText());
      assertThat(balance.remaining() + loss.path("units").asLong()).isEqualTo(BOUGHT - 10);
      assertThat(balance.held()).containsOnlyKeys("iad", "fra");
    }
    assertThat(order("admin", "credit", "--all").err()).contains("--machines-stopped");
    for (int repeat = 0; repeat < 2; repeat++) {
      JsonNode credit = order("admin", "credit", "--all", "--machines-stopped", "--json").json();
      assertThat(credit.path("credited")).isEqualTo(credit.path("units"));
    }

    init("--add-site=syd=127.0.0.1");
    start("iad");
    start("fra");
    start("syd");
    for (String account : ACCOUNTS) {
      assertThat(client("syd").purchase(account, "order", BOUGHT))
          .extracting("replayed")
          .isEqualTo(true);
      SharedDemo.await(
          "syd has been counted",
          () ->
              client("syd").balance(account) instanceof Reply.Balance b
                  && b.held().containsKey("syd"));
      assertThat(client("syd").redeem(account, "rest", BOUGHT - 10)).isInstanceOf(Reply.Yes.class);
      assertThat(client("iad").redeem(account, "more", 1))
          .extracting("code")
          .isEqualTo(Code.INSUFFICIENT);
    }

    launch("sin");
    SharedDemo.await(
        "sin stops", () -> Files.readString(dir.resolve("sin.log")).contains("has been fenced"));
  }

  /** See journal/bug-chargeback-after-a-fence.md. */
  @Test
  void aChargebackOfWhatIsAvailableIsDecidedAndCountsOnce() throws Exception {
    init("--site=iad=127.0.0.1", "--site=fra=127.0.0.1", "--site=sin=127.0.0.1");
    start("iad", "fra", "sin");
    requireNonNull(nodes.get("sin")).destroyForcibly().onExit().join();
    SharedDemo.await("the fence", () -> order("admin", "fence", "sin", "--for-ever").exit() == 0);
    EscrowClient iad = client("iad");
    assertThat(iad.purchase("acme", iad.newId(), 100)).isInstanceOf(Reply.Yes.class);
    String[] chargeback = {"withdraw", "acme", "500", "--up-to", "--id=back", "--timeout=3"};

    SharedDemo.await("the chargeback", () -> order("admin", chargeback).exit() == Exit.YES);

    assertThat(iad.purchase("acme", iad.newId(), 7)).isInstanceOf(Reply.Yes.class);
    SharedDemo.await(
        "its replay", () -> order("admin", chargeback).out().startsWith("already withdrew 100 "));
  }

  /** See journal/bug-cancels-wait-for-a-fenced-site.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aClientThatStillListsItCancelsAnOwnId() throws Exception {
    init("--site=iad=127.0.0.1", "--site=fra=127.0.0.1", "--site=sin=127.0.0.1");
    start("iad", "fra", "sin");
    assertThat(client("sin").purchase("acme", "order", BOUGHT)).isInstanceOf(Reply.Yes.class);
    requireNonNull(nodes.get("sin")).destroyForcibly().onExit().join();
    SharedDemo.await("the fence", () -> order("admin", "fence", "sin", "--for-ever").exit() == 0);
    assertThat(client("iad").cancel("acme", "job")).isInstanceOf(Reply.Cancellation.class);

    try (EscrowClient both =
        EscrowClient.builder("iad", addressesOf("iad"))
            .otherSite("sin", addressesOf("sin"))
            .token(token("admin"))
            .tls(dir.resolve("tls/ca.pem"))
            .build()) {
      Reply reply = both.cancel("acme", "job");

      KnownBug.showsIf(
          reply instanceof Reply.Problem no && no.code() == Code.UNAVAILABLE, "it waits for sin");
      assertThat(reply).isInstanceOf(Reply.Cancellation.class);
    }
  }

  @Test
  void whenAStewardIsLostWithItsHeirTheOperatorIsToldWhichAccountsAreAffected() throws Exception {
    init("--site=iad=127.0.0.1", "--site=fra=127.0.0.1", "--site=sin=127.0.0.1");
    start("iad", "fra", "sin");
    for (String site : List.of("iad", "fra")) {
      requireNonNull(nodes.get(site)).destroyForcibly().onExit().join();
    }
    SharedDemo.await(
        "fra is cut off",
        () -> order("admin", "fence", "fra", "--for-ever").err().contains("minority"));
    SharedDemo.await(
        "iad is cut off",
        () -> order("admin", "fence", "iad", "--for-ever").err().contains("minority"));
    order("admin", "fence", "iad", "--for-ever", "--as-minority", "--wait=0");

    assertThat(order("admin", "fence", "fra", "--for-ever", "--as-minority").out())
        .contains("The books of iad are gone");
    Path all = Files.write(dir.resolve("accounts.txt"), ACCOUNTS);
    Path padded =
        Files.write(dir.resolve("padded.txt"), ACCOUNTS.stream().map(name -> " " + name).toList());
    Cluster cluster = file().cluster();
    assertThat(order("admin", "credit", "--unknown-among=" + all).out().lines())
        .containsExactlyElementsOf(
            order("admin", "credit", "--unknown-among=" + padded).out().lines().toList())
        .containsExactlyElementsOf(
            ACCOUNTS.stream()
                .filter(
                    name ->
                        cluster.topology().stewardOf(new Translator(cluster).account(name)) == 0)
                .toList());
  }

  @Test
  void aPurchaseThatOnlyALostStewardKnewOfIsBlockedBeforeItsAccountsReopen() throws Exception {
    init("--site=iad=127.0.0.1", "--site=fra=127.0.0.1", "--site=sin=127.0.0.1");
    start("iad", "fra", "sin");
    Cluster cluster = file().cluster();
    String account =
        ACCOUNTS.stream()
            .filter(
                name -> cluster.topology().stewardOf(new Translator(cluster).account(name)) == 2)
            .findFirst()
            .orElseThrow();
    assertThat(client("sin").purchase(account, "heard", BOUGHT)).isInstanceOf(Reply.Yes.class);
    SharedDemo.await("the heir has heard of it", () -> heldAt("iad", account) > 0);
    for (String site : List.of("iad", "fra")) {
      requireNonNull(nodes.get(site)).destroyForcibly().onExit().join();
    }
    assertThat(client("sin").call(Call.purchase(account, "a/b+c?", 100), Duration.ofSeconds(1)))
        .extracting("code")
        .isEqualTo(Code.UNAVAILABLE);
    requireNonNull(nodes.get("sin")).destroyForcibly().onExit().join();
    start("iad", "fra");
    SharedDemo.await(
        "sin is fenced",
        () -> order("admin", "fence", "sin", "--for-ever").out().contains("./escrow reopen"));

    Path payments =
        Files.write(
            dir.resolve("payments.txt"),
            List.of(account + " heard " + BOUGHT, account + " a/b+c? 100"));
    assertThat(order("admin", "reopen", "--payments=" + payments, "--dry-run").out())
        .containsPattern("a/b\\+c\\? +100 +0 +unknown")
        .doesNotContain("heard");
    JsonNode report =
        order("admin", "reopen", "--payments=" + payments, "--count=2", "--json").json();
    assertThat(report.at("/unmatched/0/state").asText()).isEqualTo("blocked");

    assertThat(client("fra").purchase(account, "a/b+c?", 100))
        .extracting("code")
        .isEqualTo(Code.EXPIRED);
    assertThat(client("fra").purchase(account, "new", 1)).isInstanceOf(Reply.Yes.class);
    assertThat(order("admin", "reopen", "--payments=" + payments).out()).contains("No accounts");
  }

  /** Runs the command, and moves any new site to free ports. */
  private void init(String... options) throws Exception {
    List<Object> words = new ArrayList<>(List.of("init", dir, "--trial"));
    words.addAll(List.of(options));
    if (nodes.isEmpty()) {
      words.add("--parts=" + Division.parts());
    }
    assertThat(Run.escrow(words.toArray()).exit()).isZero();
    ClusterFile file = file();
    var free = FreePorts.take(3 * file.sites().size()).stream().map(Address::loopback).iterator();
    List<ClusterFile.Site> sites = new ArrayList<>();
    for (ClusterFile.Site site : file.sites()) {
      var node = new ClusterFile.Member(site.name() + "-0", free.next(), free.next(), free.next());
      sites.add(
          nodes.containsKey(site.name()) ? site : new ClusterFile.Site(site.name(), List.of(node)));
    }
    Division.of(new ClusterFile(file.secret(), null, file.stewards(), null, file.founders(), sites))
        .write(dir.resolve("cluster.json"));
  }

  private void start(String... sites) throws Exception {
    for (String site : sites) {
      launch(site);
    }
    for (String site : sites) {
      assertThat(heldAt(site, "nobody")).isZero();
    }
  }

  private void launch(String site) throws IOException {
    Process earlier = nodes.get(site);
    if (earlier != null) {
      earlier.destroy();
      earlier.onExit().join();
    }
    ProcessBuilder command =
        Run.escrowCommand(
            "node",
            "--found",
            "--config=cluster.json",
            "--name=" + site + "-0",
            "--data=" + site,
            "--tls=tls",
            "--token-keys=token-keys.json");
    command.environment().put("ESCROW_JAVA_OPTS", "-Xmx256m");
    command.directory(dir.toFile()).redirectErrorStream(true);
    nodes.put(site, command.redirectOutput(dir.resolve(site + ".log").toFile()).start());
  }

  private Run order(String role, String... words) throws Exception {
    List<String> all = new ArrayList<>(List.of(words));
    all.addAll(
        List.of(
            "--config=" + dir.resolve("cluster.json"),
            "--ca=" + dir.resolve("tls/ca.pem"),
            "--token=" + token(role)));
    return Run.escrow(all.toArray());
  }

  private long heldAt(String site, String account) {
    return ((Reply.LocalBalance) client(site).localBalance(account)).held();
  }

  private EscrowClient client(String site) {
    return clients.computeIfAbsent(
        site,
        _ -> {
          try {
            return EscrowClient.builder(site, addressesOf(site))
                .token(token("admin"))
                .tls(dir.resolve("tls/ca.pem"))
                .timeout(SharedDemo.PATIENCE)
                .build();
          } catch (IOException e) {
            throw new AssertionError(e);
          }
        });
  }

  private List<String> addressesOf(String site) {
    return List.of(file().member(file().find(site + "-0")).grpc().toString());
  }

  private String token(String role) throws IOException {
    return Files.readString(dir.resolve("tokens").resolve(role)).strip();
  }

  private ClusterFile file() {
    return ClusterFile.read(dir.resolve("cluster.json"));
  }
}
