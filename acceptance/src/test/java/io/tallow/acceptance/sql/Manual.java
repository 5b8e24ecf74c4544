package io.tallow.acceptance.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the examples in the pages under docs/, each named without its folder. */
final class Manual {
  private Manual() {}

  /** The contents of the page's code blocks in that language, in order. */
  static List<String> examples(String page, String language) throws IOException {
    return blocksIn(read(page), language);
  }

  /** The blocks of SQL between a heading and the next. */
  static List<String> recipes(String page, String heading) throws IOException {
    return blocksIn(read(page).split("# " + heading + "\n", -1)[1].split("\n#", -1)[0], "sql");
  }

  /** As psql sends them, one by one. */
  static List<String> statementsOf(String block) {
    return Stream.of(block.split(";", -1))
        .map(String::strip)
        .filter(each -> !each.isEmpty())
        .toList();
  }

  private static String read(String page) throws IOException {
    try (Stream<Path> files = Files.walk(Tools.repository().resolve("docs"))) {
      return Files.readString(files.filter(file -> file.endsWith(page)).findAny().orElseThrow());
    }
  }

  private static List<String> blocksIn(String text, String language) {
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(text)
        .results()
        .map(example -> example.group(1))
        .toList();
  }
}
