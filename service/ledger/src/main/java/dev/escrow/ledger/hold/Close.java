package dev.escrow.ledger.hold;

import com.google.protobuf.ByteString;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.proto.UnheardClosesState;
import org.jspecify.annotations.Nullable;

/**
 * The end of a hold, once it has been decided.
 *
 * @param units how many the hold has reserved
 * @param charge the redemption that a capture makes, unless its ID is paid for already
 * @param label what the feed shows of a hold that has timed out
 * @param heldMillis of a capture, its {@link Timer#heldMillis}
 */
record Close(
    Key account,
    Key hold,
    long units,
    HoldStatus status,
    @Nullable Redeem charge,
    Label label,
    long heldMillis) {
  /** Whether more may be available afterwards. The charge of an own ID may be a duplicate. */
  boolean mayFreeUnits() {
    return charge == null || charge.units() < units || !charge.id().minted();
  }

  UnheardClosesState.Close.Builder toProto() {
    return UnheardClosesState.Close.newBuilder()
        .setAccount(account.toProto())
        .setHold(hold.toProto())
        .setUnits(units)
        .setHeldMillis(heldMillis)
        .setLabel(Encoder.pack(label::encode))
        .setState(status.state().ordinal())
        .setCaptured(status.captured())
        .setCharge(charge == null ? ByteString.EMPTY : Encoder.pack(charge::encode));
  }

  static Close of(UnheardClosesState.Close saved) {
    ByteString charge = saved.getCharge();
    return new Close(
        Key.of(saved.getAccount()),
        Key.of(saved.getHold()),
        saved.getUnits(),
        new HoldStatus(HoldStatus.State.ALL.get(saved.getState()), saved.getCaptured()),
        charge.isEmpty() ? null : (Redeem) Request.decode(new Decoder(charge.toByteArray())),
        Label.decode(new Decoder(saved.getLabel().toByteArray())),
        saved.getHeldMillis());
  }
}
