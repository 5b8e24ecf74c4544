package io.tallow.acceptance.formats;

import static io.tallow.acceptance.formats.StoredProcedures.administer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * What a stored cluster has from release 0.5.0 on: masks, a view whose rows have expired, defaults,
 * constraints and a block. Some of it is flushed and in a backup, and the rest only in the log.
 */
final class StoredCorrections {
  private static final String DATABASE = "corrected";

  private StoredCorrections() {}

  static void fill(TallowClient client, Path backups) throws IOException {
    client.execute(null, "CREATE DATABASE corrected WITH (regions = 2)");
    run(
        client,
        "CREATE TABLE raw (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time))",
        "INSERT INTO raw SELECT to_timestamp(60 * i), 'k' || i % 4, i FROM generate_series(0, 239) i",
        "CREATE TABLE masked (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time))",
        "INSERT INTO masked SELECT * FROM raw",
        "CREATE MATERIALIZED VIEW hours AS"
            + " SELECT date_bin(INTERVAL '1 hour', time) AS time, sum(n) AS n FROM raw GROUP BY 1",
        "ALTER TABLE raw SET (ttl = '1 day')",
        "CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT NOT NULL UNIQUE, mw INTEGER DEFAULT 3)",
        "INSERT INTO farms (name, mw) VALUES ('a', DEFAULT), ('b', NULL)");
    administer(client, "flush?db=" + DATABASE);
    run(client, "DELETE FROM masked WHERE n >= 10", "UPDATE masked SET n = -n WHERE k = 'k1'");
    administer(client, "backup?db=corrected&folder=" + backups.resolve(DATABASE));
    run(
        client,
        "INSERT INTO farms (name) VALUES ('c')",
        "INSERT INTO masked VALUES (to_timestamp(0), 'k0', 100)");
  }

  static void assertHeld(TallowClient client, Path backups) throws IOException {
    administer(client, "restore?db=uncorrected&ttl=keep&folder=" + backups.resolve(DATABASE));
    for (String database : List.of(DATABASE, "uncorrected")) {
      boolean hasLog = database.equals(DATABASE);
      assertThat(rows(client, database, "SELECT n::bigint FROM hours ORDER BY time"))
          .isEqualTo("[[1770], [5370], [8970], [12570]]");
      assertThat(rows(client, database, "SELECT count(*) FROM raw")).isEqualTo("[[0]]");
      assertThat(rows(client, database, "SELECT count(*), sum(n)::bigint FROM masked"))
          .isEqualTo(hasLog ? "[[10, 115]]" : "[[10, 15]]");
      assertThat(client.sql(database, "INSERT INTO farms (name) VALUES ('a')").succeeded())
          .isFalse();
      client.execute(database, "INSERT INTO farms (name) VALUES ('d')");
      assertThat(rows(client, database, "SELECT name, mw FROM farms ORDER BY id"))
          .isEqualTo(
              hasLog ? "[[a, 3], [b, null], [c, 3], [d, 3]]" : "[[a, 3], [b, null], [d, 3]]");
    }
  }

  private static void run(TallowClient client, String... statements) throws IOException {
    for (String statement : statements) {
      client.execute(DATABASE, statement);
    }
  }

  private static String rows(TallowClient client, String database, String query)
      throws IOException {
    return client.execute(database, query).rows().toString();
  }
}
