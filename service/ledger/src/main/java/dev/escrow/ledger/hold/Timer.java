package dev.escrow.ledger.hold;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.ids.IdUse;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;

/**
 * All that is needed to time a hold out, so that no timeout has to read the hold's record.
 *
 * @param heldMillis the feed's time as the hold was made, or 0 if no purchase had an expiry then
 */
record Timer(
    Key account,
    Key hold,
    long units,
    long deadlineSecond,
    Label label,
    IdUse use,
    long heldMillis) {
  byte[] encode(Encoder out) {
    account.encode(out);
    hold.encode(out);
    label.encode(out.count(units).count(deadlineSecond));
    // Version 11 has neither of these, and writes nothing in their place.
    if (use.kind() != IdUse.Kind.UNTRACKED || heldMillis != 0) {
      use.encode(out);
    }
    if (heldMillis != 0) {
      out.count(heldMillis);
    }
    return out.take();
  }

  static Timer decode(byte[] bytes) {
    var in = new Decoder(bytes);
    return new Timer(
        Key.decode(in),
        Key.decode(in),
        in.count(),
        in.count(),
        Label.decode(in),
        in.hasMore() ? IdUse.decode(in) : IdUse.UNTRACKED,
        in.hasMore() ? in.count() : 0);
  }
}
