package io.tallow.coordinator.health;

/** How many nodes of one role have each verdict. */
@SuppressWarnings("EnumOrdinal") // The verdicts are declared from the best to the worst.
final class Verdicts {
  private final int[] counts = new int[HealthState.values().length];
  private int total;

  void add(HealthState verdict) {
    counts[verdict.ordinal()]++;
    total++;
  }

  /** The best verdict that at least half of them reach. */
  HealthState usual() {
    HealthState median = at((total - 1) / 2);
    // The others could not carry the work of more than a third that only seem unproven.
    boolean fewProven =
        median == HealthState.HEALTHY && at((2 * total - 1) / 3) != HealthState.HEALTHY;
    return fewProven ? HealthState.PROBATION : median;
  }

  private HealthState at(int rank) {
    int verdict = 0;
    for (int reached = counts[0]; reached <= rank; reached += counts[verdict]) {
      verdict++;
    }
    return HealthState.values()[verdict];
  }
}
