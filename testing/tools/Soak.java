import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.local.Layout;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.wan.Impairment;
import dev.escrow.client.EscrowClient;
import dev.escrow.server.config.ClusterFile;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/*
 * Runs real nodes for hours, in a fixed amount of memory, which `escrow bench` cannot: it keeps
 * every request. Each redemption has a caller's own ID, and one call in a hundred repeats an ID of
 * any age within the retention period, sometimes at another site. A repeat must replay, and at the
 * end every account must have paid exactly once for each of its IDs.
 *
 *   java --enable-native-access=ALL-UNNAMED -cp 'cli/target/lib/*' testing/tools/Soak.java \
 *       NEW_DIR SITE[,SITE] NODES[,NODES] RETENTION_S STEP... > figures.csv
 *
 * For several machines on a private network, start it on all of them at once, each with its own steps:
 *
 *   ... testing/tools/Soak.java NEW_DIR CLUSTER.json NAME[,NAME] STEP... > figures.csv
 *
 * A NAME is a node that this machine runs, or `load` for the callers. Figures and faults are then
 * those of this machine's nodes, so a cut must be a step on every machine. No UDP passes between
 * sites on different machines, so a cut takes 10 s to declare and a restarted node stays unready.
 *
 * The steps run in order while the load goes on. Faults strike the first site, and the figures are
 * its own: for each, the most that any of its nodes had.
 *
 *   rate=A[,B]      new IDs a second at each site       wait=SECONDS, or until=SECOND of the run
 *   ids=MILLIONS    wait until so many are stored       times=N   do the remaining steps N times
 *   kill=leader|follower|minority|all, youngest first   wipe      empty the killed nodes' disks
 *   restart         the killed nodes                    cut, heal the first site
 *   uncached        from now on, keep the IDs' files out of the page cache (Linux)
 *
 * With `uncached`, set the disk's read_ahead_kb to 128 or less, or merges read everything many times.
 * ESCROW_NODE_OPTS sets the nodes' JVM flags, such as -Xmx or -Descrow.filterBytes.
 */

static final int ACCOUNTS_PER_SENDER = 25_000;
static final int SENDERS_PER_SITE = 4;
static final int MOST_OPEN_PER_SENDER = 8_000;
static final int LINE_SECONDS = 10;
static final long SECOND = 1_000_000_000;
static final Duration PATIENCE = Duration.ofMinutes(10);

final List<Sender> senders = new ArrayList<>();
final List<NodeProcess> killed = new ArrayList<>();
final Map<NodeProcess, Long> lastRestart = new HashMap<>();
final Recorder waitMicros = new Recorder(3);
final long startNanos = System.nanoTime();
LocalCluster cluster;
List<NodeProcess> watched;
long retentionSeconds;
volatile boolean finished;

void main(String[] args) throws Exception {
  boolean spread = args[1].endsWith(".json");
  List<String> names = new ArrayList<>(List.of(args[spread ? 2 : 1].split(",")));
  boolean loads = !spread || names.remove("load");
  if (spread) {
    cluster = LocalCluster.startShare(Path.of(args[0]), ClusterFile.read(Path.of(args[1])), names, LocalCluster.Extra.LOAD);
  } else {
    List<Integer> nodeCounts = Stream.of(args[2].split(",")).map(Integer::valueOf).toList();
    var layout = new Layout(names, nodeCounts, Layout.of(names, 1).rttMillis());
    cluster = LocalCluster.start(Path.of(args[0]), layout, Long.parseLong(args[3]), LocalCluster.Extra.LOAD);
  }
  retentionSeconds = cluster.file().topology().retentionSeconds();
  Thread.setDefaultUncaughtExceptionHandler((_, failure) -> fail(failure.toString()));
  watched = cluster.nodes(cluster.layout().sites().getFirst());
  for (int number = 0; loads && number < SENDERS_PER_SITE * cluster.layout().sites().size(); number++) {
    senders.add(new Sender(number));
  }
  for (Sender sender : senders) {
    sender.forEachAccount(account -> Call.purchase(account, "opening", 1L << 40), (_, _) -> {});
  }
  senders.forEach(Thread::start);
  Thread.ofPlatform().daemon().start(this::printFigures);
  run(List.of(args).subList(spread ? 3 : 4, args.length));
  audit();
  cluster.close();
  System.exit(0);
}

