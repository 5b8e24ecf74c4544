package io.tallow.sql.micros;

import static io.tallow.model.expression.Timestamps.MICROSECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnUse;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.sql.api.Backend;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.plan.Expressions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The part of a table around some keys, as one scan can read it.
 *
 * @param tagValues by column id. A tag that is not listed may have any value, or none.
 */
record KeyArea(
    TableSchema table,
    ColumnUse use,
    List<RowKey> keys,
    Map<Integer, Set<String>> tagValues,
    long minTime,
    long maxTime) {
  private static final int MOST_LISTED_VALUES = 2000;

  static KeyArea around(TableSchema table, ColumnUse use, List<RowKey> keys) {
    Map<Integer, Set<String>> tagValues = new HashMap<>();
    for (Column tag : tagsOf(table)) {
      valuesOf(tag.id(), keys).ifPresent(values -> tagValues.put(tag.id(), values));
    }
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    for (RowKey key : keys) {
      minTime = Math.min(minTime, key.time());
      maxTime = Math.max(maxTime, key.time());
    }
    long end = Math.min(maxTime, Long.MAX_VALUE - MICROSECOND + 1) + MICROSECOND - 1;
    return new KeyArea(table, use, keys, tagValues, minTime, end);
  }

  /** Gives nothing if a key lacks the tag, or if there are too many values to list. */
  private static Optional<Set<String>> valuesOf(int tagId, List<RowKey> keys) {
    Set<String> values = new HashSet<>();
    for (RowKey key : keys) {
      String value = key.tags().get(tagId);
      if (value == null || (values.add(value) && values.size() > MOST_LISTED_VALUES)) {
        return Optional.empty();
      }
    }
    return Optional.of(values);
  }

  KeyArea withoutKeys() {
    return new KeyArea(table, use, List.of(), tagValues, minTime, maxTime);
  }

  boolean covers(RowKey key) {
    if (key.time() < minTime || key.time() > maxTime) {
      return false;
    }
    for (var tag : tagValues.entrySet()) {
      if (!tag.getValue().contains(key.tags().get(tag.getKey()))) {
        return false;
      }
    }
    return true;
  }

  /** Whether any stored row in the area has a time that is not a whole microsecond. */
  CompletableFuture<Boolean> hasNanoseconds(Backend backend) {
    ScanPlan plan =
        plan(
            Expressions.test(Operation.NOT_EQUAL, time(), microsecond()),
            new ScanPlan.RawRows(List.of(time()), List.of(), 1, 1));
    return scanUntil(backend, plan, new ArrayDeque<>(), page -> page.size() > 0);
  }

  /** Finds the stored rows that a client reads under one of the keys. */
  CompletableFuture<?> forEachNamedRow(Backend backend, Consumer<RowKey> action) {
    List<Column> tags = tagsOf(table);
    Set<RowKey> wanted = new HashSet<>(keys);
    List<Constant> times =
        keys.stream().map(key -> Constant.of(ValueType.TIMESTAMP, key.time())).distinct().toList();
    var rows =
        new ScanPlan.RawRows(
            Expressions.concat(tags, List.of(time())),
            List.of(),
            ScanPlan.RawRows.NO_LIMIT,
            20_000);
    return scanUntil(
        backend,
        plan(Expressions.in(microsecond(), times), rows),
        new ArrayDeque<>(),
        page -> {
          for (int row = 0; row < page.size(); row++) {
            RowKey stored = keyAt(page.columns(), tags, row);
            if (wanted.contains(stored.inMicroseconds())) {
              action.accept(stored);
            }
          }
          return false;
        });
  }

  private static RowKey keyAt(List<Vector> values, List<Column> tags, int row) {
    Map<Integer, String> series = new HashMap<>();
    for (int position = 0; position < tags.size(); position++) {
      if (values.get(position) instanceof Vector.Texts texts && !texts.isNull(row)) {
        series.put(tags.get(position).id(), texts.get(row));
      }
    }
    return new RowKey(series, Constant.at(ValueType.TIMESTAMP, values.getLast(), row).asLong());
  }

  /** Reads pages until one passes the test, and tells whether one did. */
  private CompletableFuture<Boolean> scanUntil(
      Backend backend, ScanPlan plan, Deque<Resume> unfinished, Predicate<ScanResult.Page> test) {
    return backend
        .scan(table, unfinished.isEmpty() ? plan : plan.resuming(unfinished.pop()), use)
        .thenCompose(results -> {
          ScanResult.Page page = ScanResults.finish(plan, results);
          page.unfinished().reversed().forEach(unfinished::push);
          boolean passed = test.test(page);
          return passed || unfinished.isEmpty()
              ? completedFuture(passed)
              : scanUntil(backend, plan, unfinished, test);
        });
  }

  private ScanPlan plan(Expression rowFilter, ScanPlan.Output output) {
    List<ScanPlan.TagFilter> filters =
        tagValues.entrySet().stream()
            .map(tag -> new ScanPlan.TagFilter(tag.getKey(), List.copyOf(tag.getValue())))
            .toList();
    return ScanPlan.of(table, minTime, maxTime, filters, null, rowFilter, output);
  }

  private Column time() {
    return new Column(table.timeColumn().id(), ValueType.TIMESTAMP);
  }

  private Expression microsecond() {
    return new Expression.Bucket(time(), MICROSECOND, 0);
  }

  private static List<Column> tagsOf(TableSchema table) {
    return table.columns().stream()
        .filter(column -> column.role() == ColumnRole.TAG)
        .map(column -> new Column(column.id(), ValueType.TEXT))
        .toList();
  }
}
