package dev.escrow.cli;

import dev.escrow.server.config.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
  /** The commands that have a jar of their own, which a production node's package leaves out. */
  private static final Map<String, String> TESTING_COMMANDS =
      new TreeMap<>(
          Map.of(
              "demo", "dev.escrow.commands.DemoCommand",
              "fault", "dev.escrow.commands.FaultCommand",
              "bench", "dev.escrow.commands.BenchCommand",
              "capacity", "dev.escrow.commands.CapacityCommand",
              "simulate", "dev.escrow.commands.SimulateCommand"));

  static final List<Class<?>> COMMANDS =
      List.of(
          BuyCommand.class,
          RedeemCommand.class,
          HoldCommands.Hold.class,
          HoldCommands.Capture.class,
          HoldCommands.Release.class,
          HoldCommands.Extend.class,
          HoldCommands.Show.class,
          CancelCommand.class,
          LookupCommand.class,
          RefundCommand.class,
          WithdrawCommand.class,
          FreezeCommands.Freeze.class,
          FreezeCommands.Unfreeze.class,
          CloseCommand.class,
          BalanceCommand.class,
          EventsCommand.class,
          AccountsCommand.class,
          StatementCommand.class,
          SummaryCommand.class,
          UsageCommand.class,
          BalancesCommand.class,
          ArchiveCommand.class,
          ArchiversCommand.class,
          InvoicesCommand.class,
          BackupCommand.class,
          ExportCommand.class,
          ImportCommand.class,
          StatusCommand.class,
          AuditCommand.class,
          MoveCommand.class,
          RetireCommand.class,
          FenceCommand.class,
          CreditCommand.class,
          ReopenCommand.class,
          DeclareLostCommand.class,
          ConfirmNodesCommand.class,
          SizeCommand.class,
          InitCommand.class,
          NodeCommand.class,
          UpgradeCommand.class,
          MigrateCommand.class,
          TrainCommand.class,
          TokenCommand.class);

  @Option(
      names = "--help",
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help. So does -h.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show this release's version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    // Some locales have other digits, which would get into queries, files and output for programs.
    Locale.setDefault(Locale.ROOT);
    String name = args.length > 0 ? args[0] : "";
    if (TESTING_COMMANDS.containsKey(name) && load(TESTING_COMMANDS.get(name)).isEmpty()) {
      System.err.printf(
          "escrow: the package for nodes has no command %s; use escrow-%s.tar.gz%n",
          name, Release.VERSION);
      System.exit(CommandLine.ExitCode.USAGE);
    }
    // Reading every command's options would add a fifth to the time that a node takes to start.
    System.exit(
        lineOf(name.equals("node") ? List.of(NodeCommand.class) : installed()).execute(args));
  }

  /** {@link #COMMANDS}, and the testing commands if their jar is there. */
  static List<Class<?>> installed() {
    Stream<Class<?>> testing =
        TESTING_COMMANDS.values().stream().map(Main::load).flatMap(Optional::stream);
    return Stream.concat(COMMANDS.stream(), testing).toList();
  }

  private static Optional<Class<?>> load(String className) {
    try {
      return Optional.of(Class.forName(className));
    } catch (ClassNotFoundException _) {
      return Optional.empty();
    }
  }

  static CommandLine lineOf(List<Class<?>> commands) {
    CommandLine line =
        new CommandLine(new Main()) {
          @Override
          public ParseResult parseArgs(String... words) {
            return super.parseArgs(Arguments.forParser(this, words));
          }
        };
    line.getCommandSpec().version("escrow " + Release.VERSION);
    commands.forEach(line::addSubcommand);
    return Arguments.configure(line)
        .setExecutionStrategy(Main::run)
        .setExecutionExceptionHandler(Main::explain);
  }

  /** Exit code 0 means that the command was carried out, and that its output was written. */
  private static int run(ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    Arguments.check(command.getParseResult());
    int exit = new CommandLine.RunLast().execute(parsed);
    if (Arguments.mayMistakeHelp(command.getParseResult())) {
      complain(command, "nothing was done, since help was asked for");
      return Exit.BAD_INPUT;
    }
    if (System.out.checkError()) {
      complain(command, "its output could not be written");
      return exit == Exit.YES ? CommandLine.ExitCode.SOFTWARE : exit;
    }
    return exit;
  }

  private static void complain(CommandLine command, @Nullable String complaint) {
    command.getErr().println("escrow " + command.getCommandName() + ": " + complaint);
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
    complain(command, error.getMessage());
    if (undecided) {
      return Exit.UNDECIDED;
    }
    return badInput ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
  }
}
