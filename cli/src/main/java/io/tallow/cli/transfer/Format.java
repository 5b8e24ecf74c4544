package io.tallow.cli.transfer;

import java.nio.file.Path;

/** The kinds of file. */
enum Format {
  CSV,
  LINES;

  static Format ofName(Path file) {
    return file.toString().matches("(?i).*\\.(lp|line|lines|influx)(\\.gz)?") ? LINES : CSV;
  }

  static boolean isGzipped(Path file) {
    return file.toString().matches("(?i).*\\.gz");
  }
}
