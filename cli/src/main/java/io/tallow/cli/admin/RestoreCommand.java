package io.tallow.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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

  @Parameters(paramLabel = "FOLDER", description = BackupCommand.FOLDER)
  Path folder = Path.of("");

  @Mixin AdminApi api = new AdminApi();

  @Override
  public Integer call() throws IOException {
    api.run("restore", "db", database, "folder", folder.toAbsolutePath());
    return 0;
  }
}
