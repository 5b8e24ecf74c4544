package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StandbyTest {
  private static final ObjectName MANIFEST = new ObjectName(1, 4);
  private static final LogSpan INHERITED = span(1, 10, 20);
  private final RegionSpec expected = spec(3, MANIFEST, INHERITED, span(2, 0, 50));

  @Test
  void onlyWhatWasLoggedSinceIsLeftToReplay() {
    assertThat(Standby.remainder(expected, expected)).isEmpty();
    assertThat(Standby.remainder(expected, spec(3, MANIFEST, INHERITED, span(2, 0, 57))))
        .containsExactly(span(2, 50, 57));
    assertThat(Standby.remainder(spec(3, MANIFEST, INHERITED), expected))
        .containsExactly(span(2, 0, 50));
  }

  @Test
  void entriesBeyondTheSealedEndSpoilIt() {
    assertThat(Standby.remainder(expected, spec(3, MANIFEST, INHERITED, span(2, 0, 49)))).isNull();
    assertThat(Standby.remainder(expected, spec(3, MANIFEST, INHERITED))).isNull();
  }

  @Test
  void aFlushOrAnotherOwnerInBetweenSpoilsIt() {
    assertThat(
            Standby.remainder(expected, spec(3, new ObjectName(2, 0), INHERITED, span(2, 0, 50))))
        .isNull();
    assertThat(Standby.remainder(expected, spec(4, MANIFEST, INHERITED, span(2, 0, 50)))).isNull();
    assertThat(Standby.remainder(expected, spec(3, MANIFEST, INHERITED, span(2, 5, 50)))).isNull();
  }

  @Test
  void olderRowsAreNeverAppliedAfterNewerOnes() {
    assertThat(Standby.remainder(expected, spec(3, MANIFEST, span(1, 10, 21), span(2, 0, 50))))
        .isNull();
  }

  private static LogSpan span(long epoch, long first, long end) {
    return new LogSpan(epoch, first, end, List.of());
  }

  private static RegionSpec spec(long epoch, ObjectName manifest, LogSpan... replay) {
    return new RegionSpec(
        7,
        epoch,
        1,
        RegionSpec.Goal.SERVE,
        KeyRange.ALL,
        null,
        RegionSpec.Mark.NONE,
        new Placement(1, List.of()),
        manifest,
        List.of(replay));
  }
}
