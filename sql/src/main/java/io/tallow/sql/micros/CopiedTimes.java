package io.tallow.sql.micros;

import static io.tallow.model.expression.Timestamps.MICROSECOND;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Refuses a COPY TO that would give two rows of a series the same time by cutting off their
 * nanoseconds, since loading its output would merge them.
 *
 * <p>Memory is bounded, so each row is compared only with the rows that came shortly before it.
 * That finds every such pair in a result that is in the order of its series or of its times.
 */
public final class CopiedTimes {
  private static final int ROWS_REMEMBERED = 12_000;

  private final List<ResultColumn> columns;
  private final int[] keyPositions;

  /** From a hash of a row's key in microseconds, to the nanoseconds that were cut off. */
  private Long2IntMap recent = new Long2IntOpenHashMap();

  private Long2IntMap earlier = new Long2IntOpenHashMap();

  /**
   * Every time, text or value of a tag's type counts as part of the key, unless it has a field's
   * name.
   */
  private CopiedTimes(List<ResultColumn> columns, List<TableSchema> tables) {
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
    this.columns = columns;
    keyPositions =
        IntStream.range(0, columns.size())
            .filter(position -> {
              ResultColumn column = columns.get(position);
              return keyTypes.contains(column.type()) && !fields.contains(column.name());
            })
            .toArray();
  }

  public static Result checked(Result result, List<TableSchema> tablesRead) {
    var times = new CopiedTimes(result.columns(), tablesRead);
    return new Result(
        result.command(),
        result.columns(),
        times.check(result.first()),
        () -> result.rest().next().thenApply(times::check));
  }

  private Page check(Page page) {
    for (int row = 0; row < page.size(); row++) {
      long hash = 1;
      int cutOff = 0;
      for (int position : keyPositions) {
        Vector values = page.column(position);
        if (values instanceof Vector.Longs numbers && !numbers.isNull(row)) {
          long unit = columns.get(position).type().isTimestamp() ? MICROSECOND : 1;
          hash = HashCommon.mix(hash + 1) + Math.floorDiv(numbers.values()[row], unit);
          cutOff = 1009 * cutOff + (int) Math.floorMod(numbers.values()[row], unit);
        } else if (values instanceof Vector.Texts texts && !texts.isNull(row)) {
          hash = withText(hash, texts.get(row));
        }
        hash = HashCommon.murmurHash3(hash);
      }
      remember(hash, cutOff);
    }
    return page;
  }

  /** {@link String#hashCode} is alike for many short names, such as "Aa" and "BB". */
  private static long withText(long before, String text) {
    long hash = before + 1;
    for (int i = 0; i < text.length(); i++) {
      hash = HashCommon.mix(hash + text.charAt(i));
    }
    return hash;
  }

  private void remember(long key, int cutOff) {
    if (recent.getOrDefault(key, earlier.getOrDefault(key, cutOff)) != cutOff) {
      throw new TallowException(
          ErrorCode.CARDINALITY_VIOLATION,
          "two rows differ only in the nanoseconds of their times, which COPY cuts off, so loading them would merge them; copy time::text to keep the nanoseconds");
    }
    recent.put(key, cutOff);
    if (recent.size() == ROWS_REMEMBERED) {
      Long2IntMap emptied = earlier;
      emptied.clear();
      earlier = recent;
      recent = emptied;
    }
  }
}
