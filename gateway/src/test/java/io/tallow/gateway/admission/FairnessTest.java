package io.tallow.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairnessTest {
  private final FairBudget budget = new FairBudget("tests", 100, ErrorCode.TOO_LARGE);

  @Test
  void aGreedyTenantLeavesRoomForOthers() {
    assertThat(Stream.of("a", "b", "c").map(this::takeAllThatIsGiven)).containsExactly(50, 25, 12);
  }

  @Test
  void oneRequestMayTakeMostAndGivesItBack() {
    FairBudget.Reservation large = budget.open("a");
    large.add(75);
    assertThatThrownBy(() -> large.add(1))
        .matches(error -> TallowException.of(error).code() == ErrorCode.TOO_LARGE);
    assertThat(takeAllThatIsGiven("b")).isEqualTo(12);

    large.release();
    large.release();
    assertThat(takeAllThatIsGiven("c")).isEqualTo(44);
  }

  @Test
  void tenantsTakeTurnsOnTheWorkers() {
    List<Runnable> pool = new ArrayList<>();
    FairWorkers workers = new FairWorkers(pool::add);
    StringBuilder order = new StringBuilder();
    for (String tenant : "aaaabb".split("", 6)) {
      workers.of(tenant).execute(() -> order.append(tenant));
    }
    pool.forEach(Runnable::run);

    assertThat(order).hasToString("ababaa");
  }

  private int takeAllThatIsGiven(String tenant) {
    for (int taken = 0; ; taken++) {
      try {
        budget.open(tenant).add(1);
      } catch (TallowException full) {
        assertThat(full.code()).isEqualTo(ErrorCode.OVERLOADED);
        return taken;
      }
    }
  }
}
