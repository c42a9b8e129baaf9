package dev.escrow.api;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Where a hold stands. It starts open and closes once, in one of three ways. */
public enum HoldState {
  OPEN,
  CAPTURED,
  RELEASED,
  TIMED_OUT;

  private static final HoldState[] ALL = values();

  private final String text = name().toLowerCase(Locale.ROOT);

  /** The name in the contract, such as {@code timed_out}. */
  public String text() {
    return text;
  }

  /** The result is null for any other text, such as a state from a later version. */
  public static @Nullable HoldState ofText(@Nullable String text) {
    for (HoldState state : ALL) {
      if (state.text.equals(text)) {
        return state;
      }
    }
    return null;
  }
}
