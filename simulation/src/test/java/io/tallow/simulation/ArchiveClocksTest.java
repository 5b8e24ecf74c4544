package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation.Restore.Ttl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moments are dated by the leader's clock, whose steps change no restore, lag or pruning. */
final class ArchiveClocksTest extends SqlStage {
  private static final Duration HOUR = Duration.ofHours(1);

  @TempDir Path root;
  private StageArchive archive;
  private int copies;

  @Test
  void aTimeThatTheClockHadSkippedIsFoundWhereItWasShown() {
    begin(Duration.ofDays(1));
    long skipped = archive.moment().atMillis() + HOUR.toMillis();
    setOffFor(HOUR.multipliedBy(2), Duration.ofSeconds(14));
    run(days(11, 20));
    Wish moment = archive.moment();
    run("DELETE FROM t WHERE n > 1");
    assertThat(countAt(moment)).isEqualTo(20);
    assertThat(errorAt(new Wish(null, skipped, 0))).contains("clock leapt");
  }

  @Test
  void aTimeThatItShowedTwiceNeedsAChoice() {
    begin(Duration.ofDays(1));
    stage.world.runFor(Duration.ofSeconds(30));
    long twice = archive.moment().atMillis();
    run("DELETE FROM t WHERE n > 1");
    archive.awaitRound();
    stage.leader().shiftWallClock(Duration.ofSeconds(-40));
    stage.world.runFor(Duration.ofMinutes(1));

    String refusal = errorAt(new Wish(null, twice, 0));
    assertThat(refusal).contains("more than once");
    List<String> choices =
        Pattern.compile("\\w+@\\d+").matcher(refusal).results().map(MatchResult::group).toList();
    assertThat(choices.stream().map(each -> countAt(Wish.of(each, twice, 0))))
        .containsExactly(10L, 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30})
  void theRoundThatHoldsAStepBackIsSearchedToo(int seconds) {
    begin(Duration.ofDays(1));
    stage.world.runFor(Duration.ofSeconds(40));
    archive.awaitRound();
    stage.leader().shiftWallClock(Duration.ofSeconds(-seconds));
    stage.world.runFor(Duration.ofSeconds(1));
    run(days(11, 20));
    long twice = archive.moment().atMillis() - 1000L * seconds;
    stage.world.runFor(Duration.ofMinutes(1));
    assertThat(errorAt(new Wish(null, twice, 0))).contains("more than once");
  }

  @Test
  void afterAYearAheadTheLagStillGrowsAndPruningGoesOn() throws IOException {
    begin(Duration.ofMinutes(1));
    setOffFor(Duration.ofDays(365), Duration.ofSeconds(14));
    Wish early = archive.moment();
    stage.world.runFor(Duration.ofMinutes(3));
    assertThat(errorAt(early)).contains("begins only at");

    Files.move(archive.folder(), root.resolve("away"));
    stage.leader().shiftWallClock(HOUR.negated());
    stage.world.runFor(Duration.ofMinutes(1));
    assertThat(archive.report().lagMillis()).isBetween(60_000L, 75_000L);
  }

  @Test
  void momentsOfASlowClockStayForTheirKeep() {
    stage.leader().shiftWallClock(HOUR.negated());
    begin(Duration.ofMinutes(4));
    run("DELETE FROM t WHERE n > 1");
    var before = new Wish(null, null, stage.state().history().all().getLast().procedureId());
    stage.world.runFor(Duration.ofSeconds(70));
    stage.leader().shiftWallClock(Duration.ZERO);
    stage.world.runFor(Duration.ofMinutes(2));
    assertThat(countAt(before)).isEqualTo(10);
    stage.world.runFor(Duration.ofMinutes(4));
    assertThat(errorAt(before)).contains("begins only after");
  }

  private void begin(Duration keep) {
    run(NO_WINDOW, tableWithTtl("none"), days(1, 10));
    archive = StageArchive.start(stage, root.resolve("archive"), keep);
  }

  private void setOffFor(Duration offset, Duration time) {
    stage.leader().shiftWallClock(offset);
    stage.world.runFor(time);
    stage.leader().shiftWallClock(Duration.ZERO);
    stage.world.runFor(time);
  }

  private String errorAt(Wish moment) {
    return archive.tryRestore("copy" + ++copies, DATABASE, moment, Ttl.NONE);
  }

  private long countAt(Wish moment) {
    assertThat(errorAt(moment)).isEmpty();
    return count("copy" + copies + ".t");
  }
}
