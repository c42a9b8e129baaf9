package dev.escrow.archive;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedMessages;
import dev.escrow.api.FeedReply;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.ListEventsResponse;
import dev.escrow.api.v1.StatusResponse;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** The program of testing/tools/archive-rate. */
final class ArchiveRate {
  static final List<String> SITES =
      List.of("iad", "ord", "sjc", "gru", "dub", "fra", "jnb", "dxb", "pnq", "sin", "nrt", "syd");
  private static final long FIRST_MILLIS = Instant.parse("2027-01-05T10:00:00Z").toEpochMilli();
  private static final int PEAK_PER_MILLI = 400;

  /** The busiest 2,000 accounts have a purchase that expires, and so does each tenth after them. */
  private static final int ACCOUNTS = 2_000_000;

  /** A site's pages, as the messages that a node would send. Each repeats the event before it. */
  private static final class Recording implements Feed {
    private final String site;
    private final FileChannel file;
    private final List<Long> ends = new ArrayList<>(List.of(0L));
    private final List<Event> page = new ArrayList<>();
    private long seq;
    private long throughMillis;

    Recording(String site, Path folder) throws IOException {
      this.site = site;
      file = FileChannel.open(folder.resolve(site), CREATE_NEW, READ, WRITE);
    }

    void add(Event event) throws IOException {
      page.add(event);
      if (page.size() == EventQuery.MAX_LIMIT) {
        endPage(true);
      }
    }

    void endPage(boolean more) throws IOException {
      Event last = page.getLast();
      var through = more ? last.time() : Instant.ofEpochMilli(throughMillis);
      var content = new FeedReply.Events(page, last.seq(), more, through, List.of(), 1);
      var _ = file.write(ByteBuffer.wrap(FeedMessages.toMessage(content).toByteArray()));
      ends.add(file.position());
      page.clear();
      page.add(last);
    }

