package dev.escrow.cli;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * How every command reads its words. An account or an ID may begin with any character, so a word
 * that is no option is a value. One that begins with two dashes is more likely a slip, and counts
 * as a value only where it is marked as one.
 */
final class Arguments {
  private static final String DASHES = "--";

  private Arguments() {}

  static CommandLine configure(CommandLine line) {
    for (CommandLine command : line.getSubcommands().values()) {
      // Only the next option ends a list of values.
      command.setAllowOptionsAsOptionParameters(
          command.getCommandSpec().options().stream()
              .allMatch(option -> option.arity().max() <= 1));
    }
    return line.setExpandAtFiles(false)
        .setUnmatchedOptionsArePositionalParams(true)
        .setCaseInsensitiveEnumValuesAllowed(true);
  }

  /** If the parser knew of -h, it would take every word that begins so for that option. */
  static String[] withHelpSpeltOut(String[] words) {
    String[] spelt = words.clone();
    for (int at = 0; at < spelt.length && !spelt[at].equals(DASHES); at++) {
      spelt[at] = spelt[at].equals("-h") ? "--help" : spelt[at];
    }
    return spelt;
  }

  /** Refuses what the parser has read, but was hardly meant so. */
  static void check(ParseResult command) {
    List<String> unmarked =
        command.originalArgs().stream().takeWhile(word -> !word.equals(DASHES)).toList();
    for (ArgSpec argument : command.matchedArgs()) {
      argument.originalStringValues().stream()
          .filter(value -> value.startsWith(DASHES) && unmarked.contains(value))
          .forEach(value -> checkDashed(command, argument, value));
    }
    command.matchedOptions().stream()
        .filter(option -> option.typeInfo().isMap())
        .forEach(option -> checkKeys(command, option));
  }

  /** Whether help was asked for beside other words, so that the request may be an ID. */
  static boolean mayMistakeHelp(ParseResult command) {
    return command.isUsageHelpRequested()
        && command.matchedArgs().size() + command.unmatched().size() > 1;
  }

  private static void checkDashed(ParseResult command, ArgSpec argument, String value) {
    if (!(argument instanceof OptionSpec option)) {
      throw refusal(
          command,
          "Unknown option: '%s'. If it is the %s, put the options first, and then --"
              .formatted(value, argument.paramLabel()));
    }
    if (command.commandSpec().optionsMap().containsKey(keyOf(value))) {
      throw refusal(
          command,
          "Expected a value for %1$s but found '%2$s'. If that is the value, write %1$s=%2$s"
              .formatted(option.longestName(), value));
    }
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
