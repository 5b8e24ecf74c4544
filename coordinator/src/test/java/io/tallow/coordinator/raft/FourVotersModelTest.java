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
    assertThat(new FourVotersModel(forgetful, false).search()).isGreaterThan(100_000);
  }

  @Test
  void theModelCatchesAnArbiterWhoseWordCountsBeforeItHasJoined() {
    assertThatThrownBy(new FourVotersModel(0, true)::search).hasMessageContaining("leader");
  }
}
