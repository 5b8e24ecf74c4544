package io.tallow.engine.correction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.engine.series.Cover;
import io.tallow.engine.series.Mask;
import io.tallow.engine.series.TagMatcher;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes or updates the rows that meet a condition.
 *
 * <p>A mask knows only tags and times, and must stay small. If it cannot name exactly the matching
 * rows, it covers more, and the other rows under it are written again as they were. For example,
 * {@code wind > 60} may hold for a million scattered rows. The mask then covers each series from
 * its first such row to its last.
 */
final class RuleEditor implements Editor {
  private static final int MOST_TEXT_BYTES = 64 << 10;

  private static final int MOST_STRETCHES = 16 << 10;

  /** A cover of single rows pays only while it is much smaller than they are. */
  private static final int MOST_SINGLE_ROWS = 1024;

  /** Longer filters mostly name series of other regions, or of none. */
  private static final int SHORT_FILTER_BYTES = 2 << 10;

  private final List<Correction.Assignment> assignments;
  private final TableSchema table;
  private final Reach reach;
  private final Reader reader;
  private final long mostCoverBytes;
  private ScanPlan matching;
  private @Nullable Cover cover;

  /** Whether the cover holds no row but those that match. */
  private boolean isExact;

  /** The tag filters, if they are too long for the cover and so must be tested row by row. */
  private @Nullable TagMatcher uncoveredFilters;

  private @Nullable SlicedRows slices;

  RuleEditor(
      List<Correction.Assignment> assignments,
      ScanPlan matching,
      TableSchema table,
      Reach reach,
      Reader reader,
      long mostCoverBytes) {
    this.assignments = assignments;
    this.matching = matching;
    this.table = table;
    this.reach = reach;
    this.reader = reader;
    this.mostCoverBytes = mostCoverBytes;
  }

  @Override
  public CompletableFuture<Survey> survey() {
    // One mask takes the rows that only await their removal too, so no clock can show them again.
    boolean takesAll = assignments.isEmpty() && isByFiltersAlone() && table.allRollups().isEmpty();
    matching =
        matching.notBefore(takesAll ? Math.min(table.expiredBefore(), reach.from()) : reach.from());
    return reader
        .read(spansBy(List.of()), this::narrowTimes)
        .thenCompose(count ->
            count == 0
                ? completedFuture(Survey.NOTHING)
                : requireUnsealed()
                    .thenCompose(_ -> visibleOf(count))
                    .thenCompose(
                        visible -> coverOf(count).thenApply(found -> plan(visible, found))));
  }

  /** A DELETE by tags and time takes sealed buckets by an {@link Erasure}. */
  private CompletableFuture<?> requireUnsealed() {
    if (assignments.isEmpty() && matching.fieldsOfRowFilter().isEmpty()) {
      return completedFuture(this);
    }
    return countWithin(reach.sealed().first(), reach.sealed().last())
        .thenAccept(count -> {
          if (count > 0) {
            throw reach.refusalOfSealedRows();
          }
        });
  }

  private CompletableFuture<Long> visibleOf(long count) {
    return matching.minTime() >= reach.visibleFrom()
        ? completedFuture(count)
        : countWithin(reach.visibleFrom(), Long.MAX_VALUE);
  }

  private CompletableFuture<Long> countWithin(long first, long last) {
    ScanPlan some =
        spansBy(List.of())
            .within(Math.max(first, matching.minTime()), Math.min(last, matching.maxTime()));
    return some.minTime() > some.maxTime()
        ? completedFuture(0L)
        : reader.read(some, total -> longAt(total, 2, 0));
  }

  /** Gives the keys, then each group's first time, last time and number of rows. */
  private ScanPlan spansBy(List<Expression> keys) {
    Expression time = PagedRows.timeOf(matching);
    List<Aggregate> aggregates =
        List.of(
            new Aggregate(Aggregate.Function.MIN, time, null),
            new Aggregate(Aggregate.Function.MAX, time, null),
            new Aggregate(Aggregate.Function.COUNT, null, null));
    return matching.giving(new ScanPlan.Groups(keys, aggregates, MOST_STRETCHES));
  }

