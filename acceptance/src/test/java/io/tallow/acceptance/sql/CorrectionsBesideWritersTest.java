package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No row is judged by what a statement read before the row was written. */
class CorrectionsBesideWritersTest extends InDatabase {
  @BeforeEach
  void addTables() throws SQLException {
    run("CREATE TABLE farms (name TEXT PRIMARY KEY, mw BIGINT)");
    run("CREATE TABLE readings (time TIMESTAMPTZ, farm TEXT, kw BIGINT, PRIMARY KEY (farm, time))");
    run("INSERT INTO farms VALUES ('first', 0)");
  }

  private static List<String> farmAndThenReading(int number) {
    return List.of(
        "INSERT INTO farms VALUES ('f%d', %<d)".formatted(number),
        "INSERT INTO readings VALUES (now(), 'f%d', %<d)".formatted(number));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM readings WHERE farm NOT IN (SELECT name FROM farms)",
        "DELETE FROM readings WHERE farm NOT IN (SELECT name FROM farms) RETURNING kw",
        "DELETE FROM readings WHERE NOT EXISTS (SELECT name FROM farms WHERE name = farm)",
        "DELETE FROM readings WHERE kw > (SELECT max(mw) FROM farms)",
        "DELETE FROM readings USING (SELECT max(mw) AS most FROM farms) f WHERE kw > most",
        "UPDATE readings SET kw = -1 WHERE farm NOT IN (SELECT name FROM farms)",
        "UPDATE readings SET kw = least(kw, (SELECT max(mw) FROM farms))",
        "UPDATE readings SET kw = coalesce((SELECT mw FROM farms WHERE name = farm), -1)"
      })
  void aReadingThatAlwaysHadItsFarmIsKept(String correction) throws Throwable {
    int written =
        beside(CorrectionsBesideWritersTest::farmAndThenReading, 25, () -> run(correction));
    expect(
        "SELECT count(*) FROM readings JOIN farms ON name = farm AND kw = mw",
        "[[" + written + "]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"farm IN (SELECT name FROM farms)", "time <= (SELECT max(time) FROM readings)"})
  void aLargeDeleteEndsThoughItsSubqueryKeepsGrowing(String condition) throws Throwable {
    run(
        "INSERT INTO readings SELECT now() - n * INTERVAL '1 second', 'first', n FROM generate_series(1, 400000) n");
    beside(
        CorrectionsBesideWritersTest::farmAndThenReading,
        3,
        () -> run("DELETE FROM readings WHERE " + condition));
    expect("SELECT count(*) FROM readings WHERE farm = 'first'", "[[0]]");
  }

  @Test
  void subqueriesSeeAllOfABlockOrNone() throws Throwable {
    for (String table : List.of("north", "south")) {
      run("CREATE TABLE " + table + " (id BIGINT PRIMARY KEY, kw BIGINT)");
      run("INSERT INTO " + table + " VALUES (1, 0)");
    }
    beside(
        _ ->
            List.of(
                "BEGIN", "UPDATE north SET kw = kw - 5", "UPDATE south SET kw = kw + 5", "COMMIT"),
        40,
        () -> {
          run("UPDATE farms SET mw = (SELECT sum(kw) FROM north) + (SELECT sum(kw) FROM south)");
          expect("SELECT mw FROM farms", "[[0]]");
        });
  }

  @Test
  void aSubqueryMayBeSlowOverFewRows() throws SQLException {
    run("INSERT INTO farms SELECT 'ab ' || g, g FROM generate_series(1, 50) g");
    run("INSERT INTO readings VALUES (now(), 'first', 1)");
    run(
        "DELETE FROM readings WHERE kw < (SELECT count(*) FROM farms a, farms b WHERE a.name ~ ('(ab |c)+' || b.mw || '$'))");
    expect("SELECT count(*) FROM readings", "[[0]]");
  }

  /** Repeats a step while another client writes, and returns how many rounds that one wrote. */
  private int beside(IntFunction<List<String>> round, int times, Executable step) throws Throwable {
    var isDone = new AtomicBoolean();
    try (Connection other = cluster.connect(database);
        var threads = Executors.newSingleThreadExecutor()) {
      var writer =
          threads.submit(() -> {
            int rounds = 0;
            while (!isDone.get()) {
              for (String sql : round.apply(++rounds)) {
                Jdbc.execute(other, sql);
              }
            }
            return rounds;
          });
      try {
        for (int i = 0; i < times; i++) {
          step.execute();
        }
      } finally {
        isDone.set(true);
      }
      assertThat(writer.get()).isPositive();
      return writer.get();
    }
  }
}
