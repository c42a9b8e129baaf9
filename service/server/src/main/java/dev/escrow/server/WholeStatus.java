package dev.escrow.server;

import static java.util.Comparator.naturalOrder;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.ledger.membership.Retirement;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.SiteVersions;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.node.status.NodeStatus.Duties;
import dev.escrow.node.status.PartNews;
import dev.escrow.node.status.Readiness;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.shared.SharedLog;
import dev.escrow.raft.vault.Vault;
import dev.escrow.server.ingress.Metrics;
import dev.escrow.store.Store;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One status for all of a site's parts. A change shows as done only once it is done in all of them,
 * and a trouble shows if any has it. So whoever waits on a status waits for every part.
 *
 * @param parts how many the cluster has
 * @param own those that the node runs, by number, without those that have yet to report
 * @param expected how many parts the node runs
 * @param news of those, and of the others as far as they have been heard
 */
record WholeStatus(
    SharedLog shared,
    int parts,
    SortedMap<Integer, NodeStatus> own,
    int expected,
    SortedMap<Integer, PartNews> news,
    Optional<String> orderAlarm) {
  /** The slowest failover takes less. */
  private static final long UNLED_NANOS = SECONDS.toNanos(4);

  /** A new keeper takes about 20 minutes to spread a day of a large part's request IDs. */
  private static final long LACKING_NANOS = MINUTES.toNanos(30);

  private static final Duties NO_DUTIES =
      new Duties(
          List.of(), List.of(), Retirement.Stage.NOT_RETIRING, List.of(), 0, Map.of(), Map.of());

  NodeStatus status() {
    ReplicatedLog siteLog = shared.log();
    List<String> fenced = inAll(all().toList(), PartNews::fenced);
    Readiness readiness = readiness();
    return new NodeStatus(
        readiness == Readiness.READY && !shared.vault().isWhole()
            ? Readiness.AWAITING_FRAGMENTS
            : readiness,
        siteLog.leader(),
        0,
        0,
        siteLog.term(),
        siteLog.progress(),
        reach(),
        inAny(PartNews::relayed),
        inAny(PartNews::reachedLately),
        all().mapToLong(PartNews::addedDelayNanos).max().orElse(0),
        fenced,
        all().anyMatch(part -> part.counting() || part.fenced().size() > fenced.size()),
        new SiteVersions(least(SiteVersions::active), least(SiteVersions::accepted)),
        duties(),
        siteLog.obstacle().or(() -> here().flatMap(part -> part.obstacle().stream()).findFirst()),
        alarms(),
        here().map(NodeStatus::store).reduce(WholeStatus::sum).orElse(Store.Usage.NONE),
        counters());
  }

  /** For the callers of a part that the node only passes on, who are told where else to go. */
  static NodeStatus ofAbsentPart(
      NodeStatus whole, @Nullable PartNews news, int primary, long fronts) {
    return new NodeStatus(
        whole.readiness() == Readiness.AWAITING_FRAGMENTS ? Readiness.READY : whole.readiness(),
        primary,
        fronts,
        0,
        0,
        whole.progress(),
        news == null ? whole.reach() : news.reach(),
        List.of(),
        List.of(),
        whole.addedDelayNanos(),
        news == null ? List.of() : news.fenced(),
        false,
        whole.versions(),
        news == null ? NO_DUTIES : news.duties(),
        Optional.empty(),
        List.of(),
        Store.Usage.NONE,
        Map.of());
  }

  /** Another part's trouble makes this node unready only if the whole site has stopped in it. */
  private Readiness readiness() {
    return Stream.concat(
            here().map(NodeStatus::readiness),
            all().filter(PartNews::hasStopped).map(PartNews::readiness))
        .filter(readiness -> readiness != Readiness.READY)
        .min(naturalOrder())
        .orElseGet(this::readinessOfTheLog);
  }

  private Readiness readinessOfTheLog() {
    ReplicatedLog log = shared.log();
    if (expected > 0) {
      return own.size() < expected ? Readiness.CATCHING_UP : Readiness.READY;
    }
    if (log.shortOfDisk()) {
      return Readiness.DISK_FULL;
    }
    if (log.ready() && shared.silenceNanos() < UNLED_NANOS && !news.isEmpty()) {
      return Readiness.READY;
    }
    if (log.obstacle().isPresent()) {
      return Readiness.OBSTRUCTED;
    }
    return log.leader() < 0 ? Readiness.NO_LEADER : Readiness.CATCHING_UP;
  }

  private Map<String, Reach> reach() {
    Map<String, Reach> worst = new LinkedHashMap<>();
    all()
        .flatMap(part -> part.reach().entrySet().stream())
        .forEach(
            site ->
                worst.merge(site.getKey(), site.getValue(), (a, b) -> a.compareTo(b) > 0 ? a : b));
    return worst;
  }

  private int least(ToIntFunction<SiteVersions> version) {
    return all().map(PartNews::versions).mapToInt(version).min().orElse(ProtocolVersion.THIRD);
  }

  /** While a move has reached only some parts, the stewards of each are listed in turn. */
  private Duties duties() {
    List<Duties> each = all().map(PartNews::duties).toList();
    Map<String, Long> acknowledged = new TreeMap<>();
    for (String archiver : inAny(part -> part.duties().archivers().keySet())) {
      acknowledged.put(
          archiver,
          each.stream()
              .mapToLong(part -> part.archivers().getOrDefault(archiver, part.lastSeq()))
              .sum());
    }
    return new Duties(
        each.stream().map(Duties::stewards).distinct().flatMap(List::stream).toList(),
        inAny(part -> part.duties().retiring()),
        each.stream()
            .map(Duties::retirement)
            .min(naturalOrder())
            .orElse(Retirement.Stage.NOT_RETIRING),
        inAll(each, Duties::retired),
        each.stream().mapToLong(Duties::lastSeq).sum(),
        acknowledged,
        Map.of());
  }

  private List<String> alarms() {
    List<String> common = inAll(own.values(), NodeStatus::alarms);
    List<String> alarms = new ArrayList<>(common);
    own.forEach(
        (number, part) ->
            part.alarms().stream()
                .filter(alarm -> !common.contains(alarm))
                .forEach(alarm -> alarms.add("in part " + number + ", " + alarm)));
    orderAlarm.ifPresent(alarms::add);
    if (own.isEmpty() && shared.log().progress().ownSpace() != DiskSpace.AMPLE) {
      alarms.add("this node's disk is nearly full; give it more space");
    }
    IntStream.range(0, parts)
        .filter(part -> shared.vacantNanos(part) >= UNLED_NANOS)
        .mapToObj(
            part ->
                "part %d has no working node, so its accounts are unavailable at this site while other nodes take it up; bring back any of its own"
                    .formatted(part))
        .forEach(alarms::add);
    if (shared.vault().lackingNanos() >= LACKING_NANOS) {
      alarms.add(
          "this node has long lacked some of its fragments of the parts' checkpoints; check its disk space and its links within the site, and replace no other disk meanwhile");
    }
    return alarms;
  }

  /** Parts that share a loop count the same stalls. */
  private Map<String, Long> counters() {
    Map<String, Long> totals = new TreeMap<>();
    here()
        .flatMap(part -> part.counters().entrySet().stream())
        .forEach(
            counter ->
                totals.merge(
                    counter.getKey(),
                    counter.getValue(),
                    counter.getKey().equals(NodeStatus.STALLED_MILLIS) ? Math::max : Long::sum));
    Vault.Status vault = shared.vault();
    totals.put(Metrics.VAULT_BYTES, vault.heldBytes());
    totals.put("escrow_vault_sent_bytes_total", vault.sentBytes());
    totals.put("escrow_vault_rebuilt_bytes_total", vault.rebuiltBytes());
    totals.put("escrow_vault_damaged_files_total", vault.damagedFiles());
    return totals;
  }

  /** The parts fill one disk together, so their rates of filling it add up. */
  private static Store.Usage sum(Store.Usage a, Store.Usage b) {
    return new Store.Usage(
        a.ids() + b.ids(),
        a.idsPerSecond() + b.idsPerSecond(),
        a.diskBytes() + b.diskBytes(),
        1 / (1 / a.secondsUntilDiskFull() + 1 / b.secondsUntilDiskFull()),
        a.filterBytes() + b.filterBytes(),
        a.filterBudgetBytes() + b.filterBudgetBytes(),
        Math.max(a.readsPerNewId(), b.readsPerNewId()),
        a.slice(),
        a.indexReadsPerSecond() + b.indexReadsPerSecond(),
        a.loadingFilters() || b.loadingFilters(),
        a.reads() + b.reads(),
        a.readsOnLoop() + b.readsOnLoop());
  }

  private Stream<NodeStatus> here() {
    return own.values().stream();
  }

  private Stream<PartNews> all() {
    return news.values().stream();
  }

  private List<String> inAny(Function<PartNews, Collection<String>> names) {
    return all().map(names).flatMap(Collection::stream).distinct().toList();
  }

  private static <T> List<String> inAll(Collection<T> each, Function<T, List<String>> names) {
    return each.stream()
        .map(names)
        .flatMap(List::stream)
        .distinct()
        .filter(name -> each.stream().allMatch(part -> names.apply(part).contains(name)))
        .toList();
  }
}
