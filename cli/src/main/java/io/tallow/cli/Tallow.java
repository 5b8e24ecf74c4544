package io.tallow.cli;

import io.tallow.bench.BenchCommand;
import io.tallow.bench.demo.DemoCommand;
import io.tallow.check.scenario.CheckCommand;
import io.tallow.cli.admin.ArchiveCommand;
import io.tallow.cli.admin.BackupCommand;
import io.tallow.cli.admin.BackupsCommand;
import io.tallow.cli.admin.ClockCommand;
import io.tallow.cli.admin.CoordinatorsCommand;
import io.tallow.cli.admin.NodesCommand;
import io.tallow.cli.admin.ProceduresCommand;
import io.tallow.cli.admin.RegionsCommand;
import io.tallow.cli.admin.RestoreCommand;
import io.tallow.cli.admin.SqlCommand;
import io.tallow.cli.admin.TokensCommand;
import io.tallow.cli.cluster.ClusterCommand;
import io.tallow.cli.cluster.HostCommand;
import io.tallow.cli.cluster.OptimizeCommand;
import io.tallow.cli.cluster.Trainee;
import io.tallow.cli.common.Logging;
import io.tallow.cli.common.TypedText;
import io.tallow.cli.server.CredentialsCommand;
import io.tallow.cli.server.NativeLibraries;
import io.tallow.cli.server.QuickOptions;
import io.tallow.cli.server.ServerCommand;
import io.tallow.model.TallowException;
import io.tallow.transfer.ExportCommand;
import io.tallow.transfer.ImportCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. It exits with 0 on success, 1 on a failure and 2 on a wrong command line. */
@Command(
    name = "tallow",
    description = "A distributed time-series database.",
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExamples:%n",
    footer = {
      "  tallow demo",
      "  tallow server --role all --dir data",
      "  tallow sql 'SELECT * FROM system.nodes'"
    })
public final class Tallow {

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean version;

  private Tallow() {}

  public static void main(String[] arguments) throws IOException {
    Logging.choose();
    if (List.of(arguments).equals(Trainee.ARGUMENTS)) {
      Trainee.obey(Tallow::node);
      return;
    }
    try {
      for (String argument : arguments) {
        TypedText.requireDecoded(argument);
      }
      Optional<ServerCommand> node = QuickOptions.read(List.of(arguments));
      if (node.isPresent()) {
        System.exit(node.get().call());
      }
    } catch (IOException | RuntimeException failure) {
      System.exit(report(failure, new PrintWriter(System.err, true, System.err.charset())));
    }
    if (arguments.length > 0 && arguments[0].equals("import")) {
      NativeLibraries.loadForImport();
    }
    CommandLine command = commandLine(arguments);
    int status = command.execute(arguments);
    command.getOut().flush();
    // System.out hides a full disk and a closed pipe until it is asked.
    if (status == 0 && System.out.checkError()) {
      status =
          report(
              new IOException("the output could not be written, and is not whole"),
              command.getErr());
    }
    System.exit(status);
  }

  private static ServerCommand node(List<String> arguments) {
    return QuickOptions.read(arguments)
        .orElseGet(() -> {
          String[] words = arguments.toArray(String[]::new);
          return commandLine(words).parseArgs(words).asCommandLineList().getLast().getCommand();
        });
  }

  /** The launcher gives these only the nodes' class path, where the other commands cannot load. */
  private static List<Class<?>> nodeCommands() {
    return List.of(
        ServerCommand.class, ClusterCommand.class, HostCommand.class, OptimizeCommand.class);
  }

  private static List<Class<?>> toolCommands() {
    return List.of(
        CredentialsCommand.class,
        SqlCommand.class,
        ImportCommand.class,
        ExportCommand.class,
        BackupCommand.class,
        BackupsCommand.class,
        RestoreCommand.class,
        ArchiveCommand.class,
        ProceduresCommand.class,
        NodesCommand.class,
        ClockCommand.class,
        RegionsCommand.class,
        TokensCommand.class,
        CoordinatorsCommand.class,
        DemoCommand.class,
        BenchCommand.class,
        CheckCommand.class);
  }

  /** The one with this name, or else all. Reading all their options would slow every start. */
  private static List<Class<?>> subcommands(String name) {
    return named(name, nodeCommands())
        .or(() -> named(name, toolCommands()))
        .map(List::<Class<?>>of)
        .orElseGet(() -> Stream.concat(nodeCommands().stream(), toolCommands().stream()).toList());
  }

  private static Optional<Class<?>> named(String name, List<Class<?>> commands) {
    return commands.stream()
        .filter(type -> name.equals(type.getAnnotation(Command.class).name()))
        .findFirst();
  }

  /** Returns the command, ready to execute these arguments. */
  public static CommandLine commandLine(String... arguments) {
    var commandLine = new CommandLine(new Tallow());
    if (!List.of(arguments).equals(List.of("--version"))) {
      subcommands(arguments.length > 0 ? arguments[0] : "").forEach(commandLine::addSubcommand);
    }
    addHelp(commandLine);
    commandLine
        .getCommandSpec()
        .version("tallow " + Tallow.class.getPackage().getImplementationVersion());
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler((failure, _) -> reportUsage(failure))
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command.getErr()));
  }

  private static void addHelp(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    if (spec.findOption("--help") == null) {
      spec.addOption(
          OptionSpec.builder("-h", "--help")
              .usageHelp(true)
              .description("Show this help.")
              .build());
    }
    command.getSubcommands().values().forEach(Tallow::addHelp);
  }

  private static int reportUsage(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    PrintWriter errors = command.getErr();
    errors.println("tallow: " + failure.getMessage());
    UnmatchedArgumentException.printSuggestions(failure, errors);
    if (command.getSubcommands().isEmpty()) {
      errors.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    } else {
      command.usage(errors);
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int report(Throwable failure, PrintWriter errors) {
    switch (TallowException.unwrap(failure)) {
      case UncheckedIOException wrapper ->
          report(Objects.requireNonNull(wrapper.getCause()), errors);
      case NoSuchFileException missing ->
          errors.println("tallow: " + missing.getFile() + " does not exist");
      case AccessDeniedException denied ->
          errors.println("tallow: no permission for " + denied.getFile());
      case FileAlreadyExistsException taken ->
          errors.println("tallow: a file is in the way at " + taken.getFile());
      case Exception expected
          when expected instanceof IOException
              || expected instanceof TallowException
              || expected instanceof IllegalArgumentException ->
          errors.println("tallow: " + Objects.toString(expected.getMessage(), expected.toString()));
      case Throwable bug -> bug.printStackTrace(errors);
    }
    errors.flush();
    return CommandLine.ExitCode.SOFTWARE;
  }
}
