package io.tallow.cli.admin;

import io.tallow.wire.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes a database from a backup. */
@Command(
    name = "restore",
    description = "Make a new database from a backup.",
    footerHeading = "%nExample:%n",
    footer = "  tallow restore --db north /mnt/backups/north-2027-01-05")
public final class RestoreCommand implements Callable<Integer> {
  @Option(
      names = "--db",
      required = true,
      paramLabel = "NAME",
      description = "The name of the database to make.")
  String database = "";

  @Parameters(
      paramLabel = "FOLDER",
      description = BackupCommand.FOLDER,
      converter = FolderConverter.class)
  Path folder = Path.of("");

  @Option(
      names = "--ttl",
      paramLabel = "none|keep",
      description =
          "For rows that have passed their TTL since the backup: none lifts the tables' TTLs and"
              + " brings them back, keep leaves them out. Default: stop if there are any.")
  Operation.Restore.@Nullable Ttl ttl;

  @Mixin AdminApi api = new AdminApi();

  @Override
  public Integer call() throws IOException {
    String choice = ttl == null ? null : ttl.name().toLowerCase(Locale.ROOT);
    api.run("restore", "db", database, "folder", folder, "ttl", choice);
    return 0;
  }
}
