package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A query can make a row that is far larger than any request. */
final class HugeRowTest {
  private static final String DATABASE = "south";
  private static final int COLUMNS = 230;

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  @BeforeEach
  void makeTables() {
    stage.stopLoad();
    run("CREATE DATABASE south");
    run("CREATE TABLE source (time TIMESTAMP, s TEXT, PRIMARY KEY (time))");
    run("INSERT INTO source VALUES ('2020-01-01', repeat('x', 65000))");
    String columns =
        IntStream.range(0, COLUMNS).mapToObj(i -> ", c" + i + " TEXT").collect(joining());
    run("CREATE TABLE t (time TIMESTAMP" + columns + ", PRIMARY KEY (time))");
  }

  /** These storage nodes have 512 MB. */
  @Test
  void itIsTakenIfTheNodesCanReadItBack() {
    assertThat(copy(224).error()).contains("stored nothing", "14510024 bytes");
    assertThat(copy(223).error()).isEmpty();

    TextClient.Answer read = client.decide(DATABASE, "SELECT * FROM t");
    assertThat(read.error()).isEmpty();
    assertThat(read.rows().rows().getFirst().stream().filter("x".repeat(65000)::equals).count())
        .isEqualTo(223);
  }

  @ParameterizedTest
  @CsvSource({"STORAGE, 150, 69, 4500000", "DISK, 64, 129, 8388608"})
  void theSmallestNodeSetsTheLimit(Role role, long megabytes, int mostTexts, long limit) {
    var node = new NodeIdentity("small", role, "small", stage.world.machine("small").address(), 1);
    var build = VersionRange.OF_THIS_BUILD;
    CoordinatorRequest<?> joining =
        role == Role.DISK
            ? new CoordinatorRequest.Register(node, build, megabytes << 20)
            : new CoordinatorRequest.AcquireLease(node, 0, build, 0, megabytes << 20);
    stage.await(stage.ask(joining));
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(copy(mostTexts + 1).error()).contains("stored nothing", limit + " bytes");
    assertThat(copy(mostTexts).error()).isEmpty();
  }

  private TextClient.Answer copy(int texts) {
    String values = ", s".repeat(texts) + ", NULL".repeat(COLUMNS - texts);
    return client.decide(DATABASE, "INSERT INTO t SELECT time" + values + " FROM source");
  }

  private void run(String statement) {
    assertThat(client.decide(DATABASE, statement).error()).isEmpty();
  }
}
