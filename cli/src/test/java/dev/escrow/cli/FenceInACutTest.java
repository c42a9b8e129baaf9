package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Scripted sites on both sides of a cut. The command cannot reach sin. See
 * journal/bug-fence-asks-a-minority.md.
 */
class FenceInACutTest {
  private static final List<String> SITES = List.of("iad", "fra", "gru", "syd", "sin");
  private static final List<String> MAJORITY = List.of("fra", "gru", "syd");

  private final Path dir;
  private final List<HttpServer> nodes = new ArrayList<>();
  private final List<String> fencers = new CopyOnWriteArrayList<>();

  FenceInACutTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.stop(0));
  }

  @Test
  void theOrderGoesToTheMajorityThoughTheFirstSiteIsOutsideIt() throws IOException {
    assertThat(fenceSinWithMinority(List.of("iad"))).isEqualTo(Exit.UNDECIDED);

    assertThat(fencers).containsExactly("fra");
  }

  @Test
  void noFenceIsOrderedWhileTheMinorityStillReachesTheSite() throws IOException {
    assertThat(fenceSinWithMinority(List.of("iad", "sin"))).isEqualTo(Exit.BAD_INPUT);

    assertThat(fencers).isEmpty();
  }

  @Test
  void noFenceIsOrderedWhileAMinorityThatIsListedLastStillReachesTheSite() throws IOException {
    List<String> order = List.of("fra", "gru", "syd", "iad");

    assertThat(fenceSinWithMinority(List.of("iad", "sin"), order)).isEqualTo(Exit.BAD_INPUT);

    assertThat(fencers).isEmpty();
  }

  private int fenceSinWithMinority(List<String> minority) throws IOException {
    return fenceSinWithMinority(minority, SITES.subList(0, 4));
  }

  private int fenceSinWithMinority(List<String> minority, List<String> order) throws IOException {
    List<String> addresses = new ArrayList<>(List.of("\"sin\": []"));
    for (String site : order) {
      var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      nodes.add(node);
      List<String> side = minority.contains(site) ? minority : MAJORITY;
      node.createContext("/", exchange -> answer(exchange, site, side));
      node.start();
      addresses.add(
          "\"%s\": [\"http://127.0.0.1:%d\"]".formatted(site, node.getAddress().getPort()));
    }
    Files.writeString(
        dir.resolve("demo.json"),
        "{\"token\": \"t\", \"grpc\": {}, \"control\": \"/\", \"sites\": {%s}}"
            .formatted(String.join(", ", addresses)));
    return Main.lineOf(Main.COMMANDS)
        .execute("fence", "sin", "--for-ever", "--wait=0", "--dir", dir.toString());
  }

  /** The census cannot end during the cut. */
  private void answer(HttpExchange exchange, String site, List<String> side) throws IOException {
    boolean ordered = exchange.getRequestMethod().equals("PUT");
    boolean refused = ordered && !side.equals(MAJORITY);
    if (ordered && !refused) {
      fencers.add(site);
    }
    String reach =
        SITES.stream()
            .map(other -> "\"%s\": \"%s\"".formatted(other, side.contains(other) ? "up" : "cut"))
            .collect(joining(", "));
    String body = "{\"ready\": true, \"counting\": true, \"reach\": {%s}}".formatted(reach);
    try (exchange) {
      exchange.sendResponseHeaders(refused ? 400 : 200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
