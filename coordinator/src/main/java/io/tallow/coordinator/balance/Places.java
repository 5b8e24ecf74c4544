package io.tallow.coordinator.balance;

import java.util.EnumMap;
import java.util.Map;

/** How many cures may start in the whole cluster, until the budget is next renewed. */
final class Places {
  /** Each kind may have so many under way even if the others have taken all, so none starves. */
  private static final int FLOOR = 2;

  private final int total;
  private final Map<Cure, Integer> takenByKind = new EnumMap<>(Cure.class);
  private int taken;

  /** With none at all, there are no floors either. */
  Places(int total) {
    this.total = total;
  }

  int freeFor(Cure kind) {
    int ofFloor = Math.min(total, FLOOR) - takenByKind.getOrDefault(kind, 0);
    return Math.max(0, Math.max(total - taken, ofFloor));
  }

  void take(Cure kind) {
    taken++;
    takenByKind.merge(kind, 1, Integer::sum);
  }
}
