package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParseResult;

/** An account or an ID may look like an option, and must never make a command do nothing. */
class ArgumentsTest {
  private final StringWriter errors = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"-", "-1", "close", "help", "${user.home}", "\"job\"", "a=b"})
  void aWordThatIsNoOptionIsAValue(String word) {
    assertReads(word, "redeem", word, "1", "--id", word);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-hQx7_T2b", "-Qx7", "--Qx7"})
  void anOptionsValueMayBeginWithADash(String word) {
    assertReads(word, "redeem", "--id", word, "--", word, "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-h", "-help", "--help", "--json", "--Qx7", "--site=iad", "--id", "--"})
  void aMarkedValueMayLookLikeAnyOption(String word) {
    assertReads(word, "redeem", "--json", "--id=" + word, "--", word, "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cancel acme -h                             | nothing was done
          close --help --site iad                    | nothing was done
          freeze --account=acme                      | Unknown option
          close -help                                | Unknown option
          audit -json                                | Unknown option
          cancel acme -hQx7                          | Unknown option
          redeem acme 1 --id -h                      | write --id=-h
          redeem --id -- acme 1                      | but found
          redeem acme 1 --id --json                  | but found
          balance acme --at iad=a:1 --at iad=b:1     | names iad twice
          """)
  void whatMayBeASlipIsRefused(String command, String cause) {
    assertThat(run(command)).isEqualTo(Exit.BAD_INPUT);
    assertThat(errors.toString()).contains(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-h", "--help", "cancel -h", "token issue --help", "--version"})
  void helpByItselfSucceeds(String command) {
    assertThat(run(command)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"help, escrow", "help cancel, cancel", "help token issue, issue"})
  void theWordHelpAsksForIt(String words, String command) {
    ParseResult parsed = Main.lineOf(Main.COMMANDS).parseArgs(words.split(" "));

    assertThat(parsed.asCommandLineList().getLast())
        .matches(line -> line.getCommandName().equals(command) && line.isUsageHelpRequested());
    assertThat(run(words)).isZero();
  }

  @Test
  void aListOfValuesEndsAtTheNextOption() {
    assertThat(parse("bench", "smoke.json", "--merge", "a", "b", "--tls").hasMatchedOption("--tls"))
        .isTrue();
  }

  private static void assertReads(String value, String... words) {
    ParseResult command = parse(words);
    assertThat(command.matchedPositionalValue(0, "")).isEqualTo(value);
    assertThat(command.matchedOptionValue("--id", "")).isEqualTo(value);
  }

  private static ParseResult parse(String... words) {
    ParseResult command = Main.lineOf(Main.installed()).parseArgs(words).subcommand();
    Arguments.check(command);
    return command;
  }

  private int run(String command) {
    return Main.lineOf(Main.COMMANDS)
        .setOut(new PrintWriter(Writer.nullWriter()))
        .setErr(new PrintWriter(errors, /* autoFlush= */ true))
        .execute(command.split(" "));
  }
}
