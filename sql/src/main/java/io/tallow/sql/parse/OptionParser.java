package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import java.util.LinkedHashMap;
import java.util.Map;

/** The options of a table or a database, as text by their names. */
record OptionParser(Tokens tokens) {
  Map<String, String> withOptions() {
    return tokens.accept("with") ? options() : Map.of();
  }

  Map<String, String> options() {
    Map<String, String> options = new LinkedHashMap<>();
    for (Map.Entry<String, String> option : tokens.inParentheses(this::option)) {
      if (options.put(option.getKey(), option.getValue()) != null) {
        throw Errors.invalid("option \"" + option.getKey() + "\" specified more than once");
      }
    }
    return options;
  }

  private Map.Entry<String, String> option() {
    String name = tokens.name().text();
    tokens.expect("=");
    tokens.accept("interval");
    return Map.entry(name, tokens.value());
  }
}
