package dev.escrow.server.security;

import dev.escrow.api.Call.Kind;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * What a token lets its bearer do. Each role lists its calls, so a new kind of call is forbidden to
 * all but {@link #ADMIN} until it is listed.
 */
public enum Role {
  /**
   * Includes lookups and cancels, which a redeemer needs to settle an attempt that got no answer.
   */
  REDEEM(
      Kind.REDEEM,
      Kind.LOOKUP,
      Kind.CANCEL,
      Kind.HOLD,
      Kind.CAPTURE,
      Kind.RELEASE,
      Kind.EXTEND,
      Kind.GET_HOLD),
  PURCHASE(Kind.PURCHASE, Kind.SET_THRESHOLD, Kind.LOOKUP_PURCHASE),

  /** Includes lookups, which tell how much can be refunded. */
  REFUND(Kind.REFUND, Kind.LOOKUP),

  /** Includes balances, which tell how much can be withdrawn. */
  WITHDRAW(
      Kind.WITHDRAW,
      Kind.HOLD_FOR_WITHDRAWAL,
      Kind.WITHDRAW_HELD,
      Kind.CANCEL_WITHDRAWAL,
      Kind.LOOKUP_WITHDRAWAL,
      Kind.FREEZE,
      Kind.UNFREEZE,
      Kind.BALANCE),
  READ(
      Kind.LOOKUP,
      Kind.LOOKUP_PURCHASE,
      Kind.LOOKUP_WITHDRAWAL,
      Kind.BALANCE,
      Kind.LOCAL_BALANCE,
      Kind.GET_HOLD),
  /**
   * Includes all that {@link #READ} allows. Its bearer can also have the sites keep their events.
   */
  ARCHIVE(READ.allowed.toArray(Kind[]::new)),
  ADMIN(Kind.values());

  @SuppressWarnings("ImmutableEnumChecker") // It never changes.
  private final Set<Kind> allowed;

  Role(Kind... allowed) {
    this.allowed = EnumSet.copyOf(List.of(allowed));
  }

  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean allows(Kind kind) {
    return allowed.contains(kind);
  }
}
