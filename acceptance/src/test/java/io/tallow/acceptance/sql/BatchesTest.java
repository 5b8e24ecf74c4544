package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Batches of INSERTs whose values hold subqueries. */
class BatchesTest extends InDatabase {
  private static final String RATED = "(SELECT rated FROM assets WHERE turbine = 't01')";
  private static final String COUNT = "(SELECT count(*) FROM readings)";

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
  @ExpectedToFail(
      value = "rows are stored before a query can see them",
      withExceptions = AssertionError.class)
  void aBadValueStopsABatchThatReadsItsOwnRows() throws SQLException {
    assertThatThrownBy(() -> insert(COUNT, "1", "2", "bad")).isInstanceOf(SQLException.class);
    expect("SELECT count(*) FROM readings", "[[0]]");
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
