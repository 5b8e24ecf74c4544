package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.sql.Types;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of INSERTs that hold queries. */
class BatchesTest extends InDatabase {
  private static final String RATED = "(SELECT rated FROM assets WHERE turbine = 't01')";
  private static final String COUNT = "(SELECT count(*) FROM readings)";
  private static final String MANY =
      "SELECT to_timestamp(g), 1, 0 FROM generate_series(1, 100000) g";

  @BeforeEach
  void createTables() throws SQLException {
    run("CREATE TABLE assets (turbine TEXT PRIMARY KEY, rated FLOAT8)");
    run("INSERT INTO assets VALUES ('t01', 2050)");
    run("CREATE TABLE readings (time TIMESTAMP PRIMARY KEY, power FLOAT8, n FLOAT8)");
  }

  @Test
  void aGoodBatchIsStored() throws SQLException {
    assertThat(insert(RATED, "1", "2", "3")).containsExactly(1, 1, 1);
    expect("SELECT count(*), sum(power), sum(n) FROM readings", "[[3, 6.0, 6150.0]]");
  }

  @Test
  void aBadValueStopsTheWholeBatch() throws SQLException {
    assertThatThrownBy(() -> insert(RATED, "1", "2", "bad")).hasMessageContaining("no INSERT");
    expect("SELECT count(*) FROM readings", "[[0]]");
  }

  @Test
  void aSubquerySeesTheBatchsEarlierRows() throws SQLException {
    insert(COUNT, "1", "2", "3");
    expect("SELECT n FROM readings ORDER BY time", "[[0.0], [1.0], [2.0]]");
  }

  @Test
  void aBadValueStopsABatchThatReadsItsOwnRows() throws SQLException {
    assertThatThrownBy(() -> insert(COUNT, "1", "2", "bad"))
        .hasMessageContainingAll("entry 2", "no INSERT");
    expect("SELECT count(*) FROM readings", "[[0]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES (NULL, 1, " + COUNT + ")",
        "VALUES (to_timestamp(9), 1 / 0, " + COUNT + ")",
        "VALUES (to_timestamp(9), 'bad', 1)",
        "SELECT to_timestamp(9), 'bad', rated FROM assets"
      })
  void everyInsertIsCheckedBeforeAnyRuns(String bad) throws SQLException {
    assertThatThrownBy(() ->
            batch(
                "SELECT to_timestamp(1), 1, rated FROM assets",
                "VALUES (to_timestamp(2), 1, " + COUNT + ")",
                bad))
        .hasMessageContainingAll("entry 2", "no INSERT");
    expect("SELECT count(*) FROM readings", "[[0]]");
  }

  @Test
  void eachInsertSeesJustThoseBeforeItAndCountsItsRows() throws SQLException {
    String ifEmpty = " WHERE NOT EXISTS (SELECT 1 FROM readings)";
    assertThat(
            batch(
                "SELECT now(), 1, 0" + ifEmpty,
                "SELECT NULL::timestamptz, 2, 0" + ifEmpty,
                "VALUES (now(), 3, 6 / " + COUNT + ")",
                "VALUES (now(), 4, 0)",
                "SELECT to_timestamp(g), NULL, 0 FROM generate_series(1, 12) g",
                "VALUES (now(), 5, " + COUNT + ")"))
        .containsExactly(1, 0, 1, 1, 12, 1);
    expect(
        "SELECT power, n FROM readings WHERE power > 0 ORDER BY time",
        "[[1.0, 0.0], [3.0, 6.0], [4.0, 0.0], [5.0, 15.0]]");
  }

