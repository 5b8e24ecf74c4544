package io.tallow.acceptance.sql;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the examples in the pages under docs/. */
final class Manual {
  private Manual() {}

  /** The contents of the page's code blocks in that language, in order. */
  static List<String> examples(String page, String language) throws IOException {
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(Files.readString(Tools.repository().resolve("docs", page)))
        .results()
        .map(example -> example.group(1))
        .toList();
  }
}
