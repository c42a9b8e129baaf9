package dev.escrow.cli;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * How every command reads its words. A word that begins with a dash, and is no number, is an
 * option, unless its place makes it a value: after {@code --}, or after an option that takes one.
 */
final class Arguments {
  private static final String DASHES = "--";

  /** The parser's sign for the end of the options. No word can hold it, so any can be a value. */
  private static final String END_OF_OPTIONS = "\0";

  private Arguments() {}

  static CommandLine configure(CommandLine line) {
    for (CommandLine command : line.getSubcommands().values()) {
      // Only the next option ends a list of values.
      command.setAllowOptionsAsOptionParameters(
          command.getCommandSpec().options().stream()
              .allMatch(option -> option.arity().max() <= 1));
    }
    return line.setExpandAtFiles(false)
        .setEndOfOptionsDelimiter(END_OF_OPTIONS)
        .setCaseInsensitiveEnumValuesAllowed(true);
  }

  /** Tells options from values by their places, which the parser does by their looks. */
  static String[] forParser(CommandLine line, String[] given) {
    String[] words = withHelpAsAnOption(given);
    CommandLine command = line;
    for (int at = 0; at < words.length; at++) {
      String word = words[at];
      if (word.equals(DASHES)) {
        words[at] = END_OF_OPTIONS;
        break;
      }
      if (!word.startsWith("-") || word.matches("-[0-9]*")) {
        command = command.getSubcommands().getOrDefault(word, command);
        continue;
      }
      OptionSpec option = optionIn(command, word);
      if (option == null) {
        throw new ParameterException(
            command,
            "Unknown option: '%s'. If it is a value, put the options first, and then --"
                .formatted(word));
      }
      words[at] = speltOut(word);
      if (option.arity().min() > 0 && !word.contains("=") && ++at < words.length) {
        checkValue(command, word, words[at]);
      }
    }
    return words;
  }

  /** Refuses what the parser has read, but was hardly meant so. */
  static void check(ParseResult command) {
    command.matchedOptions().stream()
        .filter(option -> option.typeInfo().isMap())
        .forEach(option -> checkKeys(command, option));
  }

  /** Whether help was asked for beside other words, so that the request may be an ID. */
  static boolean mayMistakeHelp(ParseResult command) {
    return command.isUsageHelpRequested()
        && command.matchedArgs().size() + command.unmatched().size() > 1;
  }

  /** Copies the words, and reads {@code help buy} as {@code buy --help}. */
  private static String[] withHelpAsAnOption(String[] given) {
    if (given.length == 0 || !given[0].equals("help")) {
      return given.clone();
    }
    String[] words = Arrays.copyOfRange(given, 1, given.length + 1);
    words[given.length - 1] = "--help";
    return words;
  }

  /** A value that was left out must not swallow the next option. */
  private static void checkValue(CommandLine command, String option, String value) {
    if (value.equals(DASHES) || optionIn(command, value) != null) {
      throw new ParameterException(
          command,
          "Expected a value for %1$s but found '%2$s'. If that is the value, write %1$s=%2$s"
              .formatted(option, value));
    }
  }

  private static @Nullable OptionSpec optionIn(CommandLine command, String word) {
    CommandSpec spec = command.getCommandSpec();
    String name = keyOf(speltOut(word));
    return spec.optionsMap().getOrDefault(name, spec.negatedOptionsMap().get(name));
  }

  /** If the parser knew of -h, it would take every value that begins so for that option. */
  private static String speltOut(String word) {
    return word.equals("-h") ? "--help" : word;
  }

  /** The parser would keep only the last value of each key. */
  private static void checkKeys(ParseResult command, OptionSpec option) {
    Set<String> keys = new HashSet<>();
    for (String value : option.originalStringValues()) {
      if (!keys.add(keyOf(value))) {
        throw refusal(
            command,
            "%s names %s twice; name it once, as %s"
                .formatted(option.longestName(), keyOf(value), option.paramLabel()));
      }
    }
  }

  private static String keyOf(String word) {
    return word.split("=", -1)[0];
  }

  private static ParameterException refusal(ParseResult command, String why) {
    return new ParameterException(command.commandSpec().commandLine(), why);
  }
}
