package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A query can make a row that is far larger than any request. */
final class HugeRowTest {
  private static final String DATABASE = "south";

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  @Test
  void itIsRefusedBeforeAnyNodeGetsIt() {
    stage.stopLoad();
    run("CREATE DATABASE south");
    run("CREATE TABLE source (time TIMESTAMP, s TEXT, PRIMARY KEY (time))");
    run("INSERT INTO source VALUES ('2020-01-01', repeat('x', 65000))");
    String columns = IntStream.range(0, 130).mapToObj(i -> ", c" + i + " TEXT").collect(joining());
    run("CREATE TABLE t (time TIMESTAMP" + columns + ", PRIMARY KEY (time))");

    assertThat(client.decide(DATABASE, copyOf(70, 60)).error())
        .contains("stored nothing", "4500000 bytes");
    assertThat(client.decide(DATABASE, copyOf(69, 61)).error()).isEmpty();
  }

  private static String copyOf(int texts, int nulls) {
    return "INSERT INTO t SELECT time"
        + ", s".repeat(texts)
        + ", NULL".repeat(nulls)
        + " FROM source";
  }

  private void run(String statement) {
    assertThat(client.decide(DATABASE, statement).error()).isEmpty();
  }
}
