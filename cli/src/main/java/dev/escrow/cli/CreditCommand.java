package dev.escrow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
import dev.escrow.ledger.model.Loss;
import dev.escrow.server.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "credit",
    description = {
      "Give back units that were written off with a fenced site. It takes the role admin.",
      "That site may have spent them, so they come at your cost, and count as a purchase. With"
          + " --from-archive, the spending that the archive has is left out. Running this again"
          + " adds nothing. With no account, it only lists the losses."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":done",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":not all was decided; run it again"
    },
    footer = {
      "",
      "Example:",
      "  ./escrow credit --from-archive archive",
      "  ./escrow credit acme --up-to 500 --machines-stopped --without-archive",
      "  ./escrow credit --all --machines-stopped --from-archive archive"
    })
final class CreditCommand implements Callable<Integer> {
  private static final int ACCOUNTS_AT_ONCE = 200;

  @Parameters(paramLabel = "ACCOUNT")
  List<String> named = new ArrayList<>();

  // Saves naming each account after a fence. The gain was not measured. It is off because a credit
  // gives units away, and a write-off can include units that the lost site spent. Turn it on once
  // you have read the losses, and mean to make them all good. See
  // journal/bug-write-off-of-spent-units.md.
  @Option(
      names = "--all",
      description = "Credit every account that has a loss, unless its book was lost.")
  boolean all;

  @Option(
      names = "--machines-stopped",
      description =
          "Your word that every machine of the fenced sites is stopped for good, without which nothing is credited. A site that is only paused or cut off is just as silent, and can still spend these units.")
  boolean machinesStopped;

  @Option(
      names = "--from-archive",
      paramLabel = "DIR",
      description =
          "Leave out what the lost sites had spent according to the archive in this folder, whose archiver may be running.")
  @Nullable Path archive;

  // Lets an operator credit though the archive is gone or out of reach. It is off because such a
  // credit also pays for spending that only the archive knows of. Turn it on if you have no
  // archive,
  // or set the amounts with --up-to. See journal/crediting-by-the-archive.md.
  @Option(
      names = "--without-archive",
      description =
          "Your word that the credit is to go without the cluster's archive. A loss is then only an upper bound.")
  boolean withoutArchive;

  @Option(
      names = "--up-to",
      paramLabel = "UNITS",
      description =
          "The most that an account is to have been credited in all (default: its whole loss).")
  long mostUnits = Long.MAX_VALUE;

  @Option(
      names = "--unknown-among",
      paramLabel = "FILE",
      description =
          "Credit nothing, but list those of the file's accounts, one a line, whose books were lost with a steward and its heir.")
  @Nullable Path candidates;

  @Mixin Operator operator = new Operator();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (all && !named.isEmpty()) {
      throw new IllegalArgumentException("give either accounts or --all");
    }
    if (archive != null && withoutArchive) {
      throw new IllegalArgumentException("give either --from-archive or --without-archive");
    }
    Collection<JsonNode> statuses = operator.open().values();
    JsonNode status =
        statuses.stream().findFirst().orElseThrow(() -> new Operator.Undecided("no node is ready"));
    if (status.path("counting").asBoolean()) {
      throw new Operator.Undecided("the books are still being counted; run this again later");
    }
    String asked = status.path("site").asText();
    Operator.Survey survey = operator.losses(status);
    if (candidates != null) {
      return listUnknown(candidates, ownFile(statuses).firstStewardedBy(survey.lostBooks()));
    }
    var losses = survey.losses();
    for (String account : named) {
      if (!losses.containsKey(account)) {
        throw new IllegalArgumentException("nothing was written off " + account);
      }
    }
    if (!named.isEmpty()) {
      losses.keySet().retainAll(named);
    }
    if (all && !survey.lostBooks().isEmpty()) {
      // Such a loss includes all spending since the steward last told a survivor of the account.
      losses.keySet().removeIf(ownFile(statuses).firstStewardedBy(survey.lostBooks()));
    }
    boolean credits = all || !named.isEmpty();
    if (credits) {
      checkWords(status, statuses);
    }
    ArchivedSpending spent =
        archive == null
            ? ArchivedSpending.UNKNOWN
            : ArchivedSpending.read(
                archive,
                ownFile(statuses).withTheNodesRetention(),
                Operator.fenced(status),
                losses.values());
    List<Loss> after = losses.values().stream().map(spent::takeOff).toList();
    if (credits) {
      after =
          after.stream()
              .gather(Gatherers.mapConcurrent(ACCOUNTS_AT_ONCE, loss -> credit(asked, loss)))
              .toList();
    }
    var report = new LossReport(after, survey.lostBooks());
    output.print(
        spent.addTo(report.json()),
        report.text(archive == null ? "written off" : "written off and not known to be spent")
            + spent.text());
    return Exit.YES;
  }

  private void checkWords(JsonNode status, Collection<JsonNode> statuses) {
    if (!machinesStopped) {
      throw new IllegalArgumentException(
          "nothing was credited, since a site that is only paused or cut off can still spend these units; see for yourself that every machine of the fenced sites (%s) is stopped for good, and add --machines-stopped"
              .formatted(String.join(", ", Operator.fenced(status))));
    }
    if (archive == null
        && !withoutArchive
        && statuses.stream().anyMatch(each -> !each.path("archivers").isEmpty())) {
      throw new IllegalArgumentException(
          "nothing was credited, since the losses may include spending that only this cluster's archive has; add --from-archive DIR, or --without-archive to pay for that spending too");
    }
  }

  private OwnFile ownFile(Collection<JsonNode> statuses) {
    return new OwnFile(operator.clusterFile(), statuses);
  }

  private int listUnknown(Path file, Predicate<String> hasLostItsBook) throws IOException {
    try (Stream<String> lines = TextFiles.lines(file)) {
      List<String> accounts =
          lines
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .map(CreditCommand::checked)
              .filter(hasLostItsBook)
              .toList();
      output.print(Map.of("accounts", accounts), String.join("\n", accounts));
    }
    return Exit.YES;
  }

  /** Any text has a steward, so a name in quotes would be listed or left out at random. */
  private static String checked(String account) {
    String problem = Call.balance(account).problem();
    if (problem != null) {
      throw new IllegalArgumentException("'" + account + "' is no account: " + problem);
    }
    return account;
  }

  /** One that is listed is sent again, since only a yes shows that another site has it too. */
  private Loss credit(String site, Loss loss) {
    long total = Math.min(mostUnits, loss.units());
    if (total <= 0) {
      return loss;
    }
    try {
      JsonNode yes =
          operator.call(
              site,
              "PUT",
              "/v1/accounts/" + Operator.encoded(loss.account()) + "/credit",
              "{\"units\": " + total + "}");
      return new Loss(loss.account(), loss.units(), yes.path("units").asLong());
    } catch (InterruptedException e) {
      throw new Operator.Undecided("interrupted; it is safe to run this again");
    }
  }
}
