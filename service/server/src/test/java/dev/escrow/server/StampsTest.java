package dev.escrow.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.node.request.SiteMoment;
import dev.escrow.server.ingress.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bug-undated-library-calls.md. */
class StampsTest {
  @AutoClose private final TestServer server;
  @AutoClose private final RawHttp http;

  StampsTest(@TempDir Path folder) throws IOException {
    server = TestServer.plain(folder);
    http = server.http();
  }

  @Test
  void aCallIsNoNewerThanItsStampThoughItComesMuchLater() {
    String stamp = newStamp();
    long stampedNanos = System.nanoTime();
    Clusters.await("a later date", () -> freeze("none").earliestNanos() - stampedNanos > 0);

    ScriptedNode.Seen call = freeze(stamp + "; within=600000");

    assertThat(call.earliestNanos() - stampedNanos).isNegative();
    assertThat(server.node.stamped).isEmpty();
  }

  @Test
  void aCallHasNoTimeLeftOnceThatOfItsStampIsUp() {
    assertThat(freeze(newStamp() + "; within=0").timeLeftNanos()).isNotPositive();
  }

  @Test
  void anotherNodesStampDatesACallByItsMomentIfItIsOfThisSite() {
    String site = newStamp().split("\\.", 6)[5];
    var moment = new SiteMoment(5, 2, -9);
    freeze(new Stamp(site, List.of(moment), 1, -1).text() + "; within=1000");
    freeze(
        new Stamp("elsewhere", List.of(new SiteMoment(6, 2, -9)), 1, -1).text() + "; within=1000");
    freeze("none");

    assertThat(server.node.stamped).containsExactly(moment);
  }

  /** Behind a proxy, most stamps are another node's. */
  @Test
  void theTimeOfAnotherNodesStampRunsWhileThisOneIsPaused() throws InterruptedException {
    String site = newStamp().split("\\.", 6)[5];
    String stamp = new Stamp(site, List.of(new SiteMoment(5, 2, -9)), 1, -1).text();
    Runnable resume = server.pauseDoors();
    http.send(
        http.start("PUT", "/v1/accounts/acme/freeze")
            + ("Escrow-Stamp: " + stamp + "; within=100\r\n\r\n"));
    Thread.sleep(200);
    resume.run();
    http.read();

    assertThat(server.node.seen.remove().timeLeftNanos()).isNotPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1.2.3.4.5.iad", "1.2.iad; within=5", "1.2.3.4.5.iad; within=-5"})
  void aCallWithAMalformedStampIsNotRunUndated(String stamp) {
    assertThat(askToFreeze(stamp).outcome()).isEqualTo("400 invalid");
    assertThat(server.node.seen).isEmpty();
  }

  private String newStamp() {
    return http.ask(http.start("GET", "/livez") + "Escrow-Stamp: none\r\n\r\n")
        .headers()
        .getOrDefault("escrow-stamp", "");
  }

  private ScriptedNode.Seen freeze(String stamp) {
    assertThat(askToFreeze(stamp).headers()).containsKey("escrow-stamp");
    return server.node.seen.remove();
  }

  private RawHttp.Response askToFreeze(String stamp) {
    return http.ask(
        http.start("PUT", "/v1/accounts/acme/freeze") + "Escrow-Stamp: " + stamp + "\r\n\r\n");
  }
}
