package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.escrow.server.config.ClusterFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One scripted node lists a loss for an account of each of two first stewards. */
class CreditCommandTest {
  private final Path dir;
  private final HttpServer node;
  private final String ofIad;
  private final String ofFra;
  private final List<String> credited = new CopyOnWriteArrayList<>();
  private volatile String lostBooks = "[]";
  private volatile String census = "";
  private volatile String fences = "";
  private volatile int listedAsCredited;

  CreditCommandTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
    assertThat(run("init DIR --trial --site=iad=127.0.0.1 --site=fra=127.0.0.2")).isZero();
    ofIad = accountOf("iad");
    ofFra = accountOf("fra");
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/", this::answer);
    node.start();
    Files.writeString(
        dir.resolve("demo.json"),
        """
        {"token": "t", "sites": {"iad": ["http://127.0.0.1:%d"]}, "grpc": {}, "control": "/"}
        """
            .formatted(node.getAddress().getPort()));
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  @Test
  void allCreditsEveryLoss() {
    assertThat(run("credit --all --machines-stopped --dir DIR")).isZero();

    assertThat(credited).containsExactlyInAnyOrder(ofIad, ofFra);
  }

  /** A site that is paused and cut off can be fenced, and then wake and spend the same units. */
  @Test
  void nothingIsCreditedWithoutTheOperatorsWordThatTheMachinesAreStopped() {
    assertThat(run("credit --all --dir DIR")).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("credit --dir DIR " + ofFra)).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("credit --dir DIR")).isZero();

    assertThat(credited).isEmpty();
  }

  @Test
  void aClusterWithAnArchiverNeedsItsArchiveOrTheOperatorsWord() {
    fences = ", \"archivers\": {\"5c1e0b7a9d2f4e6a\": 0}";

    assertThat(run("credit --dir DIR")).isZero();
    assertThat(run("credit --all --machines-stopped --dir DIR")).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("credit --all --machines-stopped --dir DIR --from-archive DIR"))
        .isEqualTo(Exit.BAD_INPUT);
    assertThat(credited).isEmpty();

    assertThat(run("credit --all --machines-stopped --dir DIR --without-archive")).isZero();
    assertThat(credited).containsExactlyInAnyOrder(ofIad, ofFra);
  }

  /** Its write-off includes any spending that no survivor heard of. */
  @Test
  void allLeavesOutAnAccountWhoseBookWasLost() {
    lostBooks = "[\"fra\"]";

    assertThat(run("credit --all --machines-stopped --dir DIR")).isZero();

    assertThat(credited).containsExactly(ofIad);
  }

  @Test
  void aFileThatTheNodesDoNotBearOutChoosesNoAccounts() {
    lostBooks = "[\"fra\"]";
    fences = ", \"identity\": \"another\"";

    assertThat(run("credit --all --machines-stopped --dir DIR")).isEqualTo(Exit.BAD_INPUT);

    assertThat(credited).isEmpty();
  }

  @Test
  void anAccountWhoseBookWasLostIsCreditedByName() {
    lostBooks = "[\"fra\"]";

    assertThat(run("credit --machines-stopped --dir DIR " + ofFra)).isZero();

    assertThat(credited).containsExactly(ofFra);
  }

  /** Any text has a steward, so a line that is no account would be listed or left out at random. */
  @Test
  void aListOfCandidatesIsRefusedIfALineIsNoAccount() throws IOException {
    Files.write(dir.resolve("padded"), List.of(" " + ofIad, "", ofFra + "\t"));
    Files.write(dir.resolve("quoted"), List.of(ofIad, '"' + ofFra + '"'));

    assertThat(run("credit --dir DIR --unknown-among DIR/padded")).isZero();
    assertThat(run("credit --dir DIR --unknown-among DIR/quoted")).isEqualTo(Exit.BAD_INPUT);
  }

  @Test
  void aNameTogetherWithAllIsRefused() {
    assertThat(run("credit --all --machines-stopped --dir DIR " + ofFra)).isEqualTo(Exit.BAD_INPUT);

    assertThat(credited).isEmpty();
  }

  /** The steward lists a credit at once, but acknowledges it only when another site has it too. */
  @Test
  void aCreditThatIsListedAlreadyIsStillConfirmed() {
    listedAsCredited = 7;

    assertThat(run("credit --machines-stopped --dir DIR " + ofFra)).isZero();

    assertThat(credited).containsExactly(ofFra);
  }

  /** See journal/bug-stale-losses.md. */
  @ParameterizedTest
  @ValueSource(strings = {"\"counting\": true", "\"fenced\": [\"sin\"]"})
  void aPageThatDisagreesWithTheStatusAboutAFenceIsNotBelieved(String field) {
    census = ", " + field;

    assertThat(run("credit --all --machines-stopped --dir DIR")).isEqualTo(Exit.UNDECIDED);

    assertThat(credited).isEmpty();
  }

  @Test
  void aPageFromANodeThatHasNoNameForTheFencedSiteIsBelieved() {
    fences = ", \"fenced\": [\"dub\"]";
    census = ", \"fenced\": [\"site-2\"]";

    assertThat(run("credit --all --machines-stopped --dir DIR")).isZero();
  }

  private String accountOf(String steward) {
    var file = new OwnFile(ClusterFile.read(dir.resolve("cluster.json")), List.of());
    return IntStream.range(0, 100)
        .mapToObj(number -> "account-" + number)
        .filter(file.firstStewardedBy(List.of(steward)))
        .findFirst()
        .orElseThrow();
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String loss = "{\"account\": \"%s\", \"units\": 7, \"credited\": " + listedAsCredited + "}";
    String body =
        switch (path) {
          case "/v1/status" ->
              "{\"ready\": true, \"site\": \"iad\", \"reach\": {\"iad\": \"up\"}%s}"
                  .formatted(fences);
          case "/v1/losses" ->
              "{\"accounts\": [%s, %s], \"lost_books\": %s%s}"
                  .formatted(loss.formatted(ofIad), loss.formatted(ofFra), lostBooks, census);
          default -> {
            credited.add(path.replace("/v1/accounts/", "").replace("/credit", ""));
            yield "{\"units\": 7}";
          }
        };
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private int run(String command) {
    return Main.lineOf(Main.COMMANDS).execute(command.replace("DIR", dir.toString()).split(" "));
  }
}
