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
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.plan.Expressions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of a table around some keys, as one scan can read it.
 *
 * @param rows how many keys it was drawn around
 * @param tagValues by column id. A tag that is not listed may have any value, or none.
 */
record KeyArea(
    TableSchema table,
    ColumnUse use,
    int rows,
    Map<Integer, Set<String>> tagValues,
    long minTime,
    long maxTime) {
  private static final int MOST_LISTED_VALUES = 2000;

  /** Around the rows whose times are whole microseconds, but for those within {@code known}. */
  static KeyArea around(TableSchema table, InsertedRows rows, @Nullable KeyArea known) {
    List<Integer> tagIds = ScanPlan.Table.of(table).tagIds();
    var key = new KeyReader(tagIds);
    List<@Nullable Set<String>> values = new ArrayList<>();
    tagIds.forEach(_ -> values.add(new HashSet<>()));
    var times = new LongSummaryStatistics();
    for (int row = 0; row < rows.size(); row++) {
      key.moveTo(rows, row);
      if (key.time() % MICROSECOND != 0 || (known != null && known.covers(tagIds, key))) {
        continue;
      }
      times.accept(key.time());
      for (int tag = 0; tag < values.size(); tag++) {
        Set<String> listed = values.get(tag);
        String value = key.tag(tag);
        if (listed != null
            && (value == null || (listed.add(value) && listed.size() > MOST_LISTED_VALUES))) {
          values.set(tag, null);
        }
      }
    }
    Map<Integer, Set<String>> tagValues = new HashMap<>();
    for (int tag = 0; tag < values.size(); tag++) {
      Set<String> listed = values.get(tag);
      if (listed != null) {
        tagValues.put(tagIds.get(tag), listed);
      }
    }
    long end = Math.min(times.getMax(), Long.MAX_VALUE - MICROSECOND + 1) + MICROSECOND - 1;
    return new KeyArea(
        table,
        Targets.useOf(rows.columnsUsed()),
        (int) times.getCount(),
        tagValues,
        times.getMin(),
        end);
  }

  private boolean covers(List<Integer> tagIds, KeyReader key) {
    if (key.time() < minTime || key.time() > maxTime) {
      return false;
    }
    for (int tag = 0; tag < tagIds.size(); tag++) {
      Set<String> listed = tagValues.get(tagIds.get(tag));
      if (listed != null && !listed.contains(key.tag(tag))) {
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
  CompletableFuture<?> forEachNamedRow(
      Backend backend, List<RowKey> keys, Consumer<RowKey> action) {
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
