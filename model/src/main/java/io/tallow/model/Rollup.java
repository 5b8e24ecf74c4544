package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view, as its table knows it. The table's regions keep the view's aggregates for
 * each series and bucket of time, and go on keeping them after the rows have expired.
 *
 * @param view a copy of the view, from which UNDROP makes it again
 * @param ttlNanos how long a bucket is kept after its end, or 0 for ever
 * @param expiredBefore as for a table
 * @param ttlCut as for a table
 */
@Since(5)
public record Rollup(
    String name,
    View view,
    Contents contents,
    long ttlNanos,
    long expiredBefore,
    @Nullable TtlCut ttlCut) {

  /**
   * All that decides what the buckets hold.
   *
   * @param id the column id of the first aggregate. The others follow it, and the table uses none
   *     of them.
   * @param query an encoded {@code RollupQuery}
   * @param firstTime earlier rows had expired when the rollup was made, and do not count
   */
  @Since(5)
  public record Contents(int id, String query, long firstTime) {
    public Contents {
      // Every version of the table repeats it, and so does each region's manifest.
      query = query.intern();
    }

    public Contents from(long time) {
      return new Contents(id, query, Math.max(firstTime, time));
    }
  }

  public int id() {
    return contents.id;
  }

  public Rollup renamed(String newName) {
    return new Rollup(newName, view, contents, ttlNanos, expiredBefore, ttlCut);
  }

  public Rollup withTtl(long newTtlNanos) {
    TtlCut cut = isTtlInDoubt() ? null : ttlCut;
    return new Rollup(name, view, contents, newTtlNanos, expiredBefore, cut);
  }

  /** See {@link TtlCut#IN_DOUBT}. */
  public boolean isTtlInDoubt() {
    return TtlCut.IN_DOUBT.equals(ttlCut);
  }

  public Rollup goneBefore(long time) {
    return new Rollup(name, view, contents, ttlNanos, time, ttlCut);
  }

  /** Returns this for regions that have none of its buckets, and all rows from a time on. */
  public Rollup restartedAt(long firstTime) {
    var restarted = new Contents(contents.id, contents.query, firstTime);
    return new Rollup(name, view, restarted, ttlNanos, Long.MIN_VALUE, ttlCut);
  }

  /**
   * Returns the table with this rollup's expiry in place of its own. The same rules hold for both.
   */
  public TableSchema expiryOn(TableSchema table) {
    return table.withExpiry(ttlNanos, expiredBefore, ttlCut);
  }

  /** Applies a change of a table's expiry to this rollup's. */
  public Rollup withExpiry(TableSchema table, UnaryOperator<TableSchema> change) {
    TableSchema changed = change.apply(expiryOn(table));
    return new Rollup(
        name, view, contents, changed.ttlNanos(), changed.expiredBefore(), changed.ttlCut());
  }
}
