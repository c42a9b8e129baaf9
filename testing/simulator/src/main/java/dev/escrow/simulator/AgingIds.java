package dev.escrow.simulator;

import static dev.escrow.simulator.Procedure.is;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Topology;
import dev.escrow.world.World;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What callers do under a retention period that is shorter than the run. They send minted IDs and
 * refunds however old those are. But they give up an own ID before it can be taken for a new one.
 */
final class AgingIds {
  /** No ID gets this old in a random run. */
  static final long WHOLE_RUN_SECONDS = 120;

  private record Use(String account, String id, boolean isHold) {}

  private final World world;
  private final long periodNanos;
  private final Map<Use, Long> firstSentNanos = new HashMap<>();

  AgingIds(Scenario scenario, World world) {
    this.world = world;
    long shortestSeconds =
        scenario
            .first(Operation.SetRetention.class)
            .map(edit -> Math.min(edit.fromSeconds(), edit.toSeconds()))
            .orElse(Topology.DEFAULT_RETENTION_SECONDS);
    periodNanos = shortestSeconds * 1_000_000_000;
  }

  boolean mayExpire() {
    return periodNanos < WHOLE_RUN_SECONDS * 1_000_000_000;
  }

  /** Notes an attempt, and returns whether its caller would make it. */
  boolean admit(Call call, long deadlineNanos) {
    if (!mayExpire() || call.id().isEmpty() || call.kind() == Call.Kind.PURCHASE) return true;
    var use = new Use(call.account(), call.id(), call.kind() == Call.Kind.HOLD);
    Long firstNanos = firstSentNanos.putIfAbsent(use, world.nanos());
    return !isOld(firstNanos, deadlineNanos)
        || call.kind() == Call.Kind.REFUND
        || MintedId.parse(call.id()) != null;
  }

  /** Whether the reply says that an ID is forgotten, which is old enough for that. */
  boolean explain(Call call, Reply reply) {
    if (!mayExpire()) return false;
    boolean leavesNoTrace =
        MintedId.parse(call.id()) == null || reply.equals(Reply.Problem.NO_SUCH_HOLD);
    return (is(reply, Code.EXPIRED) || (leavesNoTrace && is(reply, Code.NOT_FOUND)))
        && (isOld(firstSentNanos.get(new Use(call.account(), call.id(), true)), world.nanos())
            || isOld(firstSentNanos.get(new Use(call.account(), call.id(), false)), world.nanos()));
  }

  private boolean isOld(@Nullable Long firstNanos, long atNanos) {
    return firstNanos != null && atNanos - firstNanos >= periodNanos;
  }
}