  private long narrowTimes(ScanResult.Page total) {
    long count = longAt(total, 2, 0);
    if (count > 0) {
      matching = matching.within(longAt(total, 0, 0), longAt(total, 1, 0));
    }
    return count;
  }

  private static long longAt(ScanResult.Page page, int column, int row) {
    return ((Vector.Longs) page.columns().get(column)).values()[row];
  }

  private CompletableFuture<Cover> coverOf(long count) {
    if (isByFiltersAlone() && filterBytes() <= Math.min(SHORT_FILTER_BYTES, mostCoverBytes)) {
      return completedFuture(wholeCover());
    }
    boolean byRow = matching.rowFilter() != null && count <= MOST_SINGLE_ROWS;
    List<Expression> keys = new ArrayList<>(PagedRows.tagsOf(matching));
    if (byRow) {
      keys.add(PagedRows.timeOf(matching));
    }
    return reader
        .read(spansBy(keys), spans -> stretchesOf(spans, keys.size()))
        .thenApply(listed -> {
          long most = isByFiltersAlone() ? Math.min(filterBytes(), mostCoverBytes) : mostCoverBytes;
          isExact = byRow || matching.rowFilter() == null;
          return listed.heapBytes() <= most ? listed : wholeCover();
        })
        .exceptionallyCompose(failure ->
            TallowException.of(failure).code() == ErrorCode.LIMIT_EXCEEDED
                ? completedFuture(wholeCover())
                : failedFuture(failure));
  }

  private boolean isByFiltersAlone() {
    return matching.seriesFilter() == null && matching.rowFilter() == null;
  }

  private long filterBytes() {
    return Cover.bytesOf(matching.tagFilters());
  }

  /** Covers the range of time in all series that pass the tag filters, or else in all series. */
  private Cover wholeCover() {
    boolean fits = filterBytes() <= mostCoverBytes;
    isExact = fits && isByFiltersAlone();
    uncoveredFilters = fits ? null : new TagMatcher(matching.tagFilters(), matching.table());
    return Cover.of(coveredFilters(), matching.minTime(), matching.maxTime());
  }

  private List<ScanPlan.TagFilter> coveredFilters() {
    return uncoveredFilters == null ? matching.tagFilters() : List.of();
  }

  private Cover stretchesOf(ScanResult.Page spans, int keyCount) {
    List<Integer> tagIds = matching.table().tagIds();
    var series = SeriesCursor.overFirstColumns(tagIds, spans);
    var stretches = new Cover.Builder();
    for (int row = 0; row < spans.size(); row++) {
      series.moveTo(row);
      stretches.add(
          series.row.tagSet(), longAt(spans, keyCount, row), longAt(spans, keyCount + 1, row));
    }
    return stretches.build();
  }

  private Survey plan(long count, Cover found) {
    cover = found;
    boolean leavesNothing =
        assignments.stream()
            .allMatch(
                each -> each.value() instanceof Expression.Constant value && !value.hasValue());
    if (!isExact) {
      var covered =
          new Correction.Where(
              matching.minTime(), matching.maxTime(), coveredFilters(), null, null);
      slices = slicesOf(covered.scanOf(table).withoutSeriesOfLostTags(table));
    } else if (!leavesNothing) {
      slices = slicesOf(matching);
    }
    return new Survey(count, List.of(new Mask(found, assignedIds())));
  }

  private SlicedRows slicesOf(ScanPlan scan) {
    return new SlicedRows(reader, new PagedRows(reader, scan, fieldsToRead()), hiddenIds().size());
  }

  private List<Integer> assignedIds() {
    return assignments.stream().map(Correction.Assignment::columnId).toList();
  }

  /** The fields that the mask takes from a row, also from one that does not match. */
  private List<Integer> hiddenIds() {
    return assignments.isEmpty() ? fields().map(Column::id).toList() : assignedIds();
  }

  private Stream<Column> fields() {
    return table.columns().stream().filter(column -> column.role() == ColumnRole.FIELD);
  }

