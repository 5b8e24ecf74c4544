package io.tallow.coordinator.health;

/** A verdict, and its reason in words for an operator. */
public record Finding(HealthState verdict, String reason) {
  static final Finding UNHEARD = new Finding(HealthState.SUSPECT, "it has not been heard yet");
  static final Finding HEALTHY = new Finding(HealthState.HEALTHY, "");

  /** This one, unless the other is worse. */
  Finding orWorse(Finding other) {
    return other.verdict.isWorseThan(verdict) ? other : this;
  }
}
