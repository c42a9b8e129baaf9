package dev.escrow.server.ingress;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Reach;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.server.config.Release;
import dev.escrow.store.Store;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot.InfoDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's Prometheus metrics, for any thread. No label comes from a caller. */
public final class Metrics {
  /** The one figure among a status's counters that can fall. */
  public static final String VAULT_BYTES = "escrow_vault_bytes";

  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final Logger LOG = LoggerFactory.getLogger(Metrics.class);

  /** Each code at its ordinal, and then the two ways to succeed. */
  private static final List<String> RESULTS =
      Stream.concat(Arrays.stream(Code.values()).map(Code::text), Stream.of("ok", "replayed"))
          .toList();

  private static final int OK = RESULTS.indexOf("ok");
  private static final int REPLAYED = RESULTS.indexOf("replayed");

  /** The kind of the calls that {@link #countUnread} counts. */
  private static final String UNREAD = "unread";

  private static final double YEAR_SECONDS = 365 * 24 * 60 * 60;
  private static final int FRESH_SCRAPES_PER_SECOND = 20;

  private final Counter requests =
      Counter.builder()
          .name("escrow_requests_total")
          .help("Calls that this node took from callers, by what they got.")
          .labelNames("kind", "result")
          .withoutExemplars()
          .build();
  private final Counter soldUnits = unitsCounter("sold", "purchases");
  private final Counter spentUnits = unitsCounter("spent", "redemptions and captures");
  private final List<CounterDataPoint> unreadRequests = byResult(UNREAD);
  private final List<List<CounterDataPoint>> requestsByKind = new ArrayList<>();
  private final List<Waits> waitsByKind = new ArrayList<>();
  private final List<Figure> watched = new CopyOnWriteArrayList<>();
  private final Set<String> reportedAsBad = new HashSet<>();
  private byte[] lastScrape = new byte[0];
  private int freshScrapes;
  private long countedSinceNanos;

  private record Figure(String name, Supplier<MetricSnapshot> reading) {}

  public Metrics() {
    for (Call.Kind kind : Call.Kind.values()) {
      requestsByKind.add(byResult(label(kind)));
      waitsByKind.add(new Waits());
    }
  }

  private List<CounterDataPoint> byResult(String kind) {
    return RESULTS.stream().map(result -> requests.labelValues(kind, result)).toList();
  }

  private static Counter unitsCounter(String name, String calls) {
    return Counter.builder()
        .name("escrow_" + name + "_units_total")
        .help("Units in this node's yeses to " + calls + ", without replays. Not for billing.")
        .withoutExemplars()
        .build();
  }

  /** Counts a call or a stream that was refused for its headers, before its kind was read. */
  public void countUnread(Code code) {
    unreadRequests.get(RESULTS.indexOf(code.text())).inc();
  }

  public void count(Call.Kind kind, Reply reply) {
    counter(kind, reply).inc();
  }

  /**
   * Counts so many calls that got replies like this one, after the same wait.
   *
   * @param units the sum of their replies' {@link #units}
   */
  void count(Call.Kind kind, Reply reply, long waitedNanos, int calls, double units) {
    counter(kind, reply).inc(calls);
    waitsByKind.get(kind.ordinal()).add(waitedNanos, calls);
    if (result(reply) == OK) {
      switch (kind) {
        case PURCHASE -> soldUnits.inc(units);
        case REDEEM, CAPTURE -> spentUnits.inc(units);
        default -> {}
      }
    }
  }

  /** The units that a reply says were bought or charged. */
  static double units(Reply reply) {
    return (double)
        (reply instanceof Reply.Yes yes
            ? yes.units()
            : reply instanceof Reply.Hold hold ? hold.captured() : 0);
  }

  private CounterDataPoint counter(Call.Kind kind, Reply reply) {
    return requestsByKind.get(kind.ordinal()).get(result(reply));
  }

  /** Replies with the same result are counted together. */
  static int result(Reply reply) {
    if (reply instanceof Reply.Problem problem) {
      return problem.code().ordinal();
    }
    boolean replayed =
        reply instanceof Reply.Yes yes
            ? yes.replayed()
            : (reply instanceof Reply.Hold hold && hold.replayed())
                || (reply instanceof Reply.Refund refund && refund.replayed());
    return replayed ? REPLAYED : OK;
  }

