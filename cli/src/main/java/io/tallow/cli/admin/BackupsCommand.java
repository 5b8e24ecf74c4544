package io.tallow.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.tallow.cli.common.Output;
import io.tallow.wire.Reports;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Lists what can be restored. */
@Command(
    name = "backups",
    description =
        "List the complete backups in a folder, or the moments that an archive can restore.",
    footerHeading = "%nExample:%n",
    footer = "  tallow backups s3://archive/tallow")
public final class BackupsCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FOLDER",
      description = BackupCommand.FOLDER,
      converter = FolderConverter.class)
  String folder = "";

  @Mixin AdminApi api = new AdminApi();
  @Mixin Output output = new Output();

  @Spec
  @SuppressWarnings("NullAway.Init") // Picocli sets it.
  CommandSpec command;

  @Override
  public Integer call() throws IOException {
    Reports.Backups all =
        AdminApi.read(api.get("backups", "folder", folder), Reports.Backups.class);
    List<Reports.History> histories = requireNonNullElse(all.histories(), List.of());
    if (histories.isEmpty()) {
      printBackups(all.backups());
    } else {
      printHistories(histories);
    }
    return 0;
  }

  /** A history has a row for each stretch without a gap. */
  private void printHistories(List<Reports.History> histories) throws IOException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Reports.History history : histories) {
      if (history.stretches().isEmpty()) {
        rows.add(Arrays.asList(history.id(), history.claimed(), null, null, null));
      }
      for (Reports.Stretch stretch : history.stretches()) {
        rows.add(
            List.of(
                history.id(),
                history.claimed(),
                Instant.ofEpochMilli(stretch.fromMillis()).toString(),
                Instant.ofEpochMilli(stretch.toMillis()).toString(),
                stretch.isDamaged()));
      }
    }
    output.print(List.of("history", "claimed", "from", "to", "damaged"), rows);
  }

  private void printBackups(List<Reports.Backup> backups) throws IOException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Reports.Backup backup : backups) {
      if (backup.equals(Reports.Backup.damaged(backup.number()))) {
        command
            .commandLine()
            .getErr()
            .println("Backup " + backup.number() + " cannot be restored: its header is damaged.");
        continue;
      }
      String started =
          backup.startedAtMillis() == 0
              ? ""
              : Instant.ofEpochMilli(backup.startedAtMillis()).toString();
      rows.add(
          List.of(
              backup.number(),
              started,
              backup.wholeCluster(),
              backup.tables(),
              String.join(" ", backup.databases())));
    }
    output.print(List.of("number", "started", "whole_cluster", "tables", "databases"), rows);
  }
}