  @Test
  void nowRisesThroughEveryFormOfInsert() throws SQLException {
    batch(
        "VALUES (now(), 1, 0)",
        "VALUES (now(), 2, " + RATED + ")",
        "SELECT now(), 3, rated FROM assets",
        "VALUES (now(), 4, " + RATED + ")",
        "VALUES (now(), 5, " + COUNT + ")",
        "VALUES (now(), 6, 0)",
        "VALUES (now(), 7, " + RATED + ")");
    expect(
        "SELECT power FROM readings ORDER BY time",
        "[[1.0], [2.0], [3.0], [4.0], [5.0], [6.0], [7.0]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT NULL::timestamptz, 2, rated FROM assets",
        "SELECT to_timestamp(2), 1 / (rated - 2050), 0 FROM assets",
        "SELECT to_timestamp(2), turbine::float8, 0 FROM assets",
        "SELECT to_timestamp(g), 1 / (g - 500000), 0 FROM generate_series(1, 500000) g"
      })
  void aBadValueInAQueryWithFromStopsTheWholeBatch(String bad) throws SQLException {
    assertThatThrownBy(() -> batch("SELECT to_timestamp(1), 1, rated FROM assets", bad))
        .hasMessageContainingAll("entry 1", "no INSERT")
        .hasMessageNotContaining("rows were stored");
    expect("SELECT count(*) FROM readings", "[[0]]");
  }

  @Test
  void aBadValueThatNoRowTakesStopsNothing() throws SQLException {
    assertThat(
            batch(
                "SELECT to_timestamp(1), 1, rated FROM assets",
                "SELECT NULL::timestamptz, 2, rated FROM assets WHERE rated < 0"))
        .containsExactly(1, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES ('2001-01-01', 1)",
        "VALUES ('2001-01-01', " + RATED + ")",
        "SELECT timestamptz '2001-01-01', rated FROM assets"
      })
  void aRowPastAnotherTablesTtlStopsTheWholeBatch(String expired) throws SQLException {
    run("CREATE TABLE recent (time TIMESTAMP PRIMARY KEY, n FLOAT8) WITH (ttl = '1 day')");
    assertThatThrownBy(() -> batchInto("readings VALUES (now(), 1, 0)", "recent " + expired))
        .hasMessageContainingAll("TTL", "no INSERT");
    expect("SELECT count(*) FROM readings", "[[0]]");
  }

  @Test
  void aLargeBadBatchStoresNothing() throws SQLException {
    assertThatThrownBy(
            () -> batch(MANY, "VALUES (to_timestamp(2), 1, 1 / (" + COUNT + " - 100000))"))
        .hasMessageContaining("division by zero");
    expect("SELECT count(*) FROM readings", "[[0]]");
  }

  @Test
  void aLargeGoodBatchIsStored() throws SQLException {
    assertThat(batch(MANY, "VALUES (to_timestamp(0), 1, " + COUNT + ")"))
        .containsExactly(100000, 1);
    expect("SELECT max(n) FROM readings", "[[100000.0]]");
  }

  @Test
  void aBadValueThatComesFromTheBatchsOwnRowsStopsIt() throws SQLException {
    assertThatThrownBy(() -> insert("1 / (" + COUNT + " - 2)", "1", "2", "3"))
        .isInstanceOf(SQLException.class);
    expect("SELECT count(*) FROM readings", "[[0]]");
  }

  private int[] batch(String... sources) throws SQLException {
    return batchInto(Stream.of(sources).map(source -> "readings " + source).toArray(String[]::new));
  }

  private int[] batchInto(String... inserts) throws SQLException {
    try (var statement = connection.createStatement()) {
      for (String insert : inserts) {
        statement.addBatch("INSERT INTO " + insert);
      }
      return statement.executeBatch();
    }
  }

  private int[] insert(String subquery, String... powers) throws SQLException {
    try (var insert =
        connection.prepareStatement(
            "INSERT INTO readings VALUES (to_timestamp(?), ?, " + subquery + ")")) {
      for (int second = 0; second < powers.length; second++) {
        insert.setInt(1, second);
        insert.setObject(2, powers[second], Types.OTHER);
        insert.addBatch();
      }
      return insert.executeBatch();
    }
  }
}