void run(List<String> steps) throws Exception {
  for (int at = 0; at < steps.size(); at++) {
    String[] step = steps.get(at).split("=");
    note(steps.get(at));
    switch (step[0]) {
      case "rate" -> senders.forEach(s -> s.setRate(Double.parseDouble(step[1].split(",")[s.site])));
      case "wait" -> Thread.sleep(Duration.ofSeconds(Long.parseLong(step[1])));
      case "until" -> await(() -> System.nanoTime() - startNanos >= Long.parseLong(step[1]) * SECOND);
      case "ids" -> await(() -> metric(watched.getFirst(), "escrow_ids") >= 1e6 * Long.parseLong(step[1]));
      case "kill" -> kill(step[1]);
      case "wipe" -> {
        for (NodeProcess node : killed) {
          node.emptyDisk();
        }
      }
      case "restart" -> restart();
      case "cut" -> {
        Set<Integer> rest = IntStream.range(1, cluster.layout().sites().size()).boxed().collect(Collectors.toSet());
        cluster.injector().add(Impairment.cut(Set.of(0), rest, false));
      }
      case "heal" -> cluster.injector().heal();
      case "uncached" -> Thread.ofPlatform().daemon().start(this::evictIdFiles);
      case "times" -> {
        for (int time = 1; time < Integer.parseInt(step[1]); time++) {
          run(steps.subList(at + 1, steps.size()));
        }
      }
      default -> fail("unknown step " + step[0]);
    }
  }
}

void kill(String whom) {
  List<NodeProcess> nodes = new ArrayList<>(watched);
  nodes.sort(Comparator.comparing((NodeProcess node) -> lastRestart.getOrDefault(node, 0L)).reversed());
  Set<NodeProcess> leaders = new HashSet<>(nodes.stream().filter(n -> n.endpoint().leads()).toList());
  nodes.sort(Comparator.comparing(node -> leaders.contains(node) == whom.equals("follower")));
  killed.addAll(whom.equals("all") ? nodes : nodes.subList(0, whom.equals("minority") ? (nodes.size() - 1) / 2 : 1));
  killed.forEach(NodeProcess::kill);
}

void restart() {
  long since = System.nanoTime();
  killed.forEach(NodeProcess::restart);
  killed.forEach(node -> lastRestart.put(node, since));
  await(() -> killed.stream().allMatch(node -> node.endpoint().isReady()));
  note("ready after %.1f s".formatted((System.nanoTime() - since) / 1e9));
  await(() -> killed.stream().allMatch(node -> metric(node, "escrow_id_filters_loading") == 0));
  note("filters loaded after %.1f s".formatted((System.nanoTime() - since) / 1e9));
  killed.clear();
}

/** One client with its own accounts. Its n-th ID is for one unit of account n, modulo their number. */
class Sender extends Thread {
  final int number;
  final int site;
  final EscrowClient client;
  final Semaphore room = new Semaphore(MOST_OPEN_PER_SENDER);
  final SplittableRandom random = new SplittableRandom();

  /** By second of the run: the first ID sent in it, and how many of its IDs still lack a yes. */
  final List<Long> firstIds = new ArrayList<>();
  final List<AtomicInteger> unanswered = new ArrayList<>();

  volatile long gapNanos = Long.MAX_VALUE;
  long sent;

  Sender(int number) {
    this.number = number;
    site = number / SENDERS_PER_SITE;
    client = cluster.credentials().clientOf(cluster.file().sites().get(site)).timeout(PATIENCE).build();
  }

  void setRate(double perSite) {
    gapNanos = perSite == 0 ? Long.MAX_VALUE : (long) (SECOND * SENDERS_PER_SITE / perSite);
  }

  String account(long id) {
    return "a" + number + "-" + id % ACCOUNTS_PER_SENDER;
  }

  /** A sender that has fallen a second behind, for lack of room, gives up the calls it has missed. */
  @Override
  public void run() {
    for (long due = System.nanoTime(); !finished; LockSupport.parkNanos(500_000)) {
      long now = System.nanoTime();
      long gap = gapNanos;
      while (firstIds.size() <= (now - startNanos) / SECOND) {
        firstIds.add(sent);
        unanswered.add(new AtomicInteger());
      }
      for (due = Math.max(due, now - SECOND); now - due >= gap; due += gap) {
        AtomicInteger open = unanswered.getLast();
        open.incrementAndGet();
        redeem(sent++, due + gap, _ -> open.decrementAndGet());
        if (random.nextInt(100) == 0) {
          repeat(now);
        }
      }
      due = gap == Long.MAX_VALUE ? now : due;
    }
  }

