package io.tallow.engine.scan;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.TextSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes rows until a page is full, and then says where the scan must go on. */
final class PageCollector extends SeriesCollector {
  private static final byte[] BEFORE_ALL_TAGS = {};

  private final List<Expression.Column> wanted;
  private final long limit;
  private final long pageRows;
  private final long pageBytes;
  private final RowBuffer page;
  private @Nullable Resume stop;

  PageCollector(
      ScanColumns columns,
      Reservation memory,
      ScanPlan.RawRows plan,
      int pageRows,
      long pageBytes) {
    super(columns, memory);
    wanted = plan.columns();
    page = new RowBuffer(wanted);
    limit = plan.order().isEmpty() ? plan.limit() : ScanPlan.RawRows.NO_LIMIT;
    this.pageRows = Math.min(limit, Math.max(1, pageRows));
    this.pageBytes = pageBytes;
  }

  @Override
  boolean isFull() {
    return page.bytes() >= pageBytes;
  }

  @Override
  boolean addWindow(SeriesMerger series) {
    if (isFull()) {
      // The window may be another large row, which would be decoded in vain.
      stop = resumeAt(series, series.rowTimes().times[0]);
      return false;
    }
    Rows rows = rowsOf(series);
    if (rows.size() == 0) {
      return true;
    }
    int taken = page.add(rows, (int) (pageRows - page.size()), pageBytes);
    account();
    if (taken < rows.size()) {
      stop = resumeAt(series, columns.timesOf(rows)[taken]);
      return false;
    }
    return page.size() < limit;
  }

  /** Steps over what earlier pages returned. */
  @Override
  boolean startSeries(SeriesMerger series) {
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

    Selection slice = merger.selection();
    KeyRange keys = new KeyRange(series.key(), slice.keys().last());
    return new Resume(keys, slice.minTime(), slice.maxTime(), series.copyOfTags(), time);
  }

  @Override
  long answerBytes() {
    return page.bytes();
  }

  @Override
  TextSize textsHeldOnce() {
    return page.large();
  }

  @Override
  ScanResult finish(List<Piece> unvisited, ScanStatistics statistics) {
    List<Resume> unfinished = new ArrayList<>();
    if (page.size() < limit) {
      Stream.ofNullable(stop).forEach(unfinished::add);
      unvisited.forEach(piece -> addRange(piece, unfinished));
    }
    return page.toPage(unfinished, statistics);
  }

  /** Neighbours over the same times become one, since the plan's filters skip their gaps again. */
  private void addRange(Piece piece, List<Resume> unfinished) {
    Selection next = piece.selection();
    Resume previous = unfinished.isEmpty() ? null : unfinished.getLast();
    if (previous != null
        && piece.view().range().contains(previous.keys().last())
        && previous.minTime() == next.minTime()
        && previous.maxTime() == next.maxTime()) {
      KeyRange longer = new KeyRange(previous.keys().first(), next.keys().last());
      unfinished.set(unfinished.size() - 1, previous.over(longer, next.minTime(), next.maxTime()));
    } else {
      unfinished.add(startOf(columns.plan, next.keys(), next.minTime(), next.maxTime()));
    }
  }

  /** Returns where to begin a part of a plan's keys and times of which this page has no row. */
  static Resume startOf(ScanPlan plan, KeyRange keys, long minTime, long maxTime) {
    Resume start = plan.resume();
    return start != null && start.keys().first() == keys.first()
        ? start.over(keys, minTime, maxTime)
        : new Resume(keys, minTime, maxTime, BEFORE_ALL_TAGS, Long.MIN_VALUE);
  }
}
