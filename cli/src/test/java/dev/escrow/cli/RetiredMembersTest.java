package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file moves sin from a scripted node to another, which may not have joined yet. */
class RetiredMembersTest {
  private static final String SERVING =
      "{\"site\": \"sin\", \"ready\": true, \"leads\": true, \"members\": [%d]}";

  private final Path file;
  private final Scripted witness = new Scripted("{\"ready\": true, \"fenced\": []}");
  private final Scripted retired = new Scripted(SERVING.formatted(0));
  private final Scripted newcomer = new Scripted(SERVING.formatted(1));
  private final StringWriter errors = new StringWriter();

  private static final class Scripted {
    final HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    final List<String> orders = new CopyOnWriteArrayList<>();
    volatile String status;
    volatile int code = 200;

    Scripted(String firstStatus) throws IOException {
      status = firstStatus;
      server.createContext(
          "/",
          exchange -> {
            if (exchange.getRequestMethod().equals("PUT")) {
              orders.add(exchange.getRequestURI().getPath());
            }
            try (exchange) {
              exchange.sendResponseHeaders(code, 0);
              exchange.getResponseBody().write(status.getBytes(UTF_8));
            }
          });
      server.start();
    }

    String listed(String name) {
      return """
          {"name": "%1$s", "peer": "%1$s:1", "grpc": "%1$s:2", "http": "127.0.0.1:%2$d"}"""
          .formatted(name, server.getAddress().getPort());
    }
  }

  RetiredMembersTest(@TempDir Path dir) throws IOException {
    file =
        Files.writeString(
            dir.resolve("cluster.json"),
            """
            {"secret": "s", "sites": [{"name": "iad", "nodes": [%s]},
              {"name": "sin", "nodes": [%s, %s], "retired": ["sin-0"]}]}
            """
                .formatted(
                    witness.listed("iad-0"), retired.listed("sin-0"), newcomer.listed("sin-1")));
  }

  @AfterEach
  void stop() {
    List.of(witness, retired, newcomer).forEach(node -> node.server.stop(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSiteIsNotFencedWhileARetiredMemberAnswers(boolean ready) {
    newcomer.server.stop(0);
    retired.status = retired.status.replace("true", String.valueOf(ready));

    assertThat(run("fence sin --for-ever --wait 0")).isEqualTo(Exit.BAD_INPUT);

    assertThat(errors.toString()).contains("stop its nodes first");
    assertThat(witness.orders).isEmpty();
  }

  @Test
  void aNodeThatHasLeftDoesNotHoldUpTheFence() {
    newcomer.server.stop(0);
    retired.status = "{\"site\": \"sin\", \"members\": [1]}";

    run("fence sin --for-ever --wait 0");

    assertThat(witness.orders).containsExactly("/v1/sites/sin/fence");
  }

  @ParameterizedTest
  @ValueSource(strings = {"confirm-nodes sin", "declare-lost sin-1"})
  void anOrderReachesARetiredMember(String command) {
    newcomer.server.stop(0);

    assertThat(run(command)).isZero();

    assertThat(retired.orders).isNotEmpty();
  }

  @Test
  void aRetiredMachineWithAnOldFileDoesNotFailTheCommand() {
    retired.code = 400;

    assertThat(run("confirm-nodes sin")).isZero();
  }

  private int run(String command) {
    return Main.lineOf(Main.COMMANDS)
        .setErr(new PrintWriter(errors, /* autoFlush= */ true))
        .execute((command + " --config " + file).split(" "));
  }
}
