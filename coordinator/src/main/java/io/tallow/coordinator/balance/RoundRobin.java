package io.tallow.coordinator.balance;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Spreads a periodic job over its rounds, so that the cost of a round does not grow with the
 * cluster. A small cluster's items all fit in each round.
 */
public final class RoundRobin {
  private final int budget;
  private int position;

  public RoundRobin(int budget) {
    this.budget = budget;
  }

  /** The items whose turn has come. The list should keep roughly the same order between rounds. */
  public <T> List<T> next(List<T> all, ToIntFunction<T> cost) {
    List<T> due = new ArrayList<>();
    for (long spent = 0; position < all.size() && spent < budget; position++) {
      due.add(all.get(position));
      spent += cost.applyAsInt(due.getLast());
    }
    if (position >= all.size()) {
      position = 0;
    }
    return due;
  }

  /** Whether some items have yet to have their turn in this pass. */
  public boolean isMidway() {
    return position > 0;
  }
}