  private List<Expression> conditions() {
    return Stream.concat(
            Stream.ofNullable(matching.seriesFilter()), Stream.ofNullable(matching.rowFilter()))
        .toList();
  }

  private List<Expression.Column> fieldsToRead() {
    Set<Integer> ids = new HashSet<>();
    assignments.forEach(each -> ids.addAll(each.value().columnIds()));
    if (!isExact) {
      ids.addAll(hiddenIds());
      conditions().forEach(condition -> ids.addAll(condition.columnIds()));
    }
    return fields()
        .filter(column -> ids.contains(column.id()))
        .map(column -> new Expression.Column(column.id(), ValueType.of(column.type())))
        .toList();
  }

  @Override
  public CompletableFuture<Boolean> writeSome(NewRows rows) {
    return slices == null ? completedFuture(false) : slices.next(slice -> write(slice, rows));
  }

  @Override
  public long heldBytes() {
    return slices == null ? 0 : slices.heldBytes();
  }

  /** Returns how many of the rows it has dealt with. */
  private int write(Rows page, NewRows rows) {
    int[] matches = matchesIn(page);
    Rows matched = page.subset(matches);
    List<Integer> ids = hiddenIds();
    List<Vector> newValues =
        matches.length == 0
            ? List.of()
            : assignments.stream().map(each -> Evaluator.evaluate(each.value(), matched)).toList();
    List<Vector> oldValues = isExact ? List.of() : ids.stream().map(page::column).toList();
    long[] times = ((Vector.Longs) page.column(matching.table().timeColumnId())).values();
    var series = new SeriesCursor(matching.table().tagIds(), page);
    long[] stretches = {};
    long written = 0;
    int row = 0;
    for (int match = 0; row < page.size() && written < SlicedRows.SLICE_BYTES; row++) {
      if (series.moveTo(row)) {
        byte[] tagSet = series.row.tagSet();
        stretches = requireNonNull(cover).stretchesOf(tagSet, 0, tagSet.length);
      }
      boolean isMatch = match < matches.length && matches[match] == row;
      if (isMatch ? !assignments.isEmpty() : Cover.stretchAt(stretches, times[row]) >= 0) {
        for (int i = 0; i < ids.size(); i++) {
          if (isMatch) {
            requireShort(newValues.get(i), match);
          }
          NewRows.addField(
              series.row,
              ids.get(i),
              (isMatch ? newValues : oldValues).get(i),
              isMatch ? match : row);
        }
        rows.add(series.row, times[row]);
        written += series.row.size();
      }
      match += isMatch ? 1 : 0;
    }
    return row;
  }

  /** As in a scan, a later condition never sees a row that an earlier one has refused. */
  private int[] matchesIn(Rows page) {
    int[] matches = passingFilters(page);
    for (Expression condition : isExact ? List.<Expression>of() : conditions()) {
      int[] earlier = matches;
      if (earlier.length > 0) {
        matches =
            Arrays.stream(Evaluator.select(condition, page.subset(earlier)))
                .map(each -> earlier[each])
                .toArray();
      }
    }
    return matches;
  }

  private int[] passingFilters(Rows page) {
    if (uncoveredFilters == null) {
      return IntStream.range(0, page.size()).toArray();
    }
    var series = new SeriesCursor(matching.table().tagIds(), page);
    IntStream.Builder passing = IntStream.builder();
    boolean passes = false;
    for (int row = 0; row < page.size(); row++) {
      if (series.moveTo(row)) {
        byte[] tagSet = series.row.tagSet();
        passes = uncoveredFilters.matches(tagSet, 0, tagSet.length);
      }
      if (passes) {
        passing.add(row);
      }
    }
    return passing.build().toArray();
  }

  /** No gateway sees the values that a rule computes, so none has held their rows to its limit. */
  private static void requireShort(Vector values, int index) {
    if (values instanceof Vector.Texts texts
        && !texts.isNull(index)
        && texts.get(index).getBytes(UTF_8).length > MOST_TEXT_BYTES) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED,
          "an UPDATE can set a text of at most " + MOST_TEXT_BYTES + " bytes");
    }
  }
}
