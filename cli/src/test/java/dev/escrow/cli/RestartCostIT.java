package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restart does no optional work. The tag gives its node the start-up cache. */
@Tag("alone")
class RestartCostIT {
  private static final String NODE = "iad-0";
  private static final String OPTIMISING =
      "-Xmx1g -XX:TieredStopAtLevel=4 -XX:+PrintCommandLineFlags";
  private static final String WARMED_UP = "Warmed up for every role";
  private static final String PUT_OFF = "its warm-up waits";

  @Test
  void onlyANewNodeWarmsUpAtOnceAndNoneCompilesEagerly(@TempDir Path dir) throws Exception {
    try (var cluster = new Installation(dir, NODE)) {
      cluster.start(NODE, cluster.command(NODE, OPTIMISING));
      cluster.awaitReady(NODE);
      cluster.buy(NODE, "acme", 100);
      cluster.process(NODE).destroyForcibly().onExit().join();
      String firstLife = cluster.log(NODE);
      assertThat(firstLife).contains("-XX:AOTCache=").doesNotContain(PUT_OFF);

      cluster.start(NODE, cluster.command(NODE, OPTIMISING));
      cluster.awaitReady(NODE);
      SharedDemo.await("it puts its warm-up off", () -> cluster.log(NODE).contains(PUT_OFF));

      assertThat(cluster.redeem(cluster.port(NODE), "acme", "job").status()).isEqualTo(200);
      assertThat(cluster.log(NODE).substring(firstLife.length()))
          .doesNotContain("+AOTCompileEagerly", WARMED_UP);
    }
  }
}
