package io.tallow.cli.admin;

import io.tallow.cli.common.Units;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Starts and stops the continuous archive. */
@Command(
    name = "archive",
    description =
        "Copy the whole cluster to a folder or to S3 every few seconds, so that any moment can be restored.",
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExample:%n",
    footer = "  tallow archive start --keep 14d s3://archive/tallow")
public final class ArchiveCommand {
  @Command(description = "Begin to archive, or change for how long moments are kept.")
  void start(
      @Parameters(
              paramLabel = "FOLDER",
              description = BackupCommand.FOLDER,
              converter = FolderConverter.class)
          String folder,
      @Option(
              names = "--keep",
              paramLabel = "TIME",
              converter = Units.ToDuration.class,
              description =
                  "How far back a restore can go, such as 36h. Default: as before in that folder, or 14d in a new one.")
          @Nullable Duration keep,
      @Mixin AdminApi api)
      throws IOException {
    api.run("archive/start", "folder", folder, "keep", keep == null ? null : keep.toSeconds());
  }

  @Command(description = "Stop archiving. What the folder holds can still be restored.")
  void stop(@Mixin AdminApi api) throws IOException {
    api.run("archive/stop");
  }

  @Command(
      name = "hand-over",
      description = {
        "Stop serving, and wait until the archive has every write and change.",
        "Another cluster can then restore it without a loss."
      })
  void handOver(
      @Option(
              names = "--cancel",
              description = "Serve again. It is refused once another site has taken over.")
          boolean cancel,
      @Option(
              names = "--force",
              description = "With --cancel: serve again even so. That site's writes stay there.")
          boolean force,
      @Option(
              names = "--new-site-stopped",
              description =
                  "With --cancel: serve again even if the folder cannot record that. You state that no other site has restored this hand-over, is restoring it or will.")
          boolean newSiteStopped,
      @Mixin AdminApi api)
      throws IOException {
    api.run(
        "archive/hand-over",
        "cancel",
        cancel,
        "force",
        force ? true : null,
        "new_site_stopped",
        newSiteStopped ? true : null);
  }

  @Command(
      description = {
        "Say that no cluster writes a history any more.",
        "The cluster that archives to the folder then deletes its moments as they pass --keep."
      })
  void forget(
      @Parameters(index = "0", paramLabel = "HISTORY", description = "As tallow backups lists it.")
          String history,
      @Parameters(
              index = "1",
              paramLabel = "FOLDER",
              description = BackupCommand.FOLDER,
              converter = FolderConverter.class)
          String folder,
      @Mixin AdminApi api)
      throws IOException {
    api.run("archive/forget", "history", history, "folder", folder);
  }
}
