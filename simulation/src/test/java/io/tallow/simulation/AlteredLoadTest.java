package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A load is bound to its columns, and its table changes before the rows are stored (S5). */
final class AlteredLoadTest {
  private final Stage stage = new Stage(1);
  private final Machine loader = stage.cluster.machines(Role.GATEWAY).getFirst();
  private final TextClient other =
      new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getLast());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          RENAME COLUMN "Power" TO old, ADD COLUMN "Power" BIGINT | true  | 503 | "Power" | []
          ADD COLUMN "power" BIGINT                               | true  | 503 | "Power" | []
          RENAME COLUMN "Power" TO old, ADD COLUMN "Power" BIGINT | false | 503 | "Power" | []
          RENAME COLUMN "Power" TO old, ADD COLUMN wind BIGINT    | false | 503 | old     | []
          RENAME "Power" TO old, ADD kw BIGINT; UPDATE t SET kw = old | false | 503 | kw | []
          ADD COLUMN wind BIGINT                                  | true  | 200 | "Power" | [[817]]
          """)
  void itsRowsCountAsOlderThanAllChangesOrAsNewerThanAll(
      String alteration, boolean truncates, int status, String column, String rows) {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 1)");
    run("CREATE TABLE t (time TIMESTAMPTZ, \"Power\" BIGINT, PRIMARY KEY (time))");
    stage.world.runFor(Duration.ofSeconds(1));
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof StorageRequest.Scan) {
            loader.pause();
          }
        });
    var loaded =
        new TextClient(stage.world, stage.cluster, loader)
            .sql(
                "south",
                "INSERT INTO t (time, power) SELECT timestamptz '2026-01-01', i FROM generate_series(817, 817) i");
    stage.until("the load confirms its columns", () -> !loader.isAwake());
    stage.world.links().observeWith((_, _, _, _) -> {});

    run("ALTER TABLE t " + alteration);
    if (truncates) {
      run("TRUNCATE t");
    }
    loader.resume();

    assertThat(stage.await(loaded).status()).isEqualTo(status);
    assertThat(run("SELECT " + column + " FROM t")).isEqualTo(rows);
  }

  private String run(String statement) {
    TextClient.Answer answer = stage.await(other.sql("south", statement));
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }
}
