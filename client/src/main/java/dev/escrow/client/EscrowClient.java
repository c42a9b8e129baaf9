package dev.escrow.client;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedMessages;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.MintedId;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.FeedGrpc;
import dev.escrow.api.v1.ListAccountsRequest;
import dev.escrow.api.v1.StatusRequest;
import dev.escrow.api.v1.StatusResponse;
import dev.escrow.api.v1.SumAccountsRequest;
import dev.escrow.client.core.AttemptListener;
import dev.escrow.client.core.Dispatcher;
import dev.escrow.client.core.Dispatchers;
import dev.escrow.client.core.Inbox;
import dev.escrow.client.core.Retrier;
import dev.escrow.client.core.SiteRouter;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;

/**
 * A caller's way into a cluster, through its home site. Make one for the process, and share it
 * between threads.
 *
 * <pre>{@code
 * try (var escrow = EscrowClient.builder("iad", List.of("10.0.0.1:8200", "10.0.0.2:8200"))
 *     .token(token)
 *     .build()) {
 *   String id = escrow.newId();
 *   if (escrow.redeem("acme", id, 3) instanceof Reply.Yes) {
 *     startJob();
 *   }
 * }
 * }</pre>
 *
 * <p>It batches calls, picks the node, and retries with the same ID until a call is decided or its
 * time is up. Every outcome is a {@link Reply}, never an exception. {@code unavailable} means that
 * the call may have counted: keep the ID, and send it again or look it up. A yes can say {@code
 * replayed} on an ID's first use, when one of these retries fetched it. While a site fails most
 * calls, their retries are held to a small share of the calls, so that it can recover.
 *
 * <p>Futures complete, and listeners run, on the client's one thread, which must not be blocked.
 */
public final class EscrowClient implements AutoCloseable {
  /** In place of a node: let the client pick. */
  public static final int ANY_NODE = Dispatcher.ANY_NODE;

  private static final Duration LOOKUP_GAP = Duration.ofSeconds(2);
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(36_500);

  private final String site;
  private final int nodeCount;
  private final Duration timeout;
  private final SecureRandom idRandom = new SecureRandom();
  private final ClientThread thread;
  private final ClientThread lookups;
  private final Inbox inbox;
  private final List<Site> sites = new ArrayList<>();
  private final Site home;
  private final SiteRouter router;

  /** One for each part that a cluster can have. Each connects only once it is used. */
  private final List<FeedCalls> feeds;

  private record Site(NodeAddresses addresses, GrpcConnector connector, Dispatchers dispatchers) {}

  private EscrowClient(Builder settings) {
    site = settings.site;
    nodeCount = Objects.requireNonNull(settings.sites.get(site)).size();
    timeout = settings.timeout;
    thread = new ClientThread("escrow-client-" + site);
    Map<String, Retrier> retriers = new LinkedHashMap<>();
    settings.sites.forEach((name, nodes) -> retriers.put(name, connect(name, nodes, settings)));
    router =
        new SiteRouter(retriers, thread, nanosOf(settings.failoverAfter), settings.maxUnfinished);
    home = sites.get(0);
    inbox = new Inbox(thread, settings.maxUnfinished, home.dispatchers.first()::batchGapNanos);
    int firstNode = idRandom.nextInt(nodeCount);
    feeds =
        Stream.generate(() -> new FeedCalls(home.connector, home.addresses, firstNode))
            .limit(Parts.MAX)
            .toList();
    lookups = new ClientThread("escrow-names-" + site);
    lookups.execute(this::followNames);
  }

  private Retrier connect(String name, List<String> nodes, Builder settings) {
    var addresses = new NodeAddresses(nodes, settings.resolver);
    var connector = new GrpcConnector(addresses, settings.credentials, settings.tokens, thread);
    var random = new SplittableRandom(idRandom.nextLong());
    IntFunction<Dispatcher> ofPart =
        part -> new Dispatcher(name, addresses.count(), connector.ofPart(part), thread, random);
    Supplier<Dispatchers> start =
        () -> {
          var started = new Dispatchers(ofPart.apply(0));
          connector.onParts(parts -> started.divide(parts, ofPart));
          return started;
        };
    Dispatchers dispatchers = CompletableFuture.supplyAsync(start, thread).join();
    sites.add(new Site(addresses, connector, dispatchers));
    return new Retrier(dispatchers, thread, random);
  }

