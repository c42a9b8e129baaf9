package dev.escrow.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Reach;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Workload;
import dev.escrow.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;

/**
 * Holds up chosen records, so that balances overtake the reports of IDs, and heartbeats overtake
 * what a site did while it was cut off. In life that takes the backlog of a long cut, which a run
 * of seconds never has. Here, every packet that carries the record is lost for a while.
 */
final class Stragglers implements Histories.Reader {
  private static final double LOST_S = 1;

  /** The link counts as lossy until the record has surely been sent again. */
  private static final double LOSSY_S = 3;

  private static final double TOKEN_LOSS = 0.001;

  /** A shorter record could turn up by chance in any packet. */
  private static final int MIN_RECORD_BYTES = 16;

  private record Route(int from, int to, Lane lane) {}

  private static final class Straggler {
    final String bytes;
    boolean sent;

    Straggler(byte[] record) {
      bytes = new String(record, ISO_8859_1);
    }
  }

  private final World world;
  private final ObjDoubleConsumer<Fault.Action> strike;
  private final int sites;
  private final long firstNanos;
  private final long lastNanos;
  private final Map<Route, Straggler> chosen = new HashMap<>();

  /** {@code strike} begins a fault now, for so many seconds. */
  Stragglers(
      World world, Workload workload, long startNanos, ObjDoubleConsumer<Fault.Action> strike) {
    this.world = world;
    this.strike = strike;
    sites = workload.sites();
    firstNanos = startNanos;
    lastNanos = startNanos + Workload.nanos(workload.durationS() - LOSSY_S);
    world
        .wires()
        .filter(
            (from, to, _, packet) ->
                Lane.ALL.stream()
                    .anyMatch(lane -> loses(new Route(from.site(), to.site(), lane), packet)));
  }

  @Override
  public void read(Chapter chapter) {
    if (world.nanos() < firstNanos) return;
    for (int to = 0; to < sites; to++) {
      Lane lane = chapter.ledger().view().of(to) == Reach.CUT ? Lane.URGENT : Lane.BULK;
      Outbox outbox = chapter.ledger().streams().outbox(to, lane);
      if (outbox.end() > outbox.start()) {
        byte[] record = outbox.frame(outbox.end() - 1, 1).records().getFirst();
        if (record.length >= MIN_RECORD_BYTES) {
          chosen.putIfAbsent(new Route(chapter.site(), to, lane), new Straggler(record));
        }
      }
    }
  }

  private boolean loses(Route route, byte[] packet) {
    Straggler straggler = chosen.get(route);
    if (straggler == null || !new String(packet, ISO_8859_1).contains(straggler.bytes))
      return false;
    if (!straggler.sent && world.nanos() <= lastNanos) {
      straggler.sent = true;
      var link = new Fault.Links(List.of(route.from), List.of(route.to), true);
      world.schedule(0, () -> strike.accept(new Fault.Degrade(link, 0, TOKEN_LOSS), LOSSY_S));
      world.schedule(Workload.nanos(LOST_S), () -> chosen.remove(route));
    }
    return straggler.sent;
  }
}
