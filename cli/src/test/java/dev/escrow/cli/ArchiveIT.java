package dev.escrow.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.archive.Archiver;
import dev.escrow.archive.Balances;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.demo.Demo;
import dev.escrow.client.ArchiveClient;
import dev.escrow.client.ArchiveReply;
import dev.escrow.client.EscrowClient;
import dev.escrow.local.Folders;
import dev.escrow.local.Layout;
import dev.escrow.server.config.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The archiver on real processes, from the first purchase to the loss of the whole cluster. */
class ArchiveIT {
  private static final List<String> SITES = List.of("iad", "fra", "sin");
  private static final List<String> ACCOUNTS = List.of("007", "=1+1", "acme", "o'neil@example.com");

  private final Path folder =
      Files.createTempDirectory(Path.of("target").toAbsolutePath(), "archive-");
  private final Path first = folder.resolve("first");
  private final Path archive = first.resolve("archive");
  private final Path backup = folder.resolve("backup.jsonl");
  private final String listen = "127.0.0.1:" + FreePorts.take(1).getFirst();

  ArchiveIT() throws IOException {}

  private static Http node(Demo demo, String site) {
    return new Http(demo.cluster().nodes(site).getFirst().endpoint().http(), demo.file().token());
  }

  private static Map<String, Long> figures(Http from, String path, String member) throws Exception {
    Map<String, Long> byAccount = new TreeMap<>();
    for (String account : ACCOUNTS) {
      byAccount.put(
          account, from.get("/v1/accounts/" + account + path).json().path(member).asLong(-1));
    }
    return byAccount;
  }

  private static Map<String, Long> balances(Demo demo) throws Exception {
    return figures(node(demo, "iad"), "", "remaining");
  }

  private static void awaitStatements(Demo demo) throws Exception {
    var archiver = new Http(requireNonNull(demo.file().archive()), demo.file().token());
    SharedDemo.await(
        "the statements add up",
        () -> figures(archiver, "/statement", "closing").equals(balances(demo)));
  }

  @Test
  void theArchiveGivesStatementsAndInvoicesAndRestoresADestroyedCluster() throws Exception {
    Map<String, Long> before;
    try (var demo = new Demo(first, Layout.of(SITES, 1), LocalCluster.Extra.ARCHIVER)) {
      for (String account : ACCOUNTS) {
        node(demo, "iad").buy(account, "order", 1_000);
        for (String site : SITES) {
          node(demo, site).redeem(account, "job-at-" + site, account.length());
        }
      }
      awaitStatements(demo);
      checkStatementAndInvoices(demo);
      checkThatASiteWhichIsListedLaterIsCopied(demo);
      assertThat(Run.escrow("freeze", "007", "--dir", first).exit()).isZero();
      SharedDemo.await(
          "the freeze is archived",
          () -> Run.escrow("statement", "007", "--dir", first).out().contains("freeze"));
      loseASiteWithUnarchivedEvents(demo);
      before = balances(demo);
      assertThat(Run.escrow("export", folder.resolve("live.jsonl"), "--dir", first).exit())
          .isZero();
    }
    for (String site : SITES) {
      Folders.delete(first.resolve(site + "-0"));
    }

    assertThat(Run.escrow("export", backup, "--from-archive", archive).exit()).isZero();

    assertThat(backup).hasSameTextualContentAs(folder.resolve("live.jsonl"));
    checkAReadOnlyCopy();
    Path second = folder.resolve("second");
    try (var demo = new Demo(second, Layout.of(List.of("iad"), 1))) {
      Path broken =
          Files.writeString(
              folder.resolve("broken.jsonl"),
              Files.readString(backup) + "{\"account\": 7, \"units\": 1}");
      assertThat(Run.escrow("import", broken, "--batch", "other", "--dir", second).err())
          .contains("nothing was bought");
      for (int run = 0; run < 2; run++) {
        assertThat(Run.escrow("import", backup, "--batch", "restore", "--dir", second).exit())
            .isZero();
        assertThat(balances(demo)).isEqualTo(before);
      }
      assertThat(node(demo, "iad").redeem("007", "job", 1).outcome()).endsWith("frozen");
      Run mistake = Run.escrow("archive", "--to", archive, "--listen", listen, "--dir", second);
      assertThat(mistake.err()).contains("give a new cluster a new folder");
      checkAnArchiverOfItsOwn(demo, second);
    }
  }

