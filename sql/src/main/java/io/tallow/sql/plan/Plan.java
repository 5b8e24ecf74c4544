package io.tallow.sql.plan;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Page;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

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
   * Sorts, and keeps only the first {@code keep} rows.
   *
   * @param distinctOn leading keys; if there are any, only the first row with each value of them
   *     counts
   */
  record Sort(Plan input, List<SortKey> keys, List<SortKey> distinctOn, long keep)
      implements Plan {}

  record Limit(Plan input, long offset, long count) implements Plan {}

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
  record BucketRange(Expression bucketOfTime, long step, TimeRange times) {}

  record SortKey(int column, ValueType type, boolean descending, boolean nullsFirst) {
    public static SortKey ascending(int column, ValueType type) {
      return new SortKey(column, type, false, false);
    }
  }

  default List<ValueType> types() {
    return switch (this) {
      case Scan scan ->
          switch (scan.scan().output()) {
            case ScanPlan.RawRows rows -> rows.columns().stream().map(Expression::type).toList();
            case ScanPlan.Groups groups ->
                typesOf(groups.keys(), groups.aggregates().stream().map(Aggregate::resultType));
          };
      case Project project -> typesOf(project.outputs(), Stream.of());
      case Group group -> typesOf(group.keys(), group.reductions().stream().map(Reduction::type));
      case Values values -> values.types();
      case Filter filter -> filter.input().types();
      case Sort sort -> sort.input().types();

      case Limit limit -> limit.input().types();
      case FillGaps fill -> fill.input().types();
    };
  }

  private static List<ValueType> typesOf(List<Expression> first, Stream<ValueType> rest) {
    return Stream.concat(first.stream().map(Expression::type), rest).toList();
  }
}
