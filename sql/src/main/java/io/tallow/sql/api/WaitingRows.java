package io.tallow.sql.api;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows that a batch's trial has given so far, merged as they would be once stored. */
public final class WaitingRows implements AutoCloseable {
  private static final long MOST_BYTES = 16 << 20;
  private static final int BYTES_PER_ROW = 240;
  private static final int BYTES_PER_VALUE = 96;

  /** What the table holds under a row's key. */
  public enum Stored {
    UNKNOWN,
    NOTHING,
    /** The waiting row has taken in the fields that it lacked. */
    ROW
  }

  public static final class Row {
    private final Map<Integer, Constant> values = new HashMap<>();
    private Stored stored = Stored.UNKNOWN;

    public @Nullable Constant value(int columnId) {
      return values.get(columnId);
    }

    public Stored stored() {
      return stored;
    }

    /** Says that the table was searched for it. */
    public void lookedUp() {
      stored = stored == Stored.UNKNOWN ? Stored.NOTHING : stored;
    }
  }

  private final Map<Long, Map<Map<Integer, Constant>, Row>> byTable = new HashMap<>();
  private final Reservation memory;

  /** It keeps only the rows of the tables with these ids. */
  public WaitingRows(Set<Long> tableIds, Reservation memory) {
    tableIds.forEach(id -> byTable.put(id, new LinkedHashMap<>()));
    this.memory = memory;
  }

  public Collection<Row> of(TableSchema table) {
    return byTable.getOrDefault(table.id(), Map.of()).values();
  }

  /** Takes a written row, whose values win over earlier ones. */
  public void add(TableSchema table, List<Column> columns, IntFunction<Constant> values) {
    var rows = byTable.get(table.id());
    if (rows != null) {
      Row row =
          rows.computeIfAbsent(
              keyOf(columns, values),
              _ -> {
                charge(BYTES_PER_ROW);
                return new Row();
              });
      merge(row, columns, values, true);
    }
  }

  /** Takes a row of the table, whose values lose against the waiting ones. */
  public void addStored(TableSchema table, List<Column> columns, IntFunction<Constant> values) {
    Row row = byTable.getOrDefault(table.id(), Map.of()).get(keyOf(columns, values));
    if (row != null) {
      merge(row, columns, values, false);
      row.stored = Stored.ROW;
    }
  }

  private static Map<Integer, Constant> keyOf(List<Column> columns, IntFunction<Constant> values) {
    Map<Integer, Constant> key = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).role() != ColumnRole.FIELD && values.apply(i).hasValue()) {
        key.put(columns.get(i).id(), values.apply(i));
      }
    }
    return Map.copyOf(key);
  }

  private void merge(Row row, List<Column> columns, IntFunction<Constant> values, boolean wins) {
    for (int i = 0; i < columns.size(); i++) {
      Constant value = values.apply(i);
      if (value.hasValue() && (wins || !row.values.containsKey(columns.get(i).id()))) {
        charge(BYTES_PER_VALUE + (value.text() == null ? 0 : 2L * value.asText().length()));
        row.values.put(columns.get(i).id(), value);
      }
    }
  }

  private void charge(long bytes) {
    if (memory.held() + bytes > MOST_BYTES) {
      throw new TallowException(ErrorCode.TOO_LARGE, "the batch has too many rows for a trial");
    }
    memory.charge(bytes);
  }

  @Override
  public void close() {
    memory.close();
  }
}
