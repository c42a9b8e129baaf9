import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import dev.escrow.client.core.AttemptListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A recorder for tens of thousands of calls a second, which Python cannot send. It makes single
 * attempts through the Java library, writes each in the format of wire.py, and audits as
 * recorder.py does. It judges nothing.
 *
 * <p>ballast.py starts it. Each line of its input lists the sites that callers use from then on. An
 * empty line keeps callers away, and a full stop ends the load.
 */
final class Ballast {
  static final long TIMEOUT_NANOS = 3_000_000_000L;
  static final double SETTLE_S = 10;
  static final int TRIES_UNDER_LOAD = 3;
  static final int TRIES_IN_THE_AUDIT = 20;
  static final int ORDINARY_ACCOUNTS = 4_000;
  static final int ACCOUNTS_AUDITED_AT_ONCE = 500;
  static final int IDS_AUDITED_AT_ONCE = 4_000;

  /** One account at a time takes this share of the load. It runs dry just before its turn ends. */
  static final double HOT_SHARE = 0.3;

  static final double HOT_TURN_S = 8;
  static final int HOT_TURNS_AHEAD = 6;
  static final double MEAN_UNITS = 1.6;
  static final Set<String> NO_ANSWER =
      Set.of("unavailable", "overloaded", "timeout", "broken", "unsent");

  /** How an attempt ended. {@code fields} is the JSON of its reply. */
  record Outcome(String code, int status, String fields, long gotNanos) {}

  /** All of an account's calls go to one file, so that the files can be judged side by side. */
  record Account(String name, String home, Writer file, AtomicLong left) {}

  /** An ID, with what its caller has been told. */
  static final class Request {
    final Account account;
    final String op;
    final String id;
    final long units;
    volatile String site;
    volatile boolean counted;

    Request(Account account, String op, String id, long units, String site) {
      this.account = account;
      this.op = op;
      this.id = id;
      this.units = units;
      this.site = site;
    }

    synchronized void count(String toldBy) {
      if (!counted) {
        counted = true;
        site = toldBy;
        account.left.addAndGet(op.equals("buy") ? units : -units);
      }
    }
  }

  final double rate = Double.parseDouble(System.getProperty("rate"));
  final double dryShare = Double.parseDouble(System.getProperty("dry"));
  final double epochS = Double.parseDouble(System.getProperty("epoch"));
  final Map<String, EscrowClient> clients = new HashMap<>();
  final List<Writer> files = new ArrayList<>();
  final List<Account> accounts = Collections.synchronizedList(new ArrayList<>());
  final List<Account> ordinary = new ArrayList<>();
  final List<Account> ample = new ArrayList<>();
  final List<Account> dry = new ArrayList<>();
  final List<Request> requests = Collections.synchronizedList(new ArrayList<>());
  final Queue<Account> nextHot = new ConcurrentLinkedQueue<>();
  final AtomicLong serial = new AtomicLong();
  volatile List<String> sites = List.of(IO.readln().split(","));
  volatile Account hot;
  volatile String phase = "opening";
  volatile boolean drained;
  volatile boolean over;

