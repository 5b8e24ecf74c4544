package io.tallow.storage.heir;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.storage.heir.HedgedReadModel.Flaw;
import io.tallow.storage.heir.HedgedReadModel.Rule;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Searches every state of {@link HedgedReadModel}, under each rule. */
final class HedgedReadModelTest {
  private static final int ENTRIES = Integer.getInteger("model.entries", 1);

  private int mostShown;

  @Test
  void showingOnlyWhatIsKnownToBeAcknowledgedIsSafe() {
    assertThat(flawsOf(Rule.IF_KNOWN_ACKNOWLEDGED)).isEmpty();
    assertThat(mostShown).isEqualTo(ENTRIES);
  }

  @Test
  void theSegmentMustBeConfirmedWithTheCoordinator() {
    assertThat(flawsOf(Rule.IF_KNOWN_ACKNOWLEDGED_UNCONFIRMED))
        .containsExactly(Flaw.MISSES_AN_ACKNOWLEDGED_WRITE);
  }

  @Test
  void whatTwoDisksHoldIsNotSafeToShow() {
    for (Rule rule : List.of(Rule.ALWAYS, Rule.IF_BOTH_HOLD_IT)) {
      assertThat(flawsOf(rule))
          .containsExactly(
              Flaw.SHOWS_A_WRITE_THAT_IS_LOST, Flaw.SHOWS_A_WRITE_THAT_THE_OWNER_THEN_HIDES);
    }
  }

  private Set<Flaw> flawsOf(Rule rule) {
    Set<Flaw> flaws = EnumSet.noneOf(Flaw.class);
    Set<Long> seen = new HashSet<>();
    var open = new ArrayDeque<>(List.of(new HedgedReadModel()));
    while (!open.isEmpty()) {
      HedgedReadModel state = open.removeLast();
      mostShown = Math.max(mostShown, state.shown());
      state.forEachNext(
          rule,
          ENTRIES,
          next -> {
            if (seen.add(next.code())) {
              open.addLast(next);
            }
          },
          flaws::add);
    }
    System.out.println(rule + ": " + seen.size() + " states, " + flaws);
    return flaws;
  }
}
