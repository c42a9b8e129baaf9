package dev.escrow.server;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.machine.ArrivalsTest;
import io.netty.channel.epoll.Epoll;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The JDK's selectors report no hang-up on a socket that is not being read, and fewer sockets. */
class WithoutEpollTest {
  /** A process chooses between the two once, so this takes another. */
  @Test
  void noHangUpIsMissed(@TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dio.netty.transport.noNative=true",
                "-cp",
                System.getProperty("java.class.path"),
                WithoutEpollTest.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(other.waitFor(2, MINUTES)).isTrue();
      assertThat(other.exitValue()).as(Files.readString(output)).isZero();
    } finally {
      other.destroyForcibly();
    }
  }

  @SuppressWarnings("JUnitMethodInvoked") // This process has no JUnit of its own.
  public static void main(String[] args) throws Exception {
    assertThat(Epoll.isAvailable()).isFalse();
    noHttpCallerIsVouchedForAndAHangUpBehindAFullPipelineIsSeen(Path.of(args[0]));
    if (ArrivalsTest.hasFilesEnough()) {
      new ArrivalsTest().aSweepReadsEverySocketThoughThousandsAreReady();
    }
  }

  private static void noHttpCallerIsVouchedForAndAHangUpBehindAFullPipelineIsSeen(Path folder)
      throws Exception {
    try (var server = TestServer.plain(folder)) {
      RawHttp http = server.http();
      assertThat(http.get("/v1/status").body().contains("cannot load its native epoll"))
          .isEqualTo(OS.LINUX.isCurrentOs());
      String redemption = http.posting("/v1/accounts/held/redemptions", "job", "{\"units\": 1}");
      http.send(redemption.repeat(300));
      Clusters.await("the calls", () -> server.node.seen.size() == 256);
      ScriptedNode.Seen call = server.node.seen.element();
      assertThat(server.node.confirmWaiting(call).get(10, SECONDS)).isFalse();
      assertThat(call.caller().isWaiting()).isTrue();
      http.send(redemption.repeat(100));
      http.close();

      Clusters.await("the hang-up", () -> !call.caller().isWaiting());
    }
  }
}
