package dev.escrow.bench.run;

import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.archive.Balances;
import dev.escrow.client.EscrowClient;
import dev.escrow.client.FeedFollower;
import dev.escrow.local.Credentials;
import dev.escrow.server.config.ClusterFile;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Checks, once a run is over, that all sites' events add up to every account's balance. */
final class FeedAudit {
  private static final int READS_AT_ONCE = 5_000;
  private static final int MOST_EXAMPLES = 10;

  private final Map<String, Long> sums = new ConcurrentHashMap<>();
  private final Queue<String> mishaps = new ConcurrentLinkedQueue<>();
  private final AtomicLong events = new AtomicLong();

  private FeedAudit() {}

  /** Returns some examples of what is amiss, if anything is. */
  static List<String> check(ClusterFile cluster, Credentials credentials, PrintStream out) {
    var audit = new FeedAudit();
    List<EscrowClient> sites =
        cluster.sites().stream()
            .map(site -> credentials.clientOf(site).timeout(Duration.ofMinutes(1)).build())
            .toList();
    try {
      sideBySide(sites, audit::addUp);
      var batches =
          new ConcurrentLinkedQueue<>(
              audit.sums.keySet().stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).toList());
      sideBySide(
          sites,
          site ->
              Stream.generate(batches::poll)
                  .takeWhile(Objects::nonNull)
                  .forEach(accounts -> Balances.read(site, accounts).forEach(audit::compare)));
    } finally {
      sites.forEach(EscrowClient::close);
    }
    out.printf(
        "the feeds have %,d events of %,d accounts, and %,d faults%n",
        audit.events.get(), audit.sums.size(), audit.mishaps.size());
    return audit.mishaps.stream().limit(MOST_EXAMPLES).toList();
  }

  /** Gives the pages of a site's feed, from its first event. */
  static Supplier<FeedReply> fromTheStart(EscrowClient site) {
    EventQuery query = EventQuery.fromOldest().withAfter(0).withLimit(EventQuery.MAX_LIMIT);
    return new FeedFollower(site, query)::next;
  }

  static <T> void sideBySide(List<T> sites, Consumer<T> work) {
    try (var threads = Executors.newCachedThreadPool()) {
      sites.stream()
          .map(site -> CompletableFuture.runAsync(() -> work.accept(site), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void addUp(EscrowClient site) {
    Supplier<FeedReply> pages = fromTheStart(site);
    for (boolean more = true; more; ) {
      FeedReply reply = pages.get();
      if (!(reply instanceof FeedReply.Events page)) {
        mishaps.add("a feed cannot be read: " + reply);
        return;
      }
      page.events().forEach(event -> sums.merge(event.account(), event.change(), Long::sum));
      events.addAndGet(page.events().size());
      more = page.more();
    }
  }

  private void compare(String account, Reply reply) {
    long sum = sums.getOrDefault(account, 0L);
    if (!(reply instanceof Reply.Balance balance) || balance.remaining() != sum) {
      mishaps.add(
          "the feeds add up to %d for account %s, which has %s".formatted(sum, account, reply));
    }
  }
}
