package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway that has not heard of an acknowledged change judges by it, or answers 503 (S5). */
final class LaggingGatewayTest {
  private static final String DATABASE = "south";
  private static final String FUTURE_LINE = "t,farm=a n=1i 9000000000000000000";
  private static final String COLUMNS =
      "(time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))";

  private Stage stage;
  private TextClient client;
  private TextClient lagging;
  private Machine laggard;

  @BeforeEach
  void start() {
    stage = new Stage(1);
    stage.stopLoad();
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
    laggard = gateways.getLast();
    client = new TextClient(stage.world, stage.cluster, gateways.getFirst());
    lagging = new TextClient(stage.world, stage.cluster, laggard);
    run("CREATE DATABASE south WITH (regions = 2)");
    run("CREATE TABLE t " + COLUMNS);
  }

  @ParameterizedTest
  @CsvSource({
    "max_future = '1 minute', max_future = 'none', 204, 2",
    "max_future = 'none', max_future = '1 minute', 400, 1",
    "max_series = 1, max_series = 0, 204, 2",
    "max_series = 0, max_series = 1, 400, 1"
  })
  void linesAreJudgedByTheNewOption(String before, String after, int status, int rows) {
    run("ALTER DATABASE south SET (" + before + ")");
    lagBehind("ALTER DATABASE south SET (" + after + ")");
    String lines = "t,farm=b n=1i 1\n" + FUTURE_LINE;
    assertThat(stage.await(lagging.write(DATABASE, lines)).status()).isEqualTo(status);
    assertThat(run("SELECT count(*) FROM t")).isEqualTo("[[" + rows + "]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "none | ALTER DATABASE south SET (max_future = '1 minute') | [[0]]",
        "1 minute | ALTER DATABASE south SET (max_future = 'none') | [[1]]",
        "none | ALTER TABLE t RENAME TO u | []",
        "none | DROP TABLE t | []"
      })
  void timeLimitsAreThoseOfTheLatestChange(String maxFuture, String change, String rows) {
    run("ALTER DATABASE south SET (max_future = '" + maxFuture + "')");
    lagBehind(change);
    String query =
        "SELECT closed_after IS NULL FROM system.time_limits WHERE database = 'south' AND table_name = 't'";
    assertThat(lagging.decide(DATABASE, query).rows().rows()).hasToString(rows);
  }

  @ParameterizedTest
  @CsvSource({"max_future = '1 minute', max_future = 'none'", "max_series = 1, max_series = 0"})
  void aRefusalThatNoRegionSeesIsConfirmed(String before, String after) {
    run("ALTER DATABASE south SET (" + before + ")");
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(stage.await(lagging.write(DATABASE, "t,farm=b n=1i 1")).status()).isEqualTo(204);
    lagBehind("ALTER DATABASE south SET (" + after + ")");
    var inserted = lagging.sql(DATABASE, "INSERT INTO t VALUES ('2250-01-01', 'c', 1)");
    assertThat(stage.await(lagging.write(DATABASE, FUTURE_LINE)).status()).isEqualTo(204);
    assertThat(stage.await(inserted).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER COLUMN level SET DEFAULT 3 | (k) VALUES ('a')",
        "ADD UNIQUE (level) | (k, level) VALUES ('a', 1) ON CONFLICT (level) DO UPDATE SET level = EXCLUDED.level",
        "ADD UNIQUE (level) | VALUES ('a', 1, 2) ON CONFLICT (level) DO NOTHING",
        "ALTER COLUMN level DROP NOT NULL | VALUES ('a', NULL)",
        "ALTER COLUMN level DROP NOT NULL | SELECT 'a', nullif(n, 1) FROM generate_series(1, 1) n",
        "ALTER COLUMN level DROP NOT NULL | VALUES ('a', NULL) ON CONFLICT DO NOTHING",
        "ALTER COLUMN level TYPE BIGINT | SELECT 'a', n + 5000000000 FROM generate_series(1, 1) n",
        "ALTER COLUMN level TYPE BIGINT | SELECT 'a', n + 5000000000 FROM generate_series(1, 1) n ON CONFLICT DO NOTHING",
        "ADD UNIQUE (level) | VALUES ('a', 1, 2) ON CONFLICT (level) DO UPDATE SET v = EXCLUDED.v"
      })
  void rowsAreJudgedByTheNewColumn(String change, String rows) {
    run("CREATE TABLE events (k TEXT PRIMARY KEY, level INTEGER NOT NULL, v BIGINT)");
    lagBehind("ALTER TABLE events " + change);
    assertThat(
            lagging.untilDecided(() -> lagging.sql(DATABASE, "INSERT INTO events " + rows)).error())
        .isEmpty();
  }

