package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.List;

/**
 * Where a hold stands.
 *
 * @param captured how many of its units were redeemed, which is 0 unless it is captured
 */
public record HoldStatus(State state, long captured) {
  public static final HoldStatus OPEN = new HoldStatus(State.OPEN, 0);
  public static final HoldStatus RELEASED = new HoldStatus(State.RELEASED, 0);
  public static final HoldStatus TIMED_OUT = new HoldStatus(State.TIMED_OUT, 0);

  /** A hold starts open, and closes once. The order is part of the stored formats. */
  public enum State {
    OPEN,
    CAPTURED,
    RELEASED,
    TIMED_OUT;

    public static final List<State> ALL = List.of(values());
  }

  public boolean isOpen() {
    return state == State.OPEN;
  }

  void encode(Encoder out) {
    out.count(state.ordinal()).count(captured);
  }

  static HoldStatus decode(Decoder in) {
    return new HoldStatus(State.ALL.get(in.below(State.ALL.size())), in.count());
  }
}
