package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real migration tools, each with the same three migrations in its own language. */
class MigrationToolsTest {
  private static final int EARLY_ROWS = 1000;
  private static final String PANEL = "SELECT count(*) FROM readings WHERE turbine = 'early'";
  private static final String ASSETS =
      "SELECT id, turbine, rated_kw, rated_mw FROM assets ORDER BY id";

  private static SqlCluster cluster;

  @TempDir Path folder;
  private String tool;
  private String database;
  private volatile boolean migrating = true;

  @BeforeAll
  static void start() throws IOException {
    cluster = new SqlCluster(2);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "flyway | SELECT count(*) FROM flyway_schema_history",
        "liquibase | SELECT count(*) FROM databasechangelog",
        "alembic | SELECT version_num FROM alembic_version",
        "knex | SELECT count(*) FROM knex_migrations"
      })
  void migratesUnderWritesThroughTwoGatewaysAtOnceAndFailsWithoutATrace(String name, String history)
      throws Exception {
    tool = name;
    database = cluster.newDatabase();
    List<String> gateways = cluster.postgresAddresses();
    if (tool.equals("knex")) {
      Files.createSymbolicLink(
          folder.resolve("node_modules"), Tools.nodeModules("knex@3.1.0", Tools.NODE_POSTGRES));
    }
    provide("V1");
    migrate(gateways.getFirst());
    try (Connection connection = cluster.connect(database);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Jdbc.execute(
          connection,
          "INSERT INTO readings (time, turbine, n) SELECT to_timestamp(g), 'early', g FROM generate_series(1, "
              + EARLY_ROWS
              + ") g");
      Future<Long> written = threads.submit(this::writeAndWatch);
      try {
        provide("V2");
        for (Future<String> run :
            threads.invokeAll(
                gateways.stream()
                    .<Callable<String>>map(gateway -> () -> migrate(gateway))
                    .toList())) {
          run.get();
        }
        provide("V3");
        assertThatThrownBy(() -> migrate(gateways.getLast()))
            .hasMessageContaining("duplicate key value");
      } finally {
        migrating = false;
      }

      assertThat(written.get()).isPositive();
      assertThat(
              Jdbc.query(
                  connection,
                  "SELECT count(DISTINCT n) FROM (SELECT turbine, n FROM readings UNION ALL SELECT turbine, n FROM readings_old) both_tables WHERE turbine = 'live'"))
          .containsExactly(List.of(written.get()));
      assertThat(Jdbc.query(connection, ASSETS))
          .hasToString("[[1, t1, 2050, 2.05], [2, t2, 2050, 2.05]]");
      assertThat(Jdbc.query(connection, "SELECT DISTINCT quality FROM readings"))
          .hasToString("[[192]]");
      assertThat(Jdbc.query(connection, history)).hasToString("[[2]]");
    }
  }

  /** Acts as a collector and as a panel that must never lose its rows. Returns the lines stored. */
  private long writeAndWatch() throws IOException, InterruptedException {
    TallowClient client = cluster.http();
    long lines = 0;
    for (; migrating; lines++) {
      client.store(database, "readings,turbine=live n=%di %d".formatted(lines, lines));
      assertThat(client.execute(database, PANEL).rows()).hasToString("[[" + EARLY_ROWS + "]]");
      Thread.sleep(5);
    }
    return lines;
  }

  /** Copies the tool's settings, and one more of its migrations. */
  private void provide(String version) throws Exception {
    Path steps = Files.createDirectories(folder.resolve("steps"));
    try (Stream<Path> files =
        Files.list(Path.of(getClass().getResource("migrations/" + tool).toURI()))) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.startsWith(version) || !name.startsWith("V")) {
          Files.copy(
              file,
              (name.startsWith("V") ? steps : folder).resolve(name),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }

  private String migrate(String gateway) throws IOException {
    String url = "jdbc:postgresql://" + gateway + "/" + database;
    if (tool.equals("flyway")) {
      return Flyway.configure()
          .dataSource(url, "tallow", "")
          .locations("filesystem:" + folder.resolve("steps"))
          .load()
          .migrate()
          .targetSchemaVersion;
    }
    var program = new ProcessBuilder(command(url)).directory(folder.toFile());
    URI address = URI.create("//" + gateway);
    program
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                address.getHost(),
                "PGPORT",
                Integer.toString(address.getPort()),
                "PGUSER",
                "tallow",
                "PGDATABASE",
                database));
    return Programs.run(program);
  }

  private List<String> command(String url) throws IOException {
    return switch (tool) {
      case "alembic" -> List.of(Tools.require("alembic", "alembic").toString(), "upgrade", "head");
      case "knex" ->
          List.of(
              Tools.require("node", "nodejs").toString(),
              "node_modules/knex/bin/cli.js",
              "migrate:latest");
      // Liquibase keeps its state in static fields, so each run needs a process.
      default ->
          List.of(
              ProcessHandle.current().info().command().orElseThrow(),
              "-XX:TieredStopAtLevel=1",
              "-cp",
              System.getProperty("java.class.path"),
              "liquibase.integration.commandline.LiquibaseCommandLine",
              "--analytics-enabled=false",
              "--show-banner=false",
              "--changelog-lock-poll-rate=1",
              "--url=" + url,
              "--username=tallow",
              "--changelog-file=changelog.yaml",
              "update");
    };
  }
}
