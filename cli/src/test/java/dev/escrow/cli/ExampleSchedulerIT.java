package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** {@code examples/scheduler.py} lets no work run unpaid. */
@ExtendWith(SharedDemo.Provider.class)
class ExampleSchedulerIT {
  private final SharedDemo demo;
  private final String account;
  private final List<ProcessHandle> started = new ArrayList<>();

  ExampleSchedulerIT(SharedDemo demo) {
    this.demo = demo;
    account = demo.accountWith(900);
  }

  @AfterEach
  void stopAll() {
    started.forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void aJobsWorkerIsStoppedAtItsLimit() throws Exception {
    Process scheduler = schedule(3, "sleep 600 & echo $!; wait");
    ProcessHandle worker = workerOf(scheduler);

    assertThat(scheduler.waitFor()).isZero();

    awaitEnd(worker);
  }

  @Test
  void aJobIsStoppedWithItsScheduler() throws Exception {
    Process scheduler = schedule(600, "echo $$; exec sleep 600");
    ProcessHandle job = workerOf(scheduler);

    scheduler.destroy();
    scheduler.waitFor();

    awaitEnd(job);
    var hold = (Reply.Hold) demo.client("iad").getHold(account, "iad", "job");
    assertThat(hold.state()).isEqualTo(HoldState.CAPTURED);
  }

  @Test
  void aSecondDeliveryLeavesTheHoldOfARunningJobOpen() throws Exception {
    var _ = workerOf(schedule(600, "echo $$; exec sleep 600"));

    assertThat(schedule(600, "false").waitFor()).isOne();

    var hold = (Reply.Hold) demo.client("iad").getHold(account, "iad", "job");
    assertThat(hold.state()).isEqualTo(HoldState.OPEN);
  }

  private Process schedule(int limitSeconds, String script) throws IOException {
    var command =
        new ProcessBuilder(
            Tools.program("python3"),
            "-B",
            "examples/scheduler.py",
            "--demo=" + demo.folder.resolve("demo.json"),
            account,
            "job",
            String.valueOf(limitSeconds),
            "--",
            "sh",
            "-c",
            script);
    command.environment().put("PYTHONPATH", "clients/python");
    Process scheduler =
        command.directory(Run.HOME.toFile()).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    started.add(scheduler.toHandle());
    return scheduler;
  }

  /** The process whose ID the job prints. */
  private ProcessHandle workerOf(Process scheduler) throws IOException {
    long id = Long.parseLong(scheduler.inputReader().readLine());
    started.add(ProcessHandle.of(id).orElseThrow());
    return started.getLast();
  }

  /** An orphan that nobody reaps counts as alive, but no longer has a command. */
  private static void awaitEnd(ProcessHandle process) {
    assertTimeout(
        Duration.ofSeconds(1),
        () -> SharedDemo.await("the job has ended", () -> process.info().command().isEmpty()));
  }
}
