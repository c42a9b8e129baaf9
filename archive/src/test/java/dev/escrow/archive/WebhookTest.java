package dev.escrow.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.HttpServer;
import dev.escrow.server.config.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookTest {
  /** A resolver takes the second host, but {@link URI} does not, as with one that has a '_'. */
  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "127.1"})
  void theUserAndPasswordInItsUrlAreSent(String name, @TempDir Path folder) throws Exception {
    List<String> seen = new CopyOnWriteArrayList<>();
    InetAddress host = InetAddress.ofLiteral("127.0.0.1");
    HttpServer receiver = HttpServer.create(new InetSocketAddress(host, 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          seen.add(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(204, -1);
        });
    receiver.start();
    try (var archive = new Archive(folder)) {
      archive.change(
          tables -> tables.database().update("INSERT INTO alerts VALUES (1, 1, 'acme', 9, 0, 1)"));
      var address = new Address(name, receiver.getAddress().getPort());

      new Webhook(URI.create("http://me:p%40ss@" + address), folder.resolve("secret"), archive)
          .step();
    } finally {
      receiver.stop(0);
    }

    assertThat(seen).containsExactly("Basic bWU6cEBzcw==");
  }

  @Test
  void aContainersNameIsAHostUnlessTlsMustNameIt() {
    assertThat(new WebAddress(URI.create("http://me@billing_web_1/alerts")).address())
        .isEqualTo(new Address("billing_web_1", 80));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new WebAddress(URI.create("https://billing_web_1/alerts")))
        .withMessageContaining("TLS cannot name the host 'billing_web_1'");
  }
}