  /** A repeat at another site is younger, so that both charges reach the steward in time. */
  void repeat(long now) {
    boolean elsewhere = senders.size() > SENDERS_PER_SITE && random.nextInt(10) == 0;
    long oldest = Math.min(firstIds.size() - 1, retentionSeconds * (elsewhere ? 3 : 9) / 10);
    int second = firstIds.size() - 2 - (int) random.nextLong(oldest + 1);
    if (second < 0 || unanswered.get(second).get() > 0 || firstIds.get(second).equals(firstIds.get(second + 1))) {
      return;
    }
    long id = random.nextLong(firstIds.get(second), firstIds.get(second + 1));
    if (elsewhere) {
      var other = senders.get((number + SENDERS_PER_SITE) % senders.size()).client;
      other.callAsync(Call.redeem(account(id), "job-" + id, 1), Duration.ofSeconds(1));
    } else {
      redeem(id, now, yes -> require(yes.replayed(), "job-" + id + " was charged again"));
    }
  }

  void redeem(long id, long dueNanos, Consumer<Reply.Yes> then) {
    room.acquireUninterruptibly();
    client
        .callAsync(Call.redeem(account(id), "job-" + id, 1))
        .thenAccept(
            reply -> {
              require(reply instanceof Reply.Yes, reply);
              if (site == 0) {
                waitMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
              }
              then.accept((Reply.Yes) reply);
              room.release();
            });
  }

  void forEachAccount(Function<String, Call> call, BiConsumer<Integer, Reply> check) {
    for (int first = 0; first < ACCOUNTS_PER_SENDER; first += 1000) {
      var replies = IntStream.range(first, first + 1000).mapToObj(n -> client.callAsync(call.apply(account(n)))).toList();
      for (int i = 0; i < replies.size(); i++) {
        Reply reply = replies.get(i).join();
        require(!(reply instanceof Reply.Problem), reply);
        check.accept(first + i, reply);
      }
    }
  }
}

void audit() throws InterruptedException {
  finished = true;
  for (Sender sender : senders) {
    sender.join();
    sender.room.acquire(MOST_OPEN_PER_SENDER);
  }
  Thread.sleep(Duration.ofSeconds(10));
  for (Sender sender : senders) {
    sender.forEachAccount(
        Call::balance,
        (n, reply) -> {
          long ids = (sender.sent - n + ACCOUNTS_PER_SENDER - 1) / ACCOUNTS_PER_SENDER;
          require(((Reply.Balance) reply).redeemed() == ids, ids + " IDs, but " + reply);
        });
  }
  require(cluster.nodes().stream().allMatch(node -> node.crashes() == 0), "a node crashed");
  note("each of %,d IDs was paid for exactly once".formatted(senders.stream().mapToLong(s -> s.sent).sum()));
}

void printFigures() {
  IO.println(
      "second,yeses_per_s,p50_ms,p99_ms,p999_ms,ids_million,heap_mb,resident_mb,disk_mb,filters_mb,"
          + "open_files,cpu_cores,id_reads_per_s,blocking_reads_per_s,read_mb_per_s,written_mb_per_s");
  Map<NodeProcess, double[]> totalsBefore = new HashMap<>();
  for (long line = (System.nanoTime() - startNanos) / SECOND / LINE_SECONDS + 1; !finished; line++) {
    LockSupport.parkNanos(startNanos + line * LINE_SECONDS * SECOND - System.nanoTime());
    Histogram waits = waitMicros.getIntervalHistogram();
    double[] most = new double[11];
    for (NodeProcess node : watched) {
      try {
        double[] figures = figuresOf(node);
        double[] before = totalsBefore.put(node, figures);
        for (int i = 0; i < most.length; i++) {
          double figure = i < 6 ? figures[i] : before == null ? 0 : (figures[i] - before[i]) / LINE_SECONDS;
          most[i] = Math.max(most[i], figure);
        }
      } catch (IOException | UncheckedIOException _) {
        totalsBefore.remove(node); // It is down.
      }
    }
    IO.println(
        "%d,%d,%.1f,%.1f,%.1f,".formatted(line * LINE_SECONDS, waits.getTotalCount() / LINE_SECONDS,
                waits.getValueAtPercentile(50) / 1e3, waits.getValueAtPercentile(99) / 1e3, waits.getValueAtPercentile(99.9) / 1e3)
            + "%.0f,%.0f,%.0f,%.0f,%.0f,%.0f,%.2f,%.0f,%.1f,%.1f,%.1f".formatted(Arrays.stream(most).boxed().toArray()));
  }
}

