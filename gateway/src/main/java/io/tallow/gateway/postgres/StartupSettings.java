package io.tallow.gateway.postgres;

import io.tallow.sql.api.Settings;
import io.tallow.sql.syntax.Errors;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The settings in a startup message. One that cannot be honoured refuses the connection. */
final class StartupSettings {
  /** A backslash makes the next character, such as a space, part of the value. */
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*+(?:-c\\s*+|--)([\\w.-]++)=((?:[^\\s\\\\]++|\\\\.)*+)");

  private StartupSettings() {}

  static void apply(Map<String, String> parameters, Settings settings) {
    parameters.forEach((name, value) -> {
      switch (name) {
        case "database", "options" -> {}
        case "user" -> settings.setAtConnection(Settings.USER, value);
        default -> {
          if (!Login.isExtension(name)) {
            settings.setAtConnection(name.toLowerCase(Locale.ROOT), value);
          }
        }
      }
    });
    // These come last, since a user wrote them and a driver chose the others.
    String options = parameters.getOrDefault("options", "");
    int end = 0;
    for (Matcher option = OPTION.matcher(options); option.find(); end = option.end()) {
      settings.setAtConnection(
          option.group(1).replace('-', '_').toLowerCase(Locale.ROOT),
          option.group(2).replaceAll("\\\\(.)", "$1"));
    }
    String rest = options.substring(end).strip();
    if (!rest.isEmpty()) {
      throw Errors.syntax("options must have the form -c name=value, but got \"" + rest + "\"");
    }
  }
}
