package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.controlroom.FleetModel;
import io.tallow.check.controlroom.Question;
import io.tallow.coordinator.state.Region;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Operation;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random joins, windows, percentiles and time-weighted aggregates agree with a plain model, while
 * their regions fail over and split.
 */
final class ControlRoomTest {
  private static final String DATABASE = "south";
  private static final Duration DOWN_TIME = Duration.ofSeconds(2);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAgreeWithAModel(int seed) {
    var random = new SplittableRandom(seed);
    var stage = new Stage(seed, Duration.ofSeconds(2));
    stage.slowLoad(Duration.ofSeconds(1));
    var client = new TextClient(stage.world, stage.cluster);
    var model = new FleetModel(random);
    assertThat(client.decide(DATABASE, "CREATE DATABASE " + DATABASE).error()).isEmpty();
    model
        .definitions()
        .forEach(statement -> assertThat(client.decide(DATABASE, statement).error()).isEmpty());
    for (int round = 0; round < 8; round++) {
      String lines = model.nextLines();
      assertThat(client.untilDecided(() -> client.write(DATABASE, lines)).error()).isEmpty();
      List<Region> regions =
          stage.state().regionsOf(stage.state().catalog().database(DATABASE).id());
      Region region = regions.get(random.nextInt(regions.size()));
      Runnable fault =
          random.nextInt(3) == 0
              ? () -> stage.start(new Operation.SplitRegion(region.id()))
              : () -> stage.killForAWhile(stage.owner(region), DOWN_TIME);
      stage.world.schedule(Duration.ofNanos(random.nextLong(10_000_000)), fault);
      for (int asked = 0; asked < 19; asked++) {
        Question question = model.nextQuestion();
        Answer answer = client.decide(DATABASE, question.sql());
        assertThat(answer.error()).as(question.sql()).isEmpty();
        assertThat(question.mistakeIn(answer.rows())).isNull();
      }
      // Time for the node to return, and for a flush and a compaction.
      stage.world.runFor(DOWN_TIME.multipliedBy(3));
    }
  }
}