  /** It has a thread of its own, so that no call waits for a name server. */
  private void followNames() {
    lookups.schedule(LOOKUP_GAP.toNanos(), this::followNames);
    for (Site each : sites) {
      each.addresses.refresh();
      thread.execute(() -> each.dispatchers.growTo(each.addresses.count()));
    }
  }

  /**
   * Takes the gRPC addresses of some or all of the site's nodes, each as {@code host:port}. A name
   * with several addresses stands for several nodes, and is followed as those change.
   */
  public static Builder builder(String site, List<String> addresses) {
    return new Builder(site, addresses);
  }

  /** Mints an ID that this site decides, and that is never charged twice wherever it is retried. */
  public String newId() {
    return MintedId.mint(site, System.currentTimeMillis(), idRandom);
  }

  public Reply purchase(String account, String id, long units) {
    return call(Call.purchase(account, id, units));
  }

  /** See {@link Call#expiringAt}. */
  public Reply purchase(String account, String id, long units, Instant expiresAt) {
    return call(Call.purchase(account, id, units).expiringAt(expiresAt));
  }

  /** See {@link Call#setThreshold}. */
  public Reply setThreshold(String account, long units) {
    return call(Call.setThreshold(account, units));
  }

  public Reply redeem(String account, String id, long units) {
    return call(Call.redeem(account, id, units));
  }

  public Reply lookup(String account, String id) {
    return call(Call.lookup(account, id));
  }

  /**
   * Ends a redemption that was undecided, and gives a {@link Reply.Cancellation}. Either the ID is
   * cancelled, or it has had a yes, which stands. An own ID is cancelled at every site that this
   * client was given, since its attempts may have gone to any of them.
   */
  public Reply cancel(String account, String id) {
    return call(Call.cancel(account, id));
  }

  /**
   * Reserves units for a job whose cost is known only at its end, and gives a {@link Reply.Hold}.
   * The timeout is rounded up to whole seconds, and may be up to seven days.
   */
  public Reply hold(String account, String id, long units, Duration timeout) {
    return call(Call.hold(account, id, units, wholeSeconds(timeout)));
  }

  /**
   * Redeems some of a hold's units under its ID, and frees the rest.
   *
   * @param site the hold's {@link Reply.Hold#site}
   */
  public Reply capture(String account, String site, String id, long units) {
    return call(Call.capture(account, site, id, units));
  }

  /**
   * Frees all of a hold's units. If that site has no hold under an own ID, every site that this
   * client was given is asked, since the hold may have moved.
   */
  public Reply release(String account, String site, String id) {
    return call(Call.release(account, site, id));
  }

  /** Keeps a hold open for at least so long from now. */
  public Reply extend(String account, String site, String id, Duration timeout) {
    return call(Call.extend(account, site, id, wholeSeconds(timeout)));
  }

  public Reply getHold(String account, String site, String id) {
    return call(Call.getHold(account, site, id));
  }

  /**
   * Gives back units of a redemption or a capture, and gives a {@link Reply.Refund}. Allow it two
   * seconds.
   *
   * @param totalUnits all that is to have been refunded of it, so that a repeat adds nothing
   */
  public Reply refund(String account, String id, long totalUnits) {
    return call(Call.refund(account, id, totalUnits));
  }

  /** Takes units out of an account, all or nothing, even if it is frozen. */
  public Reply withdraw(String account, String id, long units) {
    return call(Call.withdraw(account, id, units));
  }

  public Reply lookupWithdrawal(String account, String id) {
    return call(Call.lookupWithdrawal(account, id));
  }

