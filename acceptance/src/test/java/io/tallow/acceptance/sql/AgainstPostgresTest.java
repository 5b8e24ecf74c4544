package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Tallow and a real PostgreSQL hold the same rows, and must give the same answers. */
@ExtendWith(SqlCluster.Provider.class)
class AgainstPostgresTest {
  private static final long SEED = Long.getLong("tallow.seed", 1);
  private static final int QUERIES_IN_STAGE = Integer.getInteger("tallow.queries", 1125);
  private static final List<String> ZONES =
      List.of("UTC", "Europe/Berlin", "Australia/Sydney", "America/Santiago", "Asia/Kathmandu");

  private static ReferencePostgres reference;

  private final Readings readings = new Readings(SEED);
  private final RandomQueries queries = new RandomQueries(SEED);
  private final RandomRelations relations = new RandomRelations(SEED);
  private final RandomRelations windows = new RandomRelations(SEED);
  private SqlCluster cluster;
  private String database;
  private Connection tallow;
  private Connection postgres;

  @BeforeAll
  static void startPostgres() throws Exception {
    reference = new ReferencePostgres();
  }

  @AfterAll
  static void stopPostgres() throws IOException {
    if (reference != null) {
      reference.close();
    }
  }

  @BeforeEach
  void createTables(SqlCluster shared) throws Exception {
    cluster = shared;
    database = cluster.newDatabase();
    tallow = cluster.connect(database);
    postgres = reference.connect();
    Jdbc.execute(tallow, Readings.TABLE + " WITH (regions = 4)");
    Jdbc.execute(postgres, "DROP TABLE IF EXISTS readings;" + Readings.TABLE);
    insert(400);
    insert(200);
    String events = readings.events();
    Jdbc.execute(tallow, Readings.TABLE.replace("readings", "events") + "; " + events);
    Jdbc.execute(postgres, Readings.EVENTS_IN_POSTGRES + "; " + events + "; ANALYZE");
  }

  @AfterEach
  void disconnect() throws SQLException {
    tallow.close();
    postgres.close();
  }

  @Test
  void randomQueriesAgreeWhereverTheRowsAre() throws Exception {
    compareRandomQueries("in memory");
    cluster.flush(database);
    compareRandomQueries("after a flush");
    insert(200);
    cluster.flush(database);
    insert(200);
    compareRandomQueries("with versions in two flushes and in memory");
    cluster.flush(database);
    cluster.compact(database);
    compareRandomQueries("after compaction");
  }

  @Test
  void edgeCasesAgree() throws Exception {
    Comparison comparison = new Comparison(tallow, postgres);
    useZone("UTC");
    statementsIn("edge-cases.sql").forEach(comparison::check);
    assertThat(comparison.differences()).isEmpty();
    assertThat(comparison.answeredWithRows()).isGreaterThan(50);
  }

  @Test
  void aControlRoomsQuestionsAgree() throws Exception {
    Comparison comparison = new Comparison(tallow, postgres);
    useZone("UTC");
    int queries = 0;
    for (String statement : statementsIn("control-room.sql")) {
      if (statement.startsWith("SELECT")) {
        comparison.check(statement);
        queries++;
      } else {
        Jdbc.execute(tallow, statement);
        Jdbc.execute(postgres, statement);
      }
    }
    assertThat(comparison.differences()).isEmpty();
    assertThat(comparison.answeredWithRows()).isEqualTo(queries).isEqualTo(28);
  }

  private List<String> statementsIn(String resource) throws IOException {
    try (var text = getClass().getResourceAsStream(resource)) {
      return new String(text.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .toList();
    }
  }

  private void compareRandomQueries(String stage) throws SQLException {
    Comparison comparison = new Comparison(tallow, postgres);
    for (String zone : ZONES) {
      useZone(zone);
      int count = QUERIES_IN_STAGE / ZONES.size();
      for (int i = 0; i < count; i++) {
        comparison.check(i % 3 == 0 ? relations.next() : queries.next());
      }
      for (int i = 0; i < count / 8; i++) {
        comparison.check(windows.windowOnOwners());
      }
      assertThat(comparison.differences()).as("%s, in %s, seed %d", stage, zone, SEED).isEmpty();
    }
    assertThat(comparison.answeredWithRows())
        .isGreaterThan(QUERIES_IN_STAGE * 2 / 3 + QUERIES_IN_STAGE / 8);
  }

  private void useZone(String zone) throws SQLException {
    Jdbc.execute(tallow, "SET TIME ZONE '" + zone + "'");
    Jdbc.execute(postgres, "SET TIME ZONE '" + zone + "'");
  }

  private void insert(int rows) throws SQLException {
    String insert = readings.nextInsert(rows);
    Jdbc.execute(tallow, insert);
    Jdbc.execute(postgres, insert + Readings.MERGE_FIELDS);
  }
}
