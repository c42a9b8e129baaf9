package dev.escrow.simulator.planted;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * One wrong edit to one shipped class.
 *
 * @param victim the module and the class, such as {@code core/Ledger}
 * @param right code that occurs once in that class, however it is laid out
 * @param wrong what takes its place
 * @param symptom a pattern for the failures that count. Any edit changes the course of a run, and
 *     could lead it to some other fault
 */
record Bug(String name, String mistake, String victim, String right, String wrong, String symptom) {
  /** Compiles the victim, with the bug in it, against this program's own class path. */
  void compile(Path project, Path classes) throws IOException {
    String module = victim.substring(0, victim.indexOf('/'));
    Path original = project.resolve(module + "/src/main/java/dev/escrow/" + victim + ".java");
    Path copy = Files.createDirectories(classes).resolve(original.getFileName());
    Files.writeString(copy, plantIn(Files.readString(original)));
    String[] arguments = {"-proc:none", "-d", classes.toString(), copy.toString()};
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) != 0) {
      throw new IllegalStateException("cannot plant " + name + ": it does not compile");
    }
  }

  private String plantIn(String source) {
    Matcher matcher = anyLayoutOf(right).matcher(source);
    long places = matcher.results().count();
    if (places != 1) {
      throw new IllegalStateException(
          "cannot plant %s: `%s` occurs %d times in %s, so its entry in Bugs.java must be updated"
              .formatted(name, right, places, victim));
    }
    return matcher.replaceFirst(Matcher.quoteReplacement(wrong));
  }

  private static Pattern anyLayoutOf(String code) {
    return Pattern.compile(
        code.chars()
            .filter(c -> !Character.isWhitespace(c))
            .mapToObj(c -> Pattern.quote(Character.toString(c)))
            .collect(Collectors.joining("\\s*")));
  }
}
