package io.tallow.wire.runtime;

/**
 * What a node has had of its host's cores, as running totals.
 *
 * @param ranNanos how long its loop has run
 * @param waitedNanos how long its loop has been ready to run, and waited for a core
 * @param usedNanos the processor time of all its threads, divided by the cores that they may use
 */
public record CoreTimes(long ranNanos, long waitedNanos, long usedNanos) {
  /** What a system gives that does not keep these times. */
  public static final CoreTimes UNKNOWN = new CoreTimes(0, 0, 0);

  public CoreTimes since(CoreTimes earlier) {
    return new CoreTimes(
        ranNanos - earlier.ranNanos,
        waitedNanos - earlier.waitedNanos,
        usedNanos - earlier.usedNanos);
  }
}
