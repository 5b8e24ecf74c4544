package io.tallow.cli.admin;

import io.tallow.wire.Operation;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes a database from a backup. */
@Command(
    name = "restore",
    description = "Make a new database, or all that a backup or an archive holds.",
    footerHeading = "%nExample:%n",
    footer = "  tallow restore --db north /mnt/backups/north-2027-01-05")
public final class RestoreCommand implements Callable<Integer> {
  @ArgGroup(multiplicity = "1")
  BackupScope scope = new BackupScope();

  @Parameters(
      paramLabel = "FOLDER",
      description = BackupCommand.FOLDER,
      converter = FolderConverter.class)
  String folder = "";

  @Option(
      names = "--ttl",
      paramLabel = "none|keep",
      description =
          "For rows that have passed their TTL since the backup: none lifts the tables' TTLs and"
              + " brings them back, keep leaves them out. Default: stop if there are any.")
  Operation.Restore.@Nullable Ttl ttl;

  @Option(
      names = "--number",
      paramLabel = "N",
      description = "Which of the folder's backups. Default: the latest.")
  @Nullable Integer number;

  @Option(
      names = "--from",
      paramLabel = "NAME",
      description = "The database's name in a backup of the whole cluster. Default: that of --db.")
  @Nullable String source;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "Which moment of an archive, such as 2027-01-09T10:00:00Z. Default: the latest.")
  @Nullable String at;

  @Option(
      names = "--before",
      paramLabel = "PROCEDURE_ID",
      description =
          "The moment of an archive just before a statement in system.changes took effect.")
  @Nullable Long before;

  @Option(
      names = "--history",
      paramLabel = "ID",
      description = "Which of an archive's histories. Default: this cluster's, or the only one.")
  @Nullable String history;

  @Option(
      names = "--attach",
      description = "Serve from an archive at once, and copy its older rows in the background.")
  boolean attach;

  @Option(
      names = "--old-site-stopped",
      description =
          "State that the site which handed over has taken no write since, and will take none."
              + " The restore then goes on even if the archive cannot confirm or record that.")
  boolean oldSiteStopped;

  @Mixin AdminApi api = new AdminApi();

  @Override
  public Integer call() throws IOException {
    String choice = ttl == null ? null : ttl.name().toLowerCase(Locale.ROOT);
    api.run(
        "restore",
        "db",
        scope.database,
        "all",
        scope.all,
        "number",
        number,
        "from",
        source,
        "at",
        at,
        "before",
        before,
        "history",
        history,
        "attach",
        attach ? true : null,
        "old_site_stopped",
        oldSiteStopped ? true : null,
        "folder",
        folder,
        "ttl",
        choice);
    listPausedAlerts();
    return 0;
  }

  /** A copy's alerts start paused, and nothing is watched until somebody resumes them. */
  private void listPausedAlerts() {
    try {
      String query =
          "SELECT database, name FROM system.alerts WHERE state = 'paused' ORDER BY 1, 2";
      for (List<Object> alert : api.gateway.client().execute(null, query).rows()) {
        if (scope.all || alert.getFirst().equals(scope.database)) {
          System.out.printf(
              "alert %s of %s is paused; start it with ALTER ALERT ... RESUME%n",
              alert.getLast(), alert.getFirst());
        }
      }
    } catch (IOException unlisted) {
      System.err.println(
          "restored alerts may be paused; see system.alerts: " + unlisted.getMessage());
    }
  }
}
