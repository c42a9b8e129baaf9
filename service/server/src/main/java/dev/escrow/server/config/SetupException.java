package dev.escrow.server.config;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;

/** Something that an operator must mend. The message is one line, and says what. */
public final class SetupException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public SetupException(String message) {
    super(message);
  }

  public SetupException(String attempt, Throwable cause) {
    super(attempt + ": " + reason(cause), cause);
  }

  private static String reason(Throwable cause) {
    return switch (cause) {
      case NoSuchFileException _ -> "no such file";
      case AccessDeniedException _ -> "permission denied";
      case FileAlreadyExistsException _ -> "a file is in the way";
      case IOException e when e.getCause() instanceof IOException inner -> reason(inner);
      default -> String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
    };
  }
}
