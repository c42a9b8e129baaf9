package dev.escrow.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** Callers at one site who redeem a unit at a time through the library, and set thresholds. */
final class SteadyCallers implements AutoCloseable {
  private static final int CALLS_AT_ONCE = 200;

  /** Long IDs fill the log, so that checkpoints come sooner. */
  private static final String PADDING = "-".repeat(100);

  private final EscrowClient client;
  private final String site;
  private final String account;
  private final Queue<Reply> failures = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Long> redeemed;
  private volatile boolean stopped;

  SteadyCallers(EscrowClient client, String site, String account) {
    this.client = client;
    this.site = site;
    this.account = account;
    redeemed = CompletableFuture.supplyAsync(this::run, Thread.ofPlatform().daemon()::start);
  }

  private long run() {
    long sent = 0;
    while (!stopped) {
      List<Call> calls = new ArrayList<>(List.of(Call.setThreshold(account, sent)));
      while (calls.size() < CALLS_AT_ONCE) {
        calls.add(Call.redeem(account, id(sent++), 1));
      }
      calls.stream().map(client::callAsync).toList().stream()
          .map(CompletableFuture::join)
          .filter(reply -> !(reply instanceof Reply.Yes))
          .forEach(failures::add);
      LockSupport.parkNanos(MILLISECONDS.toNanos(10));
    }
    return sent;
  }

  String id(long number) {
    return site + PADDING + number;
  }

  /** Stops, asserts that every call got a yes, and returns the units redeemed. */
  long finish() {
    close();
    long units = redeemed.join();
    assertThat(failures).as("the failed calls at %s", site).isEmpty();
    return units;
  }

  @Override
  public void close() {
    stopped = true;
  }
}