  /** No stored row is looked up for a table without a key. */
  @ParameterizedTest
  @ValueSource(strings = {"VALUES ('a')", "SELECT 'a'", "VALUES ('a') RETURNING level"})
  void aNewDefaultFillsARowWithoutAKey(String rows) {
    run("CREATE TABLE events (note TEXT, level INTEGER NOT NULL)");
    lagBehind("ALTER TABLE events ALTER COLUMN level SET DEFAULT 3");
    String insert = "INSERT INTO events (note) " + rows;
    assertThat(lagging.untilDecided(() -> lagging.sql(DATABASE, insert)).error()).isEmpty();
  }

  @Test
  void literalsKeepTheirKeyForATableThatIsNotYetKnown() {
    lagBehind("CREATE TABLE events (note TEXT)");
    assertThatARepeatAddsNoRow();
  }

  @Test
  void andForOneThatWasMadeAgainWithoutAKey() {
    run("CREATE TABLE events (note TEXT PRIMARY KEY)");
    lagBehind("DROP TABLE events; CREATE TABLE events (note TEXT)");
    assertThatARepeatAddsNoRow();
  }

  private void assertThatARepeatAddsNoRow() {
    lagging.withUnkeyedLiterals();
    for (int sent = 0; sent < 2; sent++) {
      lagging.untilDecided(() ->
          lagging.sql(
              DATABASE,
              "INSERT INTO events VALUES ('a')",
              "one",
              () -> CompletableFuture.completedFuture(null)));
    }
    assertThat(run("SELECT count(*) FROM events")).isEqualTo("[[1]]");
  }

  @Test
  void eachStatementOfALongMigrationHasItsOwnPatience() {
    lagBehind("ALTER TABLE t ADD COLUMN more BIGINT");
    String block =
        IntStream.range(0, 15)
            .mapToObj(n -> "ALTER TABLE t ADD COLUMN c" + n + " BIGINT")
            .collect(joining(";"));
    assertThat(stage.await(lagging.timed(DATABASE, block)).error()).isEmpty();
  }

  @Test
  void aLoweredRateCountsTheFirstWrite() {
    lagBehind("ALTER DATABASE south SET (max_samples_per_second = 1)");
    String lines = "t,farm=b n=1i 1\n".repeat(100);
    assertThat(stage.await(lagging.write(DATABASE, lines)).status()).isEqualTo(204);
    assertThat(stage.await(lagging.write(DATABASE, lines)).error()).contains("quota");
  }

