package io.tallow.sql.micros;

import static io.tallow.model.expression.Timestamps.MICROSECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.ChangedValues;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.RowKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of one INSERT or COPY the stored times that their client means. A PostgreSQL
 * client reads .123456389 as .123456, so a row that it sends with .123456 corrects the row of that
 * series within that microsecond. If there are several such rows, the statement is refused. It is
 * also refused if its rows come from a table, which may hold a driver's copy of that time or
 * another event just beside it.
 *
 * <p>A few rows of one region are simply sent, and their owner refuses them if it has such times.
 * Others cost one scan of the time column, and a second if the first finds nanoseconds. The scans
 * and the write need not be atomic, since a row that the client has read was stored before the
 * statement began.
 */
public final class StoredTimes {
  private static final int ROWS_WORTH_A_THREAD = 1000;

  private final Session session;

  /** Spares a load whose rows come in no order from scanning the same rows for each piece. */
  private @Nullable KeyArea withoutNanoseconds;

  public StoredTimes(Session session) {
    this.session = session;
  }

  /** Returns the rows for their owner to check, or null if they may have several owners. */
  public @Nullable InsertedRows unmatched(TableSchema table, InsertedRows rows) {
    if (!session.readsMicroseconds() || !table.hasTime() || rows.size() >= ROWS_WORTH_A_THREAD) {
      return null;
    }
    IntFunction<RowKey> keys = row -> RowKey.of(rows.columnsOf(row), rows.valuesOf(row));
    Set<@Nullable String> firstTags = new HashSet<>();
    for (int row = 0; row < rows.size() && firstTags.size() <= 1; row++) {
      firstTags.add(keys.apply(row).tags().get(table.firstTagId()));
    }
    return firstTags.size() == 1 ? new Matched(rows, keys, Map.of(), true) : null;
  }

  /** Gives the rows with their stored times. */
  public CompletableFuture<InsertedRows> match(
      TableSchema table, InsertedRows rows, boolean areFromTables) {
    IntFunction<RowKey> keys = row -> RowKey.of(rows.columnsOf(row), rows.valuesOf(row));
    if (!session.readsMicroseconds() || !table.hasTime()) {
      return completedFuture(rows);
    }
    return work(rows, () -> KeyArea.around(table, rows, withoutNanoseconds))
        .thenCompose(area ->
            area.rows() == 0 ? completedFuture(rows) : match(area, rows, keys, areFromTables));
  }

  private CompletableFuture<InsertedRows> match(
      KeyArea area, InsertedRows rows, IntFunction<RowKey> keys, boolean areFromTables) {
    return area.hasNanoseconds(session.backend())
        .thenCompose(found -> {
          if (!found) {
            if (area.rows() > rows.size() / 2) {
              withoutNanoseconds = area;
            }
            return completedFuture(rows);
          }
          Map<RowKey, Long> times = new HashMap<>();
          List<RowKey> whole =
              IntStream.range(0, rows.size())
                  .mapToObj(keys)
                  .filter(key -> key.time() % MICROSECOND == 0)
                  .toList();
          return area.forEachNamedRow(session.backend(), whole, stored -> note(stored, times))
              .thenApply(_ -> {
                if (areFromTables) {
                  times.forEach(this::requireExact);
                }
                return new Matched(rows, keys, times, false);
              });
        });
  }

  private void note(RowKey stored, Map<RowKey, Long> times) {
    RowKey sent = stored.inMicroseconds();
    if (times.put(sent, stored.time()) != null) {
      throw new TallowException(
          ErrorCode.CARDINALITY_VIOLATION,
          "the time %s names several rows of one series, which differ only in nanoseconds; read their times as time::text, and correct them over HTTP"
              .formatted(
                  ValueText.format(ValueType.TIMESTAMP, sent.time(), session.settings().zone())));
    }
  }

  private void requireExact(RowKey copied, long stored) {
    if (copied.time() != stored) {
      throw new TallowException(
          ErrorCode.CARDINALITY_VIOLATION,
          "a row copied at %s may mean the stored row a few nanoseconds later, or be another; correct that row with UPDATE ... FROM, or send the statement over HTTP to keep both"
              .formatted(
                  ValueText.format(ValueType.TIMESTAMP, copied.time(), session.settings().zone())));
    }
  }

  private <T> CompletableFuture<T> work(InsertedRows rows, Supplier<T> task) {
    return rows.size() < ROWS_WORTH_A_THREAD
        ? completedFuture(task.get())
        : session.backend().compute(task);
  }

  private record Matched(
      InsertedRows rows,
      IntFunction<RowKey> keys,
      Map<RowKey, Long> times,
      boolean hasUnmatchedTimes)
      implements ChangedValues {
    @Override
    public IntFunction<Expression.Constant> valuesOf(int row) {
      Long time = times.isEmpty() ? null : times.get(keys.apply(row));
      IntFunction<Expression.Constant> given = rows.valuesOf(row);
      return position ->
          time != null && columnsOf(row).get(position).role() == ColumnRole.TIME
              ? Expression.Constant.of(ValueType.TIMESTAMP, time)
              : given.apply(position);
    }
  }
}
