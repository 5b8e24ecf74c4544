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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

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

  /** Each becomes a mask. */
  private static final int MOST_RANGES = 1024;

  /** Expired rows cannot be written again, so unlike a rule's these masks must be exact. */
  private static final int MOST_BYTES = 4 << 20;

  /** Past this, the series that match are likely to take less room than the filters. */
  private static final int MOST_FILTER_BYTES = 64 << 10;

  /** Takes a reader for any manifest of the region. */
  public static CompletableFuture<Erasure> of(
      Correction correction,
      TableSchema table,
      Manifest manifest,
      long nowNanos,
      Function<Manifest, Editor.Reader> readers) {
    var erasure = new Erasure(new ArrayList<>(), new HashMap<>());
    CompletableFuture<?> done = completedFuture(erasure);
    for (Correction.Where where : correction.deleteConditions()) {
      done = done.thenCompose(_ -> erasure.add(where, table, manifest, nowNanos, readers));
    }
    return done.thenApply(_ -> erasure);
  }

  private CompletableFuture<?> add(
      Correction.Where where,
      TableSchema table,
      Manifest manifest,
      long nowNanos,
      Function<Manifest, Editor.Reader> readers) {
    ScanPlan scan = where.scanOf(table).withoutSeriesOfLostTags(table);
    // The buckets may have been sealed by a clock that was ahead of this one.
    long oldestLive =
        table.allRollups().stream()
            .mapToLong(rollup -> StoredRollup.in(manifest, rollup.contents()).sealedBefore())
            .reduce(table.oldestLiveTime(nowNanos), Math::max);
    CompletableFuture<?> done = completedFuture(this);
    if (!scan.fieldsOfRowFilter().isEmpty() || scan.minTime() >= oldestLive) {
      return done;
    }
    for (Rollup rollup : table.allRollups()) {
      StoredRollup stored = StoredRollup.in(manifest, rollup.contents());
      List<Cover> ofRollup = buckets.computeIfAbsent(rollup.id(), _ -> new ArrayList<>());
      long first = Math.min(manifest.minTime(), stored.buckets().minTime());
      TimeSet span =
          TimeSet.of(stored.query().periodStart(first), stored.query().periodEnd(oldestLive - 1))
              .within(scan.minTime(), scan.maxTime());
      for (TagsAndTimes part :
          span.isEmpty() || stored.wholePeriods(span.first(), span.last()).isEmpty()
              ? List.<TagsAndTimes>of()
              : partsOf(scan, span, rollup)) {
        TimeSet whole =
            TimeSet.unionOf(
                part.times().ranges().stream()
                    .flatMap(
                        each -> stored.wholePeriods(each.first(), each.last()).ranges().stream()));
        TimeSet sealed = whole.minus(TimeSet.of(stored.sealedBefore(), Long.MAX_VALUE));
        TimeSet hidden = whole.within(Long.MIN_VALUE, oldestLive - 1);
        ScanPlan series = part.seriesIn(scan);
        done =
            done.thenCompose(_ -> coversOf(series, sealed, stored.buckets(), readers))
                .thenAccept(covers -> addWithinLimit(ofRollup, covers))
                .thenCompose(_ -> coversOf(series, hidden, manifest, readers))
                .thenAccept(covers -> addWithinLimit(rows, covers));
      }
    }
    return done;
  }

  private static List<TagsAndTimes> partsOf(ScanPlan scan, TimeSet span, Rollup rollup) {
    List<TagsAndTimes> parts = TagsAndTimes.of(scan.rowFilter(), PagedRows.timeOf(scan), span);
    if (parts == null
        || parts.stream().mapToInt(each -> each.times().ranges().size()).sum() > MOST_RANGES) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "the condition is too intricate to tell which expired buckets of materialized view \"%s\" it covers; delete by tags and plain ranges of time"
              .formatted(rollup.name()));
    }
    return parts;
  }

  private void addWithinLimit(List<Cover> list, List<Cover> more) {
    list.addAll(more);
    if (heapBytes() > MOST_BYTES) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED,
          "the DELETE matches too many series in the expired part of a materialized view: listing them takes over %d bytes in one region; delete fewer at once"
              .formatted(MOST_BYTES));
    }
  }

  public long heapBytes() {
    return Stream.concat(rows.stream(), buckets.values().stream().flatMap(List::stream))
        .mapToLong(Cover::heapBytes)
        .sum();
  }

  public boolean isEmpty() {
    return rows.isEmpty() && buckets.values().stream().allMatch(List::isEmpty);
  }

  private static CompletableFuture<List<Cover>> coversOf(
      ScanPlan scan, TimeSet wanted, Manifest manifest, Function<Manifest, Editor.Reader> readers) {
    TimeSet times = wanted.within(manifest.minTime(), manifest.maxTime());
    if (times.isEmpty()
        || (scan.seriesFilter() == null
            && (scan.tagFilters().isEmpty()
                || Cover.bytesOf(scan.tagFilters()) * times.ranges().size()
                    <= MOST_FILTER_BYTES))) {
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

    return found.size() == 0 ? List.of() : List.of(cover.build());
  }
}
