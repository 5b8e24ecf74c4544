package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.RowRules;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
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
  private final int fieldCount;
  private final Map<Key, BitSet> fieldsOfRows;

  /** A row's value for each of its table's tags, and its time. */
  public record Key(List<Constant> tags, long time) {}

  private RowLookup(
      TableSchema table,
      Set<Key> wanted,
      long precisionNanos,
      List<Expression.Column> fields,
      Map<Key, BitSet> fieldsOfRows) {
    this.wanted = wanted;
    this.fieldsOfRows = fieldsOfRows;
    fieldCount = fields.size();
    this.precisionNanos = precisionNanos;
    List<Integer> tagIds = ScanPlan.Table.of(table).tagIds();
    var time = new Expression.Column(table.timeColumn().id(), ValueType.TIMESTAMP);
    List<Expression.Column> columns = new ArrayList<>(fields);
    tagIds.forEach(id -> columns.add(new Expression.Column(id, ValueType.TEXT)));
    columns.add(time);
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
            new ScanPlan.RawRows(
                columns,
                List.of(),
                ScanPlan.RawRows.NO_LIMIT,
                Math.ceilDiv(ROWS_IN_A_PAGE, 1 + fieldCount)));
    left.add(plan);
  }

  public static RowLookup of(TableSchema table, Set<Key> keys) {
    return new RowLookup(table, keys, 1, List.of(), Map.of());
  }

  /** Looks for rows with a value in one of their fields, which are positions among the ids. */
  public static RowLookup ofValues(TableSchema table, int[] ids, Map<Key, BitSet> fieldsOfRows) {
    Map<Integer, ValueType> types = new HashMap<>();
    table.columns().forEach(column -> types.put(column.id(), ValueType.of(column)));
    List<Expression.Column> fields =
        IntStream.of(ids)
            .mapToObj(id -> new Expression.Column(id, requireNonNull(types.get(id))))
            .toList();
    return new RowLookup(table, fieldsOfRows.keySet(), 1, fields, fieldsOfRows);
  }

  /** Gives each row of a batch with its key. */
  public static void forEachRow(
      TableSchema table, byte[] batch, BiConsumer<Key, RowBuilder> action) {
    var row = new RowBuilder();
    List<Integer> tagIds = ScanPlan.Table.of(table).tagIds();
    for (var rows = new RowBatchReader(batch); rows.next(); ) {
      rows.copyTo(row);
      action.accept(new Key(RowRules.tagsOf(row, tagIds), rows.time()), row);
    }
  }

  /**
   * Looks for rows that lie later within the microsecond of a key, and finds them under that key.
   */
  public static RowLookup ofNanosecondsAfter(TableSchema table, Set<Key> keys) {
    return new RowLookup(table, keys, Timestamps.MICROSECOND, List.of(), Map.of());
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
    List<Vector> columns = page.columns();
    for (int row = 0; row < page.size(); row++) {
      Key key = keyAt(columns.subList(fieldCount, columns.size()), row);
      if (wanted.contains(key) && hasWantedValue(key, columns, row)) {
        found.add(key);
      }
    }
  }

  private boolean hasWantedValue(Key key, List<Vector> columns, int row) {
    BitSet fields = fieldsOfRows.get(key);
    return fields == null || fields.stream().anyMatch(field -> !columns.get(field).isNull(row));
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
