package io.tallow.transfer;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The kinds of file. */
enum Format {
  CSV("CSV"),
  LINES("line protocol"),
  PARQUET("Parquet");

  private static final Pattern URL = Pattern.compile("(?s)\\p{Alpha}[\\w+.-]+:/.*");
  private static final Pattern EXTENSION = Pattern.compile("(?s).+\\.(\\d?\\p{Alpha}\\p{Alnum}*)");

  final String title;

  Format(String title) {
    this.title = title;
  }

  /** A name that promises another format is refused, unless the user has chosen one. */
  static Format ofExport(Path file, @Nullable Format chosen) throws TransferException {
    String formats =
        "an export is Parquet (.parquet), or CSV (.csv) or line protocol (.lp), gzipped with .gz, in a local file or on stdout";
    if (URL.matcher(file.toString()).matches()) {
      throw new TransferException("cannot write to a URL: " + formats);
    }
    String name = String.valueOf(file.getFileName()).replaceFirst("(?i)\\.gz$", "");
    Matcher extension = EXTENSION.matcher(name);
    if (chosen == null
        && ofName(file) == CSV
        && extension.matches()
        && !extension.group(1).matches("(?i)csv|txt")) {
      throw new TransferException(
          "cannot write .%s: %s. --format csv, lines or parquet writes one under any name"
              .formatted(extension.group(1), formats));
    }
    return chosen == null ? ofName(file) : chosen;
  }

  /** Parquet is compressed inside, and its readers need to seek. */
  void requireFitFor(Path file) throws TransferException {
    if (this == PARQUET && isGzipped(file)) {
      throw new TransferException("a Parquet file cannot be gzipped");
    }
  }

  static Format ofName(Path file) {
    if (file.toString().matches("(?i).*\\.(parquet|parq|pq)(\\.gz)?")) {
      return PARQUET;
    }
    return file.toString().matches("(?i).*\\.(lp|line|lines|influx)(\\.gz)?") ? LINES : CSV;
  }

  static boolean isGzipped(Path file) {
    return file.toString().matches("(?i).*\\.gz");
  }
}
