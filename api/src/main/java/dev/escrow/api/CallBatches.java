package dev.escrow.api;

import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.TaggedCall;
import java.util.concurrent.TimeUnit;

/** Calls, as they travel on the batching stream. */
public final class CallBatches {
  /** How long a node works on a call that names no timeout. */
  public static final long DEFAULT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  public static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The least time between a stream's batches. A message costs as much as dozens of calls. */
  public static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Far beyond any timeout. A date near 2^63 ns back would wrap round as the clock goes on. */
  private static final long OLDEST_NANOS = TimeUnit.DAYS.toNanos(1);

  private CallBatches() {}

  /** Takes the calls of a batch, in order. Deadlines are on the node's clock. */
  public interface Receiver {
    void call(long tag, Call call, long deadlineNanos);

    /** A call that has no {@link Call} form, and is owed this reply. */
    void reject(long tag, Reply.Problem problem);
  }

  /** The timeout is rounded down, though never to the 0 that means the default. */
  public static TaggedCall toMessage(long tag, Call call, long timeoutNanos) {
    TaggedCall.Builder message = TaggedCall.newBuilder();
    if (call.expiresAt() != null) {
      message.setExpiresAt(Timestamps.toTimestamp(call.expiresAt()));
    }
    return message
        .setTag(tag)
        .setKind(toMessage(call.kind()))
        .setAccount(call.account())
        .setId(call.id())
        .setUnits(call.units())
        .setAwaitDecision(call.awaitsDecision())
        .setRetry(call.retry())
        .setSite(call.site())
        .setHoldSeconds((int) call.timeoutSeconds())
        .setTimeoutMicros((int) Math.max(1, Math.min(timeoutNanos, MAX_TIMEOUT_NANOS) / 1000))
        .build();
  }

  /**
   * How long ago a batch says that it was sent, or 0. It cannot have been sent later than now, and
   * saying so buys no longer timeout.
   */
  public static long ageNanos(CallBatch batch, long nowNanos) {
    long claimedNanos = batch.hasSentNodeNanos() ? nowNanos - batch.getSentNodeNanos() : 0;
    return Math.max(0, Math.min(claimedNanos, OLDEST_NANOS));
  }

  public static void read(CallBatch batch, long nowNanos, Receiver receiver) {
    long sentNanos = nowNanos - ageNanos(batch, nowNanos);
    for (int i = 0; i < batch.getCallsCount(); i++) {
      TaggedCall message = batch.getCalls(i);
      String account = message.getAccount();
      Call call =
          switch (message.getKind()) {
            case KIND_REDEEM -> Call.redeem(account, message.getId(), message.getUnits());
            case KIND_PURCHASE ->
                Call.purchase(account, message.getId(), message.getUnits())
                    .expiringAt(
                        message.hasExpiresAt()
                            ? Timestamps.toInstant(message.getExpiresAt())
                            : null);
            case KIND_LOOKUP -> Call.lookup(account, message.getId());
            case KIND_CANCEL -> Call.cancel(account, message.getId());
            case KIND_BALANCE -> Call.balance(account);
            case KIND_LOCAL_BALANCE -> Call.localBalance(account);
            case KIND_HOLD ->
                HoldMessages.hold(
                    account, message.getId(), message.getUnits(), message.getHoldSeconds());
            case KIND_CAPTURE ->
                Call.capture(account, message.getSite(), message.getId(), message.getUnits());
            case KIND_RELEASE -> Call.release(account, message.getSite(), message.getId());
            case KIND_EXTEND ->
                Call.extend(account, message.getSite(), message.getId(), message.getHoldSeconds());
            case KIND_GET_HOLD -> Call.getHold(account, message.getSite(), message.getId());
            case KIND_REFUND -> Call.refund(account, message.getId(), message.getUnits());
            case KIND_WITHDRAW -> Call.withdraw(account, message.getId(), message.getUnits());
            case KIND_HOLD_FOR_WITHDRAWAL ->
                Call.holdForWithdrawal(
                    account, message.getId(), message.getUnits(), message.getHoldSeconds());
            case KIND_WITHDRAW_HELD ->
                Call.withdrawHeld(account, message.getSite(), message.getId(), message.getUnits());
            case KIND_CANCEL_WITHDRAWAL -> Call.cancelWithdrawal(account, message.getId());
            case KIND_LOOKUP_WITHDRAWAL -> Call.lookupWithdrawal(account, message.getId());
            case KIND_FREEZE -> Call.freeze(account);
            case KIND_UNFREEZE -> Call.unfreeze(account);
            case KIND_LOOKUP_PURCHASE -> Call.lookupPurchase(account, message.getId());
            case KIND_SET_THRESHOLD -> Call.setThreshold(account, message.getUnits());
            case UNRECOGNIZED -> null;
          };
      if (call == null) {
        String detail = "no kind of call has the number " + message.getKindValue();
        receiver.reject(message.getTag(), new Reply.Problem(Code.INVALID, detail));
      } else {
        call = message.getRetry() ? call.asRetry() : call;
        receiver.call(
            message.getTag(),
            message.getAwaitDecision() ? call.awaitingDecision() : call,
            sentNanos + timeoutNanos(message));
      }
    }
  }

  private static long timeoutNanos(TaggedCall message) {
    long nanos = 1000 * Integer.toUnsignedLong(message.getTimeoutMicros());
    return nanos == 0 ? DEFAULT_TIMEOUT_NANOS : Math.min(nanos, MAX_TIMEOUT_NANOS);
  }

  private static TaggedCall.Kind toMessage(Call.Kind kind) {
    return switch (kind) {
      case REDEEM -> TaggedCall.Kind.KIND_REDEEM;
      case PURCHASE -> TaggedCall.Kind.KIND_PURCHASE;
      case LOOKUP -> TaggedCall.Kind.KIND_LOOKUP;
      case CANCEL -> TaggedCall.Kind.KIND_CANCEL;
      case BALANCE -> TaggedCall.Kind.KIND_BALANCE;
      case LOCAL_BALANCE -> TaggedCall.Kind.KIND_LOCAL_BALANCE;
      case HOLD -> TaggedCall.Kind.KIND_HOLD;
      case CAPTURE -> TaggedCall.Kind.KIND_CAPTURE;
      case RELEASE -> TaggedCall.Kind.KIND_RELEASE;
      case EXTEND -> TaggedCall.Kind.KIND_EXTEND;
      case GET_HOLD -> TaggedCall.Kind.KIND_GET_HOLD;
      case REFUND -> TaggedCall.Kind.KIND_REFUND;
      case WITHDRAW -> TaggedCall.Kind.KIND_WITHDRAW;
      case HOLD_FOR_WITHDRAWAL -> TaggedCall.Kind.KIND_HOLD_FOR_WITHDRAWAL;
      case WITHDRAW_HELD -> TaggedCall.Kind.KIND_WITHDRAW_HELD;
      case CANCEL_WITHDRAWAL -> TaggedCall.Kind.KIND_CANCEL_WITHDRAWAL;
      case LOOKUP_WITHDRAWAL -> TaggedCall.Kind.KIND_LOOKUP_WITHDRAWAL;
      case FREEZE -> TaggedCall.Kind.KIND_FREEZE;
      case SET_THRESHOLD -> TaggedCall.Kind.KIND_SET_THRESHOLD;
      case UNFREEZE -> TaggedCall.Kind.KIND_UNFREEZE;
      case LOOKUP_PURCHASE -> TaggedCall.Kind.KIND_LOOKUP_PURCHASE;
    };
  }
}