  /** How many calls of each kind have had each result. */
  public Map<String, Map<String, Long>> requests() {
    Map<String, Map<String, Long>> byKind = new LinkedHashMap<>();
    for (Call.Kind kind : Call.Kind.values()) {
      byKind.put(label(kind), totals(requestsByKind.get(kind.ordinal())));
    }
    byKind.put(UNREAD, totals(unreadRequests));
    return byKind;
  }

  private static Map<String, Long> totals(List<CounterDataPoint> counts) {
    Map<String, Long> byResult = new LinkedHashMap<>();
    for (int result = 0; result < RESULTS.size(); result++) {
      byResult.put(RESULTS.get(result), counts.get(result).getLongValue());
    }
    return byResult;
  }

  /** How many redemptions have had each length of wait. */
  public ClassicHistogramBuckets redemptionWaits() {
    return waitsByKind.get(Call.Kind.REDEEM.ordinal()).buckets();
  }

  /** Adds a gauge, which is read at each scrape. */
  public void watch(String name, String help, DoubleSupplier value) {
    watched.add(new Figure(name, () -> gauge(name, help, value.getAsDouble())));
  }

  public void watchTotal(String name, DoubleSupplier total) {
    watched.add(new Figure(name, () -> counter(name, total.getAsDouble())));
  }

  /** It takes no token and is costly to make, so a flood of scrapes gets copies of the last. */
  public synchronized byte[] scrape(View view, long nowNanos) {
    if (freshScrapes == 0 || nowNanos - countedSinceNanos >= SECONDS.toNanos(1)) {
      countedSinceNanos = nowNanos;
      freshScrapes = 0;
    }
    if (freshScrapes < FRESH_SCRAPES_PER_SECOND) {
      freshScrapes++;
      lastScrape = render(view);
    }
    return lastScrape;
  }