  @Test
  void aLiftedTimeOutCancelsNothing() {
    run("ALTER DATABASE south SET (statement_timeout = '100 ms')");
    lagBehind("ALTER DATABASE south SET (statement_timeout = 0)");
    assertThat(stage.await(lagging.timed(DATABASE, "SELECT count(*) FROM t")).status())
        .isIn(200, 503);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE t PURGE", "INSERT INTO t VALUES ('2026-01-01', 'a', 1)"})
  void aTimeOutCancelsNothingThatGoesOn(String statement) {
    run("ALTER DATABASE south SET (statement_timeout = '50 ms')");
    List<Machine> owners = stage.cluster.machines(Role.STORAGE);
    owners.forEach(Machine::pause);
    stage.world.schedule(Duration.ofMillis(200), () -> owners.forEach(Machine::resume));
    assertThat(stage.await(client.timed(DATABASE, statement)).error()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER DATABASE south SET (max_series = 1000), 200",
    "ALTER DATABASE south SET (max_series = 1000); ALTER DATABASE south SET (max_series = 900), 200",
    "ALTER DATABASE south SET (max_series = 1000); ALTER TABLE wide ADD COLUMN z FLOAT8, 200",
    "ALTER TABLE wide ADD COLUMN z FLOAT8; ALTER DATABASE south SET (max_series = 1000), 200",
    "TRUNCATE wide; ALTER DATABASE south SET (max_series = 1000), 503",
    "ALTER DATABASE south SET (max_series = 1000); TRUNCATE wide, 503",
    "TRUNCATE wide, 503"
  })
  void aResultGoesOnAcrossANewLimitButNotAcrossATruncation(String change, int status) {
    String fields = IntStream.range(0, 500).mapToObj(i -> "p" + i + "=1i").collect(joining(","));
    assertThat(stage.await(client.write(DATABASE, "wide,farm=a " + fields + " 1")).status())
        .isEqualTo(204);
    run(
        "INSERT INTO wide (time, farm, p0) SELECT to_timestamp(i), 'a', i FROM generate_series(1, 4999) i");
    var begun = new CompletableFuture<Boolean>();
    var changed = new CompletableFuture<Boolean>();
    var paged =
        client.sql(
            DATABASE,
            "SELECT * FROM wide",
            null,
            () -> {
              begun.complete(true);
              return changed;
            });
    stage.await(begun);
    Stream.of(change.split(";", -1)).forEach(this::run);
    changed.complete(true);
    Answer answer = stage.await(paged);
    assertThat(answer.status()).as(answer.error()).isEqualTo(status);
    assertThat(answer.rows().size()).isEqualTo(status == 200 ? 5000 : 0);
  }

  @Test
  void aLoweredTimeOutStopsAQuery() {
    lagBehind("ALTER DATABASE south SET (statement_timeout = '100 ms')");
    assertThat(stage.await(lagging.timed(DATABASE, "SELECT count(*) FROM t")).error())
        .isEqualTo("canceling statement due to statement timeout of 100 ms");
  }

  @Test
  void optionsHoldWhileTheCoordinatorsAreAway() {
    run("CREATE TABLE u " + COLUMNS);
    run("ALTER DATABASE south SET (max_future = '1 minute')");
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    Answer answer = stage.await(client.write(DATABASE, "u,farm=b n=1i 1\n" + FUTURE_LINE));
    assertThat(answer.status()).isEqualTo(400);
    assertThat(run("SELECT count(*) FROM u")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "CREATE TABLE \"Turbines\" "
            + COLUMNS
            + "; CREATE TABLE IF NOT EXISTS Turbines "
            + COLUMNS
            + "; SHOW TABLES; 2",
        "ALTER TABLE t RENAME TO \"T\"; CREATE TABLE IF NOT EXISTS t "
            + COLUMNS
            + "; SHOW TABLES; 1",
        "ALTER TABLE t ADD COLUMN \"Power\" BIGINT; ALTER TABLE t ADD COLUMN IF NOT EXISTS Power BIGINT; SELECT column_name FROM information_schema.columns WHERE table_name = 't'; 4"
      })
  void ifNotExistsHidesNothing(String change, String statement, String listing, int names) {
    lagBehind(change);
    assertThat(stage.await(lagging.sql(DATABASE, statement)).status()).isEqualTo(200);
    assertThat(client.decide(DATABASE, listing).rows().size()).isEqualTo(names);
  }

  @Test
  void anOutdatedKeyInOnConflictIsRefused() {
    lagBehind("ALTER TABLE t ADD COLUMN unit TEXT TAG");
    String upsert =
        "INSERT INTO t VALUES ('2026-01-01', 'a', 1) ON CONFLICT (farm, time) DO UPDATE SET n = EXCLUDED.n";
    assertThat(stage.await(lagging.sql(DATABASE, upsert)).error()).contains("no unique constraint");
  }

  /** Has a change acknowledged while one gateway hears the coordinators late. */
  private void lagBehind(String change) {
    stage.world.runFor(Duration.ofSeconds(1));
    stage.world.links().allowRelays(false);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage
          .world
          .links()
          .impair(coordinator.address(), laggard.address(), Duration.ofMillis(300), 0);
    }
    run(change);
  }

  private String run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }
}
