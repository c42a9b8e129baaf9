package dev.escrow.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One account at one site, whose balance is the sum of that site's feed. */
final class FakeAccount {
  static final String NAME = "acme";

  final FakeFeed feed = new FakeFeed("east");

  /** By the customer's holds. */
  long reserved;

  private final Map<String, Reply.Hold> holds = new HashMap<>();

  FakeAccount() {
    feed.stamp = 1;
  }

  void add(Event.Type type, String id, long units) {
    feed.add(feed.throughMillis, type, NAME, id, units);
  }

  void buyUntil(long expiresMillis, String id, long units) {
    feed.add(
        feed.throughMillis + 1,
        Event.Type.PURCHASE,
        NAME,
        id,
        units,
        Instant.ofEpochMilli(expiresMillis));
  }

  /** Closes the customer's holds. */
  void capture(long units, @Nullable Instant heldAt) {
    reserved = 0;
    feed.addCapture(feed.throughMillis, NAME, "held job", units, heldAt);
  }

  Instant now() {
    return Instant.ofEpochMilli(feed.throughMillis);
  }

  long remaining() {
    return feed.events.stream().mapToLong(Event::change).sum();
  }

  long available() {
    return remaining()
        - reserved
        - holds.values().stream()
            .filter(hold -> hold.state() == HoldState.OPEN)
            .mapToLong(Reply.Hold::units)
            .sum();
  }

  Reply answer(Call call) {
    return switch (call.kind()) {
      case BALANCE -> new Reply.Balance(remaining(), 0, Map.of(), remaining() - available(), 0, 0);
      case HOLD_FOR_WITHDRAWAL -> hold(call);
      case WITHDRAW_HELD -> close(call);
      default -> throw new AssertionError(call);
    };
  }

  private Reply hold(Call call) {
    if (!holds.containsKey(call.id()) && call.units() > available()) {
      return new Reply.Problem(Code.INSUFFICIENT, "");
    }
    Reply.Hold hold =
        holds.computeIfAbsent(
            call.id(), _ -> new Reply.Hold(feed.site, call.units(), HoldState.OPEN, 0, false));
    return hold.units() == call.units() ? hold : new Reply.Problem(Code.ID_REUSED, "");
  }

  private Reply close(Call call) {
    Reply.Hold hold = requireNonNull(holds.get(call.id()));
    if (hold.state() != HoldState.OPEN) {
      return new Reply.Problem(Code.CLOSED, "");
    }
    assertThat(call.units()).isBetween(0L, hold.units());
    if (call.units() > 0) {
      add(Event.Type.WITHDRAWAL, call.id(), call.units());
    }
    HoldState state = call.units() > 0 ? HoldState.CAPTURED : HoldState.RELEASED;
    var closed = new Reply.Hold(feed.site, hold.units(), state, call.units(), false);
    holds.put(call.id(), closed);
    return closed;
  }
}
