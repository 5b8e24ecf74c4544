package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quota counts only what was taken under it. */
final class QuotasTest {
  private static final String DATABASE = "south";

  private final Stage stage = new Stage(1);
  private final TextClient client =
      new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getFirst());

  @BeforeEach
  void leaveOneGateway() {
    stage.stopLoad();
    stage.cluster.machines(Role.GATEWAY).getLast().kill();
    run("CREATE DATABASE south WITH (max_future = '1 day')");
    run("CREATE TABLE t (time TIMESTAMP, k TEXT, v BIGINT, PRIMARY KEY (k, time))");
  }

  @ParameterizedTest
  @ValueSource(strings = {"('2020-01-01', 'c', 1)", "('2200-01-01', 'a', 1)"})
  void aRefusedInsertTakesNoSeriesAndFreesNoneThatIsStored(String badRow) {
    run("ALTER DATABASE south SET (max_series = 3)");
    assertThat(write("t,k=stored v=1i 1")).isEqualTo(204);
    String insert =
        "INSERT INTO t VALUES ('2020-01-01', 'stored', 1), ('2020-01-01', 'a', 1), ('2020-01-01', 'b', 1), ";
    assertThat(client.decide(DATABASE, insert + badRow).error()).contains("stored nothing");

    assertThat(write("t,k=x v=1i 1\nt,k=y v=1i 1")).isEqualTo(204);
    assertThat(write("t,k=z v=1i 1")).isEqualTo(400);
  }

  @Test
  void theSeriesOfATableThatIsDroppedAndBroughtBackCountOnce() {
    run("ALTER DATABASE south SET (max_series = 3)");
    String lines = "t,k=a v=1i 1\nt,k=b v=1i 1";
    assertThat(write(lines)).isEqualTo(204);

    run("DROP TABLE t");
    run("UNDROP TABLE t");

    assertThat(write(lines)).isEqualTo(204);
    assertThat(write("t,k=c v=1i 1")).isEqualTo(204);
    assertThat(write("t,k=d v=1i 1")).isEqualTo(400);
  }

  @Test
  void theSeriesOfUpsertsCount() {
    run("ALTER DATABASE south SET (max_series = 1)");
    run("INSERT INTO t VALUES ('2020-01-01', 'a', 1) ON CONFLICT DO NOTHING");
    assertThat(write("t,k=b v=1i 1")).isEqualTo(400);
  }

  @Test
  void anUpsertPaysOnceForItsSamples() {
    run("CREATE TABLE assets (id BIGINT PRIMARY KEY, n BIGINT)");
    String upsert =
        "INSERT INTO assets SELECT n, n FROM generate_series(1, 100) n ON CONFLICT (id) DO UPDATE SET n = assets.n + 1";
    run(upsert);
    run("ALTER DATABASE south SET (max_samples_per_second = 1)");

    assertThat(stage.await(client.sql(DATABASE, upsert)).error()).isEmpty();
    assertThat(stage.await(client.sql(DATABASE, upsert)).error()).contains("quota");
  }

  @Test
  void anUpsertThatMovesARowCountsItsNewSeries() {
    run("ALTER DATABASE south SET (max_series = 1)");
    run("CREATE TABLE parts (id BIGINT PRIMARY KEY, code TEXT UNIQUE)");
    run("INSERT INTO parts VALUES (1, 'a')");
    String move =
        "INSERT INTO parts VALUES (2, 'a') ON CONFLICT (code) DO UPDATE SET id = EXCLUDED.id";
    assertThat(client.decide(DATABASE, move).error()).contains("series");
  }

  @Test
  void aRaisedRateEndsTheRefusals() {
    run("ALTER DATABASE south SET (max_samples_per_second = 1)");
    assertThat(
            write(
                IntStream.range(0, 1000)
                    .mapToObj(time -> "t,k=a v=1i " + time)
                    .collect(joining("\n"))))
        .isEqualTo(204);
    assertThat(stage.await(client.write(DATABASE, "t,k=a v=1i 1")).status()).isEqualTo(503);

    run("ALTER DATABASE south SET (max_samples_per_second = 1000)");

    assertThat(write("t,k=a v=1i 1")).isEqualTo(204);
  }

  private int write(String lines) {
    return client.untilDecided(() -> client.write(DATABASE, lines)).status();
  }

  private void run(String statement) {
    assertThat(client.decide(DATABASE, statement).error()).isEmpty();
  }
}
