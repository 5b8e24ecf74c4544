package io.tallow.engine.correction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.series.Cover;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.ErrorCode;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a DELETE by tags and time takes from rollups where the rows have expired. It removes the
 * periods that it covers whole. Sealed buckets are masked. The rows of the others are only hidden,
 * so those are masked, and the buckets computed again.
 *
 * @param rows the hidden rows to mask
 * @param buckets by rollup, the buckets to mask
 */
public record Erasure(List<Cover> rows, Map<Integer, List<Cover>> buckets) {
  public static final Erasure NOTHING = new Erasure(List.of(), Map.of());

  /** Takes a reader for any manifest of the region. */
  public static CompletableFuture<Erasure> of(
      Correction correction,
      TableSchema table,
      Manifest manifest,
      long nowNanos,
      Function<Manifest, Editor.Reader> readers) {
    if (table.allRollups().isEmpty()
        || !(correction instanceof Correction.ByRule rule)
        || !rule.assignments().isEmpty()
        || rule.where().rowFilter() != null) {
      return completedFuture(NOTHING);
    }
    ScanPlan scan = rule.where().scanOf(table).withoutSeriesOfLostTags(table);
    TimeSet expired = TimeSet.of(table.oldestLiveTime(nowNanos), Long.MAX_VALUE).complement();
    TimeSet covered = TimeSet.NONE;
    Map<Integer, List<Cover>> buckets = new HashMap<>();
    CompletableFuture<?> done = completedFuture(buckets);
    for (Rollup rollup : table.allRollups()) {
      StoredRollup stored = StoredRollup.in(manifest, rollup.contents());
      TimeSet whole = stored.wholePeriods(scan.minTime(), scan.maxTime());
      TimeSet sealed = whole.minus(TimeSet.of(stored.sealedBefore(), Long.MAX_VALUE));
      covered = covered.plus(whole);
      done =
          done.thenCompose(_ -> coversOf(scan, sealed, stored.buckets(), readers))
              .thenAccept(covers -> buckets.put(rollup.id(), covers));
    }
    TimeSet hidden = covered.within(expired.first(), expired.last());
    return done.thenCompose(_ -> coversOf(scan, hidden, manifest, readers))
        .thenApply(rows -> new Erasure(rows, buckets));
  }

  public boolean isEmpty() {
    return rows.isEmpty() && buckets.values().stream().allMatch(List::isEmpty);
  }

  private static CompletableFuture<List<Cover>> coversOf(
      ScanPlan scan, TimeSet wanted, Manifest manifest, Function<Manifest, Editor.Reader> readers) {
    TimeSet times = wanted.within(manifest.minTime(), manifest.maxTime());
    if (times.isEmpty() || scan.seriesFilter() == null) {
      return completedFuture(
          times.ranges().stream()
              .map(each -> Cover.of(scan.tagFilters(), each.first(), each.last()))
              .toList());
    }
    var series =
        new ScanPlan.Groups(List.copyOf(PagedRows.tagsOf(scan)), List.of(), Integer.MAX_VALUE);
    return readers
        .apply(manifest)
        .read(
            scan.within(times.first(), times.last()).giving(series),
            found -> listed(found, scan.table().tagIds(), times));
  }

  private static List<Cover> listed(ScanResult.Page found, List<Integer> tagIds, TimeSet times) {
    var series = SeriesCursor.overFirstColumns(tagIds, found);
    var cover = new Cover.Builder();
    for (int row = 0; row < found.size(); row++) {
      series.moveTo(row);
      times.ranges().forEach(each -> cover.add(series.row.tagSet(), each.first(), each.last()));
    }
    if (cover.bytes() > RuleEditor.MOST_COVER_BYTES) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED,
          "the DELETE matches too many series in the expired part of a materialized view; choose them with = or IN, or delete fewer at once");
    }
    return found.size() == 0 ? List.of() : List.of(cover.build());
  }
}
