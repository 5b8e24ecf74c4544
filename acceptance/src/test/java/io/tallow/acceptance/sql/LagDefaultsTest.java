package io.tallow.acceptance.sql;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class LagDefaultsTest extends InDatabase {
  @Test
  void aDefaultIsComputedOnlyForTheRowsThatTakeIt() throws SQLException {
    run("CREATE TABLE t (time TIMESTAMP PRIMARY KEY, v BIGINT)");
    run("INSERT INTO t SELECT to_timestamp(n), n FROM generate_series(1, 4) n");

    // The first is worked out on a storage node, and the second on the gateway.
    expect(
        "SELECT sum(x)::int FROM (SELECT lag(v, 1, 8 / (v - 3)) OVER (ORDER BY time) AS x FROM t) s",
        "[[2]]");
    expect(
        "SELECT lead(v, 1, 8 / (v - 3)) OVER (ORDER BY v) FROM t ORDER BY time",
        "[[2], [3], [4], [8]]");
    refuse("SELECT lag(v, 3, 8 / (v - 3)) OVER (ORDER BY v) FROM t", "22012", "division by zero");
  }
}
