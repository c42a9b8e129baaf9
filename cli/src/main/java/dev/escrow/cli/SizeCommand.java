package dev.escrow.cli;

import static java.util.Objects.requireNonNullElse;

import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Ownership;
import dev.escrow.node.config.Teams;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.vault.Slack;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.store.Sizing;
import dev.escrow.store.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "size",
    description = "Work out the memory, disk and cores that each node of a site needs.",
    showDefaultValues = true,
    footer = {"", "Example: ./escrow size --nodes 20 --rate 80000 --average 42000"})
final class SizeCommand implements Runnable {
  /** The launcher's share of a machine's memory for the heap. */
  private static final double HEAP_SHARE = 0.75;

  private record Machine(int memoryGib, double readsPerId, long readsPerSecond, boolean enough) {}

  // The site's redemptions a second that real machines carried with slack: see BENCHMARKS.md.
  private static final int ONE_CORE_RATE = 32_000;
  private static final int TWO_CORE_RATE = 80_000;

  /** With a UUID for its request ID. */
  private static final int BYTES_PER_EVENT = 30;

  private record Needs(
      int slices,
      long ids,
      long diskBytes,
      long moreDiskBytesIfOwnIds,
      long indexDiskBytes,
      long feedBytes,
      List<Machine> machines,
      int cores,
      int parts) {}

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The site's own redemptions a second, at its peak.")
  double rate;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description =
          "The site's nodes. From 9 on, they divide the IDs' filters and the duplicate index among them.")
  int nodes = 3;

  @Option(
      names = "--average",
      paramLabel = "N",
      description = "The same, averaged over the retention period; 0 means the peak's.")
  double average;

  @Option(
      names = "--stewarded",
      paramLabel = "N",
      description =
          "Redemptions a second with callers' own IDs, at all sites together and at the peak, on"
              + " the accounts that this site stewards.")
  double stewarded;

  @Option(
      names = "--copied",
      paramLabel = "N",
      description =
          "The same on the accounts of the two stewards that precede this one in the cluster"
              + " file, whose IDs it keeps too.")
  double copied;

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "retention_s (default: that of --config, or else 86400).")
  @Nullable Long retention;

  @Option(names = "--config", paramLabel = "FILE", description = "The cluster file.")
  @Nullable Path config;

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description =
          "With --config and --demand, in place of --rate, --stewarded and --copied. All IDs are"
              + " then taken to be callers' own.")
  @Nullable String site;

  @Mixin Demand demand = new Demand();

  @Mixin Output output = new Output();

  @Override
  public void run() {
    if (demand.isGiven() || site != null) {
      takeRatesFromDemand();
    }
    long retentionSeconds = retentionSeconds();
    if (!(rate > 0 && average >= 0 && average <= rate && retentionSeconds > 0)) {
      throw new IllegalArgumentException(
          "--rate and the retention must be positive, and the average no more than the rate");
    }
    if (nodes < 1 || nodes > Cluster.MAX_NODES_PER_SITE) {
      throw new IllegalArgumentException("--nodes must be from 1 to " + Cluster.MAX_NODES_PER_SITE);
    }
    if (!(stewarded >= 0 && copied >= 0)) {
      throw new IllegalArgumentException("--stewarded and --copied must not be negative");
    }
    double averageRate = average > 0 ? average : rate;
    long keptSeconds = IdKind.MINTED.keptSeconds(retentionSeconds);
    var sizing = new Sizing(averageRate * shareRun(), keptSeconds);
    var stored = new Sizing(averageRate * shareStored(), keptSeconds);
    List<Machine> machines =
        IntStream.of(2, 4, 8, 12, 16, 24, 32).mapToObj(gib -> machine(sizing, gib)).toList();
    var text = new StringBuilder();
    text.append(
        "Each node stores up to %,d million IDs, and needs a disk of %,d GB.%n"
            .formatted(sizing.ids() / 1_000_000, Math.ceilDiv(stored.diskBytes(), 1_000_000_000)));
    long listBytes = stored.ids() * Sizing.MORE_BYTES_PER_OWN_ID;
    text.append(
        "Add %,d GB if they are callers' own IDs, or a share of that if only some are.%n%n"
            .formatted(Math.ceilDiv(listBytes, 1_000_000_000)));
    long indexBytes =
        Sizing.indexDiskBytes(
            averaged(stewarded + copied) * shareRun() / slices(), ownKeptSeconds());
    if (indexBytes > 0) {
      text.append(
          "Add %,d GB for the duplicate indexes, on every node, since any may be chosen.%n%n"
              .formatted(Math.ceilDiv(indexBytes, 1_000_000_000)));
    }
    long feedBytes = feedBytes();
    text.append(
        "Add %,d GB for the feed of events (feed_bytes), which holds about %,d minutes at the peak.%n%n"
            .formatted(
                Math.ceilDiv(feedBytes, 1_000_000_000),
                Math.round(feedBytes / (60 * rate * BYTES_PER_EVENT))));
    if (slices() > 1) {
      text.append(
          "Each node keeps the filters of one of %d slices. The reads are those of a slice's last owner.%n%n"
              .formatted(slices()));
    }
    text.append("Memory   Reads for each ID   Reads a second at one node");
    for (Machine m : machines) {
      text.append(
          "%n%2d GiB %19.3f %,28d   %s"
              .formatted(
                  m.memoryGib, m.readsPerId, m.readsPerSecond, m.enough ? "enough" : "too little"));
    }
    int cores = rate <= ONE_CORE_RATE ? 1 : rate <= TWO_CORE_RATE ? 2 : 4;
    text.append(
        "%n%nGive each node at least %s, and measure your own machines with escrow bench."
            .formatted(cores == 1 ? "1 core" : cores + " cores"));
    int parts = config == null ? PartsChoice.forSites(List.of(nodes)) : foundedParts();
    if (config == null && parts > 1) {
      text.append(
          ("%nIf no other site is small, escrow init divides the accounts into %d parts, and each"
                  + " node needs less. Give that cluster's file as --config.")
              .formatted(parts));
    } else if (parts > 1) {
      text.append(
          ("%nThe accounts are divided into %d parts, which are taken to be equally busy. These figures"
                  + " are for a node that runs %d of them; see docs/parts.md.")
              .formatted(parts, Math.round(parts * shareRun())));
    }
    output.print(
        new Needs(
            slices(),
            sizing.ids(),
            stored.diskBytes(),
            listBytes,
            indexBytes,
            feedBytes,
            machines,
            cores,
            parts),
        text.toString());
  }

  private void takeRatesFromDemand() {
    if (config == null || site == null || !demand.isGiven() || rate + stewarded + copied != 0) {
      throw new IllegalArgumentException(
          "give --config, --site and --demand together, and then no --rate, --stewarded or --copied");
    }
    Topology topology = ClusterFile.read(config).topology();
    int self = topology.sites().indexOf(site);
    if (self < 0) {
      throw new IllegalArgumentException("the cluster file has no site " + site);
    }
    double[] rates = demand.at(topology.sites());
    rate = rates[self];
    for (int slot = 0; slot < topology.slots(); slot++) {
      for (int payer = 0; payer < rates.length; payer++) {
        if (topology.stewardOfSlot(slot) == self) {
          stewarded += rates[payer] / topology.slots();
        } else if ((topology.readersOf(slot, payer) >> self & 1) != 0) {
          copied += rates[payer] / topology.slots();
        }
      }
    }
  }

  private long feedBytes() {
    return config == null
        ? Cluster.DEFAULT_FEED_BYTES
        : requireNonNullElse(ClusterFile.read(config).feedBytes(), Cluster.DEFAULT_FEED_BYTES);
  }

  private long retentionSeconds() {
    if (retention != null) {
      return retention;
    }
    return config == null
        ? Topology.DEFAULT_RETENTION_SECONDS
        : ClusterFile.read(config).topology().retentionSeconds();
  }

  /** Other sites' load is taken to rise and fall as this site's does. */
  private double averaged(double peak) {
    return average > 0 ? peak * average / rate : peak;
  }

  private int foundedParts() {
    return config == null ? 1 : ClusterFile.read(config).partCount();
  }

  /** The share of the parts that the busiest node runs while it stands in for one more team. */
  private double shareRun() {
    int parts = foundedParts();
    Teams teams = Teams.of(parts, numbers());
    long most =
        numbers().stream()
            .mapToLong(
                node -> IntStream.range(0, parts).filter(part -> teams.runs(node, part)).count())
            .max()
            .orElseThrow();
    return Math.min(1, (most + 1.0) / parts);
  }

  /** Every node also keeps a fragment of every part's files, unless all run them all. */
  private double shareStored() {
    Members all = Members.of(numbers());
    boolean hasFragments = foundedParts() > 1 && nodes > Teams.SIZE;
    return shareRun() + (hasFragments ? 1.0 / Slack.kFor(all.bits(), all) : 0);
  }

  private List<Integer> numbers() {
    return IntStream.range(0, nodes).boxed().toList();
  }

  private int slices() {
    return Ownership.sliceCount(foundedParts() == 1 ? nodes : Math.min(nodes, Teams.SIZE));
  }

  private long ownKeptSeconds() {
    return IdKind.OWN.keptSeconds(retentionSeconds());
  }

  private Machine machine(Sizing sizing, int memoryGib) {
    long heapBytes = (long) (HEAP_SHARE * ((long) memoryGib << 30));
    long records = (long) (averaged(stewarded) * shareRun() / slices() * ownKeptSeconds());
    Sizing.Reads each = sizing.reads(Store.Settings.filterBytesIn(heapBytes), slices(), records);
    long reads =
        Math.round((rate * each.perId() + stewarded * each.perRecord()) * shareRun() / slices());
    return new Machine(memoryGib, each.perId(), reads, reads <= Sizing.MOST_READS_PER_SECOND);
  }
}