  private void checkAReadOnlyCopy() throws Exception {
    Path copy = folder.resolve("read-only");
    assertThat(Run.escrow("backup", copy, "--from-archive", archive).exit()).isZero();
    Path lines = folder.resolve("from-the-copy.jsonl");
    String script = Run.HOME.resolve("examples/invoices.py").toString();
    assertThat(copy.toFile().setWritable(false, false)).isTrue();
    try {
      for (ProcessBuilder reader :
          List.of(
              Run.escrowCommand("export", lines, "--from-archive", copy),
              new ProcessBuilder(
                  "python3", script, copy.toString(), "2027-01", "--price=1", "--draft"))) {
        List<String> words = new ArrayList<>(reader.command());
        if (Files.isWritable(copy)) { // Root obeys a folder's mode only without this capability.
          words.addAll(0, List.of("setpriv", "--bounding-set=-dac_override", "--inh-caps=-all"));
        }
        Run run = Run.of(new ProcessBuilder(words));
        assertThat(run.exit()).as(run.err()).isZero();
      }
    } finally {
      assertThat(copy.toFile().setWritable(true)).isTrue();
    }
    assertThat(lines).hasSameTextualContentAs(backup);
  }

  private void checkStatementAndInvoices(Demo demo) throws Exception {
    assertThat(Run.escrow("statement", "acme", "--dir", first).out())
        .contains("job-at-sin", "closing balance 988")
        .doesNotContain("incomplete");
    assertThat(Run.escrow("statement", "auth0|123", "--dir", first).out())
        .contains("closing balance 0");
    assertThat(Run.escrow("summary", "acme", "--dir", first).out()).contains("acme: 988 remaining");
    assertThat(Run.escrow("usage", "acme", "--by-site", "--dir", first).out())
        .contains(" at sin: ");
    assertThat(Run.escrow("balances", "--below", "990", "--dir", first).out())
        .contains("acme 988")
        .doesNotContain("007");
    URI archiver = requireNonNull(demo.file().archive());
    checkThatTheRoleWithdrawGetsAStatement(archiver, first);
    checkTheLibrarysPages(archiver, demo.file().token());
    assertThat(new Http(archiver, "").get("/v1/accounts/acme/statement").status()).isEqualTo(401);
    for (String query :
        List.of(
            "since=yesterday",
            "from=1",
            "limit=1",
            "since=2027-02-01T00:00:00Z&until=2027-01-01T00:00:00Z")) {
      assertThat(
              new Http(archiver, demo.file().token())
                  .get("/v1/accounts/acme/statement?" + query)
                  .outcome())
          .as(query)
          .isEqualTo("400 invalid");
    }
    String month =
        Run.escrow("statement", "acme", "--dir", first, "--json")
            .json()
            .at("/events/1/time")
            .asText()
            .substring(0, 7);
    String script = Run.HOME.resolve("examples/invoices.py").toString();
    Run invoices =
        Run.of(
            new ProcessBuilder(
                "python3", script, archive.toString(), month, "--price", "0.25", "--draft"));
    assertThat(invoices.out().lines())
        .as(invoices.err())
        .contains(
            "'007,1000,9,0,0,9,2.25", "'=1+1,1000,12,0,0,12,3.00", "'acme,1000,12,0,0,12,3.00");
    assertThat(
            Run.of(new ProcessBuilder("python3", script, archive.toString(), month, "--price", "1"))
                .err())
        .contains("not complete");
  }

  private static void checkThatTheRoleWithdrawGetsAStatement(URI archiver, Path home)
      throws Exception {
    for (String role : List.of("withdraw", "redeem")) {
      Run token =
          Run.escrow("token", "issue", home.resolve(LocalCluster.TOKEN_KEYS), "--role", role);
      assertThat(
              new Http(archiver, token.out().strip()).get("/v1/accounts/acme/statement").status())
          .isEqualTo(role.equals("withdraw") ? 200 : 403);
    }
  }

  private void checkThatASiteWhichIsListedLaterIsCopied(Demo demo) throws Exception {
    var listed = new ConcurrentHashMap<>(demo.file().grpc());
    listed.remove("sin");
    var directory =
        new Archiver.Directory() {
          @Override
          public Map<String, List<String>> sites() {
            return listed;
          }

          @Override
          public EscrowClient connect(String site, List<String> addresses) {
            return EscrowClient.builder(site, addresses).token(demo.file().token()).build();
          }
        };
    var settings =
        new Archiver.Settings(
            folder.resolve("growing"),
            Address.parse(listen),
            null,
            (_, _, _) -> null,
            false,
            null,
            false,
            null);
    try (var archiver = new Archiver(directory, settings)) {
      var reader = new Http(archiver.uri(), "");
      SharedDemo.await(
          "it misses sin",
          () -> reader.get("/metrics").body().contains("site_copied{site=\"sin\"} 0"));
      listed.putAll(demo.file().grpc());
      SharedDemo.await(
          "it has copied sin",
          () -> figures(reader, "/statement", "closing").equals(balances(demo)));
    }
  }

