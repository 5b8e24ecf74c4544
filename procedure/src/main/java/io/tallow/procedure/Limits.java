package io.tallow.procedure;

import java.time.Duration;

/**
 * Bounds on tenants' procedures. None applies to the cluster's own (S4).
 *
 * @param running how many run at once, over all tenants
 * @param unfinishedPerTenant past this, a tenant's submissions are refused
 * @param records past this many unfinished procedures and results, all tenants' are refused
 */
public record Limits(
    int running, int runningPerTenant, int unfinishedPerTenant, int records, Duration keepResults) {
  public static final Limits DEFAULT =
      new Limits(2048, 256, 10_000, 500_000, Duration.ofMinutes(15));

  public Limits withKeepResults(Duration duration) {
    return new Limits(running, runningPerTenant, unfinishedPerTenant, records, duration);
  }
}
