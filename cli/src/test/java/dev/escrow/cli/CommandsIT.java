package dev.escrow.cli;

import static dev.escrow.cli.Http.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The commands for people and scripts, through the launcher. */
@ExtendWith(SharedDemo.Provider.class)
class CommandsIT {
  private final SharedDemo demo;

  CommandsIT(SharedDemo demo) {
    this.demo = demo;
  }

  @Test
  void buyRedeemBalanceAndAudit(@TempDir Path folder) throws Exception {
    String account = demo.newAccount();
    assertThat(succeed("buy " + account + " 100").out()).contains("bought 100", "req_iad_");

    String redeem = "redeem " + account + " 30 --site sin --id job-1";
    assertThat(succeed(redeem).out()).contains("redeemed 30 for " + account + " at sin");
    assertThat(succeed(redeem + " --json").json())
        .isEqualTo(
            json(
                "{'units': 30, 'site': 'sin', 'replayed': true, 'account': '%s', 'id': 'job-1'}"
                    .formatted(account)));

    Run refused = run("redeem " + account + " 71 --json");
    assertThat(refused.exit()).isEqualTo(Exit.NO);
    assertThat(refused.json().path("code").asText()).isEqualTo("insufficient");

    assertThat(succeed("balance " + account).out()).contains("70 remaining");
    Path file = Files.write(folder.resolve("accounts"), List.of(demo.accountWith(5), ""));
    assertThat(succeed("audit " + account + " --file " + file).out())
        .contains("70 held + 30 redeemed = 100 purchased", "2 of 2 sound");
  }

  @Test
  void explicitAddressesNeedNoDemoAndWorkFromAnyFolder(@TempDir Path elsewhere) throws Exception {
    String at = "--at=fra=" + String.join(",", demo.grpc("fra"));
    var command = Run.escrowCommand("balance", demo.newAccount(), "--local", "--json", at);
    command.directory(elsewhere.toFile()).environment().put("ESCROW_TOKEN", demo.token());
    assertThat(Run.of(command).json().path("site").asText()).isEqualTo("fra");
  }

  @Test
  void statusAndAuditShowFaults() throws Exception {
    String account = demo.accountWith(100);
    assertThat(succeed("status --json").json().path("nodes").findValuesAsText("state"))
        .hasSize(9)
        .containsOnly("leader", "follower");

    demo.cutOff("sin");
    assertThat(succeed("fault kill fra 1").out()).contains("killed fra-1");
    Run status = run("status");
    assertThat(status.exit()).isEqualTo(Exit.NO);
    assertThat(status.out()).contains("down", "sin is cut");
    Run audit = run("audit " + account + " --timeout 1 --json");
    assertThat(audit.exit()).isEqualTo(Exit.UNDECIDED);
    assertThat(audit.json().findValuesAsText("verdict")).containsExactly("unchecked");
  }

  @Test
  void anUndecidedCallSaysWhichIdToRetry() throws Exception {
    Run run = run("redeem acme 1 --at iad=127.0.0.1:1 --token none --timeout 0.2");
    assertThat(run.exit()).isEqualTo(Exit.UNDECIDED);
    assertThat(run.err()).contains("unavailable", "--id req_iad_");
  }

  @Test
  void badInputIsExplainedAndChangesNothing() throws Exception {
    String account = demo.accountWith(10);
    assertRejected("redeem " + account + " 1 --site mars", "unknown site 'mars'");
    assertRejected("buy " + account + " 0", "whole number");
    assertRejected("buy " + account + " 1.5", "UNITS");
    String wrongSite = " --token " + demo.token() + " --at iad=" + demo.grpc("fra").getFirst();
    assertRejected("buy " + account + " 1" + wrongSite, "at fra, not iad");
    assertThat(demo.balance(account).remaining()).isEqualTo(10);
  }

  @Test
  void anIdThatBeginsLikeTheOptionForHelpIsAnId() throws Exception {
    String account = demo.accountWith(10);
    assertThat(run("lookup -- " + account + " -hQx7").exit()).isEqualTo(Exit.NO);
    assertThat(succeed("redeem " + account + " 1 --id -hY8m").out()).contains("redeemed 1");
    assertThat(run("cancel " + account + " -hY8m").exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run("cancel -- " + account + " -hY8m").exit()).isEqualTo(Exit.NO);
  }

  @Test
  void aHoldWhoseIdHasClosedIsRefused() throws Exception {
    String account = demo.accountWith(10);
    assertThat(succeed("hold " + account + " 5 --id job").out()).contains("holding 5");
    assertThat(succeed("release " + account + " job").out()).contains("released 5");

    assertThat(run("hold " + account + " 5 --id job").exit()).isEqualTo(Exit.NO);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aCommandWhoseOutputIsLostFails() throws Exception {
    String at = "--at=iad=" + String.join(",", demo.grpc("iad"));
    var command = new ProcessBuilder("bash", "-c", "\"$@\" >/dev/full", "bash");
    command.command().addAll(Run.escrowCommand("buy", demo.newAccount(), 1, at).command());
    command.environment().put("ESCROW_TOKEN", demo.token());

    Run run = Run.of(command);

    assertThat(run.exit()).isOne();
    assertThat(run.err()).contains("could not be written");
  }

  @Test
  void theDemosJvmStartsWithASmallHeap() throws Exception {
    var command = Run.escrowCommand("demo", "--help");
    command.environment().put("ESCROW_JAVA_OPTS", "-Xmx500m");

    assertThat(Run.of(command).out()).contains("Usage: escrow demo");
  }

  private void assertRejected(String line, String mention) throws Exception {
    Run run = run(line);
    assertThat(run.exit()).isEqualTo(Exit.BAD_INPUT);
    assertThat(run.err()).contains(mention).doesNotContain("Exception");
  }

  private Run succeed(String line) throws Exception {
    Run run = run(line);
    assertThat(run.exit()).as("%s", run).isEqualTo(Exit.YES);
    return run;
  }

  private Run run(String line) throws Exception {
    var words = new ArrayList<>(List.of(line.split(" ", -1)));
    words.add(1, "--dir=" + demo.folder);
    return Run.escrow(words.toArray());
  }
}
