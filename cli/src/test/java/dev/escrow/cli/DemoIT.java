package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The demo and its faults, through the launcher, as a newcomer would use them. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@SuppressWarnings("NullAway.Init") // JUnit fills in the folder.
final class DemoIT {
  @TempDir Path dir;

  private final List<Process> demos = new ArrayList<>();

  @AfterEach
  void stopDemos() throws InterruptedException {
    for (Process demo : demos) {
      demo.destroy();
      demo.waitFor();
    }
  }

  @Test
  void theDemoServesThroughFaultsDiesWithItsNodesAndResumes() throws Exception {
    Process demo = startDemo();
    run(0, "buy acme 1000 --site iad --timeout 60");
    run(0, "redeem acme 10 --site fra --id first --timeout 60");

    assertThat(run(0, "fault cut fra rest")).contains("cut fra from the rest");
    assertThat(run(3, "redeem acme 990 --site fra --timeout 60")).contains("cut_off");
    run(0, "fault heal");
    assertThat(run(0, "fault kill iad leader")).contains("killed iad-");
    run(0, "buy acme 5 --site iad --timeout 60");
    assertThat(run(0, "fault restart iad leader --disk empty")).contains("wiped");
    assertThat(run(2, "fault pause iad 3")).contains("0 to 2, leader or all");
    assertThat(run(2, "fault cut iad mars")).contains("there is no site 'mars'");
    run(0, "fault pause fra 1");

    List<ProcessHandle> nodes = demo.descendants().toList();
    demo.destroyForcibly();
    for (ProcessHandle node : nodes) {
      node.onExit().get(60, SECONDS);
    }

    demo = startDemo();
    assertThat(run(0, "redeem acme 10 --site fra --id first --timeout 60")).contains("already");
    run(0, "redeem acme 995 --site fra --timeout 60");
    demo.destroy();
    demo.waitFor();
    assertThat(dir.resolve("demo.json")).doesNotExist();
  }

  @Test
  void aFencedSiteIsShownAsSuchAndTheDemoResumesWithoutIt() throws Exception {
    Process demo = startDemo();
    run(0, "buy acme 1000 --site iad --timeout 60");
    run(0, "fault kill fra all");
    SharedDemo.await("fra is fenced", () -> escrow("fence fra --for-ever").waitFor() == 0);
    assertThat(run(3, "status --timeout 2")).contains("take no new own-ID purchase");
    Path payments = Files.createFile(dir.resolve("payments.txt"));
    run(0, "reopen --count 0 --payments " + payments);
    assertThat(run(0, "status --timeout 2")).contains("fenced").doesNotContain("down");
    assertThat(run(0, "audit acme")).contains("1 of 1 sound");
    demo.destroy();
    demo.waitFor();

    startDemo();
    run(0, "credit --all --machines-stopped --without-archive");
    run(0, "redeem acme 1000 --site iad --timeout 60");
  }

  private Process startDemo() throws IOException {
    Process demo = escrow("demo --sites iad,fra");
    demos.add(demo);
    List<String> lines = new ArrayList<>();
    assertThat(demo.inputReader().lines().anyMatch(l -> lines.add(l) && l.startsWith("Ready")))
        .as("%s", lines)
        .isTrue();
    assertThat(Files.readString(dir.resolve("demo.json"))).contains("token", "http://127.0.0.1:");
    return demo;
  }

  private String run(int expectedExit, String words) throws IOException, InterruptedException {
    Process command = escrow(words);
    String output = new String(command.getInputStream().readAllBytes(), UTF_8);
    assertThat(command.waitFor()).as("%s: %s", words, output).isEqualTo(expectedExit);
    return output;
  }

  private Process escrow(String words) throws IOException {
    List<String> command = new ArrayList<>(List.of(System.getenv("ESCROW_HOME") + "/escrow"));
    Stream.of(words.split(" ")).forEach(command::add);
    command.add("--dir=" + dir);
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }
}