  public Reply lookupPurchase(String account, String id) {
    return call(Call.lookupPurchase(account, id));
  }

  /**
   * Has every site in reach refuse the account's new redemptions and holds, and gives a {@link
   * Reply.Freeze}. Repeat it until that is complete.
   */
  public Reply freeze(String account) {
    return call(Call.freeze(account));
  }

  /** Ends a freeze in the same way. */
  public Reply unfreeze(String account) {
    return call(Call.unfreeze(account));
  }

  private static long wholeSeconds(Duration duration) {
    return Duration.ofNanos(nanosOf(duration)).plusSeconds(1).minusNanos(1).toSeconds();
  }

  /**
   * Gives a {@link Reply.Balance}, or a {@link Reply.PartialBalance} while a site is out of reach
   * or a backlog of request IDs is unchecked. It asks every site by way of one, which can take over
   * 450 ms: allow it at least a second.
   */
  public Reply balance(String account) {
    return call(Call.balance(account));
  }

  public Reply localBalance(String account) {
    return call(Call.localBalance(account));
  }

  /**
   * Reads a page of this site's events, and gives {@link FeedReply.Events} or a failure. It blocks,
   * and takes a token with the role {@code read} for all accounts. A divided cluster has a feed for
   * each part: see {@link FeedFollower}.
   */
  public FeedReply events(EventQuery query) {
    return new Feed(OptionalInt.empty()).events(query);
  }

  /**
   * Tells this site which of its events an archiver has, and gives the problem if that fails. It
   * blocks, and takes a token with the role {@code archive} for all accounts.
   */
  public Optional<Reply.Problem> acknowledge(Acknowledgement word) {
    return new Feed(OptionalInt.empty()).acknowledge(word);
  }

  /**
   * Reads a page of the accounts that this site has heard of, as {@link #events} does, and gives
   * {@link FeedReply.Accounts} or a failure.
   *
   * @param from 0, or the {@link FeedReply.Accounts#next} of the page before
   */
  public FeedReply accounts(long from) {
    return new Feed(OptionalInt.empty()).accounts(from);
  }

  /**
   * Reads this site's parts of some accounts' balances, or nothing if that fails. It blocks, and
   * takes a token with the role {@code archive} for all accounts.
   */
  public Optional<FeedSums> sums(List<String> accounts) {
    return new Feed(OptionalInt.empty()).sums(accounts);
  }

  /**
   * How many parts the cluster's accounts are divided into, which is 1 if they are undivided, or
   * nothing if no node says. It blocks.
   */
  public OptionalInt parts() {
    int[] told = {0};
    return learnParts(parts -> told[0] = parts).isPresent()
        ? OptionalInt.empty()
        : OptionalInt.of(told[0]);
  }

  /** Gives the failure, if there is one. */
  Optional<FeedReply> learnParts(IntConsumer learner) {
    refuseCallbacks();
    return feeds
        .get(0)
        .call(
            (stub, waitSeconds) -> {
              learner.accept(partsAt(stub));
              return Optional.empty();
            },
            Optional::of,
            nanosOf(timeout),
            0);
  }

  private static int partsAt(FeedGrpc.FeedBlockingStub node) {
    var status =
        ClientCalls.blockingUnaryCall(
            node.getChannel(),
            EscrowGrpc.getStatusMethod(),
            node.getCallOptions(),
            StatusRequest.getDefaultInstance());
    return Math.max(1, status.getParts());
  }

  /** This site's feed of one part, counting from 0. An undivided cluster has only that first. */
  public Feed feed(int part) {
    return new Feed(OptionalInt.of(part));
  }

  /** One feed. Its methods do for that what the client's do for an undivided cluster. */
  public final class Feed {
    private final OptionalInt part;
    private final FeedCalls feed;

    private Feed(OptionalInt part) {
      this.part = part;
      feed = feeds.get(Math.floorMod(part.orElse(0), Parts.MAX));
    }

