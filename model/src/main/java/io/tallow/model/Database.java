package io.tallow.model;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.version.Since;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A tenant.
 *
 * @param isBeingRestored whether its tables are yet to appear
 */
public record Database(long id, String name, Options options, @Since(7) boolean isBeingRestored) {
  public Database(long id, String name, Options options) {
    this(id, name, options, false);
  }

  /** A client that is told that its table does not exist would throw its rows away. */
  public TallowException notYetRestored() {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "database \"" + name + "\" is being restored; try again later");
  }

  /**
   * A tenant's settings. A quota of 0 means no limit.
   *
   * @param ttlNanos the TTL of tables that {@linkplain TtlOrigin take it}, or 0 for none
   * @param regions the region count of tables that do not state one, or 0 for the cluster's default
   * @param maxFutureNanos how far ahead of the clock a row's time may be, or 0 for any time
   * @param statementTimeoutNanos how long a query of its tables may work, or 0 for no such limit
   * @param undropWindowNanos how long dropped and truncated tables are kept, or null for an hour
   */
  public record Options(
      boolean autoCreate,
      long ttlNanos,
      int regions,
      long maxSeries,
      long maxSamplesPerSecond,
      int maxConcurrentQueries,
      long maxFutureNanos,
      long statementTimeoutNanos,
      @Nullable Long undropWindowNanos) {
    public static final Options DEFAULT = new Options(true, 0, 0, 0, 0, 0, 0, 0, null);

    /** Whether both agree on the limits that gateways enforce by themselves. */
    public boolean limitsRequestsLike(Options other) {
      return maxSeries == other.maxSeries
          && maxSamplesPerSecond == other.maxSamplesPerSecond
          && maxConcurrentQueries == other.maxConcurrentQueries
          && maxFutureNanos == other.maxFutureNanos
          && statementTimeoutNanos == other.statementTimeoutNanos;
    }

    /** The latest time that a row may have. */
    public long latestTime(long nowNanos) {
      return maxFutureNanos == 0 || maxFutureNanos > Long.MAX_VALUE - nowNanos
          ? Long.MAX_VALUE
          : nowNanos + maxFutureNanos;
    }

    public Duration undropWindow() {
      return undropWindowNanos == null ? Duration.ofHours(1) : Duration.ofNanos(undropWindowNanos);
    }
  }

  /** The options that a statement names. A null leaves one as the statement finds it. */
  public record OptionChanges(
      @Nullable Boolean autoCreate,
      @Nullable Long ttlNanos,
      @Nullable Integer regions,
      @Nullable Long maxSeries,
      @Nullable Long maxSamplesPerSecond,
      @Nullable Integer maxConcurrentQueries,
      @Nullable Long maxFutureNanos,
      @Nullable Long statementTimeoutNanos,
      @Nullable Long undropWindowNanos) {
    public Options applyTo(Options old) {
      return new Options(
          requireNonNullElse(autoCreate, old.autoCreate()),
          requireNonNullElse(ttlNanos, old.ttlNanos()),
          requireNonNullElse(regions, old.regions()),
          requireNonNullElse(maxSeries, old.maxSeries()),
          requireNonNullElse(maxSamplesPerSecond, old.maxSamplesPerSecond()),
          requireNonNullElse(maxConcurrentQueries, old.maxConcurrentQueries()),
          requireNonNullElse(maxFutureNanos, old.maxFutureNanos()),
          requireNonNullElse(statementTimeoutNanos, old.statementTimeoutNanos()),
          undropWindowNanos != null ? undropWindowNanos : old.undropWindowNanos());
    }
  }
}
