package io.tallow.check.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.faults.Round.Strike;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final List<Round> MANY = Schedule.draw(1, 1000, _ -> true);

  @Test
  void aSeedDecidesTheSchedule() {
    assertThat(Schedule.draw(1, 1000, _ -> true))
        .isEqualTo(MANY)
        .isNotEqualTo(Schedule.draw(2, 1000, _ -> true));
  }

  @Test
  void everyKindAndTargetOccurs() {
    assertThat(strikes(MANY).map(Strike::kind)).contains(FaultKind.values());
    assertThat(strikes(MANY).map(Strike::target)).contains(Round.Target.values());
  }

  @Test
  void aRoundLosesTheDisksOfAtMostOneHost() {
    assertThat(MANY)
        .allMatch(round ->
            round.strikes().stream().filter(strike -> strike.kind().losesDisk()).count() <= 1);
    assertThat(strikes(MANY))
        .noneMatch(strike ->
            strike.kind().losesDisk() && strike.target() == Round.Target.ALL_COORDINATORS);
  }

  @Test
  void impossibleKindsAreLeftOut() {
    assertThat(strikes(Schedule.draw(1, 200, kind -> !kind.dropsPackets())))
        .hasSizeGreaterThanOrEqualTo(200)
        .noneMatch(strike -> strike.kind().dropsPackets());
  }

  private static Stream<Strike> strikes(List<Round> rounds) {
    return rounds.stream().flatMap(round -> round.strikes().stream());
  }
}