    public FeedReply events(EventQuery query) {
      refuseCallbacks();
      String problem = query.problem();
      if (problem != null) {
        return new FeedReply.Failure(Code.INVALID, problem);
      }
      return feed.call(
          (stub, waitSeconds) -> {
            EventQuery rest = query.withPatience(Duration.ofSeconds(waitSeconds));
            var request = FeedMessages.toMessage(rest).toBuilder();
            part.ifPresent(request::setPart);
            var page = stub.listEvents(request.build());
            feed.prefer(page.getKeepersList());
            return FeedMessages.toReply(page);
          },
          nanosOf(timeout),
          query.waitSeconds());
    }

    public Optional<Reply.Problem> acknowledge(Acknowledgement word) {
      refuseCallbacks();
      var request = FeedMessages.toMessage(word).toBuilder();
      part.ifPresent(request::setPart);
      return feed.call(
          (stub, waitSeconds) -> {
            var unused = stub.acknowledge(request.build());
            return Optional.empty();
          },
          failure -> Optional.of(failure.problem()),
          nanosOf(timeout),
          0);
    }

    public FeedReply accounts(long from) {
      refuseCallbacks();
      var request = ListAccountsRequest.newBuilder().setFrom(from);
      part.ifPresent(request::setPart);
      return feed.call(
          (stub, waitSeconds) -> FeedMessages.toReply(stub.listAccounts(request.build())),
          nanosOf(timeout),
          0);
    }

    public Optional<FeedSums> sums(List<String> accounts) {
      refuseCallbacks();
      var request = SumAccountsRequest.newBuilder().addAllAccounts(accounts);
      part.ifPresent(request::setPart);
      return feed.call(
          (stub, waitSeconds) ->
              Optional.of(FeedMessages.toSums(stub.sumAccounts(request.build()))),
          failure -> Optional.empty(),
          nanosOf(timeout),
          0);
    }

    public CompletableFuture<StatusResponse> status(int node) {
      var request = StatusRequest.newBuilder();
      part.ifPresent(request::setPart);
      return home.connector.status(
          Objects.checkIndex(node, nodeCount), request.build(), nanosOf(timeout));
    }
  }

  public Reply call(Call call) {
    return call(call, timeout);
  }

  /** Waits through interrupts, for no longer than the timeout, so that no outcome is dropped. */
  public Reply call(Call call, Duration timeout) {
    refuseCallbacks();
    return callAsync(call, timeout).join();
  }

  private void refuseCallbacks() {
    if (thread.isCurrent()) {
      throw new IllegalStateException("a callback must not block: use callAsync");
    }
  }

  public CompletableFuture<Reply> callAsync(Call call) {
    return callAsync(call, timeout);
  }

  /** No attempt enters the log after the timeout. Cancelling the future does not stop the call. */
  public CompletableFuture<Reply> callAsync(Call call, Duration timeout) {
    long deadlineNanos = thread.nanos() + nanosOf(timeout);
    String problem = call.problem();
    if (problem != null) {
      return CompletableFuture.completedFuture(new Reply.Problem(Code.INVALID, problem));
    }
    var future = new CompletableFuture<Reply>();
    Runnable start =
        () ->
            router.call(
                call,
                deadlineNanos,
                reply -> {
                  inbox.finish();
                  future.complete(reply);
                });
    if (!inbox.admit(start)) {
      future.complete(
          inbox.isClosed()
              ? new Reply.Problem(Code.UNAVAILABLE, "the client was closed")
              : new Reply.Problem(Code.OVERLOADED, "this client has too many calls open"));
    }
    return future;
  }

  /**
   * Sends a call once to the home site, with no retry, for callers that have a policy of their own.
   * An invalid call is answered without being sent.
   *
   * @param node a position in the list of addresses, or {@link #ANY_NODE}
   * @return false if the client is closed or has too many calls open; the listener then hears
   *     nothing
   */
  public boolean attempt(Call call, int node, long timeoutNanos, AttemptListener listener) {
    if (node != ANY_NODE) {
      Objects.checkIndex(node, nodeCount);
    }
    long deadlineNanos = thread.nanos() + nanosOf(Duration.ofNanos(timeoutNanos));
    return inbox.admit(new SingleAttempt(call, node, deadlineNanos, listener));
  }

