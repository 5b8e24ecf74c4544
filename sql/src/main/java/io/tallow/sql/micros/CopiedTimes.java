package io.tallow.sql.micros;

import static io.tallow.model.expression.Timestamps.MICROSECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.run.ClashSearch;
import io.tallow.sql.run.KeyHash;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a COPY TO that would give two rows of a series the same time by cutting off their
 * nanoseconds, since loading its output would merge them.
 *
 * <p>Any later row may have nanoseconds, so all keys are kept, on disk if they are many. If the
 * disk has no room, the copy goes on for as long as no row has nanoseconds.
 */
public final class CopiedTimes {
  private static final String ADVICE = "copy time::text to keep the nanoseconds";

  private final KeyHash key;
  private final ClashSearch search;
  private boolean hasNanoseconds;
  private @Nullable TallowException whyForgotten;

  /**
   * Every time, text or value of a tag's type counts as part of the key, unless it has a field's
   * name.
   */
  private CopiedTimes(Backend backend, List<ResultColumn> columns, List<TableSchema> tables) {
    Set<String> fields =
        tables.stream()
            .filter(TableSchema::hasTime)
            .flatMap(table -> table.columns().stream())
            .filter(column -> column.role() == ColumnRole.FIELD)
            .map(Column::name)
            .collect(Collectors.toSet());
    Set<ValueType> keyTypes =
        EnumSet.of(ValueType.TIMESTAMP, ValueType.LOCAL_TIMESTAMP, ValueType.TEXT);
    tables.stream()
        .flatMap(table -> table.key().stream())
        .map(ValueType::shownFor)
        .forEach(keyTypes::add);
    key =
        new KeyHash(
            IntStream.range(0, columns.size())
                .filter(position ->
                    keyTypes.contains(columns.get(position).type())
                        && !fields.contains(columns.get(position).name())),
            position -> columns.get(position).type().isTimestamp() ? MICROSECOND : 1);
    search = new ClashSearch(backend, CopiedTimes::wouldMerge);
  }

  public static CompletableFuture<Result> checked(Session session, Result result) {
    if (result.columns().stream().noneMatch(column -> column.type().isTimestamp())) {
      return completedFuture(result);
    }
    var times = new CopiedTimes(session.backend(), result.columns(), session.tablesRead());
    return times
        .check(result.first())
        .thenApply(first ->
            new Result(
                result.command(),
                result.columns(),
                first,
                () -> result.rest().next().thenCompose(times::check)));
  }

  private CompletableFuture<Page> check(Page page) {
    for (int row = 0; row < page.size(); row++) {
      long cutOff = key.remainder(page, row);
      hasNanoseconds |= cutOff != 0;
      if (whyForgotten == null) {
        search.add(key, page, row, cutOff);
      } else if (hasNanoseconds) {
        throw whyForgotten;
      }
    }
    if (page.last()) {
      return hasNanoseconds ? search.finish().thenApply(_ -> page) : completedFuture(page);
    }
    return search
        .makeRoom()
        .thenApply(_ -> page)
        .exceptionally(failure -> {
          TallowException error = TallowException.of(failure);
          if (error.code() != ErrorCode.LIMIT_EXCEEDED && error.code() != ErrorCode.UNAVAILABLE) {
            throw error;
          }
          search.close();
          whyForgotten = new TallowException(error.code(), error.getMessage() + "; " + ADVICE);
          if (hasNanoseconds) {
            throw whyForgotten;
          }
          return page;
        });
  }

  private static TallowException wouldMerge() {
    return new TallowException(
        ErrorCode.CARDINALITY_VIOLATION,
        "two rows differ only in the nanoseconds of their times, which COPY cuts off, so loading them would merge them; "
            + ADVICE);
  }
}
