package io.tallow.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies one database, or all, to a folder. */
@Command(
    name = "backup",
    description =
        "Copy a database or the whole cluster to a folder or to S3, while it stays in use.",
    footerHeading = "%nExample:%n",
    footer = "  tallow backup --db north /mnt/backups/north-2027-01-05")
public final class BackupCommand implements Callable<Integer> {
  static final String FOLDER =
      "A folder that every coordinator and storage node has at this path, or s3://BUCKET/PREFIX.";

  @ArgGroup(multiplicity = "1")
  BackupScope scope = new BackupScope();

  @Parameters(paramLabel = "FOLDER", description = FOLDER, converter = FolderConverter.class)
  String folder = "";

  @Option(
      names = "--incremental",
      description = "Add to the backups in the folder, and copy only what they lack.")
  boolean incremental;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Then delete all but the last N of them.")
  @Nullable Integer keep;

  @Mixin AdminApi api = new AdminApi();

  @Override
  public Integer call() throws IOException {
    api.run(
        "backup",
        "db",
        scope.database,
        "all",
        scope.all,
        "folder",
        folder,
        "incremental",
        incremental,
        "keep",
        keep);
    return 0;
  }
}
