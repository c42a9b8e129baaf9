package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** What must hold behind each of the proxy files in deploy/, with the real proxy. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class BehindAProxy {
  static final String LOOKUPS = "/v1/accounts/rich/redemptions";
  private static final List<String> NODES = List.of("iad-0", "iad-1", "iad-2");

  Installation cluster;
  int front;

  /** Writes the proxy's files in the cluster's folder, and gives the command that runs it. */
  abstract ProcessBuilder proxy() throws IOException;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = new Installation(dir, "iad-0", "iad-1", "iad-2", "fra-0");
    cluster.init("--shared-name=iad=iad.escrow.internal");
    Files.copy(dir.resolve("tls/iad-0.pem"), dir.resolve("proxy.pem"));
    Files.copy(dir.resolve("tls/iad-0.key"), dir.resolve("proxy.pem.key"));
    front = FreePorts.take(1).getFirst();
    ProcessBuilder command = proxy();
    cluster.startAndAwait("iad-0", "iad-1", "iad-2", "fra-0");
    cluster.buy("iad-0", "rich", 1_000_000_000);
    Process proxy = cluster.start("proxy", cluster.logged("proxy", command));
    SharedDemo.await(
        "the proxy serves",
        () -> {
          assertThat(proxy.isAlive()).as(cluster.log("proxy")).isTrue();
          return cluster.redeem(front, "rich", "first").status() == 200;
        });
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  /** The file as it is shipped, but for its addresses and its folder. */
  String shipped(String name) throws IOException {
    String text = Files.readString(Run.HOME.resolve("deploy").resolve(name));
    for (int n = 0; n < NODES.size(); n++) {
      text = text.replace("10.0.0." + (n + 1) + ":8100", "127.0.0.1:" + cluster.port(NODES.get(n)));
    }
    assertThat(text).doesNotContain("10.0.0.");
    return text.replaceAll("(?<= ):?8443", "127.0.0.1:" + front)
        .replace("/etc/escrow", cluster.dir.toString());
  }

  @Test
  void everyChargedIdIsFoundByItsPathAndByItsHeader() throws Exception {
    for (String id :
        List.of(
            "team/job",
            "s3://bucket/job",
            "q7Zr//0bXw+1A==",
            "/lead/x",
            "a/../b/c",
            ".",
            "job#4",
            "job?5",
            "job%36",
            "a\\b;c")) {
      assertThat(cluster.redeem(front, "rich", id).status()).as(id).isEqualTo(200);
      assertThat(cluster.get(front, LOOKUPS + "/" + Operator.encoded(id)).status())
          .as(id)
          .isEqualTo(200);
      assertThat(lookUpByHeader(front, id).status()).as(id).isEqualTo(200);
    }
    assertThat(lookUpByHeader(front, "lead").outcome()).isEqualTo("404 not_found");
  }

  @Test
  void aRollingRestartFailsNoCall() throws Exception {
    try (var spenders = new Spenders(cluster, "rich", Collections.nCopies(8, front))) {
      for (String node : NODES) {
        cluster.process(node).destroy();
        assertThat(cluster.process(node).waitFor()).isZero();
        cluster.startAndAwait(node);
      }
      spenders.assertAllWereServed();
    }
  }

  @Test
  void inACutAnEmptyAccountsRefusalsTakeNoNodeOut() throws Exception {
    cluster.process("fra-0").destroyForcibly().waitFor();
    try {
      SharedDemo.await(
          "the cut is declared",
          () -> cluster.redeem(front, "empty", "probe").body().contains("cut_off"));
      for (int n = 0; n < 30; n++) {
        assertThat(cluster.redeem(front, "empty", "job-" + n).outcome()).isEqualTo("503 cut_off");
        assertThat(cluster.redeem(front, "rich", "job-" + n).status()).isEqualTo(200);
      }
    } finally {
      cluster.startAndAwait("fra-0");
      SharedDemo.await("the cut has healed", () -> lookUpByHeader(front, "none").status() == 404);
    }
  }

  /** The pause outlasts the proxy's timeout for connecting. */
  @Test
  void aCallThatIsGivenUpWhileANodeIsPausedIsNotChargedAfterA404() throws Exception {
    int awake = cluster.port("iad-0");
    List<String> ids = IntStream.range(0, 60).mapToObj(n -> "given-up-" + n).toList();
    List<String> uncharged;
    signal("STOP", "iad-2");
    try {
      uncharged =
          ids.stream()
              .gather(Gatherers.mapConcurrent(ids.size(), id -> giveUpAndLookUp(id, awake)))
              .flatMap(Optional::stream)
              .toList();
      Thread.sleep(2_000);
    } finally {
      signal("CONT", "iad-2");
    }
    Thread.sleep(3_000);
    cluster.awaitReady("iad-2");

    assertThat(uncharged).isNotEmpty();
    for (String id : uncharged) {
      assertThat(lookUpPatiently(awake, id)).as(id).isEqualTo(404);
    }
  }

  /** Returns the ID if it was called uncharged. */
  private Optional<String> giveUpAndLookUp(String id, int node) {
    String request =
        "POST %s HTTP/1.1\r\nHost: escrow\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %s\r\nContent-Length: 12\r\n\r\n"
            .formatted(LOOKUPS, cluster.token.strip(), id);
    try {
      var sockets = Tls.trusting(cluster.dir.resolve("tls/ca.pem")).getSocketFactory();
      try (Socket socket = sockets.createSocket(InetAddress.getLoopbackAddress(), front)) {
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        awaitRead(socket);
        Thread.sleep(100); // HAProxy 2.6 misses a hang-up only if the body came apart.
        socket.getOutputStream().write("{\"units\": 1}".getBytes(US_ASCII));
        awaitRead(socket);
        Thread.sleep(200); // The caller's timeout.
      }
      return lookUpPatiently(node, id) == 404 ? Optional.of(id) : Optional.empty();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns once the kernel lists no unread bytes at the proxy's end of the connection. */
  private void awaitRead(Socket socket) throws Exception {
    var unread =
        Pattern.compile(
            ":%04X \\w+:%04X \\w+ \\w+:(?!0{8})".formatted(front, socket.getLocalPort()));
    SharedDemo.await(
        "the proxy has read",
        () -> !unread.matcher(Files.readString(Path.of("/proc/net/tcp"))).find());
  }

  private int lookUpPatiently(int port, String id) throws InterruptedException {
    return cluster
        .send(cluster.request(port, LOOKUPS).headers("Idempotency-Key", id, "Prefer", "wait=10"))
        .status();
  }

  private void signal(String name, String node) throws IOException, InterruptedException {
    String command = "kill -" + name + " " + cluster.process(node).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  Http.Response lookUpByHeader(int port, String id) throws InterruptedException {
    return cluster.send(cluster.request(port, LOOKUPS).header("Idempotency-Key", id));
  }
}
