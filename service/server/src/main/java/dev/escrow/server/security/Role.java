package dev.escrow.server.security;

import dev.escrow.api.Call;
import java.util.Locale;

/** What a token lets its bearer do. */
public enum Role {
  /** Includes lookups, which a redeemer needs to settle an attempt that got no answer. */
  REDEEM,
  PURCHASE,
  READ,
  ADMIN;

  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean allows(Call.Kind kind) {
    return switch (this) {
      case REDEEM -> kind == Call.Kind.REDEEM || kind == Call.Kind.LOOKUP;
      case PURCHASE -> kind == Call.Kind.PURCHASE;
      case READ -> kind != Call.Kind.REDEEM && kind != Call.Kind.PURCHASE;
      case ADMIN -> true;
    };
  }
}
