package dev.escrow.api;

import org.jspecify.annotations.Nullable;

/**
 * What a caller can ask. Any call can be built; {@link #problem} tells whether it is valid.
 *
 * @param awaitsDecision see {@link #awaitingDecision}
 * @param retry see {@link #asRetry}
 */
public record Call(
    Kind kind, String account, String id, long units, boolean awaitsDecision, boolean retry) {
  /** The most that an account may ever buy, so that JSON readers keep every figure exact. */
  public static final long MAX_UNITS = (1L << 53) - 1;

  /**
   * Enough for email addresses and identity providers' subjects. None of it ends a URL's segment.
   */
  private static final String ACCOUNT_PUNCTUATION = "._-@:|+=~'";

  /** By character. Comparing each with ranges would guess wrong at every other hex digit. */
  private static final boolean[] IN_ACCOUNTS = accountCharacters();

  /** Kinds that take no ID have an empty one, and those that take no units have 0. */
  public enum Kind {
    PURCHASE,
    REDEEM,
    LOOKUP,
    BALANCE,
    LOCAL_BALANCE
  }

  public Call(Kind kind, String account, String id, long units) {
    this(kind, account, id, units, false, false);
  }

  public static Call purchase(String account, String id, long units) {
    return new Call(Kind.PURCHASE, account, id, units);
  }

  public static Call redeem(String account, String id, long units) {
    return new Call(Kind.REDEEM, account, id, units);
  }

  public static Call lookup(String account, String id) {
    return new Call(Kind.LOOKUP, account, id, 0);
  }

  public static Call balance(String account) {
    return new Call(Kind.BALANCE, account, "", 0);
  }

  public static Call localBalance(String account) {
    return new Call(Kind.LOCAL_BALANCE, account, "", 0);
  }

  /**
   * The same call, from a caller who wants a decision more than a prompt answer, like HTTP's {@code
   * Prefer: wait}. The node keeps trying until the call's timeout, where during a partition it
   * would otherwise answer {@code unavailable} after 150 ms.
   *
   * <p>That saves the retries of a call that needs a far site; how many was not measured. It is off
   * by default because an answer is promised within 200 ms during a partition. Turn it on for
   * callers that can wait, such as a payment system. See journal/waiting-for-a-decision.md.
   */
  public Call awaitingDecision() {
    return new Call(kind, account, id, units, true, retry);
  }

  /**
   * The same call, after an attempt that got no verdict. A site that is short of capacity serves it
   * after first attempts: see {@link Priority}. The client library marks retries by itself.
   */
  public Call asRetry() {
    return new Call(kind, account, id, units, awaitsDecision, true);
  }

  /** Whether it is a purchase or a redemption. */
  public boolean writes() {
    return kind == Kind.PURCHASE || kind == Kind.REDEEM;
  }

  /** What the caller must change, or null if nothing. */
  public @Nullable String problem() {
    if (kind == null) {
      return "a call needs a kind";
    }
    if (account == null || !isAccount(account)) {
      return "an account is 1 to 64 of A-Z, a-z, 0-9 and " + ACCOUNT_PUNCTUATION;
    }
    if (kind == Kind.PURCHASE && (account.equals(".") || account.equals(".."))) {
      return "an account cannot be called '.' or '..', which URL libraries drop from a path";
    }
    boolean needsId = writes() || kind == Kind.LOOKUP;
    if (id == null || ((needsId || !id.isEmpty()) && !isId(id))) {
      return "a request ID is 1 to 255 visible ASCII characters";
    }
    if (writes() && (units < 1 || units > MAX_UNITS)) {
      return "units must be a whole number from 1 to " + MAX_UNITS;
    }
    return null;
  }

  private static boolean isAccount(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= IN_ACCOUNTS.length || !IN_ACCOUNTS[c]) {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= 64;
  }

  private static boolean[] accountCharacters() {
    var allowed = new boolean[128];
    for (char c = 0; c < allowed.length; c++) {
      allowed[c] = Character.isLetterOrDigit(c) || ACCOUNT_PUNCTUATION.indexOf(c) >= 0;
    }
    return allowed;
  }

  private static boolean isId(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c <= ' ' || c > '~') {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= 255;
  }
}
