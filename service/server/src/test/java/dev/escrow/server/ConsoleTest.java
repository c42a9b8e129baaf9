package dev.escrow.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.security.Access;
import dev.escrow.server.security.Role;
import java.io.File;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the console gets from a node. {@code ConsoleIT} tries it in a browser. */
class ConsoleTest {
  @AutoClose private final TestServer server;
  @AutoClose private final RawHttp http;

  ConsoleTest(@TempDir Path folder) throws Exception {
    server = TestServer.plain(folder);
    http = server.http();
  }

  @Test
  void theConsolesFilesArePublicAndNothingElseIs() {
    http.token = "";
    assertThat(new File("src/main/resources/console").list())
        .isNotEmpty()
        .allMatch(name -> http.get("/console/" + name).status() == 200);
    assertThat(http.get("/console/../dev/escrow/server/Server.class").status()).isEqualTo(404);
  }

  @Test
  void watchingTakesTheRightToReadEveryAccount() {
    var oneAccount =
        new Access.Granted(Set.of(Role.ADMIN), Set.of("acme"), Instant.now().plusSeconds(3600));
    for (String path : List.of("/v1/cluster", "/v1/activity")) {
      http.token = server.keyring.issue(oneAccount);
      assertThat(http.get(path).outcome()).isEqualTo("403 forbidden");
      http.token = server.token(Role.READ);
      assertThat(http.get(path).outcome()).isEqualTo("200");
      assertThat(http.get(path).body()).doesNotContain(server.file.secret());
    }
  }

  @Test
  void activityCountsRedemptionsAndTheirWaits() {
    http.post("/v1/accounts/acme/redemptions", "a", "{\"units\": 3}");
    http.post("/v1/accounts/cut_off/redemptions", "b", "{\"units\": 3}");

    var activity = http.get("/v1/activity").json();
    assertThat(activity.at("/redemptions/ok").asInt()).isEqualTo(1);
    assertThat(activity.at("/redemptions/cut_off").asInt()).isEqualTo(1);
    assertThat(activity.path("waits").valueStream().mapToInt(b -> b.path("count").asInt()).sum())
        .isEqualTo(2);
  }

  @Test
  void aPageFromElsewhereMaySendATokenButNoRequestId() {
    String asking = "Origin: http://elsewhere\r\nAccess-Control-Request-Method: POST\r\n\r\n";
    assertThat(http.ask(http.start("OPTIONS", "/v1/accounts/acme/redemptions") + asking).headers())
        .containsEntry("access-control-allow-origin", "*")
        .containsEntry("access-control-allow-headers", "authorization");
  }
}
