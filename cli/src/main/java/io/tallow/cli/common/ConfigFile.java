package io.tallow.cli.common;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Fills in options that the command line left out: {@code --keep-results} comes from the variable
 * {@code TALLOW_KEEP_RESULTS}, or else from {@code keep-results} in the file named by {@code
 * --config}.
 */
public final class ConfigFile implements IDefaultValueProvider {
  public static final String OPTION = "--config";

  public static final String DESCRIPTION =
      "A file of `option = value` lines. Variables such as TALLOW_PORT override it, and flags override both.";

  private @Nullable Properties settings;

  public static String variable(String flag) {
    return "TALLOW_" + flag.substring(2).toUpperCase(Locale.ROOT).replace('-', '_');
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp()) {
      return null;
    }

    String variable = System.getenv(variable(option.longestName()));
    if (variable != null) {
      return variable;
    }
    if (settings == null) {
      settings = load(option.command());
    }
    String value = settings.getProperty(option.longestName().substring(2));
    return value == null ? null : value.strip();
  }

  private static Properties load(CommandSpec command) {
    Path flag = command.findOption(OPTION).getValue();
    String file = flag != null ? flag.toString() : System.getenv(variable(OPTION));
    var settings = new Properties();
    if (file == null) {
      return settings;
    }
    try (Reader reader = Files.newBufferedReader(Path.of(file))) {
      settings.load(reader);
    } catch (IOException failure) {
      throw new ParameterException(
          command.commandLine(), "cannot read the config file " + file, failure);
    }
    for (String key : settings.stringPropertyNames()) {
      if (command.findOption("--" + key) == null) {
        throw new ParameterException(
            command.commandLine(),
            file + " sets '" + key + "', which is not an option of this command");
      }
    }
    return settings;
  }
}
