package io.tallow.sql.parse;

import java.util.List;
import java.util.stream.Stream;

/**
 * Text cut at the semicolons that end statements, for a client that sends them one at a time.
 *
 * @param rest what follows the last of them, or nothing if that is only space and closed comments
 */
public record Script(List<String> complete, String rest) {
  public static Script split(String text) {
    return Lexer.split(text);
  }

  public List<String> all() {
    return Stream.concat(complete.stream(), Stream.of(rest))
        .filter(each -> !each.isEmpty())
        .toList();
  }
}