/** Six gauges, and then five running totals. */
double[] figuresOf(NodeProcess node) throws IOException {
  Map<String, Double> metrics = node.endpoint().metrics();
  if (metrics.isEmpty()) {
    throw new IOException("no metrics");
  }
  Path process = Path.of("/proc/" + node.pid());
  Map<Object, Long> sizeByInode = new HashMap<>();
  forEachFile(node.data(), (_, attributes) -> sizeByInode.put(attributes.fileKey(), attributes.size()));
  return new double[] {
    metrics.get("escrow_ids") / 1e6,
    metrics.get("escrow_heap_used_bytes") / 1e6,
    field(process.resolve("status"), "VmRSS") * 1024 / 1e6,
    sizeByInode.values().stream().mapToLong(size -> size).sum() / 1e6,
    metrics.get("escrow_id_filter_bytes") / 1e6,
    Objects.requireNonNullElse(process.resolve("fd").toFile().list(), new String[0]).length,
    metrics.get("process_cpu_seconds_total"),
    metrics.get("escrow_id_reads_total"),
    metrics.get("escrow_id_blocking_reads_total"),
    field(process.resolve("io"), "read_bytes") / 1e6,
    field(process.resolve("io"), "write_bytes") / 1e6
  };
}

double field(Path file, String name) throws IOException {
  String line = Files.readAllLines(file).stream().filter(l -> l.startsWith(name)).findFirst().orElse("0");
  return Double.parseDouble(line.replaceAll("\\D", ""));
}

void forEachFile(Path folder, BiConsumer<Path, BasicFileAttributes> action) throws IOException {
  Files.walkFileTree(
      folder,
      new SimpleFileVisitor<>() {
        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
          action.accept(file, attributes);
          return FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFileFailed(Path file, IOException deletedMeanwhile) {
          return FileVisitResult.CONTINUE;
        }
      });
}

/** This machine may have the memory to cache every file, which a real node has not. */
void evictIdFiles() {
  int dontNeed = 4;
  var open = libc("open", ADDRESS, JAVA_INT);
  var advise = libc("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  var close = libc("close", JAVA_INT);
  for (; ; LockSupport.parkNanos(SECOND / 2)) {
    try (Arena arena = Arena.ofConfined()) {
      List<Path> files = new ArrayList<>();
      for (NodeProcess node : watched) {
        forEachFile(node.data().resolve("state/store"), (file, _) -> files.add(file));
      }
      for (Path file : files) {
        int descriptor = (int) open.invoke(arena.allocateFrom(file.toString()), 0);
        if (descriptor >= 0) {
          advise.invoke(descriptor, 0L, 0L, dontNeed);
          close.invoke(descriptor);
        }
      }
    } catch (Throwable failure) {
      fail(failure.toString());
    }
  }
}

MethodHandle libc(String name, MemoryLayout... parameters) {
  Linker linker = Linker.nativeLinker();
  return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
}

double metric(NodeProcess node, String name) {
  return node.endpoint().metrics().getOrDefault(name, Double.NaN);
}

void await(BooleanSupplier condition) {
  while (!condition.getAsBoolean()) {
    require(watched.stream().noneMatch(NodeProcess::hasCrashed), "a node crashed");
    LockSupport.parkNanos(SECOND / 10);
  }
}

void note(String text) {
  System.err.printf("%6d s  %s%n", (System.nanoTime() - startNanos) / SECOND, text);
}

void require(boolean holds, Object otherwise) {
  if (!holds) {
    fail(otherwise.toString());
  }
}

void fail(String why) {
  note("FAILED: " + why);
  System.exit(1);
}
