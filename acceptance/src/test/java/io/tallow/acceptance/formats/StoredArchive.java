package io.tallow.acceptance.formats;

import static io.tallow.acceptance.formats.StoredProcedures.administer;
import static java.util.stream.Collectors.joining;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.xerial.snappy.Snappy;

/**
 * A database of the stored cluster with what came after 0.1.0: a manifest with a digest, a logged
 * batch that repeats its tags, a table without time, a view, dropped rows, a token and backups.
 */
final class StoredArchive {
  static final String DATABASE = "archive";

  /** Enough for a digest. The first backup has these, and later ones have more. */
  static final int FIRST_ROWS = 2500;

  static final int BACKED_UP_ROWS = 2600;
  static final int ROWS = 2700;

  /** A remote write of {@code pulse{k="a"}} at 1, 2 and 3 ms. Only these repeat a row's tags. */
  private static final String PULSES =
      "0a270a110a085f5f6e616d655f5f120570756c73650a060a016b120161120210011202100212021003";

  private StoredArchive() {}

  static void fill(LocalCluster cluster, Path backups) throws IOException {
    TallowClient client = cluster.client();
    client.execute(
        null, "CREATE DATABASE archive WITH (regions = 1, undrop_window = '36500 days')");
    client.store(DATABASE, history(0, FIRST_ROWS) + "dropped n=1i 1\ntruncated n=2i 1");
    client.execute(DATABASE, "CREATE TABLE assets (site TEXT PRIMARY KEY, rated BIGINT)");
    client.execute(DATABASE, "INSERT INTO assets VALUES ('a', 2050)");
    client.execute(
        DATABASE, "CREATE VIEW rated AS SELECT n, rated FROM history JOIN assets USING (site)");
    client.execute(DATABASE, "DROP TABLE dropped");
    client.execute(DATABASE, "TRUNCATE truncated");
    administer(client, "tokens/create?name=readers&db=archive&right=read");
    administer(client, "flush?db=archive");
    administer(client, "compact?db=archive");

    String incremental = "backup?db=archive&incremental=true&folder=" + backups.resolve("archive");
    administer(client, incremental);
    client.store(DATABASE, history(FIRST_ROWS, BACKED_UP_ROWS));
    administer(client, incremental);
    administer(client, "backup?all=true&folder=" + backups.resolve("all"));
    client.store(DATABASE, history(BACKED_UP_ROWS, ROWS));
    client
        .post("/api/v1/write?db=archive", Snappy.compress(HexFormat.of().parseHex(PULSES)))
        .orThrow();
  }

  private static String history(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(n -> "history,site=a n=%di %1$d000000000\n".formatted(n))
        .collect(joining());
  }
}
