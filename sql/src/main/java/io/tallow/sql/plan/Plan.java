package io.tallow.sql.plan;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.Weigher;
import io.tallow.model.scan.Weighing;
import io.tallow.sql.api.Page;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A step of a query. Its expressions name the columns of its input by position. */
public sealed interface Plan {
  /** Runs on the storage nodes. */
  record Scan(TableSchema table, ScanPlan scan) implements Plan {}

  record Values(List<ValueType> types, Page rows) implements Plan {}

  record Filter(Plan input, Expression condition) implements Plan {}

  record Project(Plan input, List<Expression> outputs) implements Plan {}

  /** Gives the keys, then the reductions. */
  record Group(Plan input, List<Expression> keys, List<Reduction> reductions) implements Plan {}

  /**
   * Groups, merged with those that a scan makes of other series by the same keys and aggregates.
   */
  record GroupWithScan(Group group, Scan scan) implements Plan {}

  /**
   * A scan's groups, in which some FIRST or LAST aggregates give the time of their sample in place
   * of its value.
   *
   * @param aggregates their positions among the scan's aggregates
   */
  record SampleTimes(Scan groups, List<Integer> aggregates, List<ValueType> types)
      implements Plan {}

  /**
   * Groups with exact percentiles, which storage nodes find in two scans.
   *
   * @param samples its groups have a SAMPLE in the place of each percentile
   * @param onGateway gives the same rows, where storage nodes cannot
   */
  record Percentiles(Scan samples, List<Reduction> reductions, Group onGateway) implements Plan {}

  /**
   * Follows each series through time, and groups the rows that a {@link Weigher} makes of that.
   *
   * @param time the position of the time
   */
  record Weigh(
      Plan input,
      List<SortKey> series,
      int time,
      List<Aggregate> measures,
      Weighing weighing,
      ScanPlan.Groups then)
      implements Plan {}

  /**
   * The scan's row of each series that is next to a time: its tags, its time and its columns.
   *
   * @param reach rows that lie beyond this time are not looked for
   */
  record Nearest(Scan scan, List<ValueType> types, boolean before, long edge, long reach)
      implements Plan {}

  /**
   * Sorts, and keeps only the rows from position {@code skip} up to {@code keep}. Without
   * partitions it may give further rows, which a {@link Limit} drops.
   *
   * @param partitionKeys how many leading keys form partitions, each counted apart
   */
  record Sort(Plan input, List<SortKey> keys, int partitionKeys, long skip, long keep)
      implements Plan {}

  /** Gives the input's columns, then those of the calls. */
  record Window(
      Plan input,
      List<SortKey> partition,
      List<SortKey> order,
      List<WindowCall> calls,
      List<ValueType> callTypes)
      implements Plan {}

  /** Gives the input's columns, then a value of the series and its number. */
  record Expand(Plan input, Series series) implements Plan {}

  /**
   * Gives the streamed side's columns, then the held side's.
   *
   * @param keepsStreamed whether a streamed row without a partner is given, with nulls
   */
  record Join(
      Plan streamed,
      Plan held,
      Match match,
      Partners partners,
      boolean keepsStreamed,
      boolean keepsHeld)
      implements Plan {}

  /**
   * Which rows are partners. Each comparison has the held side on its left.
   *
   * @param order that of the held rows with one key
   * @param bounds inequalities on the first key of that order
   * @param onPairs a condition over the join's columns
   */
  record Match(
      List<Comparison> equalities,
      List<SortKey> order,
      List<Comparison> bounds,
      @Nullable Expression onStreamed,
      @Nullable Expression onPairs) {}

  /** How many partners a streamed row gets. */
  enum Partners {
    ALL,
    FIRST,
    /** A second one is an error. */
    ONLY
  }

  /** The rows of one plan after another, each made when its turn comes. */
  record Concatenate(List<ValueType> types, List<Supplier<Plan>> parts) implements Plan {}

  /**
   * Reads all rows of one plan, and makes the rest of the plan knowing them.
   *
   * @param outline the rest as far as it is known beforehand, for EXPLAIN
   */
  record Staged(
      Plan first,
      List<ValueType> types,
      Function<Page, Plan> rest,
      Supplier<Plan> outline,
      @Nullable Trial trial)
      implements Plan {
    public Staged(
        Plan first, List<ValueType> types, Function<Page, Plan> rest, Supplier<Plan> outline) {
      this(first, types, rest, outline, null);
    }
  }

  /**
   * The first rows of a {@link Staged} are given up if they are more than this, or take much of the
   * memory.
   */
  record Trial(long mostRows, Supplier<Plan> otherwise) {}

