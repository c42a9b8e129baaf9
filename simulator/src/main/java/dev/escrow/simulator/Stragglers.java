package dev.escrow.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.escrow.core.Lane;
import dev.escrow.core.Shelf;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Workload;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjDoubleConsumer;

/**
 * Holds up the sites' reports of IDs, so that balances overtake them. In life that takes the
 * backlog of a long cut, which a run of seconds never has. Here, every packet that carries one
 * chosen record of the bulk lane is lost for a while.
 */
final class Stragglers implements Histories.Reader {
  private static final double LOST_S = 1;

  /** The link counts as lossy until the record has surely been sent again. */
  private static final double LOSSY_S = 3;

  private static final double TOKEN_LOSS = 0.001;

  private final World world;
  private final ObjDoubleConsumer<Fault.Action> strike;
  private final long[][] nextNanos;
  private final long lastNanos;

  /** {@code strike} begins a fault now, for so many seconds. */
  Stragglers(
      World world, Workload workload, long startNanos, ObjDoubleConsumer<Fault.Action> strike) {
    this.world = world;
    this.strike = strike;
    nextNanos = new long[workload.sites()][workload.sites()];
    for (long[] row : nextNanos) Arrays.fill(row, startNanos);
    lastNanos = startNanos + Workload.nanos(workload.durationS() - LOSSY_S);
  }

  @Override
  public void read(Chapter chapter) {
    if (world.nanos() > lastNanos) return;
    int from = chapter.site();
    for (int to = 0; to < nextNanos.length; to++) {
      Shelf.Spool outbox = chapter.ledger().streams().outbox(to, Lane.BULK);
      if (outbox.end() > outbox.start() && world.nanos() >= nextNanos[from][to]) {
        nextNanos[from][to] = world.nanos() + Workload.nanos(LOST_S);
        lose(new String(outbox.read(outbox.end() - 1), ISO_8859_1), from, to);
      }
    }
  }

  private void lose(String record, int fromSite, int toSite) {
    var link = new Fault.Links(List.of(fromSite), List.of(toSite), true);
    world.schedule(0, () -> strike.accept(new Fault.Degrade(link, 0, TOKEN_LOSS), LOSSY_S));
    Wires.Filter carriesIt =
        (from, to, _, packet) ->
            from.site() == fromSite
                && to.site() == toSite
                && new String(packet, ISO_8859_1).contains(record);
    world.schedule(Workload.nanos(LOST_S), world.wires().filter(carriesIt)::heal);
  }
}
