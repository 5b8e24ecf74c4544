package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.KeyRange;
import io.tallow.model.expression.Rows;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes rows until a page is full, and then says where the scan must go on. */
final class PageCollector extends SeriesCollector {
  private static final byte[] BEFORE_ALL_TAGS = {};

  private final RowBuffer page;
  private final long limit;
  private final long pageRows;
  private final long pageBytes;
  private @Nullable Resume stop;

  PageCollector(
      ScanColumns columns,
      Reservation account,
      ScanPlan.RawRows plan,
      int pageRows,
      long pageBytes) {
    super(columns, account);
    page = new RowBuffer(plan.columns());
    limit = plan.order().isEmpty() ? plan.limit() : ScanPlan.RawRows.NO_LIMIT;
    this.pageRows = Math.min(limit, Math.max(1, pageRows));
    this.pageBytes = pageBytes;
  }

  @Override
  boolean addSeries(SeriesMerger series) {
    if (!skipReturnedRows(series)) {
      return true;
    }
    while (page.size() < limit && series.nextWindow()) {
      Rows rows = window(series).filtered();
      int taken = page.add(rows, (int) (pageRows - page.size()), pageBytes);
      account();
      if (taken < rows.size()) {
        stop = resumeAt(series, timesOf(rows)[taken]);
        return false;
      }
    }
    return page.size() < limit;
  }

  /** Steps over what earlier pages returned. Returns false if that is the whole series. */
  private boolean skipReturnedRows(SeriesMerger series) {
    Resume resume = columns.plan.resume();
    if (resume == null) {
      return true;
    }
    byte[] tagSet = resume.tagSet();
    int order = series.series().compareSeries(resume.keys().first(), tagSet, 0, tagSet.length);
    if (order == 0) {
      series.skipBefore(resume.time());
    }
    return order >= 0;
  }

  private static Resume resumeAt(SeriesMerger merger, long time) {
    SeriesSource series = merger.series();

    return new Resume(
        new KeyRange(series.key(), merger.selection().keys().last()), series.copyOfTags(), time);
  }

  @Override
  long heapBytes() {
    return page.bytes();
  }

  @Override
  ScanResult finish(List<Slice> unvisited, ScanStatistics statistics) {
    List<Resume> unfinished = new ArrayList<>();
    if (stop != null && page.size() < limit) {
      unfinished.add(stop);
      unvisited.forEach(slice -> addRange(slice, unfinished));
    }
    return page.toPage(unfinished, statistics);
  }

  /**
   * One range covers all that is left of a region, since the plan's filters skip its gaps again.
   */
  private static void addRange(Slice slice, List<Resume> unfinished) {
    KeyRange keys = slice.selection().keys();
    Resume previous = unfinished.getLast();
    if (slice.view().range().contains(previous.keys().last())) {
      KeyRange longer = new KeyRange(previous.keys().first(), keys.last());
      unfinished.set(unfinished.size() - 1, new Resume(longer, previous.tagSet(), previous.time()));
    } else {
      unfinished.add(new Resume(keys, BEFORE_ALL_TAGS, Long.MIN_VALUE));
    }
  }
}
