package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archiver runs while fra retires. See journal/bug-archive-amid-a-retirement.md. */
final class ArchiveAmidARetirementIT {
  private static final List<String> SITES = List.of("iad", "fra", "sin");
  private static final long RETENTION_SECONDS = 6;
  private static final Duration PROMISED = Duration.ofSeconds(10);

  private final Path dir;
  private final List<Process> processes = new ArrayList<>();
  private final Address archive;
  @AutoClose private final EscrowClient iad;

  ArchiveAmidARetirementIT(@TempDir Path dir) throws IOException {
    this.dir = dir;
    var free = FreePorts.take(3 * SITES.size() + 1).stream().map(Address::loopback).iterator();
    List<ClusterFile.Site> sites = new ArrayList<>();
    for (String site : SITES) {
      var node = new ClusterFile.Member(site + "-0", free.next(), free.next(), free.next());
      sites.add(new ClusterFile.Site(site, List.of(node)));
    }
    var file = new ClusterFile("for life", RETENTION_SECONDS, List.of("iad"), null, sites);
    file.write(dir.resolve("cluster.json"));
    archive = free.next();
    iad =
        EscrowClient.builder("iad", List.of(file.member(file.find("iad-0")).grpc().toString()))
            .timeout(SharedDemo.PATIENCE)
            .build();
  }

  @BeforeEach
  void startAll() throws Exception {
    for (String site : SITES) {
      start(site, "node", "--found", "--name=" + site + "-0", "--data=" + site);
    }
    assertThat(iad.purchase("acme", "order", 900)).isInstanceOf(Reply.Yes.class);
    start("archive", "archive", "--to=archive", "--token=", "--listen=" + archive, "--expire");
    SharedDemo.await(
        "the archiver serves",
        () -> Files.readString(dir.resolve("archive.log")).contains("Archiving"));
    SharedDemo.await("the statement is complete", () -> statement().path("complete").asBoolean());
  }

  @AfterEach
  void stopAll() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  /** Each round of expiries goes to the next site, so one of these would meet the retiring one. */
  @Test
  void purchasesExpireInTime() throws Exception {
    retire("--drain");

    for (int round = 0; round < 3 * SITES.size(); round++) {
      String account = "account-" + round;
      Instant expiry = Instant.now();
      assertThat(iad.purchase(account, "order", 5, expiry.truncatedTo(ChronoUnit.MILLIS)))
          .isInstanceOf(Reply.Yes.class);
      SharedDemo.await(
          "it has expired",
          () -> iad.balance(account) instanceof Reply.Balance left && left.remaining() == 0);
      assertThat(Instant.now()).isBeforeOrEqualTo(expiry.plus(PROMISED));
    }
  }

  @Test
  void aSiteIsNotRemovedBeforeItsEventsAreArchived() throws Exception {
    signalTheArchiver("STOP");
    assertThat(Run.of(command("buy", "globex", "7", "--site=fra", "--token=")).exit()).isZero();
    retire("--drain");
    SharedDemo.await(
        "the removal waits for the archiver",
        () -> {
          Run run = Run.of(command("retire", "fra", "--remove", "--wait=1", "--token="));
          assertThat(run.exit()).as("%s", run).isEqualTo(Exit.UNDECIDED);
          return run.err().contains("waiting for its feed to be archived");
        });
    signalTheArchiver("CONT");
    retire("--remove");

    assertThatNothingIsMissing();
  }

  /** The pause makes sure that the archiver's poll misses the short stage {@code closed}. */
  @Test
  void statementsStayCompleteThoughTheSiteLeavesBetweenTwoPolls() throws Exception {
    signalTheArchiver("STOP");
    retire("--drain");
    retire("--remove");
    signalTheArchiver("CONT");

    assertThatNothingIsMissing();
  }

  private void assertThatNothingIsMissing() throws Exception {
    SharedDemo.await(
        "the archive knows of the removal", () -> count("sites WHERE state = 'fenced'") == 1);

    assertThat(statement().path("closing").asLong()).isEqualTo(900);
    assertThat(count("gaps")).isZero();
    SharedDemo.await("the statement is complete", () -> statement().path("complete").asBoolean());
  }

  private long count(String source) throws SQLException {
    try (var database =
            DriverManager.getConnection("jdbc:sqlite:" + dir.resolve("archive/archive.db"));
        var query = database.createStatement();
        var rows = query.executeQuery("SELECT count(*) FROM " + source)) {
      return rows.getLong(1);
    }
  }

  private JsonNode statement() throws Exception {
    return new Http(URI.create("http://" + archive), "any")
        .get("/v1/accounts/acme/statement")
        .json();
  }

  private void signalTheArchiver(String signal) throws Exception {
    String kill = "kill -" + signal + " " + processes.getLast().pid();
    assertThat(Run.of(new ProcessBuilder("sh", "-c", kill)).exit()).isZero();
  }

  private void retire(String step) throws Exception {
    Run run = Run.of(command("retire", "fra", step, "--token="));
    assertThat(run.exit()).as("%s", run).isZero();
  }

  private void start(String name, String... words) throws IOException {
    processes.add(
        command(words)
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve(name + ".log").toFile())
            .start());
  }

  private ProcessBuilder command(String... words) {
    ProcessBuilder command =
        Run.escrowCommand(
            Stream.concat(Stream.of(words), Stream.of("--config=cluster.json")).toArray());
    command.environment().put("ESCROW_JAVA_OPTS", Installation.JAVA_OPTIONS);
    return command.directory(dir.toFile());
  }
}
