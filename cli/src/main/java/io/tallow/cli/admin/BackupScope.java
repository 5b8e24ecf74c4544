package io.tallow.cli.admin;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** One database or the whole cluster. */
final class BackupScope {
  @Option(
      names = "--db",
      required = true,
      paramLabel = "NAME",
      description = "The database to copy, or to make.")
  @Nullable String database;

  @Option(names = "--all", required = true, description = "Every database, and the tokens.")
  boolean all;
}
