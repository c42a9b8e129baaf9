package dev.escrow.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.archive.LostSpending;
import dev.escrow.ledger.model.Loss;
import dev.escrow.server.config.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an archive shows the lost sites to have spent of the write-offs.
 *
 * @param readUntil by fenced site, how far the archive has its feed. It is empty without an archive
 */
record ArchivedSpending(Map<String, Long> byAccount, Map<String, Instant> readUntil) {
  static final ArchivedSpending UNKNOWN = new ArchivedSpending(Map.of(), Map.of());

  static ArchivedSpending read(
      Path folder, ClusterFile cluster, List<String> fenced, Collection<Loss> losses) {
    var retention = Duration.ofSeconds(cluster.topology().retentionSeconds());
    try (var archive = new LostSpending(folder, retention)) {
      if (!archive.isOf(cluster.clusterId())) {
        throw new IllegalArgumentException(folder + " is the archive of another cluster");
      }
      List<String> accounts = losses.stream().map(Loss::account).toList();
      if (!archive.isCurrent(fenced, accounts)) {
        throw new Operator.Undecided(
            "the archive has yet to be adjusted for the fence; let its archiver run, and run this again");
      }
      Map<String, Long> writtenOff = new TreeMap<>();
      for (Loss loss : losses) {
        if (!archive.knows(loss.account())) {
          throw new IllegalArgumentException(
              "the archive has no figure for %s, as when an earlier release has adjusted it for the fence, or a site was lost before a migration or right after it; read its statement, and credit it with --without-archive and --up-to"
                  .formatted(loss.account()));
        }
        writtenOff.put(loss.account(), loss.units());
      }
      return new ArchivedSpending(archive.spentOf(writtenOff), archive.readUntil());
    }
  }

  Loss takeOff(Loss loss) {
    long spent = byAccount.getOrDefault(loss.account(), 0L);
    return new Loss(loss.account(), loss.units() - spent, loss.credited());
  }

  ObjectNode addTo(ObjectNode report) {
    if (!readUntil.isEmpty()) {
      ObjectNode times = report.putPOJO("spent", byAccount).putObject("archived_until");
      readUntil.forEach((site, time) -> times.put(site, time.toString()));
    }
    return report;
  }

  /** Each line begins with a line break. */
  String text() {
    if (readUntil.isEmpty()) {
      return "\nEach loss is an upper bound, since it includes any spending that no survivor heard of. --from-archive leaves out what the archive has of that.";
    }
    return "\nThe archive's spending is left out of the losses of %d accounts."
            .formatted(byAccount.size())
        + readUntil.entrySet().stream()
            .map(
                each ->
                    "\nIt has %s's events until %s. The losses may include whatever that site spent later."
                        .formatted(each.getKey(), each.getValue()))
            .collect(joining());
  }
}
