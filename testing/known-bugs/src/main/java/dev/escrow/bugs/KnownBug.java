package dev.escrow.bugs;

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

  /** Ends the test if the symptom is there. What follows should assert the right behaviour. */
  public static void showsIf(boolean isPresent, String symptom) {
    if (isPresent) {
      throw new KnownBug(symptom);
    }
  }
}
