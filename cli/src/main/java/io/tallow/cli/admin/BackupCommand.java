package io.tallow.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies one database to a folder. */
@Command(
    name = "backup",
    description = "Copy a database to a folder, while it stays in use.",
    footerHeading = "%nExample:%n",
    footer = "  tallow backup --db north /mnt/backups/north-2027-01-05")
public final class BackupCommand implements Callable<Integer> {
  static final String FOLDER = "A folder that every coordinator and storage node has at this path.";

  @Option(
      names = "--db",
      required = true,
      paramLabel = "NAME",
      description = "The database to copy.")
  String database = "";

  @Parameters(paramLabel = "FOLDER", description = FOLDER, converter = FolderConverter.class)
  Path folder = Path.of("");

  @Mixin AdminApi api = new AdminApi();

  @Override
  public Integer call() throws IOException {
    api.run("backup", "db", database, "folder", folder);
    return 0;
  }
}
