package dev.escrow.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose log, temporary folder, open files or processors are restricted, as in containers. */
@EnabledOnOs(OS.LINUX)
class RestrictedMachineIT {
  private static final String[] NODES = {"iad-0", "iad-1", "iad-2"};

  private static final String TINY_HEAP = "-Xmx8m -Xms8m";

  /** Fills standard error, which is a pipe that nobody reads. */
  private static final String FILL_THE_PIPE =
      "dd if=/dev/zero of=/proc/$$/fd/2 bs=4096 oflag=nonblock 2>/dev/null";

  private final Path dir;

  RestrictedMachineIT(@TempDir Path dir) {
    this.dir = dir;
  }

  @Test
  void whileEveryLogIsBlockedASiteStartsHandsOverAndServes() throws Exception {
    try (var cluster = new Installation(dir, NODES)) {
      for (String node : NODES) {
        cluster.start(
            node, after(FILL_THE_PIPE, cluster.command(node, "")).redirectOutput(Redirect.PIPE));
      }
      cluster.awaitReady(NODES);
      cluster.buy("iad-0", "acme", 100);
      int leader = cluster.status("iad-0").path("leader").asInt();
      Process stopped = cluster.process(NODES[leader]);
      assertThat(stopped.getInputStream().available()).isGreaterThanOrEqualTo(4_096);

      stopped.toHandle().destroy(); // Process.destroy would close the pipe too.

      assertThat(stopped.waitFor(60, SECONDS)).isTrue();
      assertThat(stopped.exitValue()).isZero();
      assertThat(stopped.getInputStream().readAllBytes())
          .as("all that got through")
          .containsOnly(0);
      assertThat(cluster.redeem(cluster.port(NODES[(leader + 1) % 3]), "acme", "job").status())
          .isEqualTo(200);
    }
  }

  @Test
  void aNodeThatCannotStartExitsThoughItsLogIsBlocked() throws Exception {
    try (var cluster = new Installation(dir, "iad-0")) {
      Files.delete(dir.resolve("tls/iad-0.key"));
      Process node =
          cluster.start(
              "iad-0",
              after(FILL_THE_PIPE, cluster.command("iad-0", "")).redirectOutput(Redirect.PIPE));

      assertThat(node.waitFor(60, SECONDS)).isTrue();
      assertThat(node.exitValue()).isNotZero();
    }
  }

  @Test
  void aNodeThatRunsOutOfMemoryExitsThoughItsLogIsBlocked() throws Exception {
    try (var cluster = new Installation(dir, "iad-0")) {
      Process node =
          cluster.start(
              "iad-0",
              after(FILL_THE_PIPE, cluster.command("iad-0", TINY_HEAP))
                  .redirectOutput(Redirect.PIPE));

      assertThat(node.waitFor(60, SECONDS)).isTrue();
      assertThat(node.exitValue()).as("the JVM's code for that").isEqualTo(3);
    }
  }

  @Test
  void itSaysWhyIfItsLogIsRead() throws Exception {
    try (var cluster = new Installation(dir, "iad-0")) {
      cluster.start("iad-0", cluster.command("iad-0", TINY_HEAP));

      SharedDemo.await("the cause", () -> cluster.log("iad-0").contains("OutOfMemoryError"));
    }
  }

  @Test
  void withoutAUsableTemporaryFolderANodeStillLoadsItsNativeLibraries() throws Exception {
    try (var cluster = new Installation(dir, "iad-0", "iad-1")) {
      String unusable = "-Djava.io.tmpdir=/proc";
      cluster.start("iad-0", cluster.command("iad-0", unusable));
      cluster.start("iad-1", cluster.command("iad-1", unusable + " -Djava.library.path=" + dir));
      cluster.awaitReady("iad-0", "iad-1");

      assertThat(cluster.status("iad-0").path("alarms")).isEmpty();
      assertThat(cluster.status("iad-1").path("alarms").toString())
          .contains("native epoll", "native BoringSSL");
    }
  }

  @Test
  void idleConnectionsLeaveANodeTheDescriptorsForItsFiles() throws Exception {
    List<Socket> idle = new ArrayList<>();
    try (var cluster = new Installation(dir, "iad-0")) {
      Process node = cluster.start("iad-0", after("ulimit -n 1024", cluster.command("iad-0", "")));
      cluster.awaitReady("iad-0");
      cluster.buy("iad-0", "acme", 1_000);
      ClusterFile.Member member = cluster.member("iad-0");

      for (int n = 0; n < 1_100; n++) {
        for (Address port : List.of(member.http(), member.grpc(), member.peer())) {
          idle.add(new Socket(port.host(), port.port()));
        }
        if (n % 25 == 0) {
          assertThat(cluster.redeem(member.http().port(), "acme", "job-" + n).status())
              .isEqualTo(200);
          assertThat(Path.of("/proc/" + node.pid() + "/fd").toFile().list()).hasSizeLessThan(768);
        }
      }
      assertThat(cluster.escrow("redeem", "acme", "1").exit()).as("a new caller").isZero();
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  @Test
  void theLauncherSizesANodeByItsContainersQuota() throws Exception {
    assertThat(flagsOnTwoCores("")).contains("-Xmn128m");
  }

  @Test
  void anOperatorsHeapKeepsTheFixedYoungGenerationUnlessItMayBeSmall() throws Exception {
    assertThat(flagsOnTwoCores("-Xmx3g -Xms1g")).contains("-Xmn128m");
    assertThat(flagsOnTwoCores("-Xmx1784m")).contains("-Xmn128m");
    assertThat(flagsOnTwoCores("-Xmx3g -Xmx256m")).doesNotContain("-Xmn");
    assertThat(flagsOnTwoCores("-Xms64m")).doesNotContain("-Xmn");
  }

  /** What the launcher passes to a JVM whose container has two cores. */
  private String flagsOnTwoCores(String options) throws Exception {
    Path bin = Files.createDirectories(dir.resolve("jdk/bin"));
    Files.writeString(dir.resolve("jdk/release"), "JAVA_VERSION=\"25\"");
    for (String program : List.of("java", "javac")) {
      Files.writeString(
          bin.resolve(program), "#!/bin/sh\necho '    Effective CPU Count: 2' >&2\necho \"$@\"\n");
      assertThat(bin.resolve(program).toFile().setExecutable(true)).isTrue();
    }
    ProcessBuilder command = Run.escrowCommand("node");
    command
        .environment()
        .putAll(Map.of("JAVA_HOME", dir.resolve("jdk").toString(), "ESCROW_JAVA_OPTS", options));
    return Run.of(command).out();
  }

  /** The same command, in a shell that first runs the script. */
  private static ProcessBuilder after(String script, ProcessBuilder command) {
    return command.command(
        Stream.concat(
                Stream.of("bash", "-c", script + "; exec \"$@\"", "bash"),
                command.command().stream())
            .toList());
  }
}
