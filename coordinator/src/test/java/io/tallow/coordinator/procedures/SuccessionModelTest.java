package io.tallow.coordinator.procedures;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.SuccessionModel.Rule;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class SuccessionModelTest {
  @Test
  void movesAndSplitsAreSafeAndCanFinishWithoutTheCoordinators() {
    assertThat(models(EnumSet.allOf(Rule.class)))
        .allSatisfy(model -> {
          assertThat(model.search()).isEmpty();
          assertThat(model.servesWithoutCoordinators()).isTrue();
        });
  }

  @ParameterizedTest
  @EnumSource
  void eachRuleIsNeeded(Rule rule) {
    assertThat(models(EnumSet.complementOf(EnumSet.of(rule))))
        .anyMatch(model -> model.search().isPresent());
  }

  private static Stream<SuccessionModel> models(Set<Rule> rules) {
    return Stream.of(false, true)
        .flatMap(isSplit ->
            Stream.of(false, true).map(isDrop -> new SuccessionModel(rules, isSplit, isDrop)));
  }
}
