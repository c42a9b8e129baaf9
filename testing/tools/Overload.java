import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.local.Layout;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.wan.Impairment;
import dev.escrow.client.EscrowClient;

/*
 * Drives real nodes past their capacity through the client library, and then shows whether and how
 * soon they recover. Run it from the project's root:
 *
 *   java --enable-native-access=ALL-UNNAMED -cp 'cli/target/lib/*' testing/tools/Overload.java NEW_DIR SITE,SITE NODES[,NODES] STEP...
 *
 *   pin=CPUS[/CPUS...]   hold each site's nodes to these processors (the last entry serves the rest)
 *   pin-steward=CPUS     after `pin` and `open`. The steward, which may stand for a SITE, is that of the first account opened
 *   open=GROUP:ACCOUNTS:UNITS         buy so many units for each account of a new group
 *   rate=GROUP:PER_S[,PER_S...][:KIND]   redemptions of 1 unit a second at each site. `twice` sends one ID in a
 *                     thousand to the next site as well, `minted` uses minted IDs, `foreign` IDs that name the
 *                     next site, and `buy` makes minted purchases instead (which `audit` does not expect)
 *   wait=SECONDS   cut=SITE   heal   kill=SITE:leader|follower|minority|all   wipe   restart
 *   pause=SITE:leader|follower|all   resume   timeout=SECONDS (of each call; the library's default is 10)
 *   served=GROUP:SECONDS:SHARE        fail unless that share of the calls due in that time get a verdict
 *   settle=GROUP     stop all load, and time how long it takes until the group's first account can be
 *                    drained at one site, refuses one unit more, and has an exact balance. Fail if that is over 10 s
 *   audit            resolve every call that got no verdict, and compare all balances with the yeses
 *
 * Each line is one second. It exits 1 if a check failed, a node died, or a site said cut_off with no fault.
 */

static final long SECOND = 1_000_000_000;
static final int CLIENTS_PER_SITE = Integer.getInteger("clients", 1);

final class Group {
  final String name;
  final int accounts;
  final long units;
  final AtomicLongArray spent;
  final LongAdder due = new LongAdder();
  final LongAdder verdicts = new LongAdder();
  volatile double[] rates = {0};
  volatile String kind = "";

  Group(String name, int accounts, long units) {
    this.name = name;
    this.accounts = accounts;
    this.units = units;
    spent = new AtomicLongArray(accounts);
  }

  String account(int n) {
    return name + "-" + n;
  }
}

record Job(Group group, int account, int site, String id) {
  Call call() {
    return group.kind.equals("buy") ? Call.purchase(group.account(account), id, 1) : Call.redeem(group.account(account), id, 1);
  }
}

final Map<String, Group> groups = new ConcurrentSkipListMap<>();
final Map<String, LongAdder> outcomes = new ConcurrentSkipListMap<>();
final Queue<Job> doubts = new ConcurrentLinkedQueue<>();
final List<EscrowClient> clients = new ArrayList<>();
final List<EscrowClient> probers = new ArrayList<>();
final List<NodeProcess> killed = new ArrayList<>();
final List<NodeProcess> paused = new ArrayList<>();
final Map<NodeProcess, Map<String, Double>> metrics = new ConcurrentHashMap<>();
final LongAdder open = new LongAdder();
final List<String> failures = new CopyOnWriteArrayList<>();
volatile Duration timeout = Duration.ofSeconds(10);
volatile long faultyUntilNanos = System.nanoTime();
long startNanos = System.nanoTime();
String[] pins = {};
LocalCluster cluster;
String steward;
String stewardsPin;
int sites;

void main(String[] args) throws Exception {
  List<String> names = List.of(args[1].split(","));
  String[] counts = args[2].split(",");
  sites = names.size();
  List<Integer> nodeCounts =
      IntStream.range(0, sites).mapToObj(i -> Integer.valueOf(counts[Math.min(i, counts.length - 1)])).toList();
  cluster =
      LocalCluster.start(Path.of(args[0]), new Layout(names, nodeCounts, Layout.of(names, 1).rttMillis()), LocalCluster.Extra.LOAD);
  try {
    for (var site : cluster.file().sites()) {
      for (int i = 0; i < CLIENTS_PER_SITE; i++) clients.add(cluster.credentials().clientOf(site).build());
      probers.add(cluster.credentials().clientOf(site).build());
    }
    startNanos = System.nanoTime();
    Thread.ofPlatform().daemon().start(this::send);
    Thread.ofPlatform().daemon().start(this::printFigures);
    cluster.nodes().forEach(node -> Thread.ofPlatform().daemon().start(() -> scrape(node)));
    for (String step : List.of(args).subList(3, args.length)) {
      note(step);
      run(Stream.of(step.split("[=:]")).map(word -> word.equals("steward") ? steward : word).toArray(String[]::new));
    }
    cluster.nodes().stream().filter(n -> n.crashes() > 0).forEach(n -> failures.add(n.endpoint().name() + " died"));
  } finally {
    cluster.close();
  }
  note(failures.isEmpty() ? "PASSED" : "FAILED: " + failures);
  System.exit(failures.isEmpty() ? 0 : 1);
}