  /** Bounds a timeout, so that no sum or difference of deadlines can overflow. */
  private static long nanosOf(Duration timeout) {
    if (timeout.isNegative()) {
      return 0;
    }
    return (timeout.compareTo(LONGEST_TIMEOUT) < 0 ? timeout : LONGEST_TIMEOUT).toNanos();
  }

  /** Asks one node about itself. The future fails with gRPC's error if the node does not say. */
  public CompletableFuture<StatusResponse> status(int node) {
    return new Feed(OptionalInt.empty()).status(node);
  }

  /**
   * Stops retrying, and waits up to about 2 s for the open calls. Each ends with its attempt's
   * answer, or as {@code unavailable} once that attempt can no longer enter the log. Called from a
   * callback, this does not wait, and the calls end in the same way.
   */
  @Override
  public void close() {
    feeds.forEach(FeedCalls::close);
    var closed = new CompletableFuture<Boolean>();
    Runnable stop =
        () -> {
          lookups.stop();
          thread.stop();
          closed.complete(true);
        };
    if (inbox.close(() -> router.close(stop)) && !thread.isCurrent()) {
      closed.join();
    }
  }

  private final class SingleAttempt implements Runnable, AttemptListener {
    private final Call call;
    private final int pinnedNode;
    private final long deadlineNanos;
    private final AttemptListener listener;

    SingleAttempt(Call call, int pinnedNode, long deadlineNanos, AttemptListener listener) {
      this.call = Objects.requireNonNull(call);
      this.pinnedNode = pinnedNode;
      this.deadlineNanos = deadlineNanos;
      this.listener = listener;
    }

    @Override
    public void run() {
      // This thread reads the call's text next anyway, and a retry's has left every cache.
      String problem = call.problem();
      if (problem == null) {
        // A pinned call would otherwise need a stream to its node for each part.
        Dispatcher dispatcher =
            pinnedNode == ANY_NODE ? home.dispatchers.of(call) : home.dispatchers.first();
        dispatcher.attempt(call, pinnedNode, deadlineNanos, this);
      } else {
        answered(pinnedNode == ANY_NODE ? 0 : pinnedNode, new Reply.Problem(Code.INVALID, problem));
      }
    }

    @Override
    public void waitedOnWan() {
      try {
        listener.waitedOnWan();
      } catch (RuntimeException failure) {
        ClientThread.report(failure);
      }
    }

    @Override
    public void answered(int node, Reply reply) {
      inbox.finish();
      try {
        listener.answered(home.addresses.position(node), reply);
      } catch (RuntimeException failure) {
        ClientThread.report(failure);
      }
    }

    @Override
    public void unanswered(int node, Silence why) {
      inbox.finish();
      try {
        listener.unanswered(home.addresses.position(node), why);
      } catch (RuntimeException failure) {
        ClientThread.report(failure);
      }
    }
  }

  /** A client's settings. */
  public static final class Builder {
    private static final Pattern ADDRESS =
        Pattern.compile("([A-Za-z0-9._-]+|\\[[0-9A-Fa-f:.]+]):[0-9]{1,5}");

    private final String site;
    private final Map<String, List<String>> sites = new LinkedHashMap<>();
    private TokenSource tokens = new TokenSource(() -> "");
    private NodeAddresses.Resolver resolver = InetAddress::getAllByName;
    private ChannelCredentials credentials = InsecureChannelCredentials.create();
    private Duration timeout = Duration.ofSeconds(10);
    private Duration failoverAfter = Duration.ofSeconds(4);
    private int maxUnfinished = 100_000;

    private Builder(String site, List<String> addresses) {
      this.site = site;
      sites.put(site, checked(addresses));
    }

