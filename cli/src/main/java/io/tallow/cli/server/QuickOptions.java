package io.tallow.cli.server;

import io.tallow.cli.common.ConfigFile;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;

/**
 * Reads the command line that a launcher gives a node, without picocli, whose reflection would take
 * a third of the node's start. The build generates the {@link Fields} from the annotations, so each
 * option is still declared once. Anything unusual or wrong is left to picocli.
 */
public final class QuickOptions {
  public static final String GENERATED = "io.tallow.cli.server.ServerCommand$Fields";

  /** Sets each option's field to what {@link #value} returns for it. */
  public interface Fields {
    void fill(ServerCommand command, QuickOptions options);
  }

  /** By name. A flag without a value has an empty one. */
  private final Map<String, String> given = new HashMap<>();

  private final Map<String, String> variables;

  private QuickOptions(Map<String, String> variables) {
    this.variables = variables;
  }

  /** Takes all of the process's arguments. */
  public static Optional<ServerCommand> read(List<String> arguments) {
    if (arguments.isEmpty() || !arguments.getFirst().equals(ServerCommand.NAME)) {
      return Optional.empty();
    }
    try {
      var fields = Class.forName(GENERATED).asSubclass(Fields.class).getConstructor().newInstance();
      return read(arguments.subList(1, arguments.size()), System.getenv(), fields);
    } catch (ReflectiveOperationException notPackaged) {
      return Optional.empty();
    }
  }

  public static Optional<ServerCommand> read(
      List<String> arguments, Map<String, String> variables, Fields fields) {
    var options = new QuickOptions(variables);
    var command = new ServerCommand();
    try {
      arguments.forEach(options::add);
      fields.fill(command, options);
      require(options.given.isEmpty() && command.config == null);
      return Optional.of(command);
    } catch (IllegalArgumentException unusual) {
      return Optional.empty();
    }
  }

  private void add(String argument) {
    int sign = argument.indexOf('=');
    String value = sign < 0 ? "" : argument.substring(sign + 1);
    // picocli gives these a meaning.
    require(!value.startsWith("-") && !value.contains("\"") && !value.contains("$"));
    require(sign < 0 || !value.isEmpty());
    require(given.put(sign < 0 ? argument : argument.substring(0, sign), value) == null);
  }

  /**
   * Returns an option's value, or the field's present one if it was not given.
   *
   * @param type that of the value, or of a list's elements
   * @param separator what parts a list's elements, and null for a single value
   */
  public @Nullable Object value(
      @Nullable Object present,
      String name,
      boolean isRequired,
      Class<?> type,
      @Nullable ITypeConverter<?> converter,
      @Nullable String separator) {
    String text = given.remove(name);
    if (text == null) {
      require(!isRequired && !variables.containsKey(ConfigFile.variable(name)));
      return present;
    }
    if (separator == null) {
      return convert(text, type, converter);
    }
    List<Object> elements = new ArrayList<>();
    for (String element : text.split(separator, -1)) {
      elements.add(convert(element, type, converter));
    }
    return elements;
  }

  private static Object convert(String text, Class<?> type, @Nullable ITypeConverter<?> converter) {
    require(text.isEmpty() == (type == Boolean.class));
    if (converter != null) {
      try {
        return converter.convert(text);
      } catch (Exception wrong) {
        throw new IllegalArgumentException(wrong);
      }
    }
    if (type == Boolean.class) {
      return true;
    } else if (type == String.class) {
      return text;
    } else if (type == Integer.class) {
      return Integer.valueOf(text);
    } else if (type == Path.class) {
      return Path.of(text);
    } else if (type == URI.class) {
      return URI.create(text);
    }
    require(type.isEnum());
    for (Object constant : type.getEnumConstants()) {
      if (constant.toString().equals(text)) {
        return constant;
      }
    }
    throw new IllegalArgumentException();
  }

  private static void require(boolean isUsual) {
    if (!isUsual) {
      throw new IllegalArgumentException();
    }
  }
}
