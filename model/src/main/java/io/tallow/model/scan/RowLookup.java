package io.tallow.model.scan;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds out which of some rows are stored, with one paged scan around them all. */
public final class RowLookup {
  private static final int ROWS_IN_A_PAGE = 20_000;

  private final Set<Key> wanted;
  private final Set<Key> found = new HashSet<>();
  private final Deque<ScanPlan> left = new ArrayDeque<>();
  private final ScanPlan plan;
  private final long precisionNanos;

  /** A row's value for each of its table's tags, and its time. */
  public record Key(List<Constant> tags, long time) {}

  private RowLookup(TableSchema table, Set<Key> wanted, long precisionNanos) {
    this.wanted = wanted;
    this.precisionNanos = precisionNanos;
    List<Integer> tagIds = ScanPlan.Table.of(table).tagIds();
    var time = new Expression.Column(table.timeColumn().id(), ValueType.TIMESTAMP);
    List<Expression.Column> columns =
        Stream.concat(
                tagIds.stream().map(id -> new Expression.Column(id, ValueType.TEXT)),
                Stream.of(time))
            .toList();
    List<Correction.Edit> rows =
        wanted.stream()
            .map(key -> new Correction.Edit(key.tags(), key.time(), null, null))
            .toList();
    Correction.Where around = new Correction.Listed(tagIds, List.of(), List.of(), rows).where();
    plan =
        ScanPlan.of(
            table,
            around.minTime(),
            Math.min(around.maxTime(), Long.MAX_VALUE - precisionNanos + 1) + precisionNanos - 1,
            around.tagFilters(),
            null,
            filterOf(time),
            new ScanPlan.RawRows(columns, List.of(), ScanPlan.RawRows.NO_LIMIT, ROWS_IN_A_PAGE));
    left.add(plan);
  }

  public static RowLookup of(TableSchema table, Set<Key> keys) {
    return new RowLookup(table, keys, 1);
  }

  /**
   * Looks for rows that lie later within the microsecond of a key, and finds them under that key.
   */
  public static RowLookup ofNanosecondsAfter(TableSchema table, Set<Key> keys) {
    return new RowLookup(table, keys, Timestamps.MICROSECOND);
  }

  private Expression filterOf(Expression.Column time) {
    Expression rounded =
        precisionNanos == 1 ? time : new Expression.Bucket(time, precisionNanos, 0);
    Stream<Expression> times =
        wanted.stream()
            .map(Key::time)
            .distinct()
            .map(each -> Constant.of(ValueType.TIMESTAMP, each));
    Expression isWanted =
        new Expression.Call(
            Operation.IN, Stream.concat(Stream.of(rounded), times).toList(), ValueType.BOOLEAN);
    return precisionNanos == 1
        ? isWanted
        : Expression.Call.of(
            Operation.AND,
            ValueType.BOOLEAN,
            Expression.Call.of(Operation.NOT_EQUAL, ValueType.BOOLEAN, time, rounded),
            isWanted);
  }

  public boolean isComplete() {
    return left.isEmpty();
  }

  /** Returns the scan whose results {@link #take} expects next. */
  public ScanPlan nextScan() {
    return left.getFirst();
  }

  public void take(List<ScanResult> results) {
    ScanResult.Page page = ScanResults.finish(left.pop(), results);
    page.unfinished().reversed().forEach(resume -> left.push(plan.resuming(resume)));
    IntStream.range(0, page.size())
        .mapToObj(row -> keyAt(page.columns(), row))
        .filter(wanted::contains)
        .forEach(found::add);
  }

  public Set<Key> found() {
    return found;
  }

  private Key keyAt(List<Vector> columns, int row) {
    long time = Constant.at(ValueType.TIMESTAMP, columns.getLast(), row).asLong();
    return new Key(
        columns.stream()
            .limit(columns.size() - 1L)
            .map(tag -> Constant.at(ValueType.TEXT, tag, row))
            .toList(),
        time - Math.floorMod(time, precisionNanos));
  }
}
