package io.tallow.check.promises.load;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How much load to offer. Rates are per second.
 *
 * @param tables ledger tables, whose rows are written, overwritten and queried
 * @param regions regions of each ledger table
 * @param sweeps writes that touch every region, and queries of each whole ledger table
 * @param changingTables tables whose schema changes all the time
 * @param changes schema changes, over all changing tables
 * @param upkeep flushes, compactions, moves, splits and tables made by a write
 * @param timeToLive the ledger tables' TTL, if they have one
 */
public record LoadProfile(
    int tables,
    int regions,
    double writes,
    double queries,
    double sweeps,
    int changingTables,
    double changes,
    double upkeep,
    @Nullable Duration timeToLive) {
  public static final LoadProfile USUAL = new LoadProfile(3, 8, 100, 60, 10, 3, 5, 1.5, null);

  public LoadProfile withTables(int count, int regionsEach, double sweepRate) {
    return new LoadProfile(
        count,
        regionsEach,
        writes,
        queries,
        sweepRate,
        changingTables,
        changes,
        upkeep,
        timeToLive);
  }

  /** Only writes and queries, for scenarios that bring their own procedures. */
  public LoadProfile withoutProcedures() {
    return new LoadProfile(tables, regions, writes, queries, sweeps, 0, 0, 0, timeToLive);
  }
}