  /** In an outline, stands for rows that were read first. It never runs. */
  record Earlier(List<ValueType> types) implements Plan {}

  /** Makes and runs a plan for each page of the input. */
  record ForEachPage(Plan input, List<ValueType> types, Function<Page, Plan> plan)
      implements Plan {}

  /**
   * Gives the rows of the start, and then those that the step makes of the round before, until it
   * makes none.
   *
   * @param distinct whether a row that was given before is dropped
   */
  record Repeat(Plan start, Function<Page, Plan> step, boolean distinct) implements Plan {}

  /** Further rows are kept as long as they equal the last one in {@code ties}, if there are any. */
  record Limit(Plan input, long offset, long count, List<SortKey> ties) implements Plan {}

  /**
   * Adds a row for each bucket that a series lacks.
   *
   * @param seriesKeys the group keys other than the bucket
   * @param fills how to fill each column that is not to stay null
   */
  record FillGaps(
      Plan input, BucketRange range, int bucket, List<SortKey> seriesKeys, Map<Integer, Fill> fills)
      implements Plan {}

  /** Where a gap's value comes from. */
  enum Fill {
    PREVIOUS,
    LINEAR
  }

  /**
   * The buckets that cover some times.
   *
   * @param bucketOfTime an expression over column 0
   * @param step no bucket is shorter than this
   */
  record BucketRange(Expression bucketOfTime, long step, TimeRange times) {
    /** How many whole steps fit between the first time and the last. */
    public long steps() {
      long steps =
          times.first() > times.last()
              ? 0
              : Long.divideUnsigned(times.last() - times.first(), step);
      return steps < 0 ? Long.MAX_VALUE : steps;
    }

    /** Buckets follow the calendar, so they are found by trying times a safe step apart. */
    public long[] starts() {
      if (times.first() > times.last()) {
        return new long[0];
      }
      long steps = steps();
      long[] probes = new long[(int) steps + 2];
      Arrays.setAll(probes, i -> i > steps ? times.last() : times.first() + i * step);
      Rows rows = Rows.of(probes.length, List.of(new Vector.Longs(probes, null, probes.length)));
      long[] starts = ((Vector.Longs) Evaluator.evaluate(bucketOfTime, rows)).values();
      Arrays.sort(starts);
      return IntStream.range(0, starts.length)
          .filter(i -> i == 0 || starts[i] != starts[i - 1])
          .mapToLong(i -> starts[i])
          .toArray();
    }
  }

  record SortKey(int column, ValueType type, boolean descending, boolean nullsFirst) {
    public static SortKey ascending(int column, ValueType type) {
      return new SortKey(column, type, false, false);
    }
  }

  default List<ValueType> types() {
    return switch (this) {
      case Scan scan -> typesOf(scan.scan().output());
      case Project project -> typesOf(List.of(), project.outputs(), Expression::type);
      case Group group -> typesOf(group.keys(), group.reductions(), Reduction::type);
      case GroupWithScan both -> both.group().types();
      case Percentiles groups -> groups.onGateway().types();
      case Weigh weigh -> typesOf(weigh.then());
      case Nearest nearest -> nearest.types();
      case SampleTimes times -> times.types();
      case Values values -> values.types();
      case Filter filter -> filter.input().types();
      case Sort sort -> sort.input().types();

      case Limit limit -> limit.input().types();
      case FillGaps fill -> fill.input().types();
      case Window window -> Expressions.concat(window.input().types(), window.callTypes());
      case Expand expand ->
          Expressions.concat(
              expand.input().types(), List.of(expand.series().start().type(), ValueType.BIGINT));
      case Join join -> Expressions.concat(join.streamed().types(), join.held().types());
      case Repeat repeat -> repeat.start().types();
      case Concatenate parts -> parts.types();
      case Staged staged -> staged.types();
      case Earlier earlier -> earlier.types();
      case ForEachPage each -> each.types();
    };
  }

  private static List<ValueType> typesOf(ScanPlan.Output output) {
    return switch (output) {
      case ScanPlan.RawRows rows -> typesOf(List.of(), rows.columns(), Expression::type);
      case ScanPlan.Groups groups ->
          typesOf(groups.keys(), groups.aggregates(), Aggregate::resultType);
      case ScanPlan.WholeSeries steps -> typesOf(steps.then());
    };
  }

  private static <T> List<ValueType> typesOf(
      List<? extends Expression> first, List<T> rest, Function<T, ValueType> typeOf) {
    List<ValueType> types = new ArrayList<>(first.size() + rest.size());
    for (Expression value : first) {
      types.add(value.type());
    }
    for (T value : rest) {
      types.add(typeOf.apply(value));
    }
    return types;
  }
}
