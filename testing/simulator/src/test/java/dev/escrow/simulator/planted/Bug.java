package dev.escrow.simulator.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One mistake in the shipped classes.
 *
 * @param edits several if the code guards against that mistake in several places
 * @param hunter the check that must fail once the bug is planted
 */
record Bug(String name, String mistake, List<Edit> edits, Hunter hunter) {
  /**
   * @param victim the module and the class, such as {@code ledger/Ledger}
   * @param right code that occurs once in that class, however it is laid out
   * @param wrong what takes its place
   */
  record Edit(String victim, String right, String wrong) {}

  Bug(String name, String mistake, String victim, String right, String wrong, Hunter hunter) {
    this(name, mistake, List.of(new Edit(victim, right, wrong)), hunter);
  }

  /** Compiles the victims, with the bug in them, against this program's own class path. */
  void compile(Path project, Path classes) throws IOException {
    Set<Path> copies = new LinkedHashSet<>();
    for (Edit edit : edits) {
      Path original =
          project.resolve(
              Jdk.moduleOf(edit.victim) + "/src/main/java/dev/escrow/" + edit.victim + ".java");
      Path copy = Files.createDirectories(classes).resolve(original.getFileName());
      Files.writeString(copy, plant(edit, Files.readString(copies.add(copy) ? original : copy)));
    }
    if (!Jdk.compile(classes, copies.stream().map(Path::toString).toList())) {
      throw new IllegalStateException("cannot plant " + name + ": it does not compile");
    }
  }

  private String plant(Edit edit, String source) {
    Matcher matcher = anyLayoutOf(edit.right).matcher(source);
    long places = matcher.results().count();
    if (places != 1) {
      throw new IllegalStateException(
          "cannot plant %s: `%s` occurs %d times in %s, so its entry must be updated"
              .formatted(name, edit.right, places, edit.victim));
    }
    return matcher.replaceFirst(Matcher.quoteReplacement(edit.wrong));
  }

  private static Pattern anyLayoutOf(String code) {
    return Pattern.compile(
        code.chars()
            .filter(c -> !Character.isWhitespace(c))
            .mapToObj(c -> Pattern.quote(Character.toString(c)))
            .collect(Collectors.joining("\\s*")));
  }
}