  private byte[] render(View view) {
    var all =
        new ArrayList<MetricSnapshot>(
            List.of(requests.collect(), soldUnits.collect(), spentUnits.collect(), waits()));
    watched.forEach(figure -> addIfSound(figure, all));
    view.counters()
        .forEach(
            (name, value) ->
                addIfSound(new Figure(name, () -> inBaseUnits(name, value.doubleValue())), all));
    all.addAll(describe(view));
    all.addAll(describe(view.status().store()));
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  /** Every alert rests on this page, so one bad figure must not cost the others. */
  private void addIfSound(Figure figure, List<MetricSnapshot> page) {
    try {
      page.add(figure.reading().get());
    } catch (RuntimeException e) {
      if (reportedAsBad.add(figure.name())) {
        LOG.warn("The metrics leave out {} while it cannot be read", figure.name(), e);
      }
    }
  }

  private MetricSnapshot waits() {
    var histogram =
        HistogramSnapshot.builder()
            .name("escrow_request_wait_seconds")
            .help("From reading a call to writing its reply, unless it was turned away at once.");
    for (Call.Kind kind : Call.Kind.values()) {
      histogram.dataPoint(waitsByKind.get(kind.ordinal()).snapshot(Labels.of("kind", label(kind))));
    }
    return histogram.build();
  }

  private static List<MetricSnapshot> describe(View view) {
    var status = view.status();
    var identity = gauge("escrow_node_identity", "Always 1; its labels say which node this is.");
    identity.dataPoint(point(1, "site", view.site(), "node", view.name()));
    var build =
        InfoSnapshot.builder()
            .name("escrow_build")
            .help("Always 1; its label says which release this node runs.")
            .dataPoint(new InfoDataPointSnapshot(Labels.of("version", Release.VERSION)));
    var lag = gauge("escrow_member_lag_entries", "Log entries that a member lacks; leader only.");
    status
        .progress()
        .lagByMember()
        .forEach((member, entries) -> lag.dataPoint(point(entries, "member", member.toString())));
    var reach = gauge("escrow_site_reach", "1 for the state in which this site sees another.");
    for (var site : status.reach().entrySet()) {
      for (Reach state : Reach.values()) {
        long value = state == site.getValue() ? 1 : 0;
        reach.dataPoint(point(value, "peer_site", site.getKey(), "state", label(state)));
      }
    }
    var awaited =
        gauge("escrow_node_awaited", "1 for a node that this one must hear from before it votes.");
    List<String> names = view.ownSite().nodeNames();
    List<Integer> silent =
        status.obstacle().orElse(null) instanceof Obstacle.Silence(List<Integer> nodes)
            ? nodes
            : List.of();
    for (int node = 0; node < names.size(); node++) {
      awaited.dataPoint(point(silent.contains(node) ? 1 : 0, "peer_node", names.get(node)));
    }
    return List.of(
        identity.build(),
        build.build(),
        gauge(
            "escrow_protocol_version",
            "The version of the protocol that this node follows.",
            status.versions().active()),
        awaited.build(),
        lag.build(),
        reach.build(),
        gauge(
            "escrow_ready", "1 if this node has caught up and takes calls.", view.ready() ? 1 : 0),
        gauge(
            "escrow_fenced",
            "1 if it has heard that its site is fenced.",
            status.fenced().contains(view.site()) ? 1 : 0),
        gauge("escrow_leads", "1 if this node leads its site.", view.leads() ? 1 : 0),
        gauge(
            "escrow_parts_led",
            "How many parts of the accounts it decides. An undivided cluster has one.",
            Collections.frequency(view.primaries(), view.number())),
        gauge("escrow_has_leader", "1 if it knows of a leader.", status.leader() >= 0 ? 1 : 0),
        gauge("escrow_term", "Rises with each election.", (double) status.term()),
        gauge("escrow_members", "Voters in this site.", status.progress().voters().size()),
        gauge(
            "escrow_applied_index",
            "The last log entry that this node applied.",
            (double) status.progress().appliedIndex()),
        gauge(
            "escrow_disk_shortage_level",
            "0 if this node's disk has ample space, and up to 4 as it fills.",
            status.progress().ownSpace().ordinal()),
        gauge(
            "escrow_site_disk_shortage_level",
            "The same for the best majority of the site's disks; leader only. From 1 on, new request IDs are turned away.",
            status.progress().majoritySpace().ordinal()),
        gauge("escrow_alarms", "How many alarms /v1/status lists.", view.alarms().size()));
  }

  private static List<MetricSnapshot> describe(Store.Usage store) {
    return List.of(
        gauge("escrow_ids", "Request IDs that this node stores.", (double) store.ids()),
        gauge("escrow_id_disk_bytes", "Their files, filters included.", (double) store.diskBytes()),
        gauge("escrow_id_filter_bytes", "Their filters in memory.", (double) store.filterBytes()),
        gauge(
            "escrow_id_filter_limit_bytes",
            "The most that those may take.",
            (double) store.filterBudgetBytes()),
        gauge(
            "escrow_id_filters_loading",
            "1 while filters are being read, as after a start.",
            store.loadingFilters() ? 1 : 0),
        gauge(
            "escrow_id_expected_reads",
            "Disk reads that each of the site's new IDs costs this node, if it makes all of its slice's lookups.",
            store.readsPerNewId() / store.slice().count()),
        gauge(
            "escrow_disk_full_in_seconds",
            "When IDs will fill the disk at their recent rate; a year if they expire first.",
            Math.min(YEAR_SECONDS, store.secondsUntilDiskFull())),
        counter("escrow_id_reads_total", (double) store.reads()),
        counter("escrow_id_blocking_reads_total", (double) store.readsOnLoop()));
  }

  /** The node counts time in whole milliseconds, and Prometheus expects seconds. */
  private static MetricSnapshot inBaseUnits(String name, double value) {
    if (name.equals(VAULT_BYTES)) {
      return gauge(name, "The room that this node's fragments of checkpoints take.", value);
    }
    String inSeconds = name.replace("_milliseconds_", "_seconds_");
    return counter(inSeconds, inSeconds.equals(name) ? value : value / 1e3);
  }

  private static MetricSnapshot counter(String name, double value) {
    return CounterSnapshot.builder()
        .name(name.replaceFirst("_total$", "")) // The writer puts it back.
        .help("A running total since this process started.")
        .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static GaugeSnapshot.Builder gauge(String name, String help) {
    return GaugeSnapshot.builder().name(name).help(help);
  }

  private static MetricSnapshot gauge(String name, String help, double value) {
    return gauge(name, help)
        .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private static GaugeDataPointSnapshot point(long value, String... labels) {
    return GaugeDataPointSnapshot.builder().labels(Labels.of(labels)).value((double) value).build();
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