  private void loseASiteWithUnarchivedEvents(Demo demo) throws Exception {
    node(demo, "sin").redeem("acme", "last-job", 5);
    demo.cluster().nodes("sin").getFirst().kill();
    try (var iad =
            EscrowClient.builder("iad", requireNonNull(demo.file().grpc().get("iad")))
                .token(demo.file().token())
                .build();
        var busy = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          busy.scheduleWithFixedDelay(
              () -> iad.setThreshold("acme", 0), 0, 20, TimeUnit.MILLISECONDS);
      SharedDemo.await(
          "sin is fenced",
          () -> Run.escrow("fence", "sin", "--for-ever", "--dir", first).exit() == 0);
      SharedDemo.await(
          "even a busy account is reconciled",
          () -> {
            Balances.Basis basis = Balances.export(archive, _ -> {});
            return basis.complete() && basis.sites().stream().anyMatch(Balances.Progress::isFenced);
          });
    }
    awaitStatements(demo);
    SharedDemo.await(
        "every account is reconciled", () -> Balances.export(archive, _ -> {}).complete());
  }

  /** It has no keys, so it asks a node about each reader's token. */
  private void checkAnArchiverOfItsOwn(Demo demo, Path home) throws Exception {
    Path keys = home.resolve(LocalCluster.TOKEN_KEYS);
    String token = Run.escrow("token", "issue", keys, "--role", "archive").out().strip();
    Path tokenFile = Files.writeString(home.resolve("archiver-token"), token);
    Path log = home.resolve("archiver.log");
    Process process =
        Run.escrowCommand(
                "archive",
                "--to",
                home.resolve("own"),
                "--listen",
                listen,
                "--dir",
                home,
                "--token-file",
                tokenFile)
            .redirectError(log.toFile())
            .start();
    try {
      assertThat(process.inputReader().readLine()).contains("Archiving iad");
      URI uri = URI.create("http://" + listen);
      var archiver = new Http(uri, demo.file().token());
      SharedDemo.await(
          "the import is archived",
          () -> figures(archiver, "/statement", "closing").equals(balances(demo)));
      assertThat(new Http(uri, "wrong").get("/v1/accounts/acme/statement").status()).isEqualTo(401);
      checkThatTheRoleWithdrawGetsAStatement(uri, home);
      assertThat(new Http(uri, "").get("/metrics").body())
          .contains(
              "escrow_archive_copying 1",
              "escrow_archive_site_copied{site=\"iad\"} 1",
              "escrow_archive_gaps{site=\"iad\"} 0",
              "escrow_archive_read_through_timestamp_seconds{site=\"iad\"}");

      assertThat(Run.escrow("token", "revoke", keys, token).exit()).isZero();
      SharedDemo.await("its token is refused", () -> Files.readString(log).contains("revoked"));
      node(demo, "iad").buy("acme", "while-it-was-refused", 7);
      Files.writeString(tokenFile, demo.file().token());
      SharedDemo.await(
          "it goes on with the new token",
          () -> figures(archiver, "/statement", "closing").equals(balances(demo)));
    } finally {
      process.destroy();
      process.waitFor();
    }
  }

  private static void checkTheLibrarysPages(URI archiver, String token) throws Exception {
    var archive = new ArchiveClient(archiver, token);
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    var usage =
        (ArchiveReply.Usage) archive.usage("acme", today.minusDays(1), today.plusDays(1), true);

    assertThat(((ArchiveReply.Summary) archive.summary("acme")).remaining()).isEqualTo(988);
    assertThat(usage.usage()).map(ArchiveReply.DayUsage::site).contains("sin");
    assertThat(((ArchiveReply.BalancePage) archive.balances(990, "a")).accounts())
        .contains(new ArchiveReply.AccountBalance("acme", 988));
    assertThat(((ArchiveReply.BalancePage) archive.balances(990, null)).accounts())
        .contains(new ArchiveReply.AccountBalance("acme", 988));
    assertThat(((ArchiveReply.BalancePage) archive.balances(Long.MAX_VALUE, null)).accounts())
        .map(ArchiveReply.AccountBalance::account)
        .containsExactlyInAnyOrderElementsOf(ACCOUNTS);
    assertThat(
            ((ArchiveReply.Failure) new ArchiveClient(archiver, "stale").summary("acme"))
                .problem()
                .code())
        .isEqualTo(Code.UNAUTHENTICATED);
  }
}
