package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FourVotersModelTest {
  @ParameterizedTest(name = "member {0} forgets")
  @ValueSource(ints = {0, 3})
  void noCommittedEntryIsLostBeforeDuringOrAfterTheArbitersArrival(int forgetful) {
    assertThat(new FourVotersModel(false, forgetful, false).search()).isGreaterThan(100_000);
  }

  @Test
  void theModelCatchesAnArbiterWhoseWordCountsBeforeItHasJoined() {
    assertThatThrownBy(new FourVotersModel(false, 0, true)::search).hasMessageContaining("leader");
  }

  @ParameterizedTest(name = "member {0} forgets")
  @ValueSource(ints = {0, 3})
  void noneIsLostWhenTheArbiterLeaves(int forgetful) {
    assertThat(new FourVotersModel(true, forgetful, false).search()).isGreaterThan(100_000);
  }

  @Test
  void theModelCatchesAnArbiterWhoseWordCountsAfterItHasLeft() {
    assertThatThrownBy(new FourVotersModel(true, 0, true)::search).hasMessageContaining("leader");
  }
}
