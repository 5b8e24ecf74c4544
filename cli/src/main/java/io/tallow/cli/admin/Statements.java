package io.tallow.cli.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Text cut at the semicolons that end statements.
 *
 * @param rest what follows the last of them, or nothing if that is only space and comments
 */
record Statements(List<String> complete, String rest) {
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<comment>--[^\\n]*+|/\\*.*?\\*/)|/\\*.*+|'[^']*+'?|\"[^\"]*+\"?|\\S", Pattern.DOTALL);

  static Statements split(String text) {
    List<String> complete = new ArrayList<>();
    int start = -1;
    for (Matcher token = TOKEN.matcher(text); token.find(); ) {
      if (token.group().equals(";")) {
        if (start >= 0) {
          complete.add(text.substring(start, token.start()));
        }
        start = -1;
      } else if (start < 0 && token.group("comment") == null) {
        start = token.start();
      }
    }
    return new Statements(complete, start < 0 ? "" : text.substring(start));
  }

  List<String> all() {
    return Stream.concat(complete.stream(), Stream.of(rest))
        .filter(each -> !each.isEmpty())
        .toList();
  }
}
