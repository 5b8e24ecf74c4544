package io.tallow.simulation;

import static io.tallow.simulation.CostlyEngine.intercept;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.engine.Engine;
import io.tallow.engine.EngineMemory;
import io.tallow.engine.RegionStore;
import io.tallow.engine.object.RegionObjects;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBuilder;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region whose digest has several objects is split again and again, with no write between. */
final class SplitTwiceTest {
  private static final EngineMemory SMALL_OBJECTS =
      new EngineMemory(
          128 << 20, 256 << 10, 64 << 10, 1 << 20, 340 << 10, 128 << 10, 64 << 20, 1 << 20);

  /** So many series make a digest that one of the splits gives up. */
  private static final int LEFT_WITHOUT_DIGEST = 1100;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1000, 1100, 1200})
  void everyPartHasAllTheObjectsThatItRefersTo(int series) {
    Stage stage = splitThrice(series, UnaryOperator.identity());

    assertLastValues(stage, series);
    assertBacksUp(stage);
  }

  @Test
  void aRegionThatAnEarlierReleaseSplitGivesItsLastValues() {
    assertLastValues(upgradedAfterSplits(), LEFT_WITHOUT_DIGEST);
  }

  @Test
  void aRegionThatAnEarlierReleaseSplitCanBeBackedUp() {
    Stage stage = upgradedAfterSplits();

    assertBacksUp(stage);
    assertLastValues(stage, LEFT_WITHOUT_DIGEST);
  }

  @Test
  void aRegionThatAnEarlierReleaseSplitCanSplitAgain() {
    Stage stage = upgradedAfterSplits();

    splitAll(stage);
    assertLastValues(stage, LEFT_WITHOUT_DIGEST);
  }

  private void assertBacksUp(Stage stage) {
    assertThat(stage.run(new Operation.Backup("south", folder.toString(), false, 0)).failure())
        .isNull();
  }

  private static Stage upgradedAfterSplits() {
    Stage stage = splitThrice(LEFT_WITHOUT_DIGEST, SplitTwiceTest::blindToLostObjects);
    assertThat(lastValues(stage).error()).contains("this disk lacks");

    stage.cluster.engines = UnaryOperator.identity();
    for (Machine node : stage.cluster.machines(Role.STORAGE)) {
      stage.killForAWhile(node, Duration.ofSeconds(1));
      stage.world.runFor(Stage.LIMIT);
    }
    return stage;
  }

  /** Its regions split as those of 0.3.0 did, with no manifest of their own, and check nothing. */
  private static Engine blindToLostObjects(Engine engine) {
    return intercept(
        Engine.class,
        engine,
        (method, arguments, real) -> {
          if (!method.equals("open")) {
            return real.get();
          }
          arguments[2] = blind((RegionObjects) arguments[2]);
          return ((CompletableFuture<?>) real.get()).thenApply(store -> blind((RegionStore) store));
        });
  }

  private static RegionObjects blind(RegionObjects objects) {
    return intercept(
        RegionObjects.class,
        objects,
        (method, arguments, real) ->
            method.equals("read") && arguments[2].equals(1)
                ? completedFuture(new byte[1])
                : real.get());
  }

  private static RegionStore blind(RegionStore store) {
    return intercept(
        RegionStore.class,
        store,
        (method, _, real) ->
            method.equals("listsLostObjects") ? completedFuture(false) : real.get());
  }

  private static Stage splitThrice(int series, UnaryOperator<Engine> engines) {
    var stage =
        new Stage(
            1,
            Duration.ofSeconds(5),
            cluster -> {
              cluster.engineMemory = SMALL_OBJECTS;
              cluster.engines = engines;
            });
    stage.stopLoad();
    var client = new TextClient(stage.world, stage.cluster);
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    client.decide(
        "south", "CREATE TABLE t (time TIMESTAMP, k TEXT, v TEXT, PRIMARY KEY (k, time))");
    TableSchema table = tableOf(stage);
    assertThat(stage.await(client.write("south", lines(table, series))).status()).isEqualTo(204);
    stage.world.runFor(Duration.ofMinutes(1));

    for (int round = 0; round < 3; round++) {
      splitAll(stage);
    }

    return stage;
  }

  private static TableSchema tableOf(Stage stage) {
    long database = stage.state().catalog().database("south").id();
    return stage.state().catalog().findTable(database, "t").schema();
  }

  private static void splitAll(Stage stage) {
    for (Region region : stage.state().regions().ofTable(tableOf(stage).id())) {
      assertThat(stage.run(new Operation.SplitRegion(region.id())).failure()).isNull();
    }
  }

  private static TextClient.Answer lastValues(Stage stage) {
    return stage.await(
        new TextClient(stage.world, stage.cluster)
            .sql(
                "south",
                "SELECT count(v) FROM (SELECT DISTINCT ON (k) k, v FROM t ORDER BY k, time DESC) x"));
  }

  private static void assertLastValues(Stage stage, int series) {
    var last = lastValues(stage);
    assertThat(last.error()).isEmpty();
    assertThat(last.rows().rows()).containsExactly(List.of((long) series));
  }

  /** Times rise with the keys, so an object that a cut divides has its oldest row below the cut. */
  private static String lines(TableSchema table, int series) {
    List<String> tags =
        IntStream.range(0, series)
            .mapToObj(i -> "k" + i)
            .sorted(Comparator.comparingLong(tag -> keyOf(table, tag)))
            .toList();
    var random = new Random(series);
    return IntStream.range(0, 2 * series)
        .mapToObj(i -> "t,k=%s v=\"%s\" %d".formatted(tags.get(i / 2), noise(random), i * 1000L))
        .collect(joining("\n"));
  }

  private static long keyOf(TableSchema table, String tag) {
    var row = new RowBuilder();
    row.tag(table.firstTagId(), tag);
    return row.key(table.firstTagId());
  }

  private static String noise(Random random) {
    return random.ints(1000, 'a', 'z' + 1).mapToObj(Character::toString).collect(joining());
  }
}
