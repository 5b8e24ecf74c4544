package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Searches every state of {@link GuardModel}. The properties widen its bounds. */
class GuardModelTest {
  @Test
  void nothingCommittedIsLostNoTermHasTwoLeadersAndAnyTwoThatRunCanCommit() {
    int terms = Integer.getInteger("model.terms", 2);
    var start =
        GuardModel.start(
            Integer.getInteger("model.restarts", 2),
            Integer.getInteger("model.entries", 1),
            Integer.getInteger("model.pacts", 1));
    Set<GuardModel> seen = new HashSet<>(List.of(start));
    var open = new ArrayDeque<>(seen);
    while (!open.isEmpty()) {
      open.removeFirst()
          .forEachNext(
              terms,
              next -> {
                if (seen.add(next)) {
                  open.addLast(next);
                }
              });
    }
    System.out.println(seen.size() + " states");
    assertThat(
            seen.stream()
                .filter(state -> !IntStream.range(0, 3).allMatch(state::commitsWithout))
                .findAny())
        .as("two members that wait for the third")
        .isEmpty();
    assertThat(seen)
        .as("a restart that one peer vouches for")
        .anyMatch(state ->
            state.restarts() < start.restarts()
                && state.members().get(1).memory().honoured().containsKey("a"));
  }
}
