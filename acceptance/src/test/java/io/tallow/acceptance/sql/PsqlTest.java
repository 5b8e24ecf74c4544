package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SqlCluster.Provider.class)
class PsqlTest {
  private Path psql;
  private final String url;
  private final String database;

  PsqlTest(SqlCluster cluster) throws IOException {
    psql = Tools.require("psql", "postgresql-client");
    database = cluster.newDatabase();
    url = "postgresql://operator@" + cluster.postgresAddress() + "/" + database;
  }

  @Test
  void createsWritesAndReads() throws IOException {
    assertThat(
            run(
                """
                CREATE TABLE t (time TIMESTAMP, farm TEXT, power FLOAT8, ok BOOLEAN, PRIMARY KEY (farm, time));
                INSERT INTO t VALUES ('2024-07-01 12:00:00.123456789Z', 'märge', 817.6, true),
                                     ('2024-07-01 13:00Z', 'märge', NULL, false);
                SELECT * FROM t ORDER BY time;
                SET TIME ZONE 'Europe/Berlin';
                SELECT max(time), max(time) - min(time) FROM t;
                SHOW TABLES\
                """))
        .isEqualTo(
            """
            CREATE TABLE
            INSERT 0 2
            2024-07-01 12:00:00.123456+00|märge|817.6|t
            2024-07-01 13:00:00+00|märge||f
            SET
            2024-07-01 15:00:00+02|00:59:59.876543
            t
            """);
  }

  @Test
  void aNewTtlOfTheDatabaseNamesTheTablesThatKeepAnother(SqlCluster cluster) throws IOException {
    String setTtl = "ALTER DATABASE " + database + " SET (ttl = '%d days')";
    String create = "CREATE TABLE %s (time TIMESTAMPTZ PRIMARY KEY) WITH (ttl = '%s')";
    assertThat(run(setTtl.formatted(7))).isEqualTo("ALTER DATABASE\n");
    run(
        create.formatted("follows", "default"),
        create.formatted("\"Own\"", "7 days"),
        create.formatted("endless", "none"));

    String notice =
        "These keep a shorter TTL than the database: \"Own\" (7 days). These keep a longer TTL than the database: endless (none). To change one, use ALTER TABLE name SET (ttl = 'default').";
    assertThat(run(setTtl.formatted(30))).isEqualTo("INFO:  " + notice + "\nALTER DATABASE\n");
    assertThat(cluster.http().replyTo(database, setTtl.formatted(40)).notice()).contains(notice);
  }

  @Test
  void carriesOnAfterErrorsThatNameTheirCause() throws IOException {
    assertThat(run("SELECT * FROM nowhere", "MERGE INTO t", "-- only a comment", "SELECT 'alive'"))
        .isEqualTo(
            """
            ERROR:  table "nowhere" does not exist
            ERROR:  MERGE is not supported
            alive
            """);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void describesAndCopiesTables(boolean version18, @TempDir Path folder) throws IOException {
    if (version18) {
      psql = Tools.installed("tallow.psql18", "/opt/psql18/bin/psql");
    }
    Path file = folder.resolve("rows.csv");
    run(WithSampleTables.STATEMENTS);
    assertThat(
            run("\\d", "\\d readings", "\\sv busy", "\\dn", "\\pset tuples_only off", "\\d assets"))
        .isEqualTo(
            """
            public|assets|table|operator
            public|busy|view|operator
            public|readings|table|operator
            time|timestamp with time zone||not null|
            farm|text|||
            turbine|text|||
            power|double precision|||
            status|bigint|||
            CREATE OR REPLACE VIEW public.busy AS
            SELECT turbine, power FROM readings WHERE power > 0
            public|operator
            Table "public.assets"
            Column|Type|Collation|Nullable|Default
            turbine|text||not null|
            rated|double precision|||
            Indexes:
                "assets_pkey" PRIMARY KEY, btree (turbine)
            """);
    assertThat(
            run(
                "\\l+",
                "\\d+",
                "\\d+ readings",
                "\\d+ busy",
                "\\d assets_pkey",
                "\\d pg_class",
                "\\di+",
                "\\dv",
                "\\df",
                "\\du",
                "\\dx",
                "\\dp",
                "\\dT",
                "\\ds",
                "\\dconfig *zone"))
        .contains("timezone|UTC")
        .doesNotContain("ERROR");
    assertThat(
            run(
                "\\copy readings TO " + file + " CSV HEADER",
                "TRUNCATE readings",
                "\\copy readings FROM " + file + " CSV HEADER",
                "TABLE busy"))
        .isEqualTo("COPY 1\nTRUNCATE TABLE\nCOPY 1\na1|817.6\n");
  }

  private String run(String... commands) throws IOException {
    List<String> line = new ArrayList<>(List.of(psql.toString(), "-X", "-A", "-t", url));
    for (String command : commands) {
      // Arguments pass through the locale, which need not be UTF-8.
      Path script = Files.writeString(Files.createTempFile("tallow", ".sql"), command);
      script.toFile().deleteOnExit();
      line.add("--file=" + script);
    }
    return Programs.run(line).replaceAll("(?m)^psql:\\S+ ", "");
  }
}