    /**
     * Adds a site, to be tried after the earlier ones. A call under the caller's own ID moves there
     * if they give no decision. A call about that site's minted ID or hold goes straight there.
     */
    public Builder otherSite(String name, List<String> addresses) {
      if (sites.putIfAbsent(name, checked(addresses)) != null) {
        throw new IllegalArgumentException("the site '" + name + "' is given twice");
      }
      return this;
    }

    /** How long each site gets to decide a call that the next could decide too. 4 s by default. */
    public Builder failoverAfter(Duration time) {
      if (nanosOf(time) == 0) {
        throw new IllegalArgumentException("give each site some time, not " + time);
      }
      failoverAfter = time;
      return this;
    }

    private static List<String> checked(List<String> addresses) {
      if (addresses.isEmpty()) {
        throw new IllegalArgumentException("give the address of at least one node");
      }
      for (String address : addresses) {
        if (!ADDRESS.matcher(address).matches()) {
          throw new IllegalArgumentException("an address is host:port, not '" + address + "'");
        }
        checkHostAndPort(address);
      }
      return List.copyOf(addresses);
    }

    /** gRPC would object only on dialling the node, which may be at any later time. */
    private static void checkHostAndPort(String address) {
      URI parsed = URI.create("//" + address);
      if (parsed.getHost() == null || parsed.getPort() > 65_535) {
        throw new IllegalArgumentException(
            "'%s' has no valid host name and port; a name is letters, digits, '-' and '.', with no '_'"
                .formatted(address));
      }
    }

    /** The bearer token that every call carries. White space round it is ignored. */
    public Builder token(String token) {
      return token(() -> token);
    }

    /**
     * A token that is renewed while the client runs. The supplier is asked for each new stream, and
     * when a node ends a stream because its token has lapsed. It runs on the client's thread, so it
     * must return promptly: fetch the next token elsewhere, before the last one expires.
     */
    public Builder token(Supplier<String> current) {
      tokens = new TokenSource(current);
      return this;
    }

    /** A token that is renewed by replacing a file, such as a mounted secret. */
    public Builder tokenFile(Path file) {
      return token(
          () -> {
            try {
              return Files.readString(file);
            } catch (IOException e) {
              throw new UncheckedIOException("cannot read the token in " + file, e);
            }
          });
    }

    /** For tests. */
    Builder resolver(NodeAddresses.Resolver resolver) {
      this.resolver = resolver;
      return this;
    }

    /**
     * Uses TLS, trusting the authorities that the JVM does.
     *
     * <p>TLS hides the token and the calls, and checks who answers; that gain was not measured. It
     * is off by default because a node without TLS, such as the demo's, could not answer. Turn it
     * on, here or with {@link #tls(Path)}, for any node beyond loopback. See journal/security.md.
     */
    public Builder tls() {
      credentials = TlsChannelCredentials.create();
      return this;
    }

    /**
     * Uses TLS, trusting only the authorities in a PEM file. If a {@code nodes.pem} lies beside it,
     * each new connection to a node also needs the key that is listed there.
     */
    public Builder tls(Path authorities) throws IOException {
      return tls(new ClusterTrust(authorities));
    }

    /** Uses TLS, trusting whom the manager does. */
    public Builder tls(TrustManager trust) {
      credentials = TlsChannelCredentials.newBuilder().trustManager(trust).build();
      return this;
    }

    /** How long a call may take, retries included, unless it says otherwise. 10 s by default. */
    public Builder timeout(Duration timeout) {
      this.timeout = timeout;
      return this;
    }

    /**
     * Beyond this many open calls, new ones are {@code overloaded}. So are those of an account
     * whose retries take more room than is left. 100,000 by default.
     */
    public Builder maxOpenCalls(int calls) {
      this.maxUnfinished = calls;
      return this;
    }

    /** Starts connecting, but does not wait for it. */
    public EscrowClient build() {
      return new EscrowClient(this);
    }
  }
}
