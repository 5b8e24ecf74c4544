package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

@ExtendWith(SqlCluster.Provider.class)
class PgjdbcTest {
  /** The driver names a statement at its fifth run, and asks for binary results from the sixth. */
  private static final int RUNS = 8;

  private static final Instant NOON = Instant.parse("2024-07-01T12:00:00.123456Z");

  private final SqlCluster cluster;
  private final String database;
  private final Connection connection;

  PgjdbcTest(SqlCluster cluster) throws Exception {
    this.cluster = cluster;
    database = cluster.newDatabase();
    connection = cluster.connect(database);
    Jdbc.execute(
        connection,
        """
        CREATE TABLE t (time TIMESTAMP, farm TEXT, power FLOAT8, status BIGINT, ok BOOLEAN,
                        energy BIGINT UNSIGNED, PRIMARY KEY (farm, time))\
        """);
  }

  @AfterEach
  void disconnect() throws SQLException {
    connection.close();
  }

  /** The driver sends its JVM's zone as it connects, and these have no ZoneId. */
  @ParameterizedTest
  @CsvSource({"EST, 07:00:00-05", "MST, 05:00:00-07", "hst, 02:00:00-10", "ROC, 20:00:00+08"})
  void everyZoneOfTheTzDatabaseIsKnown(String zone, String noon) throws SQLException {
    Jdbc.execute(connection, "SET TIME ZONE '" + zone + "'");

    assertThat(Jdbc.query(connection, "SELECT timestamptz '2024-07-01 12:00Z'::text"))
        .containsExactly(List.of("2024-07-01 " + noon));
  }

