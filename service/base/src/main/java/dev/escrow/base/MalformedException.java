package dev.escrow.base;

/** Bytes that no correct writer could have made. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String problem) {
    super(problem);
  }

  public MalformedException(String problem, Throwable cause) {
    super(problem, cause);
  }
}
