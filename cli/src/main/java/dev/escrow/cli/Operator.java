package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.escrow.api.BearerToken;
import dev.escrow.ledger.model.Loss;
import dev.escrow.local.DemoFile;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.security.Authority;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** An operator's way to every site, over HTTP: the running demo, unless a cluster file is given. */
final class Operator {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final Duration REPEAT_GAP = Duration.ofMillis(250);

  /** A retired node may be long gone, so it is awaited only this much longer than the others. */
  private static final Duration RETIRED_GRACE = Duration.ofSeconds(1);

  private static final int ROUNDS = 3;
  private static final String LOSSES = "/v1/losses";

  @Option(names = "--dir", paramLabel = "DIR", description = "The demo's folder (default: .demo).")
  Path dir = DemoFile.DEFAULT_FOLDER;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The cluster file, in place of the demo.")
  @Nullable Path config;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "The bearer token (default: the demo's, or with --config, $ESCROW_TOKEN).")
  @Nullable String token;

  @Option(
      names = "--ca",
      paramLabel = "PEM",
      description = "Use TLS, trusting only this file, or only the nodes in a nodes.pem beside it.")
  @Nullable Path authorities;

  @Mixin ClearText clearText = new ClearText();

  private final Map<String, List<URI>> nodesBySite = new LinkedHashMap<>();
  private final List<Retired> retired = new ArrayList<>();
  private final Set<URI> untrusted = ConcurrentHashMap.newKeySet();
  private HttpClient client = HttpClient.newHttpClient();

  /** The reason that a node has last given for not deciding a request. */
  private volatile String lastDelay = "";

  /**
   * What some sites say of their accounts, and of who would succeed a steward.
   *
   * @param lostBooks the first stewards whose accounts' losses are unknown
   */
  record Survey(SortedMap<String, Loss> losses, @Nullable String heir, Set<String> lostBooks) {}

  /** A node that the file retires. It stays a member until its site has finished the edit. */
  private record Retired(String site, int number, URI node) {}

  /** The nodes of a site gave no answer, or none that decides anything. */
  static final class Undecided extends RuntimeException {
    private static final long serialVersionUID = 1;

    Undecided(String message) {
      super(message);
    }
  }

  /** A node has understood the request, and calls it invalid. */
  static final class Refused extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    Refused(String message) {
      super(message);
    }
  }

  /** Finds the nodes, and returns the status of a ready one for each site that has any. */
  Map<String, JsonNode> open() throws InterruptedException {
    findNodes();
    Map<String, JsonNode> statuses = new LinkedHashMap<>();
    for (String site : nodesBySite.keySet()) {
      boolean known = statuses.values().stream().anyMatch(status -> fenced(status).contains(site));
      if (!known) {
        status(site).ifPresent(status -> statuses.put(site, status));
      }
    }
    // A fenced site that has not heard of it still calls itself ready.
    List.copyOf(statuses.values()).forEach(status -> fenced(status).forEach(statuses::remove));
    return statuses;
  }

  /** Finds the nodes without asking any of them. */
  void findNodes() {
    if (config == null) {
      DemoFile demo = DemoFile.read(dir);
      nodesBySite.putAll(demo.sites());
      token = token == null ? demo.token() : token;
      authorities = authorities == null && demo.ca() != null ? Path.of(demo.ca()) : authorities;
    } else {
      String scheme = authorities == null ? "http://" : "https://";
      for (ClusterFile.Site site : clusterFile().sites()) {
        List<URI> listed =
            site.holders().stream().map(node -> URI.create(scheme + node.http())).toList();
        nodesBySite.put(site.name(), site.members().stream().map(listed::get).toList());
        IntStream.range(0, listed.size())
            .filter(number -> !site.members().contains(number))
            .forEach(number -> retired.add(new Retired(site.name(), number, listed.get(number))));
      }
      token = token == null ? System.getenv("ESCROW_TOKEN") : token;
      if (authorities == null && token != null) {
        ClusterFile file = clusterFile();
        clearText.check(file.nodeIds().stream().map(node -> file.member(node).http()).toList());
      }
    }
    if (authorities != null) {
      // The authority still vouches for a dismissed machine, which must not be sent the token.
      Path listed = authorities.resolveSibling(Authority.NODES_FILE);
      var trust =
          Files.exists(listed)
              ? Tls.trustingListed(authorities, listed)
              : Tls.trusting(authorities);
      client = HttpClient.newBuilder().sslContext(trust).build();
    }
  }

  static List<String> fenced(JsonNode status) {
    return status.path("fenced").valueStream().map(JsonNode::asText).toList();
  }

  /** The members of the cluster, as one node sees them. */
  static List<String> members(JsonNode status) {
    return status.path("reach").propertyStream().map(Map.Entry::getKey).toList();
  }

  /** The node that gives it is asked first from then on. */
  Optional<JsonNode> status(String site) throws InterruptedException {
    for (URI node : nodes(site)) {
      Optional<JsonNode> status =
          ask(node, "GET", "/v1/status", "").filter(Operator::isReadyAndWhole);
      if (status.isPresent()) {
        askFirst(site, node);
        return status;
      }
    }
    return statusOfRetired(site);
  }

  private static boolean isReadyAndWhole(JsonNode status) {
    return status.path("ready").asBoolean() && speaksForEveryPart(status);
  }

  /**
   * The status of a node that has no news of some part cannot show that an order is done in all.
   */
  private static boolean speaksForEveryPart(JsonNode answer) {
    return answer.path("unheard").isEmpty();
  }

  private Optional<JsonNode> statusOfRetired(String site) throws InterruptedException {
    List<Retired> nodes = retiredOf(site);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Optional<JsonNode>>> calls = askRetired(threads, site, "GET", "/v1/status", "");
      for (int i = 0; i < nodes.size(); i++) {
        Optional<JsonNode> status = answerTo(calls.get(i)).filter(Operator::isReadyAndWhole);
        if (status.isPresent()) {
          threads.shutdownNow();
          askFirst(site, nodes.get(i).node());
          return status;
        }
      }
    }
    return Optional.empty();
  }

  private void askFirst(String site, URI node) {
    nodesBySite.put(site, Stream.concat(Stream.of(node), nodes(site).stream()).distinct().toList());
  }

  /** The site's addresses that have answered with a certificate that is not trusted. */
  List<URI> untrustedNodes(String site) {
    return nodesBySite.getOrDefault(site, List.of()).stream().filter(untrusted::contains).toList();
  }

  /** Whether any node answers for the site. One that is not ready may serve again at any time. */
  boolean answers(String site) throws InterruptedException {
    return nodesBySite.containsKey(site) && !callEach(site, "GET", "/v1/status").isEmpty();
  }

  /** Waits until the status of every member that the witness knows passes the test. */
  boolean awaitMembers(String witness, Duration patience, Predicate<JsonNode> test)
      throws InterruptedException {
    long limitNanos = System.nanoTime() + patience.toNanos();
    for (String member : members(call(witness, "GET", "/v1/status", ""))) {
      if (!test.test(awaitStatus(member, Duration.ofNanos(limitNanos - System.nanoTime()), test))) {
        return false;
      }
    }
    return true;
  }

  /** The site's first status that passes the test, or its last if time runs out. */
  JsonNode awaitStatus(String site, Duration patience, Predicate<JsonNode> test)
      throws InterruptedException {
    long limitNanos = System.nanoTime() + patience.toNanos();
    JsonNode status = call(site, "GET", "/v1/status", "");
    while (!test.test(status) && System.nanoTime() - limitNanos < 0) {
      Thread.sleep(REPEAT_GAP);
      status = call(site, "GET", "/v1/status", "");
    }
    return status;
  }

  /** What was written off with the sites that this status calls fenced. */
  Survey losses(JsonNode status) throws InterruptedException {
    return survey(
        members(status),
        LOSSES,
        page -> hasSameFences(page, status) && !page.path("counting").asBoolean());
  }

  /** What these sites last heard that another held. */
  Survey holdings(List<String> witnesses, String site) throws InterruptedException {
    return survey(witnesses, "/v1/sites/" + site + "/holdings", _ -> true);
  }

  /**
   * A node with an old cluster file has no name for a new site, so after a reconfiguration fences
   * are only counted. Of two members that have each ended a reconfiguration, one has all of the
   * other's fences.
   */
  private static boolean hasSameFences(JsonNode page, JsonNode status) {
    boolean counting = page.path("counting").asBoolean() || status.path("counting").asBoolean();
    return counting
        ? Set.copyOf(fenced(page)).equals(Set.copyOf(fenced(status)))
        : fenced(page).size() == fenced(status).size();
  }

  /** News of a fence, and the end of its reconfiguration, reach the sites at different moments. */
  private JsonNode currentPage(String site, String path, Predicate<JsonNode> isCurrent)
      throws InterruptedException {
    for (int round = 0; round < ROUNDS; round++) {
      JsonNode page = call(site, "GET", path, "");
      if (isCurrent.test(page)) {
        return page;
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
    throw new Undecided("the books at " + site + " are still being counted; run this again later");
  }

  /** Asks each site for every page. A page means the same at every node of a site. */
  private Survey survey(List<String> sites, String path, Predicate<JsonNode> isCurrent)
      throws InterruptedException {
    SortedMap<String, Loss> losses = new TreeMap<>();
    Set<String> lostBooks = new TreeSet<>();
    Map<String, String> namesByKey = new HashMap<>();
    Map<String, Long> unitsByKey = new HashMap<>();
    String heir = null;
    for (String site : sites) {
      for (long from = 0; from != Loss.Page.END; ) {
        JsonNode page = currentPage(site, path + "?from=" + from, isCurrent);
        for (JsonNode account : page.path("accounts")) {
          Loss loss = JSON.convertValue(account, Loss.class);
          losses.put(loss.account(), loss);
        }
        for (JsonNode part : page.path("parts")) {
          String key = part.path("key").asText();
          if (!part.has("account") || namesByKey.put(key, part.path("account").asText()) == null) {
            unitsByKey.merge(key, part.path("units").asLong(), Long::sum);
          }
        }
        page.path("lost_books").forEach(steward -> lostBooks.add(steward.asText()));
        heir = page.path("heir").asText(null);
        from = page.path("next").asLong(Loss.Page.END);
      }
    }
    namesByKey.forEach(
        (key, name) -> {
          long units = unitsByKey.getOrDefault(key, 0L);
          if (units > 0) {
            losses.put(name, new Loss(name, units, 0));
          }
        });
    return new Survey(losses, heir, lostBooks);
  }

  /**
   * The first stewards whose accounts are suspended, each with the sites that have taken them over.
   * There are several if a fence met a move that had reached only some parts.
   */
  Map<String, List<String>> suspended(JsonNode status) throws InterruptedException {
    Map<String, List<String>> heirs = new TreeMap<>();
    for (String member : members(status)) {
      currentPage(member, LOSSES, page -> hasSameFences(page, status))
          .path("suspended")
          .forEach(
              firstSteward ->
                  heirs.computeIfAbsent(firstSteward.asText(), _ -> new ArrayList<>()).add(member));
    }
    return heirs;
  }

  /** One segment of a path. Dots are escaped too, so that ".." is not taken for a step up. */
  static String encoded(String name) {
    return URLEncoder.encode(name, UTF_8).replace(".", "%2E");
  }

  ClusterFile clusterFile() {
    return ClusterFile.read(config == null ? dir.resolve("cluster.json") : config);
  }

  JsonNode call(String site, String method, String path, String body) throws InterruptedException {
    lastDelay = "";
    for (int round = 0; round < ROUNDS; round++) {
      for (URI node : nodes(site)) {
        Optional<JsonNode> answer =
            ask(node, method, path, body).filter(Operator::speaksForEveryPart);
        if (answer.isPresent()) {
          return answer.get();
        }
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
    String reason = lastDelay.isEmpty() ? "" : " (" + lastDelay + ")";
    throw new Undecided(
        "no node of " + site + " decided " + path + reason + "; it is safe to run this again");
  }

  /**
   * Sends the request to all of a site's nodes at once, retired ones included, and returns the
   * answers that come.
   */
  List<JsonNode> callEach(String site, String method, String path) throws InterruptedException {
    return callEach(site, method, path, "");
  }

  List<JsonNode> callEach(String site, String method, String path, String body)
      throws InterruptedException {
    List<Callable<Optional<JsonNode>>> calls = new ArrayList<>();
    nodes(site).forEach(node -> calls.add(() -> ask(node, method, path, body)));
    List<JsonNode> answers = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Optional<JsonNode>>> callsOfRetired =
          askRetired(threads, site, method, path, body);
      for (Future<Optional<JsonNode>> call : threads.invokeAll(calls)) {
        throwIfRefused(call);
        call.resultNow().ifPresent(answers::add);
      }
      threads.shutdown();
      if (!answers.isEmpty() && !threads.awaitTermination(RETIRED_GRACE.toMillis(), MILLISECONDS)) {
        threads.shutdownNow();
      }
      for (Future<Optional<JsonNode>> call : callsOfRetired) {
        answerTo(call).ifPresent(answers::add);
      }
    }
    return answers;
  }

  private List<Retired> retiredOf(String site) {
    return retired.stream().filter(node -> node.site().equals(site)).toList();
  }

  private List<Future<Optional<JsonNode>>> askRetired(
      ExecutorService threads, String site, String method, String path, String body) {
    return retiredOf(site).stream()
        .map(node -> threads.submit(() -> askRetired(node, method, path, body)))
        .toList();
  }

  /**
   * The machine may have an old file, or its address a new owner. So its refusal counts for
   * nothing, and nor does a status by which it has left its site.
   */
  private Optional<JsonNode> askRetired(Retired node, String method, String path, String body)
      throws InterruptedException {
    try {
      return ask(node.node(), method, path, body)
          .filter(answer -> !path.equals("/v1/status") || showsAsMember(answer, node));
    } catch (IllegalArgumentException refusal) {
      return Optional.empty();
    }
  }

  private static boolean showsAsMember(JsonNode status, Retired node) {
    return status.path("site").asText().equals(node.site())
        && status.path("members").valueStream().anyMatch(each -> each.asInt() == node.number());
  }

  private static Optional<JsonNode> answerTo(Future<Optional<JsonNode>> call)
      throws InterruptedException {
    try {
      return call.get();
    } catch (ExecutionException cutShort) {
      return Optional.empty();
    }
  }

  /**
   * Sends the request to each of a site's nodes again and again, so that no node waits for another.
   *
   * @return the loops, which end only with a refusal or when they are interrupted
   */
  List<Future<?>> repeatToEach(
      ExecutorService threads, String site, String method, String path, String body) {
    List<Future<?>> loops = new ArrayList<>();
    for (URI node : nodes(site)) {
      loops.add(threads.submit(() -> repeat(() -> ask(node, method, path, body))));
    }
    for (Retired node : retiredOf(site)) {
      loops.add(threads.submit(() -> repeat(() -> askRetired(node, method, path, body))));
    }
    return loops;
  }

  private static Void repeat(Callable<?> call) throws Exception {
    while (true) {
      call.call();
      Thread.sleep(REPEAT_GAP);
    }
  }

  /** Passes on what a finished call has thrown. */
  static void throwIfRefused(Future<?> call) {
    if (call.state() == Future.State.FAILED
        && call.exceptionNow() instanceof RuntimeException refusal) {
      throw refusal;
    }
  }

  private List<URI> nodes(String site) {
    List<URI> nodes = nodesBySite.get(site);
    if (nodes == null) {
      throw new IllegalArgumentException(
          "unknown site '" + site + "'; the sites are " + String.join(", ", nodesBySite.keySet()));
    }
    return nodes;
  }

  /** Empty if another node, or a later try, might do better. */
  private Optional<JsonNode> ask(URI node, String method, String path, String body)
      throws InterruptedException {
    var request =
        HttpRequest.newBuilder(node.resolve(path))
            .version(HttpClient.Version.HTTP_1_1)
            .timeout(PATIENCE)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", BearerToken.header(token));
    }
    try {
      var response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      JsonNode answer = JSON.readTree(response.body());
      return switch (response.statusCode()) {
        case 200 -> Optional.of(answer);
        case 429, 503 -> {
          lastDelay = answer.path("detail").asText();
          yield Optional.empty();
        }
        case 400 -> throw new Refused(answer.path("detail").asText());
        default -> throw new IllegalArgumentException(answer.path("detail").asText());
      };
    } catch (IOException unreachable) {
      for (Throwable cause = unreachable; cause != null; cause = cause.getCause()) {
        if (cause instanceof CertificateException) {
          untrusted.add(node);
        }
      }
      return Optional.empty();
    }
  }
}
