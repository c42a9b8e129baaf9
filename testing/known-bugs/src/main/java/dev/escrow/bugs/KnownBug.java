package dev.escrow.bugs;

import org.jspecify.annotations.Nullable;

/**
 * The exact symptom of an open bug. A test of that bug is marked
 * {@code @ExpectedToFail(withExceptions = KnownBug.class)}, so that a failed set-up, a crash or any
 * other wrong answer still fails the build.
 */
public final class KnownBug extends Error {
  private static final long serialVersionUID = 1;

  private KnownBug(String symptom) {
    super(symptom);
  }

  /** Ends the test if the outcome is the symptom, and otherwise returns it to be asserted on. */
  public static <T> @Nullable T showsAs(T symptom, @Nullable T outcome) {
    showsIf(symptom.equals(outcome), "the outcome is " + outcome);
    return outcome;
  }

  /** Ends the test if there is damage. More than the bug is known to do is an ordinary failure. */
  public static void showsUpTo(long most, long damage, String what) {
    if (damage < 0 || damage > most) {
      throw new AssertionError("%s %s, where 0 to %s are known".formatted(damage, what, most));
    }
    showsIf(damage > 0, damage + " " + what);
  }

  /** Ends the test if the symptom is there. What follows should assert the right behaviour. */
  public static void showsIf(boolean isPresent, String symptom) {
    if (isPresent) {
      throw new KnownBug(symptom);
    }
  }
}
