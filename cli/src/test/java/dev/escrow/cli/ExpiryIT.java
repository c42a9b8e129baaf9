package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import dev.escrow.archive.Balances;
import dev.escrow.bench.demo.Demo;
import dev.escrow.local.Layout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Expiring purchases and low-balance alerts, with a real cluster, archiver and webhook. */
class ExpiryIT {
  private record Delivery(Headers headers, String body) {}

  private final Path folder =
      Files.createTempDirectory(Path.of("target").toAbsolutePath(), "expiry-");
  private final Path archive = folder.resolve("archive");
  private final List<Delivery> deliveries = new CopyOnWriteArrayList<>();
  private final HttpServer webhook =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Demo demo = new Demo(folder, Layout.of(List.of("iad", "fra"), 1));
  private final String listen = "127.0.0.1:" + FreePorts.take(1).getFirst();
  private final Http fra =
      new Http(demo.cluster().nodes("fra").getFirst().endpoint().http(), demo.file().token());
  private final Process archiver =
      Run.escrowCommand(
              "archive",
              "--to",
              archive,
              "--listen",
              listen,
              "--dir",
              folder,
              "--expire",
              "--webhook",
              "http://127.0.0.1:" + webhook.getAddress().getPort())
          .start();

  /** The webhook fails its first delivery. */
  ExpiryIT() throws Exception {
    webhook.createContext(
        "/",
        exchange -> {
          try (exchange) {
            deliveries.add(
                new Delivery(
                    exchange.getRequestHeaders(),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
            exchange.sendResponseHeaders(deliveries.size() == 1 ? 500 : 204, -1);
          }
        });
    webhook.start();
  }

  @AfterEach
  void stop() throws Exception {
    archiver.destroy();
    archiver.waitFor();
    webhook.stop(0);
    demo.close();
  }

  private Http.Response setThreshold(long units) throws IOException {
    return fra.sendOnce(
        fra.request(
            "PUT",
            "/v1/accounts/acme/threshold",
            "Prefer: wait=20\r\n",
            "{\"units\": " + units + "}"));
  }

  @Test
  void whatIsLeftOfAPurchaseExpiresOnceAndTheLowBalanceIsPostedWithASignature() throws Exception {
    String purchases = "/v1/accounts/acme/purchases";
    for (String time :
        List.of("\"soon\"", "5", "\"null\"", "\"2027-01-01\"", "\"1969-01-01T00:00:00Z\"")) {
      assertThat(
              fra.post(purchases, "bad", "{\"units\": 1, \"expires_at\": " + time + "}").outcome())
          .as(time)
          .isEqualTo("400 invalid");
    }
    assertThat(setThreshold(-1).outcome()).isEqualTo("400 invalid");
    assertThat(setThreshold(0).json()).isEqualTo(Http.json("{'units': 0}"));
    fra.buy("acme", "lasting", 10);
    fra.post(
        purchases, "distant", "{\"units\": 100, \"expires_at\": \"2999-01-01T01:00:00+01:00\"}");
    fra.redeem("acme", "job", 30);
    assertThat(
            Run.escrow("buy", "acme", 500, "--expires-at", Instant.now(), "--dir", folder).exit())
        .isZero();
    assertThat(setThreshold(81).json()).isEqualTo(Http.json("{'units': 81}"));

    SharedDemo.await("the alert is posted again", () -> deliveries.size() >= 2);

    assertThat(fra.get("/v1/accounts/acme").json().path("withdrawn").asLong()).isEqualTo(500);
    Delivery delivery = deliveries.get(1);
    var alerts =
        new Http(URI.create("http://" + listen), demo.file().token())
            .get("/v1/alerts")
            .json()
            .path("alerts");
    assertThat(alerts).containsExactly(Http.json(delivery.body));
    assertThat(alerts.path(0).path("remaining").asLong()).isEqualTo(80);
    assertThat(delivery.headers.getFirst("webhook-signature")).isEqualTo(signatureOf(delivery));
    Run.escrow("export", folder.resolve("backup"), "--from-archive", archive);
    assertThat(Files.readAllLines(folder.resolve("backup")))
        .containsExactly(
            "{\"account\":\"acme\",\"units\":10}",
            "{\"account\":\"acme\",\"units\":70,\"expires_at\":\"2999-01-01T00:00:00.000Z\"}");
    Run.escrow("import", folder.resolve("backup"), "--batch", "again", "--dir", folder);
    SharedDemo.await(
        "the imported expiry is archived",
        () -> {
          List<Balances.Line> lines = new ArrayList<>();
          Balances.export(archive, lines::add);
          return lines.stream().filter(line -> line.expiresAt() != null).count() == 2;
        });
  }

  private void awaitRemaining(long units) throws Exception {
    SharedDemo.await(
        units + " units remain",
        () -> fra.get("/v1/accounts/acme").json().path("remaining").asLong(-1) == units);
  }

  @Test
  void whatACaptureFreesOfAFrozenAccountsExpiredUnitsIsWithdrawn() throws Exception {
    fra.buy("acme", "lasting", 100);
    assertThat(Run.escrow("hold", "acme", 70, "--id=job", "--dir", folder).exit()).isZero();
    assertThat(Run.escrow("freeze", "acme", "--dir", folder).exit()).isZero();
    assertThat(
            Run.escrow("buy", "acme", 100, "--expires-at", Instant.now(), "--dir", folder).exit())
        .isZero();
    awaitRemaining(170);

    assertThat(Run.escrow("capture", "acme", "job", 20, "--dir", folder).exit()).isZero();

    awaitRemaining(100);
    assertThat(fra.get("/v1/accounts/acme").json().path("withdrawn").asLong()).isEqualTo(80);
  }

  @Test
  void aHoldFromAfterTheExpiryIsPaidFromTheLastingUnits() throws Exception {
    fra.buy("acme", "lasting", 100);
    assertThat(Run.escrow("hold", "acme", 70, "--id=early", "--dir", folder).exit()).isZero();
    assertThat(
            Run.escrow("buy", "acme", 100, "--expires-at", Instant.now(), "--dir", folder).exit())
        .isZero();
    awaitRemaining(170);

    assertThat(Run.escrow("hold", "acme", 30, "--id=late", "--dir", folder).exit()).isZero();
    assertThat(Run.escrow("capture", "acme", "late", 30, "--dir", folder).exit()).isZero();
    assertThat(Run.escrow("release", "acme", "early", "--dir", folder).exit()).isZero();

    awaitRemaining(70);
  }

  @Test
  void theArchiveKeepsEachFeedsStamp() throws Exception {
    fra.buy("acme", "order", 1);
    Path backup = folder.resolve("backup");
    SharedDemo.await(
        "both sites are read",
        () -> Run.escrow("export", backup, "--from-archive", archive).exit() == 0);

    try (var database =
            DriverManager.getConnection("jdbc:sqlite:" + archive.resolve("archive.db"));
        var query = database.createStatement()) {
      SharedDemo.await(
          "both have a stamp",
          () -> {
            try (var rows = query.executeQuery("SELECT count(*) FROM stamps")) {
              return rows.getLong(1) == 2;
            }
          });
    }
  }

  @Test
  void aFreezeFromBeforeAnyPurchaseIsExported() throws Exception {
    assertThat(Run.escrow("freeze", "new", "--dir", folder).exit()).isZero();

    Path backup = folder.resolve("backup");
    SharedDemo.await(
        "the export has the freeze",
        () ->
            Run.escrow("export", backup, "--from-archive", archive).exit() == 0
                && Files.readAllLines(backup)
                    .equals(List.of("{\"account\":\"new\",\"frozen\":true}")));
  }

  @Test
  void anImportOfANewerExportNamesAnAccountThatHasBeenEmptied() throws Exception {
    Path backup =
        Files.writeString(folder.resolve("backup"), "{\"account\":\"acme\",\"units\":900}");
    assertThat(Run.escrow("import", backup, "--batch=b", "--dir", folder).exit()).isZero();
    assertThat(fra.redeem("acme", "job", 900).outcome()).isEqualTo("200");

    for (String source : List.of("--dir=" + folder, "--from-archive=" + archive)) {
      SharedDemo.await(
          "the export has the emptied account",
          () ->
              Run.escrow("export", backup, source).exit() == 0
                  && Files.readAllLines(backup)
                      .equals(List.of("{\"account\":\"acme\",\"units\":0}")));
    }
    Run newer = Run.escrow("import", backup, "--batch=b", "--dir", folder);

    assertThat(newer.exit()).isEqualTo(Exit.NO);
    assertThat(newer.err()).contains("acme", "900");
  }

  private String signatureOf(Delivery delivery) throws Exception {
    String secret =
        Files.readString(archive.resolve("webhook-secret")).strip().substring("whsec_".length());
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(Base64.getDecoder().decode(secret), "HmacSHA256"));
    String signed =
        String.join(
            ".",
            delivery.headers.getFirst("webhook-id"),
            delivery.headers.getFirst("webhook-timestamp"),
            delivery.body);
    return "v1," + Base64.getEncoder().encodeToString(mac.doFinal(signed.getBytes(UTF_8)));
  }
}
