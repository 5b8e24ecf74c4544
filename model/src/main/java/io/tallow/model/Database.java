package io.tallow.model;

/** A tenant. */
public record Database(long id, String name, Options options) {
  /**
   * A tenant's settings. A quota of 0 means no limit.
   *
   * @param ttlNanos the TTL of tables that writes create, or 0 for none
   * @param regions the region count of tables that do not state one, or 0 for the cluster's default
   */
  public record Options(
      boolean autoCreate,
      long ttlNanos,
      int regions,
      long maxSeries,
      long maxSamplesPerSecond,
      int maxConcurrentQueries) {
    public static final Options DEFAULT = new Options(true, 0, 0, 0, 0, 0);
  }
}