  @Test
  void everyTypeComesBackAsTextAndInBinary() throws SQLException {
    BigDecimal energy = new BigDecimal("18446744073709551615");
    try (var insert = connection.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?)");
        var select =
            connection.prepareStatement(
                "SELECT *, time - ?::timestamptz FROM t WHERE farm = ? AND time = ?")) {
      for (int run = 0; run < RUNS; run++) {
        Instant time = NOON.plusSeconds(run);
        insert.setTimestamp(1, Timestamp.from(time));
        insert.setString(2, "o'hare 风");
        insert.setDouble(3, 0.1 + run);
        insert.setLong(4, Long.MIN_VALUE + run);
        insert.setBoolean(5, run % 2 == 0);
        insert.setBigDecimal(6, energy);
        assertThat(insert.executeUpdate()).isEqualTo(1);

        select.setTimestamp(1, Timestamp.from(NOON));
        select.setString(2, "o'hare 风");
        select.setObject(3, time.atOffset(ZoneOffset.ofHours(5)));
        assertThat(Jdbc.rows(select.executeQuery()))
            .containsExactly(
                List.of(
                    time,
                    "o'hare 风",
                    0.1 + run,
                    Long.MIN_VALUE + run,
                    run % 2 == 0,
                    energy,
                    "00:00:0" + run));
      }
    }
  }

  @Test
  void nanosecondsAreCutAlikeInTextAndInBinary() throws Exception {
    cluster.http().store(database, "t status=1i -1\nt status=2i 1999");
    try (var select = connection.prepareStatement("SELECT time FROM t ORDER BY time")) {
      for (int run = 0; run < RUNS; run++) {
        assertThat(Jdbc.rows(select.executeQuery()))
            .containsExactly(
                List.of(Instant.EPOCH.minusNanos(1000)), List.of(Instant.EPOCH.plusNanos(1000)));
      }
    }
    assertThat(cluster.http().execute(database, "SELECT max(time) FROM t").text(0, 0))
        .contains(".000001999");
  }

  @Test
  void batchesNullsAndArrays() throws SQLException {
    try (var insert =
        connection.prepareStatement(
            "INSERT INTO t (time, farm, power, status) VALUES (?, ?, ?, ?)")) {
      for (int row = 0; row < 300; row++) {
        insert.setTimestamp(1, Timestamp.from(NOON.plusSeconds(row)));
        insert.setString(2, "farm, " + row % 3);
        insert.setNull(3, Types.DOUBLE);
        insert.setInt(4, row);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(300).containsOnly(1);
    }
    try (var select =
        connection.prepareStatement(
            "SELECT count(*), max(power) FROM t WHERE farm = ANY(?) AND status <> ALL(?) LIMIT ?")) {
      for (int run = 0; run < RUNS; run++) {
        select.setObject(1, new String[] {"farm, 0", "farm, 1"});
        select.setObject(2, new long[] {0, 1, 2});
        select.setShort(3, (short) 5);
        assertThat(Jdbc.rows(select.executeQuery())).containsExactly(Arrays.asList(198L, null));
      }
    }
  }

  @Test
  void describesAStatementBeforeItHasValues() throws SQLException {
    try (var select =
        connection.prepareStatement(
            "SELECT date_bin(?, time) AS bucket, avg(power) FROM t WHERE time > ? AND status = ? GROUP BY 1")) {
      assertThat(select.getMetaData().getColumnLabel(1)).isEqualTo("bucket");
      assertThat(select.getMetaData().getColumnType(2)).isEqualTo(Types.DOUBLE);
      assertThat(select.getParameterMetaData().getParameterType(2)).isEqualTo(Types.TIMESTAMP);
      assertThat(select.getParameterMetaData().getParameterType(3)).isEqualTo(Types.BIGINT);
    }
    assertThat(connection.isValid(30)).isTrue();
    assertThat(connection.getCatalog()).isEqualTo(database);
    assertThat(connection.getSchema()).isEqualTo("public");
    assertThat(connection.getTransactionIsolation())
        .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
  }

  @Test
  void preparedStatementsSurviveSchemaChanges() throws Exception {
    Jdbc.execute(connection, "INSERT INTO t (time, farm, power) VALUES (now(), 'marge', 1.5)");
    try (var all = connection.prepareStatement("SELECT * FROM t");
        var one = connection.prepareStatement("SELECT power FROM t")) {
      for (int run = 0; run < RUNS; run++) {
        assertThat(Jdbc.rows(all.executeQuery()).getFirst()).hasSize(6);
        assertThat(Jdbc.rows(one.executeQuery())).containsExactly(List.of(1.5));
      }
      cluster
          .http()
          .execute(database, "ALTER TABLE t DROP COLUMN power, ADD power TEXT, ADD pitch FLOAT8");
      cluster
          .http()
          .execute(database, "INSERT INTO t (time, farm, power) VALUES (now(), 'marge', 'high')");
      for (int run = 0; run < RUNS; run++) {
        assertThat(Jdbc.rows(all.executeQuery()).getFirst()).hasSize(7);
        assertThat(Jdbc.rows(one.executeQuery())).hasSize(2).contains(List.of("high"));
      }
    }
  }

  @Test
  void streamsManyPagesWhileAColumnIsAddedAndNodesDie() throws Exception {
    int rows = 400_000;
    storeRows(rows);
    connection.setAutoCommit(false);
    BitSet seen = new BitSet();
    try (var select = connection.prepareStatement("SELECT * FROM t")) {
      select.setFetchSize(5000);
      ResultSet result = select.executeQuery();
      cluster.http().execute(database, "ALTER TABLE t ADD COLUMN pitch FLOAT8");
      cluster.failOver(database);
      while (result.next()) {
        int status = result.getInt("status");
        assertThat(seen.get(status)).isFalse();
        seen.set(status);
      }
    }
    connection.commit();
    assertThat(seen.cardinality()).isEqualTo(rows);
  }

  @Test
  void cancellingStopsTheQueryAndKeepsTheConnection() throws Exception {
    storeRows(20_000);
    // A cancellation that comes too early does nothing, so it is repeated all through a huge
    // result.
    String huge = "SELECT " + "time, ".repeat(1000) + "status FROM t";
    try (var statement = connection.createStatement()) {
      CompletableFuture<?> ended = new CompletableFuture<>();
      var canceller =
          CompletableFuture.runAsync(() -> {
            while (!ended.isDone()) {
              try {
                connection.unwrap(PGConnection.class).cancelQuery();
              } catch (SQLException failure) {
                throw new CompletionException(failure);
              }
            }
          });
      try {
        assertThatThrownBy(() -> statement.executeQuery(huge))
            .hasFieldOrPropertyWithValue("SQLState", "57014");
      } finally {
        ended.complete(null);
      }
      canceller.join();
    }
    assertThat(Jdbc.query(connection, "SELECT count(*) FROM t")).containsExactly(List.of(20_000L));
  }

  @Test
  void rollbackDoesNotPretendToUndo() throws SQLException {
    connection.setAutoCommit(false);
    Jdbc.query(connection, "SELECT * FROM t");
    connection.rollback();
    Jdbc.execute(connection, "INSERT INTO t (time) VALUES (now())");
    assertThatThrownBy(connection::rollback).hasMessageContaining("cannot undo");
    assertThat(Jdbc.query(connection, "SELECT count(*) FROM t")).containsExactly(List.of(1L));
  }

  private void storeRows(int rows) throws IOException {
    String lines =
        IntStream.range(0, rows)
            .mapToObj(row -> "t,farm=f" + row % 7 + " status=" + row + "i " + row + "000000")
            .collect(Collectors.joining("\n"));
    cluster.http().store(database, lines);
  }
}
