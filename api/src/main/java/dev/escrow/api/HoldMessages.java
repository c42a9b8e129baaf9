package dev.escrow.api;

import dev.escrow.api.v1.CaptureRequest;
import dev.escrow.api.v1.ExtendRequest;
import dev.escrow.api.v1.GetHoldRequest;
import dev.escrow.api.v1.HoldReceipt;
import dev.escrow.api.v1.HoldRequest;
import dev.escrow.api.v1.ReleaseRequest;

/** Calls about holds and their replies, to and from their gRPC form. */
public final class HoldMessages {
  private HoldMessages() {}

  public static Call toCall(HoldRequest request) {
    return hold(
        request.getAccount(), request.getId(), request.getUnits(), request.getHoldSeconds());
  }

  /** Protocol Buffers cannot tell a timeout of 0 from none. */
  static Call hold(String account, String id, long units, int holdSeconds) {
    return Call.hold(
        account, id, units, holdSeconds == 0 ? Call.DEFAULT_HOLD_SECONDS : holdSeconds);
  }

  public static Call toCall(CaptureRequest request) {
    return Call.capture(
        request.getAccount(), request.getSite(), request.getId(), request.getUnits());
  }

  public static Call toCall(ReleaseRequest request) {
    return Call.release(request.getAccount(), request.getSite(), request.getId());
  }

  public static Call toCall(ExtendRequest request) {
    return Call.extend(
        request.getAccount(), request.getSite(), request.getId(), request.getHoldSeconds());
  }

  public static Call toCall(GetHoldRequest request) {
    return Call.getHold(request.getAccount(), request.getSite(), request.getId());
  }

  public static HoldReceipt toMessage(Reply.Hold hold) {
    return HoldReceipt.newBuilder()
        .setSite(hold.site())
        .setUnits(hold.units())
        .setState(hold.state().text())
        .setCaptured(hold.captured())
        .setReplayed(hold.replayed())
        .build();
  }

  static Reply toReply(HoldReceipt receipt) {
    HoldState state = HoldState.ofText(receipt.getState());
    return state == null
        ? new Reply.Problem(Code.UNAVAILABLE, "the hold's state is newer than this client")
        : new Reply.Hold(
            receipt.getSite(),
            receipt.getUnits(),
            state,
            receipt.getCaptured(),
            receipt.getReplayed());
  }
}