  /** Each argument is {@code SITE=HOST:PORT,...}. */
  void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    for (String argument : arguments) {
      String[] parts = argument.split("=");
      var client = EscrowClient.builder(parts[0], List.of(parts[1].split(",")));
      if (Boolean.getBoolean("tls")) {
        client.tls(Path.of(System.getenv("SSL_CERT_FILE")));
      }
      clients.put(parts[0], client.token(System.getenv("ESCROW_TOKEN")).build());
    }
    for (int number = 0; number < Integer.getInteger("files"); number++) {
      files.add(Files.newBufferedWriter(Path.of("ballast-" + number + ".jsonl")));
    }
    open();
    IO.println("open");
    Thread.ofPlatform().daemon().start(this::followInput);
    load();
    audit();
    for (Writer file : files) {
      file.write("{\"op\":\"end\"}\n");
      file.close();
    }
    clients.values().forEach(EscrowClient::close);
  }

  void followInput() {
    for (String line = IO.readln(); line != null && !line.equals("."); line = IO.readln()) {
      drained = line.isEmpty();
      sites = drained ? sites : List.of(line.split(","));
    }
    over = true;
  }

  // The load.

  void open() {
    for (int n = 0; n < ORDINARY_ACCOUNTS; n++) {
      ordinary.add(account("ordinary"));
    }
    for (int n = 0; n < files.size(); n++) {
      ample.add(account("ample"));
    }
    for (int n = 0; dryShare > 0 && n < ORDINARY_ACCOUNTS; n++) {
      dry.add(account("dry"));
    }
    each(dry, ACCOUNTS_AUDITED_AT_ONCE, account -> buy(account, 1));
    each(ample, ACCOUNTS_AUDITED_AT_ONCE, account -> buy(account, 1_000_000_000));
    // Some of these run dry in the first seconds, and a few more throughout.
    each(ordinary, ACCOUNTS_AUDITED_AT_ONCE, a -> buy(a, 20 + (long) (rate / 4 * random())));
    each(Collections.nCopies(HOT_TURNS_AHEAD, "hot"), HOT_TURNS_AHEAD, _ -> openHotAccount());
    hot = nextHot.remove();
  }

  void openHotAccount() {
    Account next = account("hot");
    if (buy(next, (long) (0.9 * HOT_TURN_S * rate * HOT_SHARE * MEAN_UNITS)).counted) {
      nextHot.add(next);
    }
  }

  /** A story is left out while two seconds' worth are open, or an outage would fill the heap. */
  void load() {
    var room = new Semaphore((int) (2 * rate));
    phase = "load";
    double due = now();
    try (var stories = Executors.newVirtualThreadPerTaskExecutor()) {
      for (double turnEnds = due + HOT_TURN_S; !over; sleep(0.001)) {
        if (drained) {
          turnEnds += now() - due;
          due = now();
          continue;
        }
        for (; due < now(); due += ThreadLocalRandom.current().nextExponential() / rate) {
          if (room.tryAcquire()) {
            stories.execute(
                () -> {
                  story();
                  room.release();
                });
          }
        }
        if (due > turnEnds) {
          turnEnds += HOT_TURN_S;
          hot = Objects.requireNonNullElse(nextHot.poll(), hot);
          stories.execute(this::openHotAccount);
        }
      }
    }
    sleep(due + SETTLE_S - now());
  }

  void story() {
    Account account =
        random() < dryShare
            ? any(dry)
            : random() < HOT_SHARE ? hot : any(random() < 0.3 ? ample : ordinary);
    boolean atHome = account != hot && random() < 0.7 && sites.contains(account.home);
    String site = atHome ? account.home : any(sites);
    long units = random() < 0.85 ? 1 : 2 + (long) (7 * random());
    Request request = request(account, "redeem", units, site);
    boolean cutOff = insist("redeem", site, request, "").code.equals("cut_off");
    if (random() < (cutOff ? 0.1 : 0.005)) {
      attempt("local", site, account, null, "");
    }
    double draw = random();
    if (draw < 0.04) {
      sleep(2 * random() * random());
      send("redeem", draw < 0.02 ? site : any(sites), request, "");
    } else if (draw < 0.08) {
      replay(any(requests)); // By now its record may lie only on disk.
    } else if (draw < 0.082) {
      send("lookup", any(sites), request, "");
    } else if (draw < 0.083) {
      attempt("read", any(sites), account, null, "");
    } else if (draw < 0.0835) {
      buy(any(ordinary), 1 + (long) (100 * random()));
    }
  }

  Request buy(Account account, long units) {
    Request request = request(account, "buy", units, any(sites));
    insist("buy", request.site, request, "");
    return request;
  }

  // The audit.

  /** Reads first, as they must be right by now. Replays last, when a forgotten ID is refused. */
  void audit() {
    List<Request> all = List.copyOf(requests);
    step("settled", accounts, ACCOUNTS_AUDITED_AT_ONCE, this::readBack);
    step(
        "resolve",
        all.stream().filter(r -> !r.counted).toList(),
        IDS_AUDITED_AT_ONCE,
        this::resolve);
    step("resolved", accounts, ACCOUNTS_AUDITED_AT_ONCE, a -> read("read", any(sites), a));
    step("drain", accounts, ACCOUNTS_AUDITED_AT_ONCE, this::drain);
    step("replay", all, IDS_AUDITED_AT_ONCE, this::replay);
  }

  <T> void step(String name, List<T> items, int atOnce, Consumer<T> action) {
    phase = name;
    double start = now();
    each(items, atOnce, action);
    System.err.printf("%s: %d in %.1f s%n", name, items.size(), now() - start);
  }

  /** A global read makes sites report, which may move rights. So the local ones go before it. */
  void readBack(Account account) {
    sites.forEach(site -> read("local", site, account));
    read("read", any(sites), account);
  }

  void resolve(Request request) {
    insist(request.op.equals("buy") ? "buy" : "lookup", request.site, request, "");
  }

  void drain(Account account) {
    String site = any(sites);
    if (account.left.get() > 0) {
      insist("redeem", site, request(account, "redeem", account.left.get(), site), expect("yes"));
    }
    site = any(sites);
    insist("redeem", site, request(account, "redeem", 1, site), expect("insufficient"));
  }

  static String expect(String code) {
    return ",\"expect\":\"" + code + "\"";
  }

  void replay(Request request) {
    if (request.counted) {
      insist(request.op, random() < 0.01 ? any(sites) : request.site, request, "");
    }
  }

  // Calls and their record.

  synchronized Account account(String kind) {
    long number = serial.getAndIncrement();
    Writer file = files.get(accounts.size() % files.size());
    var account = new Account("ballast." + kind + number, any(sites), file, new AtomicLong());
    accounts.add(account);
    return account;
  }

  Request request(Account account, String op, long units, String site) {
    String id = random() < 0.35 ? clients.get(site).newId() : "job-" + serial.getAndIncrement();
    var request = new Request(account, op, id, units, site);
    requests.add(request);
    return request;
  }

  /** Under load, some retries go to another site. */
  Outcome insist(String op, String site, Request request, String labels) {
    for (int tries = 1; ; tries++) {
      Outcome outcome = send(op, site, request, labels);
      if (!pausesForARetry(outcome, tries)) {
        return outcome;
      }
      site = phase.equals("load") && random() < 0.3 ? any(sites) : site;
    }
  }

  void read(String op, String site, Account account) {
    for (int tries = 1; pausesForARetry(attempt(op, site, account, null, ""), tries); tries++) {}
  }

  boolean pausesForARetry(Outcome outcome, int tries) {
    int most = !phase.equals("load") ? TRIES_IN_THE_AUDIT : over ? 1 : TRIES_UNDER_LOAD;
    if (!NO_ANSWER.contains(outcome.code) || tries >= most) {
      return false;
    }
    sleep(Math.min(1, 0.3 * tries) * (0.5 + random()));
    return true;
  }

  Outcome send(String op, String site, Request request, String labels) {
    site = sites.contains(site) ? site : any(sites);
    Outcome outcome = attempt(op, site, request.account, request, labels);
    if (outcome.code.equals("yes")) {
      request.count(site);
    }
    return outcome;
  }

  Outcome attempt(String op, String site, Account account, Request request, String labels) {
    Call call =
        switch (op) {
          case "buy" -> Call.purchase(account.name, request.id, request.units);
          case "redeem" -> Call.redeem(account.name, request.id, request.units);
          case "lookup" -> Call.lookup(account.name, request.id);
          case "read" -> Call.balance(account.name);
          default -> Call.localBalance(account.name);
        };
    var listener = new Listener();
    double sent = now();
    if (!clients.get(site).attempt(call, EscrowClient.ANY_NODE, TIMEOUT_NANOS, listener)) {
      listener.unanswered(0, AttemptListener.Silence.NOT_SENT);
    }
    Outcome outcome = listener.outcome.join();
    String line =
        ("{\"op\":\"" + op + "\",\"site\":\"" + site + "\",\"node\":" + listener.node)
            + (",\"account\":\"" + account.name + "\",\"phase\":\"" + phase + "\"")
            + (",\"id\":" + (request == null ? null : "\"" + request.id + "\""))
            + (",\"units\":" + (request == null || op.equals("lookup") ? null : request.units))
            + (",\"sent\":" + sent + ",\"got\":" + (epochS + outcome.gotNanos / 1e9))
            + (",\"code\":\"" + outcome.code + "\",\"status\":" + outcome.status)
            + (outcome.fields + labels + "}\n");
    try {
      account.file.write(line);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return outcome;
  }

  /** Words a reply as HTTP would have. */
  static final class Listener implements AttemptListener {
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    int node;

    @Override
    public void answered(int node, Reply reply) {
      if (reply instanceof Reply.Problem no) {
        String detail = no.detail().replace('"', '\'').replace('\\', '/');
        end(node, no.code().text(), no.code().httpStatus(), ",\"detail\":\"" + detail + "\"");
      } else {
        end(node, "yes", 200, ",\"reply\":{" + fields(reply) + "}");
      }
    }

    @Override
    public void unanswered(int node, Silence why) {
      String code =
          switch (why) {
            case NOT_SENT -> "unsent";
            case TIMED_OUT -> "timeout";
            case BROKEN -> "broken";
          };
      end(node, code, 0, "");
    }

    void end(int node, String code, int status, String fields) {
      this.node = node;
      outcome.complete(new Outcome(code, status, fields, System.nanoTime()));
    }

    static String fields(Reply reply) {
      return switch (reply) {
        case Reply.Yes yes ->
            "\"units\":"
                + yes.units()
                + ",\"site\":\""
                + yes.site()
                + "\",\"replayed\":"
                + yes.replayed();
        case Reply.LocalBalance view -> "\"site\":\"" + view.site() + "\",\"held\":" + view.held();
        case Reply.Balance view ->
            "\"complete\":true" + held(view.held()) + totals(view.purchased(), view.redeemed());
        case Reply.PartialBalance view ->
            "\"complete\":false"
                + held(view.held())
                + view.totals()
                    .map(
                        t ->
                            totals(t.purchased(), t.redeemed()) + ",\"unchecked\":" + t.unchecked())
                    .orElse("");
        default -> throw new IllegalStateException("no call here can get " + reply);
      };
    }

    static String held(Map<String, Long> held) {
      return held.entrySet().stream()
          .map(share -> "\"" + share.getKey() + "\":" + share.getValue())
          .collect(Collectors.joining(",", ",\"held\":{", "}"));
    }

    static String totals(long purchased, long redeemed) {
      return ",\"purchased\":%d,\"redeemed\":%d,\"remaining\":%d"
          .formatted(purchased, redeemed, purchased - redeemed);
    }
  }

  static <T> void each(List<T> items, int atOnce, Consumer<T> action) {
    var next = new AtomicLong();
    try (var workers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int worker = 0; worker < atOnce; worker++) {
        workers.execute(
            () -> {
              for (long n; (n = next.getAndIncrement()) < items.size(); ) {
                action.accept(items.get((int) n));
              }
            });
      }
    }
  }

  double now() {
    return epochS + System.nanoTime() / 1e9;
  }

  static void sleep(double seconds) {
    long until = System.nanoTime() + (long) (seconds * 1e9);
    for (long left; (left = until - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  static double random() {
    return ThreadLocalRandom.current().nextDouble();
  }

  static <T> T any(List<T> items) {
    return items.get(ThreadLocalRandom.current().nextInt(items.size()));
  }
}
