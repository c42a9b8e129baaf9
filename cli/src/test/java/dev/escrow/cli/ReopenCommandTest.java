package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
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

/** One scripted node has suspended every account, and notes the orders that it gets. */
class ReopenCommandTest {
  private static final String BLOCK = "/v1/accounts/acme/blocked-purchases/";

  private final Path dir;
  private final HttpServer node;
  private final List<String> orders = new CopyOnWriteArrayList<>();
  private volatile String identity = "";
  private volatile String suspended = "iad";

  ReopenCommandTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
    assertThat(run("init DIR --trial --site=iad=127.0.0.1")).isZero();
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
  void anIdIsReadAsInThePurchasesHeader() throws IOException {
    assertThat(
            reopen(
                """
                acme plain 1
                acme "quoted" 1
                acme "\\"literal\\"" 1
                """))
        .isZero();

    assertThat(orders)
        .containsExactlyInAnyOrder(
            BLOCK + "plain", BLOCK + "quoted", BLOCK + "\"literal\"", "/v1/sites/iad/reopen");
  }

  @Test
  void oneThatCouldBeReadTwoWaysStopsTheCommand() throws IOException {
    assertThat(reopen("acme plain 1\nacme \"a\"b\" 1")).isEqualTo(Exit.BAD_INPUT);

    assertThat(orders).isEmpty();
  }

  @Test
  void aFileWithAnotherSecretOrOtherStewardsReopensNothing() throws IOException {
    identity = "\"identity\": \"another\",";

    assertThat(reopen("acme plain 1")).isEqualTo(Exit.BAD_INPUT);

    assertThat(orders).isEmpty();
  }

  /** A node of an earlier release states no identity. */
  @Test
  void norDoesOneInWhichTheLostSiteIsNoSteward() throws IOException {
    suspended = "fra";

    assertThat(reopen("acme plain 1")).isEqualTo(Exit.BAD_INPUT);

    assertThat(orders).isEmpty();
  }

  @Test
  void aPaymentInAPartThatIsOpenDoesNotStopTheCommand() throws IOException {
    assertThat(reopen("acme in-an-open-part 1")).isZero();

    assertThat(orders).endsWith("/v1/sites/iad/reopen");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "acme first 1\n", "acme first 1\nacme second 1"})
  void aFileThatLacksSomeOfThePaymentsChangesNothing(String payments) throws IOException {
    assertThat(reopen(payments, "")).isEqualTo(Exit.BAD_INPUT);
    assertThat(reopen(payments, " --count 3")).isEqualTo(Exit.BAD_INPUT);

    assertThat(orders).isEmpty();
  }

  @Test
  void aStewardThatHadNoPaymentsIsReopened() throws IOException {
    assertThat(reopen("", " --count 0")).isZero();

    assertThat(orders).containsExactly("/v1/sites/iad/reopen");
  }

  @Test
  void aFileOfWhichTheClusterKnowsNothingChangesNothingUnlessItIsVouchedFor() throws IOException {
    String payments = "acme lost-1 1\nacme lost-2 1\n";
    assertThat(reopen(payments)).isEqualTo(Exit.BAD_INPUT);
    assertThat(reopen(payments, " --dry-run")).isZero();
    assertThat(orders).isEmpty();

    assertThat(reopen(payments, " --count 2 --all-unknown")).isZero();

    assertThat(orders).hasSize(3).endsWith("/v1/sites/iad/reopen");
  }

  private int reopen(String payments) throws IOException {
    return reopen(payments, " --count " + payments.lines().count());
  }

  private int reopen(String payments, String options) throws IOException {
    Files.writeString(dir.resolve("payments"), payments);
    return run("reopen --payments DIR/payments --dir DIR" + options);
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    boolean isOrder = exchange.getRequestMethod().equals("PUT");
    if (isOrder) {
      orders.add(path);
    }
    String body =
        "{%s \"ready\": true, \"reach\": {\"iad\": \"up\"}, \"suspended\": [\"%s\"], \"units\": %d}"
            .formatted(identity, suspended, path.contains("lost-") ? 0 : 1);
    try (exchange) {
      exchange.sendResponseHeaders(isOrder && path.endsWith("in-an-open-part") ? 400 : 200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private int run(String command) {
    return Main.lineOf(Main.COMMANDS).execute(command.replace("DIR", dir.toString()).split(" "));
  }
}
