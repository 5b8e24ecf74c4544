package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.CoordinatorRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DELETE, an UPDATE or an upsert has one outcome under its key, whichever path it takes. */
final class RepeatedCorrectionTest extends SqlStage {
  private static final String ASSETS = "CREATE TABLE assets (k TEXT PRIMARY KEY, n BIGINT)";
  private static final String FARMS =
      "CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT UNIQUE)";

  @BeforeEach
  void createTables() {
    run(ASSETS, FARMS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM assets",
        "DELETE FROM assets WHERE k = 'a'",
        "UPDATE assets SET n = n * 1000",
        "INSERT INTO assets VALUES ('a', 1) ON CONFLICT (k) DO UPDATE SET n = assets.n + 1"
      })
  void aRepeatThatOutlastsTheResultIsRefused(String statement) {
    assertThat(decide(statement).status()).isEqualTo(200);
    run("INSERT INTO assets VALUES ('a', 7)");
    stage.world.runFor(Duration.ofMinutes(17));

    assertThat(decide(statement).status()).isEqualTo(409);
    assertThat(rows("SELECT n FROM assets")).hasToString("[[7]]");
  }

  @Test
  void onlyTheTryThatStoredARowReturnsItsId() {
    String insert = "INSERT INTO farms (name) VALUES (NULL) RETURNING id";
    List<Answer> atOnce =
        Stream.generate(() -> send(insert)).limit(4).toList().stream().map(stage::await).toList();

    assertThat(atOnce).extracting(Answer::status).containsExactlyInAnyOrder(200, 409, 409, 409);
    assertThat(decide(insert).error()).contains("changed 1 rows");
    assertThat(rows("SELECT id FROM farms")).hasToString("[[1]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void anUpdateOfAUniqueColumnKeepsItsCount(int rows) {
    run("INSERT INTO farms (name) SELECT 'f' || n FROM generate_series(1, " + rows + ") n");
    String update = "UPDATE farms SET name = 'old ' || name WHERE name LIKE 'f%' RETURNING id";
    assertThat(decide(update).rows().rows()).hasSize(rows);
    run("INSERT INTO farms (name) VALUES ('f9')");

    assertThat(decide(update).error()).contains("changed " + rows + " rows");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO assets VALUES ('a', 1) ON CONFLICT DO NOTHING",
        "INSERT INTO farms (name) VALUES ('a') ON CONFLICT DO NOTHING",
        "INSERT INTO assets VALUES ('a', 1); INSERT INTO assets VALUES ('b', 1)"
      })
  void aDroppedDatabasesRowsAreNotConfirmedInItsSuccessor(String statement) {
    assertThat(decide(statement).status()).isEqualTo(200);
    run("DROP DATABASE south", "CREATE DATABASE south", ASSETS, FARMS);

    assertThat(decide(statement).error()).contains("database was dropped");
  }

  @Test
  void aLoadThatFailedAfterSomePiecesIsNotRunAgain() {
    String load = loadInPieces("nullif(n, 30000)");
    assertThat(decide(load).error()).contains("null", "rows were stored");
    long stored = count("archive");

    assertThat(decide(load).error()).contains("not run again", "rows were stored");
    assertThat(count("archive")).isEqualTo(stored);
  }

  @Test
  void aLoadInPiecesSucceedsOnceThoughItsSourceShrinks() {
    String load = loadInPieces("n");
    assertThat(decide(load).error()).isEmpty();
    run("DELETE FROM readings WHERE n > 5");

    assertThat(decide(load).error()).isEmpty();
    assertThat(count("archive")).isEqualTo(30000);
  }

  @Test
  void aLoadInPiecesCountsThemAllThoughItsLastMeetsAWrite() {
    run("CREATE TABLE archive (time TIMESTAMPTZ PRIMARY KEY, note TEXT) WITH (regions = 1)");
    int writes = 0;
    var load =
        send(
            "INSERT INTO archive SELECT to_timestamp(n), repeat('x', 3200) FROM generate_series(1, 3100) n ON CONFLICT DO NOTHING");
    while (!load.isDone()) {
      if (count("archive") > 2700 && writes < 60) {
        run("INSERT INTO archive VALUES (to_timestamp(%d), 'live')".formatted(3100 - writes++));
      }
    }
    assertThat(load.join().error()).isEmpty();
    assertThat(count("archive WHERE note = 'live'")).isPositive();
    var known = new CoordinatorRequest.CorrectRows(DATABASE, 0, "key", null, null, true);
    assertThat(stage.await(stage.ask(known)).rows()).isBetween(3100L - writes, 3099L);
  }

  private String loadInPieces(String value) {
    run(
        "CREATE TABLE archive (n BIGINT NOT NULL, note TEXT)",
        "CREATE TABLE readings (time TIMESTAMPTZ PRIMARY KEY, n BIGINT) WITH (regions = 1)",
        "INSERT INTO readings SELECT to_timestamp(n), n FROM generate_series(1, 30000) n");
    return "INSERT INTO archive SELECT %s, repeat('x', 600) || n FROM readings ON CONFLICT DO NOTHING"
        .formatted(value);
  }

  private CompletableFuture<Answer> send(String statement) {
    return client.sql(DATABASE, statement, "key", () -> completedFuture(null));
  }

  private Answer decide(String statement) {
    return client.untilDecided(() -> send(statement));
  }
}
