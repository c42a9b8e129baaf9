package dev.escrow.node.parts;

import dev.escrow.api.Reply;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives each part the {@link SiteChange}s that another part of its site has taken, so that no order
 * stays half done. The parts' own states are the only record of an order, so any sequencer can go
 * on where another has stopped. See journal/orders-to-every-part.md.
 */
public final class Finisher {
  private static final long ROUND_NANOS = Millis.toNanos(2_000);
  private static final int ALARM_ROUNDS = 5;

  /**
   * @param rounds for how many in a row the part has lacked the order
   */
  private record Lack(SiteChange change, int rounds) {}

  private final Loop loop;
  private final int self;
  private final Supplier<Cluster> cluster;
  private final BooleanSupplier isSequencer;
  private final BiConsumer<Integer, Consumer<PartOrders>> toPart;
  private final Map<Integer, String> objections = new TreeMap<>();
  private Map<Integer, Standing> standings = new TreeMap<>();
  private Map<Integer, Lack> lacks = Map.of();

  /**
   * It runs on the host's loop.
   *
   * @param toPart runs an errand on that part's loop
   */
  public Finisher(
      Host host,
      Supplier<Cluster> cluster,
      BooleanSupplier isSequencer,
      BiConsumer<Integer, Consumer<PartOrders>> toPart) {
    loop = host.loop();
    self = host.self().site();
    this.cluster = cluster;
    this.isSequencer = isSequencer;
    this.toPart = toPart;
  }

  public void start() {
    loop.schedule(ROUND_NANOS, this::beginRound);
  }

  private void beginRound() {
    start();
    compare();
    Map<Integer, Standing> next = new TreeMap<>();
    standings = next;
    if (isSequencer.getAsBoolean() && cluster.get().topology().size() > 1) {
      for (int number = 0; number < cluster.get().parts(); number++) {
        int part = number;
        Consumer<Standing> note = standing -> loop.execute(() -> next.put(part, standing));
        toPart.accept(part, orders -> orders.standing(answer -> answer.ifPresent(note)));
      }
    }
  }

  /** A part that lacks an order in one round only is just behind the others. */
  private void compare() {
    List<Standing> all = List.copyOf(standings.values());
    Map<Integer, Lack> before = lacks;
    lacks = new TreeMap<>();
    for (var part : standings.entrySet()) {
      SiteChange change =
          part.getValue().lackedAmong(all, self, cluster.get().topology().sites()).orElse(null);
      if (change != null) {
        Lack last = before.get(part.getKey());
        int rounds = last != null && last.change.equals(change) ? last.rounds + 1 : 1;
        lacks.put(part.getKey(), new Lack(change, rounds));
        if (rounds > 1) {
          give(part.getKey(), change);
        }
      }
    }
    objections.keySet().retainAll(lacks.keySet());
  }

  private void give(int part, SiteChange change) {
    Consumer<Reply> done =
        reply -> {
          if (reply instanceof Reply.Problem problem) {
            loop.execute(() -> objections.put(part, problem.detail()));
          }
        };
    toPart.accept(part, orders -> change.giveTo(orders, done));
  }

  /** Only the sequencer has one. */
  public Optional<String> alarm() {
    return lacks.entrySet().stream()
        .filter(lack -> lack.getValue().rounds >= ALARM_ROUNDS)
        .map(
            lack ->
                "%s is done in only some parts, and ends by itself once part %d no longer says: %s"
                    .formatted(
                        lack.getValue().change.inWords(),
                        lack.getKey(),
                        objections.getOrDefault(lack.getKey(), "not decided")))
        .findFirst();
  }
}
