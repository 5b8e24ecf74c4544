package io.tallow.sql.api;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.CarriedRows;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that wait in a block, or that a batch's trial has given so far, merged as they would be
 * once stored.
 */
public final class WaitingRows implements AutoCloseable {
  private static final int BYTES_PER_ROW = 160;
  private static final int BYTES_PER_VALUE = 56;
  private static final int BYTES_PER_TEXT = 24;

  /** What the table holds under a row's key. */
  public enum Stored {
    UNKNOWN,
    NOTHING,
    /** The waiting row has taken in the fields that it lacked. */
    ROW
  }

  public static final class Row {
    private static final int[] NO_IDS = {};
    private static final Constant[] NO_VALUES = {};

    /** Ascending. Two arrays take a third of the memory of a map. */
    private int[] ids = NO_IDS;

    private Constant[] values = NO_VALUES;
    private int size;
    private boolean removed;
    private Stored stored = Stored.UNKNOWN;

    public @Nullable Constant value(int columnId) {
      int position = Arrays.binarySearch(ids, 0, size, columnId);
      return position < 0 ? null : values[position];
    }

    private void set(int columnId, Constant value) {
      int position = Arrays.binarySearch(ids, 0, size, columnId);
      if (position < 0) {
        position = -position - 1;
        if (size == ids.length) {
          ids = Arrays.copyOf(ids, Math.max(4, 2 * size));
          values = Arrays.copyOf(values, ids.length);
        }
        System.arraycopy(ids, position, ids, position + 1, size - position);
        System.arraycopy(values, position, values, position + 1, size - position);
        ids[position] = columnId;
        size++;
      }
      values[position] = value;
    }

    /** Whether a block has deleted it. It then only hides the stored row. */
    public boolean isRemoved() {
      return removed;
    }

    public Stored stored() {
      return stored;
    }

    /** Says that the table was searched for it. */
    public void lookedUp() {
      stored = stored == Stored.UNKNOWN ? Stored.NOTHING : stored;
    }
  }

  private record Unmerged(
      TableSchema table, CarriedRows rows, Iterator<IntFunction<Constant>> rest) {}

  private record OfTable(Map<Map<Integer, Constant>, Row> byKey, Deque<Unmerged> unmerged) {}

  private final Map<Long, OfTable> byTable = new HashMap<>();
  private final Set<Long> readLater;
  private final Function<TableSchema, List<CarriedRows>> ofBlock;
  private final Reservation memory;
  private boolean isClosed;

  /**
   * It keeps only the rows of tables that are read.
   *
   * @param readLater the ids of the tables whose added rows will be read
   * @param ofBlock gives the rows that were waiting for a table before any was added
   */
  WaitingRows(
      Set<Long> readLater, Function<TableSchema, List<CarriedRows>> ofBlock, Reservation memory) {
    this.readLater = readLater;
    this.ofBlock = ofBlock;
    this.memory = memory;
  }

  /** Call it on the session's thread before the table's rows are read. */
  void open(TableSchema table) {
    if (!byTable.containsKey(table.id())) {
      Deque<Unmerged> unmerged = new ArrayDeque<>();
      ofBlock
          .apply(table)
          .forEach(rows -> unmerged.add(new Unmerged(table, rows, rows.iterator())));
      byTable.put(table.id(), new OfTable(new LinkedHashMap<>(), unmerged));
    }
  }

  /**
   * Merges about this many more values of the block, and tells whether any are left. A reader calls
   * it on the session's thread until none are, so that no one turn has to merge them all.
   */
  public boolean mergeSome(TableSchema table, long values) {
    OfTable opened = byTable.get(table.id());
    long left = values;
    while (opened != null && !opened.unmerged().isEmpty()) {
      Unmerged next = opened.unmerged().element();
      if (!next.rest().hasNext()) {
        opened.unmerged().remove();
      } else if (left <= 0) {
        return true;
      } else {
        follow(next.table(), next.rows(), next.rest().next());
        left -= next.rows().columns().size();
      }
    }
    return false;
  }

  private Map<Map<Integer, Constant>, Row> merged(TableSchema table) {
    mergeSome(table, Long.MAX_VALUE);
    OfTable opened = byTable.get(table.id());
    return opened == null ? Map.of() : opened.byKey();
  }

  /**
   * Whether a scan reads a rollup that no waiting row belongs to. Such rows cannot be merged into
   * one.
   */
  boolean sparesRollup(TableSchema scanned) {
    boolean isRollup = ScanPlan.Table.of(scanned).rollup() != null;
    if (isRollup && !of(scanned).isEmpty()) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "materialized view \"%s\" cannot be read while rows for its table wait for the commit"
              .formatted(scanned.allRollups().getFirst().name()));
    }
    return isRollup;
  }

  public Collection<Row> of(TableSchema table) {
    return merged(table).values();
  }

  /** Takes a written row, whose values win over earlier ones. */
  public void add(TableSchema table, List<Column> columns, IntFunction<Constant> values) {
    if (readLater.contains(table.id())) {
      open(table);
    }
    if (byTable.containsKey(table.id())) {
      mergeSome(table, Long.MAX_VALUE);
      written(table, columns, values);
    }
  }

  private Row rowAt(TableSchema table, List<Column> columns, IntFunction<Constant> values) {
    return requireNonNull(byTable.get(table.id()))
        .byKey()
        .computeIfAbsent(
            keyOf(columns, values),
            _ -> {
              charge(BYTES_PER_ROW);
              return new Row();
            });
  }

  private Row written(TableSchema table, List<Column> columns, IntFunction<Constant> values) {
    Row row = rowAt(table, columns, values);
    row.removed = false;
    merge(row, columns, values, true);
    return row;
  }

  private void follow(TableSchema table, CarriedRows rows, IntFunction<Constant> values) {
    List<Column> columns = rows.columns();
    switch (rows.effect()) {
      case MERGE -> written(table, columns, values);
      case ASSIGN -> {
        Row row = written(table, columns, values);
        // A NULL that is set keeps the stored value out.
        IntStream.range(0, columns.size())
            .filter(i -> columns.get(i).role() == ColumnRole.FIELD)
            .forEach(i -> row.set(columns.get(i).id(), values.apply(i)));
      }
      case REMOVE -> {
        Row row = written(table, columns, values);
        row.size = 0;
        merge(row, columns, values, true);
        row.stored = Stored.ROW;
        row.removed = true;
      }
      case COMMITTED -> committed(table, columns, values);
      default -> {}
    }
  }

  /** The commit requires the row to be as the block first found it, so the block reads it so. */
  private void committed(TableSchema table, List<Column> columns, IntFunction<Constant> values) {
    Row row = rowAt(table, columns, values);
    if (row.stored != Stored.ROW) {
      merge(row, columns, values, false);
      row.stored = Stored.ROW;
    }
  }

  /** Takes a row of the table, whose values lose against the waiting ones. */
  public void addStored(TableSchema table, List<Column> columns, IntFunction<Constant> values) {
    Row row = merged(table).get(keyOf(columns, values));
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
      if (value.hasValue() && (wins || row.value(columns.get(i).id()) == null)) {
        charge(
            BYTES_PER_VALUE
                + (value.text() == null ? 0 : BYTES_PER_TEXT + 2L * value.asText().length()));
        row.set(columns.get(i).id(), value);
      }
    }
  }

  /** A scan that was planned before the block changed may begin after these rows were closed. */
  private void charge(long bytes) {
    if (!isClosed) {
      memory.charge(bytes);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    memory.close();
  }
}