void run(String[] step) throws Exception {
  switch (step[0]) {
    case "pin" -> {
      pins = step[1].split("/");
      cluster.nodes().forEach(this::pin);
    }
    case "pin-steward" -> {
      stewardsPin = step[1];
      cluster.nodes(steward).forEach(this::pin);
    }
    case "open" -> open(new Group(step[1], Integer.parseInt(step[2]), Long.parseLong(step[3])));
    case "rate" -> {
      groups.get(step[1]).kind = step.length > 3 ? step[3] : "";
      groups.get(step[1]).rates = Stream.of(step[2].split(",")).mapToDouble(Double::parseDouble).toArray();
    }
    case "wait" -> Thread.sleep((long) (1000 * Double.parseDouble(step[1])));
    case "timeout" -> timeout = Duration.ofSeconds(Long.parseLong(step[1]));
    case "cut" -> {
      faultyUntilNanos = System.nanoTime() + 86_400 * SECOND;
      int site = cluster.layout().site(step[1]);
      Set<Integer> rest = IntStream.range(0, sites).filter(s -> s != site).boxed().collect(Collectors.toSet());
      cluster.injector().add(Impairment.cut(Set.of(site), rest, false));
    }
    case "heal" -> {
      cluster.injector().heal();
      faultyUntilNanos = System.nanoTime() + 3 * SECOND;
    }
    case "kill" -> choose(step[1], step[2]).stream().peek(killed::add).forEach(NodeProcess::kill);
    case "pause" -> choose(step[1], step[2]).stream().peek(paused::add).forEach(NodeProcess::pause);
    case "resume" -> {
      paused.forEach(NodeProcess::resume);
      paused.clear();
    }
    case "wipe" -> {
      for (NodeProcess node : killed) node.emptyDisk();
    }
    case "restart" -> {
      killed.forEach(NodeProcess::restart);
      killed.forEach(this::pin);
      killed.clear();
    }
    case "served" -> served(groups.get(step[1]), Long.parseLong(step[2]), Double.parseDouble(step[3]));
    case "settle" -> settle(groups.get(step[1]));
    case "audit" -> audit();
    default -> throw new IllegalArgumentException(step[0]);
  }
}

List<NodeProcess> choose(String site, String whom) {
  List<NodeProcess> nodes = new ArrayList<>(cluster.nodes(site));
  nodes.removeIf(node -> !node.isRunning());
  nodes.sort(Comparator.comparing(node -> (metric(node, "escrow_leads") > 0) == whom.equals("follower")));
  if (whom.equals("all")) faultyUntilNanos = System.nanoTime() + 86_400 * SECOND;
  return whom.equals("all") ? nodes : nodes.subList(0, whom.equals("minority") ? (nodes.size() - 1) / 2 : 1);
}

void pin(NodeProcess node) {
  try {
    for (int pass = 0; pass < 2 && pins.length > 0; pass++) {
      boolean apart = stewardsPin != null && cluster.nodes(steward).contains(node);
      String cpus = apart ? stewardsPin : pins[Math.min(node.id().site(), pins.length - 1)];
      new ProcessBuilder("taskset", "-a", "-p", "-c", cpus, "" + node.pid())
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .start()
          .waitFor();
    }
  } catch (IOException | InterruptedException e) {
    throw new IllegalStateException(e);
  }
}

void open(Group group) {
  forEach(group.units == 0 ? 0 : group.accounts, n -> Call.purchase(group.account(n), "opening", group.units), (n, reply) -> {
    if (n == 0 && steward == null) steward = ((Reply.Yes) reply).site();
  });
  note("the steward is " + steward);
  groups.put(group.name, group);
}

