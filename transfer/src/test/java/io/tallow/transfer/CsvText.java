package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.ScratchFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Takes a file's text through all of an import but the sending. */
final class CsvText {
  private CsvText() {}

  static String lines(String text, String... arguments) throws IOException {
    return linesFor(null, text, arguments);
  }

  static String linesFor(@Nullable TableShape table, String text, String... arguments)
      throws IOException {
    return String.join(
        "", read(table, text, arguments).stream().map(FileRows.Prepared::value).toList());
  }

  /** For a table of cases: a backslash ends a line, and a space before two dashes an option. */
  static List<FileRows.Prepared<String>> ofCase(String text, @Nullable String options)
      throws IOException {
    return read(
        null,
        text.replace('\\', '\n'),
        options == null ? new String[0] : options.split(" (?=--)", -1));
  }

  private static List<FileRows.Prepared<String>> read(
      @Nullable TableShape table, String text, String... arguments) throws IOException {
    var options = new CsvOptions();
    new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
    try (var folder = new ScratchFolder("csv")) {
      var file = new SourceFile(Files.writeString(folder.path().resolve("file.csv"), text), UTF_8);
      var progress = new Progress(new PrintWriter(new StringWriter()));
      CsvRows rows =
          new CsvSurvey(
                  CsvHeader.find(file, options, Optional.ofNullable(table)), options, progress)
              .run("t", Optional.ofNullable(table));
      new MergeCheck(rows, progress).run(false);
      var read = new ArrayList<FileRows.Prepared<String>>();
      rows.forEach(new LineWriter(rows.shape())::write, read::addAll);
      assertThat(read).noneMatch(entry -> entry.value().isEmpty());
      return read;
    }
  }
}