    @Override
    public FeedReply read(EventQuery query) {
      long after = query.after().orElse(0);
      if (after >= seq - 1) {
        var through = Instant.ofEpochMilli(throughMillis);
        return new FeedReply.Events(page, seq, false, through, List.of(), 1);
      }
      int number = (int) (after / (EventQuery.MAX_LIMIT - 1));
      var bytes = ByteBuffer.allocate((int) (ends.get(number + 1) - ends.get(number)));
      try {
        var _ = file.read(bytes, ends.get(number));
        return FeedMessages.toReply(ListEventsResponse.parseFrom(bytes.array()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public String site() {
      return site;
    }

    @Override
    public int part() {
      return 0;
    }

    @Override
    public List<String> addresses() {
      return List.of();
    }

    @Override
    public Optional<Reply.Problem> acknowledge(Acknowledgement word) {
      return Optional.empty();
    }

    @Override
    public Optional<StatusResponse> status() {
      return Optional.of(StatusResponse.newBuilder().setSite(site).build());
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Recording> feeds = new ArrayList<>();
  private final long[] remaining = new long[ACCOUNTS];
  private final boolean[] hasBought = new boolean[ACCOUNTS];
  private final Path folder;
  private final long events;

  private ArchiveRate(Path folder, long events) {
    this.folder = folder.resolve("archive");
    this.events = events;
  }

  public static void main(String[] args) throws Exception {
    var rate = new ArchiveRate(Path.of(args[0]), Long.parseLong(args[1]) * 1_000_000);
    rate.record(Path.of(args[0]));
    double seconds;
    try (var archive = new Archive(rate.folder)) {
      seconds = rate.copy(archive);
      rate.report(archive);
    }
    System.out.printf("%.0f events a second%n", rate.events / seconds);
  }

  private void record(Path parent) throws IOException {
    for (String site : SITES) {
      feeds.add(new Recording(site, parent));
    }
    for (long made = 0; made < events; made++) {
      addEvent(FIRST_MILLIS + made / PEAK_PER_MILLI);
    }
    for (Recording feed : feeds) {
      feed.throughMillis = FIRST_MILLIS + events / PEAK_PER_MILLI + 1;
      feed.endPage(false);
      feed.file.force(true);
    }
  }

  /** One enterprise, 2,000 large accounts with minted IDs, and ever smaller ones with UUIDs. */
  private int drawAccount() {
    double group = random.nextDouble();
    double rank = random.nextDouble();
    if (group < 0.575) {
      return group < 0.15 ? 0 : 1 + (int) (2_000 * Math.pow(rank, 5));
    }
    return group < 0.95 ? 2_001 + (int) (198_000 * rank * rank) : random.nextInt(200_001, ACCOUNTS);
  }

  private void addEvent(long millis) throws IOException {
    int account = drawAccount();
    boolean roams = account == 0 || random.nextInt(5) == 0;
    Recording feed = feeds.get(roams ? random.nextInt(SITES.size()) : account % SITES.size());
    boolean buys = !hasBought[account];
    hasBought[account] = true;
    long units = random.nextInt(5) > 0 ? 1 : random.nextInt(2, 40);
    var event =
        new Event(
            feed.site,
            ++feed.seq,
            Instant.ofEpochMilli(millis),
            buys ? Event.Type.PURCHASE : Event.Type.REDEMPTION,
            "acct-" + account,
            account >= 1 && account <= 2_000
                ? MintedId.mint(feed.site, millis, random)
                : new UUID(random.nextLong(), random.nextLong()).toString(),
            HexFormat.of().toHexDigits(random.nextLong())
                + HexFormat.of().toHexDigits(random.nextInt()),
            buys ? 1L << 40 : units,
            0,
            buys && (account <= 2_000 || account % 10 == 0)
                ? Instant.parse("2028-01-01T00:00:00Z")
                : null);
    remaining[account] += event.change();
    feed.add(event);
  }

  /** Returns the seconds until every event is stored and swept, and no merge is due. */
  private double copy(Archive archive) throws InterruptedException, ExecutionException {
    archive.change(tables -> tables.coverage().copyOnly(Set.copyOf(SITES)));
    long begunNanos = System.nanoTime();
    Duration begunCpu = cpu();
    var writer = new PageWriter(archive);
    var merger = new Merger(archive, Merger.Shape.USUAL);
    var sweeper = new LotSweeper(archive);
    List<Task> tasks = new ArrayList<>(List.of(writer));
    feeds.forEach(feed -> tasks.add(new FeedCopier(feed, archive, writer)));
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      tasks.forEach(task -> threads.execute(() -> repeat(task)));
      threads.execute(() -> repeat(merger));
      threads.execute(() -> repeat(sweeper));
      while (archive.call(tables -> tables.events().lastPosition()) < events) {
        Thread.sleep(100);
      }
      archive.commit();
      System.out.printf("Stored after %.1f s%n", (System.nanoTime() - begunNanos) / 1e9);
      isDone = true;
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<Duration> sweep = threads.submit(sweeper::step);
      while (merger.step().isZero()) {}
      var _ = sweep.get();
    }
    double seconds = (System.nanoTime() - begunNanos) / 1e9;
    System.out.printf(
        "Merged and swept after %.1f s, with %.1f µs of processor time for each event%n",
        seconds, cpu().minus(begunCpu).toNanos() / 1e3 / (double) events);
    merger.step();
    return seconds;
  }

  private volatile boolean isDone;

  private void repeat(Task task) {
    try {
      while (!isDone) {
        long dueNanos = task.step().toNanos() + System.nanoTime();
        while (!isDone && dueNanos - System.nanoTime() > 0) {
          Thread.sleep(5);
        }
      }
    } catch (InterruptedException | RuntimeException e) {
      System.err.println(e);
      System.exit(1);
    }
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private void report(Archive archive) throws IOException {
    archive.commit();
    try (Tables tables = archive.snapshot()) {
      long bytes = 0;
      for (StoredFile file : tables.events().catalogue().files()) {
        bytes += Files.size(folder.resolve(file.path()));
      }
      System.out.printf(
          "%.1f bytes for each event, in %d runs%n",
          bytes / (double) events, tables.events().catalogue().runs().size());
      for (String account : List.of("acct-100000", "acct-100001", "acct-0", "acct-0")) {
        time("A page of " + account, () -> Statement.of(tables, account, 0, Long.MAX_VALUE));
      }
      time("The lots of acct-0", () -> tables.lots().leftAt(List.of("acct-0"), Long.MAX_VALUE));
    }
    time("Invoices", () -> Usage.ofMonth(folder, YearMonth.of(2027, 1), _ -> true, (_, _) -> {}));
    Map<String, Long> exported = new HashMap<>();
    time(
        "An export",
        () ->
            Balances.export(
                folder, line -> exported.merge(line.account(), line.units(), Long::sum)));
    if (IntStream.range(0, ACCOUNTS)
        .anyMatch(account -> exported.getOrDefault("acct-" + account, 0L) != remaining[account])) {
      throw new AssertionError("the export differs from the feeds");
    }
  }

  private static void time(String name, Runnable work) {
    long begunNanos = System.nanoTime();
    work.run();
    System.out.printf("%s took %d ms%n", name, (System.nanoTime() - begunNanos) / 1_000_000);
  }
}
