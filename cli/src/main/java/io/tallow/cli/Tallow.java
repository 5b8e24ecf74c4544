package io.tallow.cli;

import io.tallow.check.bench.BenchCommand;
import io.tallow.check.demo.DemoCommand;
import io.tallow.check.scenario.CheckCommand;
import io.tallow.cli.admin.BackupCommand;
import io.tallow.cli.admin.BackupsCommand;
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
import io.tallow.cli.common.TypedText;
import io.tallow.cli.server.CredentialsCommand;
import io.tallow.cli.server.ServerCommand;
import io.tallow.cli.transfer.ExportCommand;
import io.tallow.cli.transfer.ImportCommand;
import io.tallow.model.TallowException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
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

  public static void main(String[] arguments) {
    CommandLine command = commandLine(arguments);
    try {
      for (String argument : arguments) {
        TypedText.requireDecoded(argument);
      }
    } catch (IOException notText) {
      System.exit(report(notText, command.getErr()));
    }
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

  private static List<Class<?>> subcommands() {
    return List.of(
        ServerCommand.class,
        ClusterCommand.class,
        HostCommand.class,
        CredentialsCommand.class,
        SqlCommand.class,
        ImportCommand.class,
        ExportCommand.class,
        BackupCommand.class,
        BackupsCommand.class,
        RestoreCommand.class,
        ProceduresCommand.class,
        NodesCommand.class,
        RegionsCommand.class,
        TokensCommand.class,
        CoordinatorsCommand.class,
        OptimizeCommand.class,
        DemoCommand.class,
        BenchCommand.class,
        CheckCommand.class);
  }

  /** Returns the command, ready to execute these arguments. */
  public static CommandLine commandLine(String... arguments) {
    var commandLine = new CommandLine(new Tallow());
    // Reading every subcommand's options would slow the start of every node.
    List<Class<?>> named =
        subcommands().stream()
            .filter(type ->
                arguments.length > 0
                    && arguments[0].equals(type.getAnnotation(Command.class).name()))
            .toList();
    if (!List.of(arguments).equals(List.of("--version"))) {
      (named.isEmpty() ? subcommands() : named).forEach(commandLine::addSubcommand);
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
