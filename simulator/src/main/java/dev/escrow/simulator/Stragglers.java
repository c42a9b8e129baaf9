package dev.escrow.simulator;

import dev.escrow.core.Answer;
import dev.escrow.core.Key;
import dev.escrow.core.Request;
import dev.escrow.workload.model.Fault;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjDoubleConsumer;

/**
 * Loses the packet that reports a duplicate charge, so that balances overtake it. In life that
 * takes the backlog of a long cut, which a run of seconds never has.
 */
final class Stragglers implements Histories.Reader {
  /** A little over one heartbeat. */
  private static final long LOSS_NANOS = 21_000_000;

  private static final long REST_NANOS = 300_000_000;

  /** The link counts as lossy until the report has surely been sent again. */
  private static final double LOSSY_S = 2;

  private static final double TOKEN_LOSS = 0.001;

  private final World world;
  private final ObjDoubleConsumer<Fault.Action> strike;
  private final long lastNanos;
  private final Set<Key> charged = new HashSet<>();
  private long nextNanos;

  /** {@code strike} begins a fault now, for so many seconds, if the load has not ended. */
  Stragglers(World world, ObjDoubleConsumer<Fault.Action> strike, long loadEndNanos) {
    this.world = world;
    this.strike = strike;
    lastNanos = loadEndNanos - (long) (LOSSY_S * 1e9);
  }

  @Override
  public void read(Chapter chapter) {
    for (Chapter.Verdict verdict : chapter.verdicts()) {
      if (verdict.request() instanceof Request.Redeem redeem
          && verdict.answer() instanceof Answer.Yes yes
          && !yes.replayed()
          && !charged.add(redeem.id().key())) {
        maybeLoseReport(chapter.site());
      }
    }
  }

  private void maybeLoseReport(int site) {
    if (world.nanos() < nextNanos || world.nanos() > lastNanos) return;
    nextNanos = world.nanos() + REST_NANOS;
    var outwards = new Fault.Links(List.of(site), List.of(), true);
    world.schedule(0, () -> strike.accept(new Fault.Degrade(outwards, 0, TOKEN_LOSS), LOSSY_S));
    Wires.Fault loss =
        world.wires().filter((from, to, _, _) -> from.site() == site && to.site() != site);
    world.schedule(LOSS_NANOS, loss::heal);
  }
}
