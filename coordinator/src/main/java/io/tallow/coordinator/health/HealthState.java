package io.tallow.coordinator.health;

import java.util.Locale;

/** How a node or a host stands, from best to worst. */
public enum HealthState {
  HEALTHY,
  /** It seems well again, and is given nothing new for a while. */
  PROBATION,
  /** It is given no new work, and keeps what it has. */
  SUSPECT,
  /** Other work has taken its host's cores, and it gives up regions until the rest suffice. */
  STARVED,
  /** Several hosts reach it only through others, and it is emptied by planned moves. */
  CUT_OFF,

  /** It is much later than its peers, and is emptied too, with more haste. */
  SLOW,

  /** Its regions fail over. */
  DEAD;

  public boolean isWorseThan(HealthState other) {
    return compareTo(other) > 0;
  }

  /** Whether it still serves, but so badly that its work should go elsewhere. */
  public boolean isImpaired() {
    return isWorseThan(SUSPECT) && this != DEAD;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
