package io.tallow.engine.correction;

import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.ErrorCode;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import java.time.Instant;

/**
 * How far back a correction goes. It changes every row that can still be shown again, but reports
 * only the visible ones.
 *
 * @param from the earliest row that it changes
 * @param visibleFrom the earliest row that queries show
 * @param sealed where a view has counted the rows for good, and would miss a change (S22)
 */
public record Reach(long from, long visibleFrom, TimeSet sealed) {
  public static Reach of(TableSchema table, Manifest manifest, long nowNanos, long restorableFrom) {
    long unsealedFrom = restorableFrom;
    TimeSet sealed = TimeSet.NONE;
    for (Rollup view : table.allRollups()) {
      long before = StoredRollup.in(manifest, view.contents()).sealedBefore();
      if (before > view.contents().firstTime()) {
        unsealedFrom = Math.max(unsealedFrom, before);
        sealed = sealed.plus(TimeSet.of(view.contents().firstTime(), before - 1));
      }
    }
    long visibleFrom = table.oldestLiveTime(nowNanos);
    return new Reach(Math.min(visibleFrom, unsealedFrom), visibleFrom, sealed);
  }

  TallowException refusalOfSealedRows() {
    return new TallowException(
        ErrorCode.INVALID_VALUE,
        "the times before %s have expired, so a materialized view could not count a change to them"
            .formatted(Instant.EPOCH.plusNanos(sealed.last() + 1)));
  }
}
