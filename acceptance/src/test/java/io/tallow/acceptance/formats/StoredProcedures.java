package io.tallow.acceptance.formats;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Folders;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A cluster that was killed with a token, a backup, and an unfinished procedure of each kind.
 *
 * <p>Run this class from the module's folder, with the zip file's path, to add a release's fixture.
 */
final class StoredProcedures {
  static final ClusterShape SHAPE = new ClusterShape(1, 4, 4, 1, 4);
  static final int ROWS = 40;

  /** Procedures store this path, so it must mean the same in every checkout. */
  static final String BACKUPS = "/proc/self/cwd/target/stored-backups";

  static final Map<String, String> CHANGES =
      Map.of(
          "create_database", "CREATE DATABASE made",
          "alter_database", "ALTER DATABASE altered SET (ttl = '7 days')",
          "drop_database", "DROP DATABASE dropped",
          "create_table",
              "CREATE TABLE made (time TIMESTAMP, farm TEXT, power BIGINT, PRIMARY KEY (farm, time))",
          "alter_table", "ALTER TABLE altered RENAME COLUMN power TO kilowatts",
          "truncate_table", "TRUNCATE truncated",
          "drop_table", "DROP TABLE dropped");

  /** 0.1.0 had none of these. They are for the database {@code later}. */
  static final Map<String, String> LATER_CHANGES =
      Map.of(
          "undrop_table", "UNDROP TABLE undropped",
          "purge_table", "PURGE TABLE purged",
          "create_view", "CREATE VIEW made AS SELECT * FROM fleet",
          "drop_view", "DROP VIEW dropped");

  static final List<String> OTHER_KINDS =
      List.of(
          "ensure_table",
          "failover",
          "move_region",
          "split_region",
          "drain",
          "backup",
          "restore",
          "remove_node");

  private StoredProcedures() {}

  static void main(String[] arguments) throws IOException {
    Folders.delete(Path.of(BACKUPS));
    Files.createDirectories(Path.of(BACKUPS));
    try (LocalCluster cluster = LocalCluster.start(SHAPE)) {
      TallowClient client = cluster.client();
      fill(client);
      beginChanges(client);
      beginOperations(cluster);
      Set<String> missing = new TreeSet<>(OTHER_KINDS);
      missing.addAll(CHANGES.keySet());
      missing.addAll(LATER_CHANGES.keySet());
      Rows unfinished =
          client.execute(
              null,
              "SELECT type, step FROM system.procedures WHERE state IN ('queued', 'running')");
      unfinished.rows().forEach(row -> missing.remove(String.valueOf(row.getFirst())));
      if (!missing.isEmpty()) {
        throw new IOException("these are not under way: " + missing);
      }
      StoredCluster.pack(cluster, Path.of(BACKUPS), Path.of(arguments[0]));
    }
  }

  private static void fill(TallowClient client) throws IOException {
    client.execute(null, "CREATE DATABASE whole");
    client.store("whole", rowsOf("fleet"));
    administer(client, "backup?all=true&folder=" + BACKUPS + "/all");
    client.execute(null, "DROP DATABASE whole");

    client.execute(null, "CREATE DATABASE later WITH (undrop_window = '36500 days')");
    client.store("later", rowsOf("fleet") + rowsOf("undropped") + rowsOf("purged"));
    client.execute("later", "CREATE VIEW dropped AS SELECT * FROM fleet");
    client.execute("later", "DROP TABLE undropped");
    client.execute("later", "DROP TABLE purged");

    for (String database : List.of("north", "south", "altered", "dropped")) {
      client.execute(null, "CREATE DATABASE " + database);
      client.store(database, rowsOf("fleet"));
    }
    for (String table : List.of("altered", "truncated", "dropped", "widened")) {
      client.store("north", rowsOf(table));
    }
    administer(client, "tokens/create?name=collectors&db=north&right=write");
    administer(client, "backup?db=south&folder=" + BACKUPS + "/finished");
    administer(client, "backup?db=south&folder=" + BACKUPS + "/growing");
  }

  private static void beginChanges(TallowClient client) throws IOException {
    administer(client, "steps/hold?step=commit");
    administer(client, "steps/hold?step=plan&db=made");
    administer(client, "steps/hold?step=plan&db=altered");
    for (String statement : CHANGES.values()) {
      client.sql("north", statement);
    }
    administer(client, "steps/hold?step=plan&db=later");
    for (String statement : LATER_CHANGES.values()) {
      client.sql("later", statement);
    }
    client.write("north", "widened,farm=f0 pitch=1 1");
  }

  /** With every disk paused and the other storage nodes too, nothing can finish. */
  private static void beginOperations(LocalCluster cluster) throws IOException {
    TallowClient client = cluster.client();
    Rows regions =
        client.execute(
            null,
            "SELECT region_id, node FROM system.regions WHERE database = 'south' OR table_name = 'fleet' AND database = 'north' ORDER BY 1");
    cluster.pause("disk-1", "disk-2", "disk-3");
    cluster.kill("disk-4", "storage-4");
    String failovers = "SELECT id FROM system.procedures WHERE type = 'failover'";
    Pause.until(
        "a failover", Duration.ofMinutes(1), () -> client.execute(null, failovers).size() > 0);
    cluster.pause("storage-1", "storage-2", "storage-3");
    for (String call :
        List.of(
            "regions/move?region=" + regions.integer(0, 0),
            "regions/split?region=" + regions.integer(1, 0),
            "nodes/drain?node=storage-3",
            "nodes/remove?node=disk-4",
            "backup?db=south&folder=" + BACKUPS + "/unfinished",
            "backup?db=south&incremental=true&keep=1&folder=" + BACKUPS + "/growing",
            "restore?all=true&folder=" + BACKUPS + "/all",
            "restore?db=restored&folder=" + BACKUPS + "/finished")) {
      administer(client, call + "&wait=0");
    }
    Pause.sleep(Duration.ofMillis(200));
  }

  private static String rowsOf(String table) {
    var lines = new StringBuilder();
    for (int row = 0; row < ROWS; row++) {
      lines.append(table + ",farm=f" + row + " power=" + row + "i 1\n");
    }
    return lines.toString();
  }

  static void administer(TallowClient client, String call) throws IOException {
    Reply reply = client.post("/admin/" + call, new byte[0]);
    if (!reply.succeeded()) {
      throw new IOException(call + " failed: " + reply);
    }
  }
}