void forEach(int count, IntFunction<Call> call, BiConsumer<Integer, Reply> then) {
  for (int first = 0; first < count; first += 2000) {
    var replies =
        IntStream.range(first, Math.min(count, first + 2000))
            .mapToObj(n -> probers.get(n % sites).callAsync(call.apply(n), Duration.ofSeconds(60)))
            .toList();
    for (int i = 0; i < replies.size(); i++) then.accept(first + i, replies.get(i).join());
  }
}

void send() {
  var random = new SplittableRandom(1);
  Map<String, double[]> owed = new HashMap<>();
  long sent = 0;
  for (long last = System.nanoTime(); ; LockSupport.parkNanos(1_000_000)) {
    long now = System.nanoTime();
    double seconds = Math.min(0.2, (now - last) / 1e9);
    last = now;
    for (Group group : groups.values()) {
      double[] debts = owed.computeIfAbsent(group.name, _ -> new double[sites]);
      double[] rates = group.rates;
      for (int site = 0; site < sites; site++) {
        for (debts[site] += seconds * rates[Math.min(site, rates.length - 1)]; debts[site] >= 1; debts[site]--) {
          EscrowClient client = clients.get(site * CLIENTS_PER_SITE + (int) (sent++ % CLIENTS_PER_SITE));
          var job = new Job(group, random.nextInt(group.accounts), site, switch (group.kind) {
            case "minted", "buy" -> MintedId.mint(cluster.layout().sites().get(site), System.currentTimeMillis(), random);
            case "foreign" -> MintedId.mint(cluster.layout().sites().get((site + 1) % sites), System.currentTimeMillis(), random);
            default -> "job-" + sent;
          });
          group.due.increment();
          open.increment();
          client.callAsync(job.call(), timeout).thenAccept(reply -> ended(job, reply));
        }
      }
    }
  }
}

void ended(Job job, Reply reply) {
  String outcome = reply instanceof Reply.Problem problem ? problem.code().text() : "yes";
  outcomes.computeIfAbsent(job.group.name + ":" + outcome, _ -> new LongAdder()).increment();
  if (reply instanceof Reply.Problem problem) {
    if (problem.code() == Code.UNAVAILABLE) doubts.add(job);
    if (!problem.code().unresolved()) job.group.verdicts.increment();
    if (problem.code() == Code.CUT_OFF && System.nanoTime() > faultyUntilNanos && !failures.contains("cut_off while connected")) {
      failures.add("cut_off while connected");
    }
  } else {
    job.group.verdicts.increment();
    job.group.spent.incrementAndGet(job.account);
    if (job.group.kind.equals("twice") && Math.floorMod(job.id.hashCode(), 1000) == 0) {
      probers.get((job.site + 1) % sites).callAsync(job.call());
    }
  }
  open.decrement();
}

void served(Group group, long seconds, double share) throws InterruptedException {
  long due = group.due.sum();
  long verdicts = group.verdicts.sum();
  Thread.sleep(Duration.ofSeconds(seconds));
  due = group.due.sum() - due;
  verdicts = group.verdicts.sum() - verdicts;
  String result = "%,d verdicts for %s in %d s, in which %,d calls were made".formatted(verdicts, group.name, seconds, due);
  note(result);
  if (verdicts < share * due) failures.add(result);
}

void settle(Group group) throws InterruptedException {
  groups.values().forEach(g -> g.rates = new double[] {0});
  long since = System.nanoTime();
  Supplier<String> elapsed = () -> "%.1f s after the load stopped, ".formatted((System.nanoTime() - since) / 1e9);
  while (open.sum() > 0) Thread.sleep(20);
  note(elapsed.get() + "no call is open");
  resolve(job -> job.group == group && job.account == 0);
  long remaining = group.units - group.spent.get(0);
  List<Call> calls = new ArrayList<>();
  if (remaining > 0) calls.add(Call.redeem(group.account(0), "all", remaining));
  calls.add(Call.redeem(group.account(0), "one-more", 1));
  calls.add(Call.balance(group.account(0)));
  for (Call call : calls) {
    String before = "";
    for (; System.nanoTime() - since < 240 * SECOND; Thread.sleep(200)) {
      Reply reply = probers.getLast().call(call, Duration.ofSeconds(3));
      boolean right =
          switch (reply) {
            case Reply.Balance balance -> balance.remaining() == 0;
            case Reply.Yes _ -> call.id().equals("all");
            case Reply.Problem problem -> call.id().equals("one-more") && problem.code() == Code.INSUFFICIENT;
            default -> false;
          };
      String kind = reply.toString().replaceAll("\\d+", "");
      if (right || !kind.equals(before)) note(elapsed.get() + call.kind() + " " + call.id() + " gets " + reply);
      before = kind;
      if (right) break;
    }
  }
  group.spent.addAndGet(0, remaining);
  if (System.nanoTime() - since > 10 * SECOND) failures.add(elapsed.get() + "the books had only just settled");
}

