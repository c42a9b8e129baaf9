package dev.escrow.archive;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sites that an archiver copies, and how far it has caught up with them. As a task, it follows
 * the list of sites and starts a copier for each.
 */
final class Sources implements Task, Alerter.Cluster, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sources.class);
  static final Duration PATIENCE = Duration.ofMinutes(1);

  /** See {@link #catchUp}. */
  interface CatchingUp {
    boolean catchUp() throws InterruptedException;
  }

  private final Archiver.Directory directory;
  private final Archive archive;
  private final PageWriter writer;
  private final Acknowledger.Registrant registrant;
  private final Consumer<Task> starter;
  private final List<Source> sites = new CopyOnWriteArrayList<>();
  private final Map<String, FeedCopier> copiers = new ConcurrentHashMap<>();
  private final Map<String, Acknowledger> acknowledgers = new ConcurrentHashMap<>();
  private final List<SiteWatch> watches = new CopyOnWriteArrayList<>();
  private String lastMistake = "";
  private boolean isClosed;

  /** Connects, and writes nothing. */
  Sources(
      Archiver.Directory directory,
      Archive archive,
      PageWriter writer,
      Acknowledger.Registrant registrant,
      Consumer<Task> starter)
      throws IOException {
    this.directory = directory;
    this.archive = archive;
    this.writer = writer;
    this.registrant = registrant;
    this.starter = starter;
    connect();
  }

  Map<String, Acknowledger> acknowledgers() {
    return acknowledgers;
  }

  /** It is called once the archive knows how many parts its cluster has. */
  void watchAll() {
    watches.addAll(
        IntStream.range(0, archive.call(tables -> tables.identity().parts()))
            .mapToObj(part -> new SiteWatch(() -> members(part), archive))
            .toList());
    watches.forEach(starter);
  }

  @Override
  public Duration step() {
    try {
      connect();
      lastMistake = "";
    } catch (IOException | RuntimeException e) {
      if (!lastMistake.equals(e.toString())) {
        LOG.warn("Keeping the sites as they were: {}", e.getMessage());
      }
      lastMistake = e.toString();
    }
    copyAll();
    return Duration.ofSeconds(1);
  }

  /**
   * Starts a copier for each listed site that the cluster has named too. The list alone proves
   * nothing, since it may have been replaced by another cluster's.
   */
  void copyAll() {
    if (sites.stream().map(Source::site).allMatch(copiers::containsKey)) {
      return;
    }
    var names = sites.stream().map(Source::site).collect(Collectors.toCollection(HashSet::new));
    int parts =
        archive.call(
            tables -> {
              names.retainAll(tables.coverage().cursors().keySet());
              tables.coverage().copyOnly(names);
              return tables.identity().parts();
            });
    archive.commit(); // An acknowledger looks for its site in a snapshot.
    startCopiers(names, parts);
  }

  private void startCopiers(Set<String> names, int parts) {
    for (Source site : sites) {
      if (names.contains(site.site()) && !copiers.containsKey(site.site())) {
        IntStream.range(0, parts).mapToObj(site::ofPart).forEach(this::startCopier);
      }
    }
  }

  private void startCopier(Source feed) {
    var copier = new FeedCopier(feed, archive, writer);
    copiers.put(feed.name(), copier);
    starter.accept(copier);
    var acknowledger = new Acknowledger(feed, archive, registrant);
    acknowledgers.put(feed.name(), acknowledger);
    starter.accept(acknowledger);
  }

  private synchronized void connect() throws IOException {
    for (var listed : directory.sites().entrySet()) {
      String name = listed.getKey();
      Source known = sites.stream().filter(site -> site.site().equals(name)).findAny().orElse(null);
      if (archive.call(
          tables ->
              tables.coverage().feedsOf(name).stream().allMatch(tables.coverage()::isFenced))) {
        if (known != null) {
          known.client().close(); // Even an idle client connects, and shows its token.
        }
        continue;
      }
      if (isClosed || (known != null && known.addresses().equals(listed.getValue()))) {
        continue;
      }
      var connection =
          new Source.Connection(directory.connect(name, listed.getValue()), listed.getValue());
      if (known == null) {
        sites.add(new Source(name, connection));
      } else {
        known.moveTo(connection);
      }
    }
  }

  /** That part's feeds at the sites that are not fenced. */
  List<Source> members(int part) {
    return archive.call(
        tables ->
            sites.stream()
                .map(site -> site.ofPart(part))
                .filter(feed -> !tables.coverage().isFenced(feed.name()))
                .toList());
  }

  /** The clients of the members that take new requests, as a retiring one does not. */
  List<EscrowClient> serving() {
    return members(0).stream()
        .filter(site -> watches.stream().noneMatch(watch -> watch.isRetiring(site.site())))
        .map(Source::client)
        .toList();
  }

  /**
   * Whether the archive knows the cluster's sites, and has committed every event from before that
   * moment.
   */
  @Override
  public boolean hasCaughtUpWith(long nanos) {
    return !watches.isEmpty()
        && watches.stream().allMatch(SiteWatch::hasHeard)
        && copiers.values().stream().allMatch(copier -> copier.hasCaughtUpWith(nanos));
  }

  /** Any site will do, since a complete balance needs them all. */
  @Override
  public CompletableFuture<Reply> balanceOf(String account) {
    return serving().stream()
        .findFirst()
        .map(site -> site.callAsync(Call.balance(account)))
        .orElseGet(
            () -> CompletableFuture.completedFuture(new Reply.Problem(Code.UNAVAILABLE, "")));
  }

  @Override
  public boolean missesASite() {
    return watches.stream().anyMatch(SiteWatch::seesCut)
        || copiers.values().stream().anyMatch(FeedCopier::isFailing);
  }

  /**
   * Waits until it has caught up with the moment of this call.
   *
   * @return false if that took longer than the patience
   */
  boolean catchUp(Duration patience) throws InterruptedException {
    long begunNanos = System.nanoTime();
    while (!hasCaughtUpWith(begunNanos)) {
      if (System.nanoTime() - begunNanos >= patience.toNanos()) {
        return false;
      }
      Thread.sleep(50);
    }
    return true;
  }

  /**
   * Whether the archive knows the order of every debit so far. In a cut the sites cannot compare
   * their clocks, so it asks for a balance that takes them all, and only then reads what they have
   * found.
   */
  boolean knowsTheOrder(EscrowClient site, String anyAccount) throws InterruptedException {
    return knowsTheOrder(site::call, anyAccount, () -> catchUp(PATIENCE));
  }

  static boolean knowsTheOrder(Function<Call, Reply> site, String anyAccount, CatchingUp feeds)
      throws InterruptedException {
    return site.apply(Call.balance(anyAccount)) instanceof Reply.Balance && feeds.catchUp();
  }

  /** The same, by asking any site. */
  boolean knowsTheOrder(String anyAccount) throws InterruptedException {
    List<EscrowClient> serving = serving();
    return !serving.isEmpty() && knowsTheOrder(serving.getFirst(), anyAccount);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    sites.forEach(site -> site.client().close());
  }
}
