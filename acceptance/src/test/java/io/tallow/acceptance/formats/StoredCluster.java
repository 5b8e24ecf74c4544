package io.tallow.acceptance.formats;

import static io.tallow.acceptance.formats.StoredProcedures.administer;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Folders;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A small cluster's folders, kept as a zip file, and what was written to it. It has a Raft snapshot
 * and entries after it, compacted, flushed and linked objects, and log entries that no object has.
 *
 * <p>Run this class, with the zip file's path, only to add the fixture of a new release.
 */
final class StoredCluster {
  static final ClusterShape SHAPE = new ClusterShape(3, 3, 2, 1, 3);
  static final String DATABASE = "north";
  static final int TURBINES = 12;
  static final int SECONDS = 400;
  static final long FIRST_SECOND = 1_700_000_000;

  /** Rows of this second were compacted, and their power was then overwritten in the log. */
  static final int OVERWRITTEN_SECOND = 7;

  private static final int ENTRIES_UNTIL_A_SNAPSHOT = 4200;

  private StoredCluster() {}

  /** Decimals, decimals that passed through a float, and arbitrary bits: one for each codec. */
  static double power(int turbine, int second) {
    double decimal = (turbine * 1000 + second * 7) / 10.0;
    return switch (turbine % 3) {
      case 0 -> decimal;
      case 1 -> (float) decimal;
      default -> Math.sqrt(decimal);
    };
  }

  static long status(int turbine, int second) {
    return ((long) (turbine - 6) * second) << 40;
  }

  static String note(int second) {
    return "état " + second % 5;
  }

  static void main(String[] arguments) throws IOException {
    try (LocalCluster cluster = LocalCluster.start(SHAPE)) {
      Path backups = cluster.folder().resolve("backups");
      StoredArchive.fill(cluster, backups);
      StoredCorrections.fill(cluster.client(), backups);
      fill(cluster.client());
      pack(cluster, backups, Path.of(arguments[0]));
    }
  }

  /** Kills the cluster, and keeps its folders and its backups. */
  static void pack(LocalCluster cluster, Path backups, Path archive) throws IOException {
    cluster.blackOut();
    for (var node : cluster.file().nodes()) {
      // It only reserves space, and does not compress.
      Files.deleteIfExists(Path.of(node.dir(), "spare-room"));
    }
    Files.deleteIfExists(archive);
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", "true"))) {
      copy(cluster.folder().resolve("nodes"), zip.getPath("/nodes"));
      copy(backups, zip.getPath("/backups"));
    }
  }

  static void unpack(String archive, Path folder, Path backups) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources", archive))) {
      copy(zip.getPath("/nodes"), folder.resolve("nodes"));
      Folders.delete(backups);
      if (Files.exists(zip.getPath("/backups"))) {
        copy(zip.getPath("/backups"), backups);
      }
    }
  }

  private static void fill(TallowClient client) throws IOException {
    client.execute(null, "CREATE DATABASE " + DATABASE);
    client.execute(
        DATABASE,
        """
        CREATE TABLE turbines (time TIMESTAMP, farm TEXT, turbine TEXT, power DOUBLE PRECISION,
          status BIGINT, running BOOLEAN, note TEXT, gone BIGINT, PRIMARY KEY (farm, turbine, time))
          WITH (regions = 2)
        """);
    write(client, 0, 100);
    administer(client, "flush?db=" + DATABASE);
    write(client, 100, 200);
    administer(client, "compact?db=" + DATABASE);
    for (int i = 0; i < ENTRIES_UNTIL_A_SNAPSHOT; i++) {
      client.execute(null, "SELECT count(*) FROM system.nodes");
    }
    long region =
        client
            .execute(null, "SELECT min(region_id) FROM system.regions WHERE database = 'north'")
            .integer(0, 0);
    administer(client, "regions/split?region=" + region);
    write(client, 200, 300);
    administer(client, "flush?db=" + DATABASE);
    write(client, 300, SECONDS);
    for (int turbine = 0; turbine < TURBINES; turbine++) {
      client.store(DATABASE, series(turbine) + " power=-1 " + time(OVERWRITTEN_SECOND));
    }
    client.execute(DATABASE, "ALTER TABLE turbines DROP COLUMN gone");
    client.execute(DATABASE, "ALTER TABLE turbines RENAME TO fleet");
    client.store(DATABASE, "meters,site=a total=18446744073709551615u " + time(0));
  }

  private static void write(TallowClient client, int from, int to) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (int second = from; second < to; second++) {
      for (int turbine = 0; turbine < TURBINES; turbine++) {
        lines.append(series(turbine)).append(" power=").append(power(turbine, second));
        lines.append(",status=").append(status(turbine, second)).append("i,gone=1i");
        lines.append(",running=").append(second % 2 == 0);
        if (second % 10 == 0) {
          lines.append(",note=\"").append(note(second / 10)).append('"');
        }
        lines.append(' ').append(time(second)).append('\n');
      }
    }
    client.store(DATABASE, lines.toString());
  }

  private static String series(int turbine) {
    return String.format(Locale.ROOT, "turbines,farm=f%d,turbine=t%02d", turbine / 2, turbine);
  }

  private static long time(int second) {
    return TimeUnit.SECONDS.toNanos(FIRST_SECOND + second);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> tree = Files.walk(from)) {
      for (Path source : tree.filter(path -> !path.toString().endsWith("lock")).toList()) {
        Files.copy(source, to.resolve(from.relativize(source).toString()));
      }
    }
  }
}
