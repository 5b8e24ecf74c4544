package io.tallow.model.scan;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.KeyRange;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TtlCut;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What to read from the regions of one table. Columns are named by id.
 *
 * @param minTime the earliest time wanted, included
 * @param maxTime the latest time wanted, included
 * @param tagFilters all must hold
 * @param seriesFilter a further condition that reads tags only
 * @param rowFilter a further condition on any column, checked after versions of a row are merged
 * @param resume where a paged scan goes on, or null at its start
 */
public record ScanPlan(
    Table table,
    long minTime,
    long maxTime,
    List<TagFilter> tagFilters,
    @Nullable Expression seriesFilter,
    @Nullable Expression rowFilter,
    Output output,
    @Nullable Resume resume) {

  /**
   * As much of the schema as a scan needs. Any other column id is a field's.
   *
   * @param hasLostTags whether stored series may have other tags, and must then be left out
   * @param rollup if there is one, the scan reads its buckets in place of the table's rows
   * @param withHiddenRows whether it also reads the rows that a longer TTL would bring back
   * @param withOwedRows whether it also reads the rows that only a running backup keeps
   */
  public record Table(
      int timeColumnId,
      int firstTagId,
      List<Integer> tagIds,
      @Since(4) boolean hasLostTags,
      @Since(5) Rollup.@Nullable Contents rollup,
      @Since(value = 5, hint = true) boolean withHiddenRows,
      @Since(value = 5, hint = true) boolean withOwedRows) {
    public Table(int timeColumnId, int firstTagId, List<Integer> tagIds, boolean hasLostTags) {
      this(timeColumnId, firstTagId, tagIds, hasLostTags, null, false, false);
    }

    private Table with(List<Integer> tags, boolean mayHaveOthers, Rollup.@Nullable Contents read) {
      return new Table(
          timeColumnId, firstTagId, tags, mayHaveOthers, read, withHiddenRows, withOwedRows);
    }

    public static Table of(TableSchema schema) {
      int timeColumnId = -1;
      List<Integer> tagIds = new ArrayList<>();
      for (Column column : schema.columns()) {
        if (column.role() == ColumnRole.TAG) {
          tagIds.add(column.id());
        } else if (column.role() == ColumnRole.TIME) {
          timeColumnId = column.id();
        }
      }
      return new Table(
          timeColumnId,
          schema.firstTagId(),
          tagIds,
          false,
          RollupQuery.shownBy(schema),
          TtlCut.TAKEN_BACK.equals(schema.ttlCut()) || TtlCut.OWED.equals(schema.ttlCut()),
          TtlCut.OWED.equals(schema.ttlCut()));
    }
  }

  /** The tag has one of these values. */
  public record TagFilter(int columnId, List<String> values) {}

  /** The shape of the answer. */
  public sealed interface Output {}

  /**
   * Rows. Those of one series come oldest first, but in a long history not all together.
   *
   * @param order with a limit that fits a page, the answer holds at least the first {@code limit}
   *     rows in this order; the caller still sorts and cuts
   * @param limit how many rows the caller needs, or {@link #NO_LIMIT}
   * @param pageRows about the most rows that one node returns at once
   */
  public record RawRows(
      List<Expression.Column> columns, List<RowOrder> order, long limit, int pageRows)
      implements Output {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    public static RawRows inOnePage(List<Expression.Column> columns) {
      return new RawRows(columns, List.of(), NO_LIMIT, Integer.MAX_VALUE);
    }

    /**
     * Returns the order if regions can cut the rows by it, and none if they must return all or any.
     */
    public List<RowOrder> orderToCutBy() {
      return limit > 0 && limit <= pageRows ? order : List.of();
    }
  }

  /** One key of the order that says which rows a limit keeps. Among equal rows it keeps any. */
  public record RowOrder(Expression key, boolean descending, boolean nullsFirst) {
    /** Compares two values of the key. */
    public int compare(Vector left, int leftRow, Vector right, int rightRow) {
      if (left.isNull(leftRow) || right.isNull(rightRow)) {
        int nullsLast = Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
        return nullsFirst ? -nullsLast : nullsLast;
      }
      return descending
          ? ValueOrder.compare(key.type(), right, rightRow, left, leftRow)
          : ValueOrder.compare(key.type(), left, leftRow, right, rightRow);
    }
  }

  /**
   * One row for each distinct value of the keys. More than {@code maxGroups} is an error.
   *
   * @param quantiles for each SAMPLE, what is wanted of it. It is given only if no group has two
   *     values of the first tag, so that a worker which has read all series of one can settle it.
   */
  public record Groups(
      List<Expression> keys,
      List<Aggregate> aggregates,
      int maxGroups,
      @Nullable FirstBuckets firstBuckets,
      @Since(5) @Nullable GroupBounds bounds,
      @Since(5) @Nullable List<List<Quantile>> quantiles)
      implements Output {
    public Groups(
        List<Expression> keys,
        List<Aggregate> aggregates,
        int maxGroups,
        @Nullable FirstBuckets firstBuckets) {
      this(keys, aggregates, maxGroups, firstBuckets, null, null);
    }

    public Groups(List<Expression> keys, List<Aggregate> aggregates, int maxGroups) {
      this(keys, aggregates, maxGroups, null);
    }
  }

  /**
   * The caller sorts the groups by one of their keys, a bucket of the time, and keeps only so many.
   * Groups of later buckets in that order may then be missing from the answer, or lack rows.
   */
  public record FirstBuckets(Expression.Bucket key, boolean newest, long groups) {}

  /**
   * Work on whole series, done where they are stored. It takes the rows of the first output, whose
   * columns it names by position, through some steps. Before cluster version 5, the only steps are
   * to add a column for each neighbour and then to filter.
   *
   * @param first all rows in one page, or groups that never span two series
   * @param series what tells the series apart
   * @param time what orders the rows of a series, if there are neighbours; it never repeats there
   * @param then groups, or rows in one page
   * @param gaps if there are any, they are filled before the steps
   * @param weighing if there is one, the first output has the tags, its bucket, a count and spans,
   *     and {@code then} groups the rows that a {@link Weigher} makes of the tags and the spans
   * @param steps if they are given, they take the place of the neighbours and the filter
   */
  public record WholeSeries(
      Output first,
      List<Expression> series,
      @Nullable Expression time,
      List<Neighbour> neighbours,
      @Nullable Expression filter,
      Output then,
      @Since(5) @Nullable Weighing weighing,
      @Since(5) @Nullable Gaps gaps,
      @Since(5) @Nullable List<SeriesStep> steps)
      implements Output {

    public WholeSeries(
        Output first,
        List<Expression> series,
        @Nullable Expression time,
        List<Neighbour> neighbours,
        @Nullable Expression filter,
        Output then) {
      this(first, series, time, neighbours, filter, then, null, null, null);
    }

    /** The steps, in whichever form they were sent. */
    public List<SeriesStep> allSteps() {
      if (steps != null) {
        return steps;
      }
      List<SeriesStep> all = new ArrayList<>();
      if (time != null) {
        all.add(
            new SeriesStep.Window(
                List.of(),
                List.of(new RowOrder(time, false, false)),
                neighbours.stream().map(Neighbour::toFunction).toList()));
      }
      if (filter != null) {
        all.add(new SeriesStep.Filter(filter));
      }
      return all;
    }

    public WholeSeries giving(Output other) {
      return new WholeSeries(first, series, time, neighbours, filter, other, weighing, gaps, steps);
    }
  }

  /**
   * The value at another row of the series, as lag and lead give it.
   *
   * @param distance how many rows later, or earlier if it is negative
   * @param fallback the value where there is no such row
   */
  public record Neighbour(
      Expression value, int distance, boolean ignoreNulls, Expression fallback) {

    private WindowFunction toFunction() {
      Expression rows = Expression.Constant.of(ValueType.BIGINT, distance);
      return new WindowFunction(
          WindowFunction.Kind.LEAD, List.of(value, rows, fallback), ignoreNulls, null, Frame.ALL);
    }
  }

  public static ScanPlan of(
      TableSchema schema,
      long minTime,
      long maxTime,
      List<TagFilter> tagFilters,
      @Nullable Expression seriesFilter,
      @Nullable Expression rowFilter,
      Output output) {
    return new ScanPlan(
        Table.of(schema), minTime, maxTime, tagFilters, seriesFilter, rowFilter, output, null);
  }

  /** Returns this plan without the rows that have expired. */
  public ScanPlan notBefore(long oldestLiveTime) {
    return within(Math.max(minTime, oldestLiveTime), maxTime);
  }

  /**
   * Returns this plan without the rows, or the buckets of its rollup, that have expired by a time.
   */
  public ScanPlan liveAt(TableSchema schema, long nowNanos) {
    Rollup.Contents read = table.rollup();
    if (read == null) {
      return notBefore(schema.oldestLiveTime(nowNanos));
    }
    for (Rollup rollup : schema.allRollups()) {
      if (rollup.contents().equals(read)) {
        return notBefore(new ViewExpiry(schema, rollup).visibleFrom(nowNanos));
      }
    }
    // An open block has made the rollup, so its buckets all come from the live rows.
    return reading(read.from(schema.oldestLiveTime(nowNanos)));
  }

  /** Returns this plan for a rollup of its table, or with null for the table's own rows. */
  public ScanPlan reading(Rollup.@Nullable Contents rollup) {
    Table other = table.with(table.tagIds(), table.hasLostTags(), rollup);
    return new ScanPlan(
        other, minTime, maxTime, tagFilters, seriesFilter, rowFilter, output, resume);
  }

  public boolean readsEverySeries() {
    return tagFilters.isEmpty();
  }

  public ScanPlan giving(Output other) {
    return new ScanPlan(
        table, minTime, maxTime, tagFilters, seriesFilter, rowFilter, other, resume);
  }

  /** Gives the number of a table's rows. */
  public static ScanPlan counting(TableSchema table) {
    var count =
        new Groups(List.of(), List.of(new Aggregate(Aggregate.Function.COUNT, null, null)), 1);
    return of(table, Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, null, count);
  }

  public ScanPlan ofSeries(List<TagFilter> tags, @Nullable Expression filter) {
    return new ScanPlan(table, minTime, maxTime, tags, filter, rowFilter, output, resume);
  }

  public ScanPlan withRowFilter(@Nullable Expression filter) {
    return new ScanPlan(table, minTime, maxTime, tagFilters, seriesFilter, filter, output, resume);
  }

  /** Returns this plan for only the rows at which a value is not null. */
  public ScanPlan wherePresent(Expression value) {
    Expression absent = Expression.Call.of(Operation.IS_NULL, ValueType.BOOLEAN, value);
    Expression present = Expression.Call.of(Operation.NOT, ValueType.BOOLEAN, absent);
    return withRowFilter(
        rowFilter == null
            ? present
            : Expression.Call.of(Operation.AND, ValueType.BOOLEAN, rowFilter, present));
  }

  public List<Expression.Column> fieldsOfRowFilter() {
    Set<Expression.Column> fields = new LinkedHashSet<>();
    if (rowFilter != null) {
      addFields(rowFilter, fields);
    }
    return List.copyOf(fields);
  }

  private void addFields(Expression expression, Set<Expression.Column> fields) {
    if (expression instanceof Expression.Column column
        && column.id() != table.timeColumnId()
        && !table.tagIds().contains(column.id())) {
      fields.add(column);
    }
    expression.children().forEach(child -> addFields(child, fields));
  }

  /** Returns this plan over other times. */
  public ScanPlan within(long earliest, long latest) {
    return new ScanPlan(
        table, earliest, latest, tagFilters, seriesFilter, rowFilter, output, resume);
  }

  /**
   * Returns this plan for a later version that only added columns. A series with an added tag is
   * newer than the scan, and would look like a repeat of another series, so it is left out.
   */
  public ScanPlan withoutSeriesOfNewTags(TableSchema later) {
    List<Integer> tagIds = new ArrayList<>(table.tagIds());
    Expression filter = seriesFilter;
    for (Column column : later.columns()) {
      if (column.role() == ColumnRole.TAG && !table.tagIds().contains(column.id())) {
        tagIds.add(column.id());
        Expression absent =
            Expression.Call.of(
                Operation.IS_NULL,
                ValueType.BOOLEAN,
                new Expression.Column(column.id(), ValueType.TEXT));
        filter =
            filter == null
                ? absent
                : Expression.Call.of(Operation.AND, ValueType.BOOLEAN, filter, absent);
      }
    }
    Table widened = table.with(tagIds, table.hasLostTags(), table.rollup());
    return new ScanPlan(widened, minTime, maxTime, tagFilters, filter, rowFilter, output, resume);
  }

  /**
   * The same for tags that were added by changes that the coordinator has lost. Such a table has
   * left out many column ids, and other tables are spared the check.
   */
  public ScanPlan withoutSeriesOfLostTags(TableSchema schema) {
    if (schema.nextColumnId() - schema.columns().size() <= TableSchema.MOST_COLUMNS) {
      return this;
    }
    Table wary = table.with(table.tagIds(), true, table.rollup());
    return new ScanPlan(
        wary, minTime, maxTime, tagFilters, seriesFilter, rowFilter, output, resume);
  }

  /** Returns the plan for one of a page's unfinished ranges. */
  public ScanPlan resuming(Resume next) {
    return new ScanPlan(
        table,
        Math.max(minTime, next.minTime()),
        Math.min(maxTime, next.maxTime()),
        tagFilters,
        seriesFilter,
        rowFilter,
        output,
        next);
  }

  /** Returns the keys within a range that can hold wanted rows, ascending and disjoint. */
  public List<KeyRange> keyRanges(KeyRange within) {
    long first = Math.max(within.first(), resume == null ? Long.MIN_VALUE : resume.keys().first());
    long last = Math.min(within.last(), resume == null ? Long.MAX_VALUE : resume.keys().last());
    List<KeyRange> ranges = new ArrayList<>();
    for (KeyRange range : firstTagRanges()) {
      KeyRange cut = new KeyRange(Math.max(first, range.first()), Math.min(last, range.last()));
      if (cut.first() <= cut.last() && minTime <= maxTime) {
        ranges.add(cut);
      }
    }
    return ranges;
  }

  private Collection<KeyRange> firstTagRanges() {
    for (TagFilter filter : tagFilters) {
      if (filter.columnId() == table.firstTagId()) {
        if (filter.values().size() == 1) {
          return List.of(rangeOf(filter.values().getFirst()));
        }
        Set<KeyRange> ranges = new TreeSet<>(Comparator.comparingLong(KeyRange::first));
        filter.values().forEach(value -> ranges.add(rangeOf(value)));
        return ranges;
      }
    }
    return List.of(KeyRange.ALL);
  }

  /**
   * Returns the keys with one value of the first tag, or only one series' key if the filters leave
   * every other tag one value too. No row has a tag that the plan does not know (S5).
   */
  private KeyRange rangeOf(String firstTagValue) {
    RowBuilder series = new RowBuilder();
    series.tag(table.firstTagId(), firstTagValue);
    int fixedTags = 1;
    for (TagFilter filter : tagFilters) {
      if (filter.values().size() == 1
          && series.tag(filter.columnId(), filter.values().getFirst())) {
        fixedTags++;
      }
    }
    if (fixedTags < table.tagIds().size()) {
      return SeriesKey.rangeOf(firstTagValue);
    }
    long key = series.key(table.firstTagId());
    return new KeyRange(key, key);
  }
}