void resolve(Predicate<Job> which) {
  List<Job> jobs = doubts.stream().filter(which).toList();
  doubts.removeIf(which);
  for (int first = 0; first < jobs.size(); first += 4000) {
    List<Job> some = jobs.subList(first, Math.min(jobs.size(), first + 4000));
    var replies = some.stream().map(job -> probers.get(job.site).callAsync(job.call(), Duration.ofSeconds(60))).toList();
    for (int i = 0; i < some.size(); i++) {
      Reply reply = replies.get(i).join();
      if (reply instanceof Reply.Yes) some.get(i).group.spent.incrementAndGet(some.get(i).account);
      else if (((Reply.Problem) reply).code().unresolved() && failures.size() < 10) failures.add("no verdict in a minute: " + reply);
    }
  }
  if (!jobs.isEmpty()) note("resolved %,d calls that had got no verdict".formatted(jobs.size()));
}

void audit() throws InterruptedException {
  groups.values().forEach(g -> g.rates = new double[] {0});
  while (open.sum() > 0) Thread.sleep(20);
  resolve(job -> job.group.units > 0 && job.account < 5000);
  Thread.sleep(2000);
  for (Group group : groups.values()) {
    var wrong = new AtomicInteger();
    int count = Math.min(group.accounts, 5000);
    forEach(count, n -> Call.balance(group.account(n)), (n, reply) -> {
      boolean right = reply instanceof Reply.Balance b && b.purchased() == group.units && b.redeemed() == group.spent.get(n);
      if (!right && wrong.getAndIncrement() < 3) failures.add(group.account(n) + " had " + group.spent.get(n) + " yeses, but " + reply);
    });
    forEach(count, n -> Call.redeem(group.account(n), "audit-all", Math.max(1, group.units - group.spent.get(n))), (n, reply) -> {
      boolean right = group.units > group.spent.get(n) ? reply instanceof Reply.Yes : reply instanceof Reply.Problem p && p.code() == Code.INSUFFICIENT;
      if (!right && wrong.getAndIncrement() < 3) failures.add("draining " + group.account(n) + " got " + reply);
    });
    note("audited %,d accounts of %s: %d wrong".formatted(count, group.name, wrong.get()));
  }
}

void scrape(NodeProcess node) {
  for (; ; LockSupport.parkNanos(SECOND)) metrics.put(node, node.isRunning() ? node.endpoint().metrics() : Map.of());
}

double metric(NodeProcess node, String name) {
  return metrics.getOrDefault(node, Map.of()).getOrDefault(name, -1.0);
}

void printFigures() {
  for (long line = 1; ; line++) {
    LockSupport.parkNanos(startNanos + line * SECOND - System.nanoTime());
    var text = new StringBuilder("open %,d ".formatted(open.sum()));
    outcomes.forEach((name, count) -> {
      long n = count.sumThenReset();
      if (n > 0) text.append(" %s %,d".formatted(name, n));
    });
    for (String site : cluster.layout().sites()) {
      List<NodeProcess> nodes = cluster.nodes(site);
      nodes.stream().filter(NodeProcess::hasCrashed).forEach(n -> text.append(" DEAD " + n.endpoint().name()));
      if (sites > 4 && !site.equals(steward)) continue;
      Function<String, DoubleSummaryStatistics> all = name -> nodes.stream().mapToDouble(n -> metric(n, name)).filter(v -> v >= 0).summaryStatistics();
      var applied = all.apply("escrow_applied_index");
      text.append(" | %s ready %.0f term %.0f lag %.0f heap %.0f MB IDs %.1f M".formatted(site, all.apply("escrow_ready").getSum(), all.apply("escrow_term").getMax(),
          applied.getMax() - applied.getMin(), all.apply("escrow_heap_used_bytes").getMax() / 1e6, all.apply("escrow_ids").getMax() / 1e6));
    }
    note(text.toString());
  }
}

void note(String text) {
  System.out.printf("%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, text);
}
