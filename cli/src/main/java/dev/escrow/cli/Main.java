package dev.escrow.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code escrow} command. Each subcommand is a class of its own, and inherits --help. */
@Command(
    name = "escrow",
    description = "Prepaid units that can be spent at any site, even one that is cut off.",
    footer = {"", "Start with: ./escrow demo"})
public final class Main {
  static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          FaultCommand.class,
          BuyCommand.class,
          RedeemCommand.class,
          BalanceCommand.class,
          StatusCommand.class,
          AuditCommand.class,
          FenceCommand.class,
          CreditCommand.class,
          ReopenCommand.class,
          DeclareLostCommand.class,
          ConfirmNodesCommand.class,
          SimulateCommand.class,
          CapacityCommand.class,
          SizeCommand.class,
          InitCommand.class,
          NodeCommand.class,
          MigrateCommand.class,
          TrainCommand.class,
          TokenCommand.class,
          BenchCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private Main() {}

  public static void main(String[] args) {
    // Reading every command's options would add a fifth to the time that a node takes to start.
    boolean node = args.length > 0 && args[0].equals("node");
    System.exit(lineOf(node ? List.of(NodeCommand.class) : COMMANDS).execute(args));
  }

  static CommandLine lineOf(List<Class<?>> commands) {
    var line = new CommandLine(new Main());
    commands.forEach(line::addSubcommand);
    // An ID may begin with '@', which would otherwise name a file of arguments.
    return line.setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(Main::explain);
  }

  /** What the user can mend gets one line. Anything else is our bug, and keeps its trace. */
  private static int explain(Exception error, CommandLine command, ParseResult parsed)
      throws Exception {
    boolean badInput = error instanceof IllegalArgumentException;
    boolean undecided = error instanceof Operator.Undecided;
    if (!badInput
        && !undecided
        && !(error instanceof IOException || error instanceof UncheckedIOException)) {
      throw error;
    }
    command.getErr().println("escrow " + command.getCommandName() + ": " + error.getMessage());
    if (undecided) {
      return Exit.UNDECIDED;
    }
    return badInput ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
  }
}
