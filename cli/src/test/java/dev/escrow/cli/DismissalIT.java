package dev.escrow.cli;

import static dev.escrow.cli.SharedDemo.await;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Authority;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guide's steps for a lost site and a retired node leave their machines with no power. */
class DismissalIT {
  private static final List<String> SURVIVORS = List.of("iad-0", "iad-2", "fra-0");

  private final Path dir;
  private final Path prod;
  private final Map<String, Process> nodes = new HashMap<>();

  DismissalIT(@TempDir Path dir) {
    this.dir = dir;
    prod = dir.resolve("prod");
  }

  @AfterEach
  void stopAll() {
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void aFencedSiteAndARetiredNodeAreLeftWithNoPower() throws Exception {
    // The commands ask the sites in this order, so they ask sin before they know of its fence.
    run(
        "init",
        prod,
        "--trial",
        "--no-public-key",
        "--site=sin=127.0.0.1",
        "--site=iad=127.0.0.1,127.0.0.1,127.0.0.1",
        "--site=fra=127.0.0.1");
    moveToFreePorts();
    List<String> all = List.of("sin-0", "iad-0", "iad-1", "iad-2", "fra-0");
    for (String node : all) {
      handOut(node, "cluster.json", "token-keys.json", "tls/ca.pem", "tls/nodes.pem");
      handOut(node, "tls/" + node + ".pem", "tls/" + node + ".key");
      launch(node);
    }
    for (String node : all) {
      await(node + " is ready", () -> status(node).path("ready").asBoolean());
    }

    retire("iad-1");
    for (String node : all) {
      handOut(node, "cluster.json");
    }
    await("iad-1 has left", () -> status("iad-0").path("members").size() == 2);
    stop("iad-1");
    stop("sin-0");
    await("sin is cut off", () -> status("iad-0").at("/reach/sin").asText().equals("cut"));
    assertThat(order("fence", "sin", "--for-ever")).contains("--dismiss sin");

    String steps = run("init", prod, "--dismiss=sin", "--dismiss=iad-1");
    for (String node : SURVIVORS) {
      handOut(node, "tls/nodes.pem", "token-keys.json");
      await("the alarm", () -> status(node).path("alarms").toString().contains("dismissed"));
      assertThat(
              ask(node, "PUT", "/v1/sites/fra/fence-as-minority", mintedAt("sin-0")).statusCode())
          .isEqualTo(403);
      assertThat(ask(node, "GET", "/v1/status", mintedAt("sin-0")).statusCode()).isEqualTo(200);
    }
    for (String step : steps.lines().filter(line -> line.contains("token retire")).toList()) {
      run((Object[]) step.strip().substring("./escrow ".length()).split(" "));
    }

    // Their new owner switches them on, with a file by which iad has grown.
    for (String node : List.of("sin-0", "iad-1")) {
      overstateIad(node);
      listInventedNodes(node, all);
      launch(node);
    }
    for (String node : SURVIVORS) {
      handOut(node, "token-keys.json");
      await(
          "the alarm has ended",
          () -> !status(node).path("alarms").toString().contains("dismissed"));
      for (String thief : List.of("sin-0", "iad-1")) {
        assertThat(ask(node, "GET", "/v1/status", mintedAt(thief)).statusCode()).isEqualTo(401);
      }
    }
    for (String thief : List.of("sin-0", "iad-1")) {
      await(
          thief + " listens",
          () -> Files.readString(dir.resolve(thief + ".log")).contains("sustains"));
    }
    long refused = refusalsAt("iad-0");
    await("their connections are refused", () -> refusalsAt("iad-0") >= refused + 4);

    // Had it sent sin the new token, sin would have refused that, and the command would fail.
    order(
        "reopen",
        "--count=1",
        "--all-unknown",
        "--payments=" + Files.writeString(dir.resolve("payments"), "acme order 1"));
    for (String node : SURVIVORS) {
      assertThat(status(node).path("ready").asBoolean()).isTrue();
      await("no alarm is left", () -> status(node).path("alarms").toString().equals("[]"));
    }
  }

  /** A node starts only if its list has a certificate for each node of its file. */
  private void listInventedNodes(String node, List<String> real) throws Exception {
    ClusterFile file = ClusterFile.read(dir.resolve(node).resolve("cluster.json"));
    Path forged = Files.createDirectories(dir.resolve(node + "-forged"));
    Authority.certify(forged, file);
    Path list = dir.resolve(node).resolve("tls/nodes.pem");
    for (var id : file.nodeIds()) {
      String name = file.member(id).name();
      if (!real.contains(name)) {
        Files.writeString(list, Files.readString(forged.resolve(name + ".pem")), APPEND);
      }
    }
  }

  private String mintedAt(String node) {
    var grant = new Access.Granted(Set.of(Role.ADMIN), null, Instant.now().plusSeconds(600));
    return Keyring.read(dir.resolve(node).resolve("token-keys.json")).issue(grant);
  }

  private long refusalsAt(String node) throws Exception {
    String metric = "escrow_peer_refused_connections_total ";
    return ask(node, "GET", "/metrics", "none")
        .body()
        .lines()
        .filter(line -> line.startsWith(metric))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(metric.length())))
        .sum();
  }

  private void moveToFreePorts() throws IOException {
    List<ClusterFile.Site> sites = new ArrayList<>();
    for (ClusterFile.Site site : file().sites()) {
      List<ClusterFile.Member> members = new ArrayList<>();
      for (String name : site.nodeNames()) {
        members.add(member(name));
      }
      sites.add(new ClusterFile.Site(site.name(), members));
    }
    write(sites, prod);
  }

  private void retire(String node) {
    var sites = new ArrayList<>(file().sites());
    sites.set(1, new ClusterFile.Site("iad", sites.get(1).nodes(), List.of(node)));
    write(sites, prod);
  }

  private void overstateIad(String liar) throws IOException {
    var sites = new ArrayList<>(file().sites());
    var members = new ArrayList<>(sites.get(1).nodes());
    members.add(member("iad-3"));
    sites.set(1, new ClusterFile.Site("iad", members));
    write(sites, dir.resolve(liar));
  }

  private static ClusterFile.Member member(String name) throws IOException {
    List<Address> free = FreePorts.take(3).stream().map(Address::loopback).toList();
    return new ClusterFile.Member(name, free.get(0), free.get(1), free.get(2));
  }

  private void write(List<ClusterFile.Site> sites, Path folder) {
    new ClusterFile(file().secret(), null, file().stewards(), null, sites)
        .write(folder.resolve("cluster.json"));
  }

  private void handOut(String node, String... files) throws IOException {
    Path draft = Files.createDirectories(dir.resolve(node).resolve("tls")).resolve("draft");
    for (String name : files) {
      Files.copy(prod.resolve(name), draft);
      Files.move(draft, dir.resolve(node).resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private void launch(String node) throws IOException {
    ProcessBuilder command =
        Run.escrowCommand(
            "node",
            "--found",
            "--config=cluster.json",
            "--name=" + node,
            "--data=data",
            "--tls=tls",
            "--token-keys=token-keys.json");
    command.environment().put("ESCROW_JAVA_OPTS", "-Xmx256m");
    command.directory(dir.resolve(node).toFile()).redirectErrorStream(true);
    nodes.put(node, command.redirectOutput(dir.resolve(node + ".log").toFile()).start());
  }

  private void stop(String node) {
    requireNonNull(nodes.remove(node)).destroyForcibly().onExit().join();
  }

  private JsonNode status(String node) throws Exception {
    try {
      return new ObjectMapper().readTree(ask(node, "GET", "/v1/status", adminToken()).body());
    } catch (IOException notYet) {
      return Http.json("{}");
    }
  }

  private HttpResponse<String> ask(String node, String method, String path, String token)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(
                URI.create("https://" + file().member(file().find(node)).http() + path))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.noBody());
    try (var client =
        HttpClient.newBuilder().sslContext(Tls.trusting(prod.resolve("tls/ca.pem"))).build()) {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
  }

  private String order(String... words) throws Exception {
    List<String> all = new ArrayList<>(List.of(words));
    all.add("--config=" + prod.resolve("cluster.json"));
    all.add("--ca=" + prod.resolve("tls/ca.pem"));
    all.add("--token=" + adminToken());
    return run(all.toArray());
  }

  private static String run(Object... words) throws Exception {
    Run run = Run.escrow(words);
    assertThat(run.exit()).as("%s: %s", words[0], run.err()).isZero();
    return run.out();
  }

  private String adminToken() throws IOException {
    return Files.readString(prod.resolve("tokens/admin"));
  }

  private ClusterFile file() {
    return ClusterFile.read(prod.resolve("cluster.json"));
  }
}
