package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ErrorCode;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a rollup computes for each series. Columns are named by id.
 *
 * @param bucket the stored buckets
 * @param period the view's own key of time, which never falls as time rises. It is the bucket
 *     itself, or something like a month, which is made of whole buckets.
 * @param filter the rows that count
 */
public record RollupQuery(
    Expression.Bucket bucket,
    Expression period,
    @Nullable Expression filter,
    List<Aggregate> aggregates) {
  /** Each flush of each region writes it again. */
  private static final int MOST_BYTES_OF_A_VIEW = 512 << 10;

  private static final int BYTES_OF_A_NODE = 12;

  /** All regions of a table share one decoded query, for as long as its text is in use. */
  private static final Map<String, RollupQuery> DECODED =
      Collections.synchronizedMap(new WeakHashMap<>());

  public static RollupQuery of(Rollup.Contents contents) {
    return DECODED.computeIfAbsent(contents.query(), RollupQuery::decode);
  }

  /** Returns the ids of the columns that any of a table's rollups reads. */
  public static Set<Integer> columnsReadIn(TableSchema table) {
    return table.allRollups().stream()
        .map(rollup -> of(rollup.contents()))
        .flatMap(query ->
            Stream.concat(
                Stream.ofNullable(query.filter),
                query.aggregates.stream()
                    .flatMap(
                        each -> Stream.of(each.input(), each.order()).filter(Objects::nonNull))))
        .flatMap(value -> value.columnIds().stream())
        .collect(Collectors.toSet());
  }

  public static RollupQuery decode(String encoded) {
    return RollupQueryFormat.decode(encoded);
  }

  public String encode() {
    return RollupQueryFormat.encode(this);
  }

  /** Encodes the query of a new view, unless its computed constants make it too large. */
  public String encodeWithinLimit() {
    Deque<Expression> left = new ArrayDeque<>(List.of(period));
    Stream.concat(
            Stream.of(filter),
            aggregates.stream().flatMap(each -> Stream.of(each.input(), each.order())))
        .filter(Objects::nonNull)
        .forEach(left::add);
    for (long bytes = 0; !left.isEmpty(); ) {
      switch (left.pop()) {
        case Expression.Constant value ->
            bytes += value.text() == null ? 0 : value.asText().length();
        case Expression.Call call -> left.addAll(call.arguments());
        case Expression.Bucket inner -> left.add(inner.input());
        case Expression.Column _, Expression.Lookup _ -> {}
      }
      bytes += BYTES_OF_A_NODE;
      if (bytes > MOST_BYTES_OF_A_VIEW) {
        throw new TallowException(
            ErrorCode.LIMIT_EXCEEDED,
            "a materialized view's expressions can take at most %d bytes, once their constants are computed"
                .formatted(MOST_BYTES_OF_A_VIEW));
      }
    }
    return encode();
  }

  /** Returns the start of a time's bucket, or the earliest time if it starts before that. */
  public long bucketStart(long time) {
    long start =
        time - Math.floorMod(Math.floorMod(time, bucket.width()) - bucket.origin(), bucket.width());
    return start > time ? Long.MIN_VALUE : start;
  }

  /** Returns the last time in a time's bucket. */
  public long bucketEnd(long time) {
    long end =
        time
            + Math.floorMod(
                bucket.origin() - 1 - Math.floorMod(time, bucket.width()), bucket.width());
    return end < time ? Long.MAX_VALUE : end;
  }

  /** Whether a function of the time has one value in each bucket, from a time on. */
  boolean keepsBucketsWhole(Expression key, long from) {
    Expression.Bucket grain = requireNonNull(TimeGrain.of(List.of(key), bucket.input(), from));
    return grain.width() % bucket.width() == 0
        && (grain.origin() - bucket.origin()) % bucket.width() == 0;
  }

  /** Buckets fit a zone's modern offsets, so an earlier period can begin in the middle of one. */
  public boolean cutsBucketsFrom(long time) {
    return time < TimeGrain.MODERN_ZONES
        && !period.equals(bucket)
        && !keepsBucketsWhole(period, time);
  }

  /**
   * Returns the time under which rows from a time on are stored. That is the start of their bucket.
   * If a period begins within the bucket, its rows are stored apart, in the bucket's last second.
   */
  public Expression storedTimeFrom(long from) {
    if (!cutsBucketsFrom(from)) {
      return bucket;
    }
    Expression toLastSecond =
        Expression.Constant.of(ValueType.BIGINT, bucket.width() - Timestamps.SECOND);
    return Expression.Call.of(
        Operation.CASE,
        ValueType.TIMESTAMP,
        Expression.Call.of(Operation.EQUAL, ValueType.BOOLEAN, period, atBucketStart(period)),
        bucket,
        Expression.Call.of(Operation.ADD, ValueType.TIMESTAMP, bucket, toLastSecond));
  }

  private Expression atBucketStart(Expression value) {
    return value.equals(bucket.input()) ? bucket : value.mapChildren(this::atBucketStart);
  }

  public long periodStart(long time) {
    RollupQuery fitting = fittingPeriodOf(time);
    return fitting.bucketStart(furthestInPeriod(time, -fitting.bucket.width()));
  }

  public long periodEnd(long time) {
    RollupQuery fitting = fittingPeriodOf(time);
    return fitting.bucketEnd(furthestInPeriod(time, fitting.bucket.width()));
  }

  /** Returns this with buckets that a time's period is made of. Offsets are whole seconds. */
  private RollupQuery fittingPeriodOf(long time) {
    return time != Long.MIN_VALUE
            && time < TimeGrain.MODERN_ZONES
            && cutsBucketsFrom(Long.MIN_VALUE)
        ? new RollupQuery(
            new Expression.Bucket(bucket.input(), Timestamps.SECOND, 0), period, filter, aggregates)
        : this;
  }

  /** Doubles its steps until one leaves the period, and then halves them. */
  private long furthestInPeriod(long time, long step) {
    // The calendar's functions fail near the ends of time.
    long furthest = Long.MAX_VALUE / 4 * 3;
    if (period.equals(bucket) || time < -furthest || time > furthest) {
      return time;
    }
    long own = periodAt(time);
    long reached = time;
    boolean grows = true;
    for (long steps = 1; steps > 0; steps = grows ? steps * 2 : steps / 2) {
      if (Math.abs(reached + (double) steps * step) < (double) furthest
          && periodAt(reached + steps * step) == own) {
        reached += steps * step;
      } else {
        grows = false;
      }
    }
    return reached;
  }

  private long periodAt(long time) {
    Vector times = new Vector.Longs(new long[] {time}, null, 1);
    return ((Vector.Longs) Evaluator.evaluate(period, Rows.of(1, _ -> times))).values()[0];
  }

  /** Returns the column that holds one of the aggregates. */
  public Expression.Column column(Rollup.Contents contents, int aggregate) {
    return new Expression.Column(contents.id() + aggregate, aggregates.get(aggregate).resultType());
  }

  /**
   * Describes a rollup as a table that can be scanned like any other. It has a row for each series
   * and bucket, and a field for each aggregate. It shares its id, version and key with the real
   * table.
   */
  public static TableSchema tableOf(TableSchema table, Rollup rollup) {
    List<Column> columns = new ArrayList<>(table.columns());
    columns.removeIf(column -> column.role() == ColumnRole.FIELD);
    int id = rollup.id();
    for (Aggregate aggregate : of(rollup.contents()).aggregates) {
      String input =
          table.columns().stream()
              .filter(each ->
                  aggregate.input() instanceof Expression.Column read && read.id() == each.id())
              .map(Column::name)
              .findAny()
              .orElse(aggregate.input() == null ? "*" : "...");
      String name = aggregate.function().name().toLowerCase(Locale.ROOT) + "(" + input + ")";
      columns.add(new Column(id++, name, storedType(aggregate.resultType()), ColumnRole.FIELD));
    }
    columns.sort(Comparator.comparingInt(Column::id));
    return rollup.expiryOn(table).withColumns(columns).withRollups(List.of(rollup));
  }

  private static ColumnType storedType(ValueType type) {
    return switch (type) {
      case TIMESTAMP -> ColumnType.TIMESTAMP;
      case UNSIGNED -> ColumnType.UNSIGNED;
      case BOOLEAN -> ColumnType.BOOLEAN;
      case DOUBLE, REAL -> ColumnType.DOUBLE;
      case TEXT, NUMERIC -> ColumnType.TEXT;
      default -> ColumnType.BIGINT;
    };
  }

  /** Returns the rollup if {@link #tableOf} made the table, and else null. */
  static Rollup.@Nullable Contents shownBy(TableSchema table) {
    if (table.allRollups().size() == 1) {
      Rollup only = table.allRollups().getFirst();
      for (Column column : table.columns()) {
        if (column.id() == only.id()) {
          return only.contents();
        }
      }
    }
    return null;
  }

  /**
   * Returns what to group a table by. A rollup's time is a bucket, and scans group by those much
   * faster.
   */
  public static Expression asKey(TableSchema table, Expression key) {
    Rollup.Contents rollup = key.type() == ValueType.TIMESTAMP ? shownBy(table) : null;
    Expression.Bucket bucket = rollup == null ? null : of(rollup).bucket;
    return bucket != null && bucket.input().equals(key) ? bucket : key;
  }
}
