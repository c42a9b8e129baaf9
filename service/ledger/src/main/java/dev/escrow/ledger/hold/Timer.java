package dev.escrow.ledger.hold;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.ids.IdUse;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;

/** All that is needed to time a hold out, so that no timeout has to read the hold's record. */
record Timer(Key account, Key hold, long units, long deadlineSecond, Label label, IdUse use) {
  byte[] encode(Encoder out) {
    account.encode(out);
    hold.encode(out);
    label.encode(out.count(units).count(deadlineSecond));
    use.encode(out);
    return out.take();
  }

  static Timer decode(byte[] bytes) {
    var in = new Decoder(bytes);
    return new Timer(
        Key.decode(in), Key.decode(in), in.count(), in.count(), Label.decode(in), IdUse.decode(in));
  }
}
