package io.tallow.model.draft;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.RowEffect;
import io.tallow.model.SeenTable;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.RollupQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What all of a block's statements together do to the rows of one table.
 *
 * <p>The rows that it has updated or deleted become one correction, which fails unless they are
 * still as the block found them. Everything else is a plain write. That includes the values of
 * columns which the block adds, since regions prepare the correction before they know those.
 */
public final class NetRows {
  /** Gateways allow fewer. But a table can gain columns later, and 0.5.0 did not count new rows. */
  private static final int MOST_CORRECTED_VALUES = 500_000;

  private static final class Row {
    /** Its fields by id, or null if it does not exist. */
    @Nullable Map<Integer, Constant> now;

    @Nullable Map<Integer, Constant> committed;
    boolean isCorrected;
  }

  private final TableSchema table;
  private final int firstAddedId;
  private final Map<Integer, Column> columnsById = new HashMap<>();
  private final Map<Map<Integer, Constant>, Row> byKey = new LinkedHashMap<>();
  private final List<CarriedRows> onlyMerged;
  private final List<Correction.Where> expired = new ArrayList<>();

  /** Throws if a statement read a row just before another client changed it. */
  public NetRows(DraftTable drafted) {
    table = drafted.schema();
    firstAddedId = requireNonNull(drafted.origin()).nextColumnId();
    table.columns().forEach(column -> columnsById.put(column.id(), column));
    List<CarriedRows> all = drafted.rows();
    onlyMerged = all.stream().allMatch(rows -> rows.effect() == RowEffect.MERGE) ? all : List.of();
    for (CarriedRows rows : all) {
      var source = new ByteSource(rows.values().bytes(), 0);
      while (rows.effect() == RowEffect.REMOVE_EXPIRED
          && source.position() < source.array().length) {
        expired.add(Correction.Where.readFrom(source));
      }
    }
    if (onlyMerged.isEmpty()) {
      all.stream()
          .filter(NetRows::tellsCommitted)
          .forEach(rows -> rows.forEach(values -> begin(rows, values)));
      all.stream()
          .filter(rows -> !tellsCommitted(rows))
          .forEach(rows -> rows.forEach(values -> apply(rows, values)));
    }
  }

  public static boolean hasCorrection(DraftTable drafted) {
    return drafted.rows().stream()
        .anyMatch(rows -> tellsCommitted(rows) || rows.effect() == RowEffect.REMOVE_EXPIRED);
  }

  private static boolean tellsCommitted(CarriedRows rows) {
    return rows.effect() == RowEffect.COMMITTED || rows.effect() == RowEffect.NOT_COMMITTED;
  }

  private void begin(CarriedRows rows, IntFunction<Constant> values) {
    Map<Integer, Constant> key = part(rows, values, false);
    Row row = byKey.computeIfAbsent(key, _ -> new Row());
    // No other client can have a row with a tag that the block adds.
    if (!row.isCorrected && key.keySet().stream().allMatch(id -> id < firstAddedId)) {
      row.isCorrected = true;
      if (rows.effect() == RowEffect.COMMITTED) {
        row.committed = part(rows, values, true);
        row.now = new TreeMap<>(row.committed);
      }
    }
  }

  private void apply(CarriedRows rows, IntFunction<Constant> values) {
    Row row = byKey.computeIfAbsent(part(rows, values, false), _ -> new Row());
    Map<Integer, Constant> fields = part(rows, values, true);
    Map<Integer, Constant> now = row.now;
    switch (rows.effect()) {
      case REMOVE -> row.now = null;
      case READ_AS_ABSENT -> require(now == null);
      case READ ->
          require(
              now != null
                  && rows.columns().stream()
                      .allMatch(
                          column -> Objects.equals(now.get(column.id()), fields.get(column.id()))));
      default -> {
        Map<Integer, Constant> next = now == null ? new TreeMap<>() : now;
        if (rows.effect() == RowEffect.ASSIGN) {
          rows.columns().forEach(column -> next.remove(column.id()));
        }
        next.putAll(fields);
        row.now = next;
      }
    }
  }

  private void require(boolean isAsRead) {
    if (!isAsRead) {
      throw SeenTable.conflict("another client changed a row of \"" + table.name() + "\"");
    }
  }

  /** A row's fields, or else its key, without the NULLs. */
  private Map<Integer, Constant> part(
      CarriedRows rows, IntFunction<Constant> values, boolean ofFields) {
    Map<Integer, Constant> part = new TreeMap<>();
    for (int i = 0; i < rows.columns().size(); i++) {
      Column column = rows.columns().get(i);
      if ((column.role() == ColumnRole.FIELD) == ofFields && values.apply(i).hasValue()) {
        // The block may have widened the column since.
        ValueType type = ValueType.of(columnsById.getOrDefault(column.id(), column));
        part.put(column.id(), new Constant(type, values.apply(i).bits(), values.apply(i).text()));
      }
    }
    return part;
  }

  public Correction.Listed correction() {
    List<Column> tags = committedColumns(ColumnRole.TAG);
    List<Column> fields = committedColumns(ColumnRole.FIELD);
    Checks.checkCount(
        "values in the rows that a transaction updates, deletes or upserts",
        byKey.values().stream().filter(row -> row.isCorrected).count()
            * (tags.size() + fields.size()),
        MOST_CORRECTED_VALUES);
    int timeId = table.timeColumn().id();
    List<Correction.Edit> edits = new ArrayList<>();
    byKey.forEach((key, row) -> {
      if (row.isCorrected) {
        Constant time = key.get(timeId);
        edits.add(
            new Correction.Edit(
                valuesOf(tags, key),
                time == null ? 0 : time.asLong(),
                row.committed == null ? null : valuesOf(fields, row.committed),
                row.now == null ? null : valuesOf(fields, row.now)));
      }
    });
    List<Expression.Column> inScan =
        fields.stream()
            .map(field -> new Expression.Column(field.id(), ValueType.of(field)))
            .toList();
    return new Correction.Listed(
        tags.stream().map(Column::id).toList(), inScan, inScan, edits, expired, null, false, null);
  }

  /** The stored rows that it updates or deletes, as it found them, each by its columns' ids. */
  public List<Map<Integer, Constant>> formerRows() {
    List<Map<Integer, Constant>> rows = new ArrayList<>();
    byKey.forEach((key, row) -> {
      if (row.committed != null) {
        rows.add(new TreeMap<>(row.committed));
        rows.getLast().putAll(key);
      }
    });
    return rows;
  }

  private List<Column> committedColumns(ColumnRole role) {
    return table.columns().stream()
        .filter(column -> column.role() == role && column.id() < firstAddedId)
        .toList();
  }

  private static List<Constant> valuesOf(List<Column> columns, Map<Integer, Constant> byId) {
    return columns.stream()
        .map(column -> byId.getOrDefault(column.id(), Constant.nullOf(ValueType.of(column))))
        .toList();
  }

  /** Whether it writes a row from before a time, other than by changing a stored one. */
  public boolean addsRowBefore(long time) {
    int timeId = table.timeColumn().id();
    var times = new LongSummaryStatistics();
    for (CarriedRows rows : onlyMerged) {
      rows.forEach(
          row -> times.accept(requireNonNull(part(rows, row, false).get(timeId)).asLong()));
    }
    byKey.forEach((key, row) -> {
      if (row.now != null && row.committed == null) {
        times.accept(requireNonNull(key.get(timeId)).asLong());
      }
    });
    return times.getMin() < time;
  }

  /** Whether one of the table's rollups would show what it does to a row from before a time. */
  public boolean changesRollupsBefore(long time) {
    Correction.Listed listed = correction();
    Set<Integer> read = RollupQuery.columnsReadIn(table);
    int timeId = table.timeColumn().id();
    return addsRowBefore(time)
        || listed.edits().stream()
            .filter(edit -> edit.time() < time)
            .anyMatch(listed.showsInRollupsOf(table))
        || byKey.entrySet().stream()
            .filter(row -> requireNonNull(row.getKey().get(timeId)).asLong() < time)
            .flatMap(row -> Stream.ofNullable(row.getValue().now))
            .flatMap(fields -> fields.keySet().stream())
            .anyMatch(id -> id >= firstAddedId && read.contains(id));
  }

  /** All that the correction leaves to be written, as a row batch. */
  public byte[] batch() {
    var writer = new RowBatchWriter(table.firstTagId(), 256);
    var builder = new RowBuilder();
    for (CarriedRows rows : onlyMerged) {
      rows.forEach(row -> writer.append(builder, CarriedRows.fill(rows.columns(), row, builder)));
    }
    byKey.forEach((key, row) -> {
      if (row.now == null) {
        return;
      }
      Map<Integer, Constant> values = new TreeMap<>(row.now);
      values
          .keySet()
          .removeIf(id -> !columnsById.containsKey(id) || (row.isCorrected && id < firstAddedId));
      if (!row.isCorrected || !values.isEmpty()) {
        values.putAll(key);
        List<Column> columns =
            values.keySet().stream().map(id -> requireNonNull(columnsById.get(id))).toList();
        writer.append(
            builder, CarriedRows.fill(columns, List.copyOf(values.values())::get, builder));
      }
    });
    return writer.toBytes();
  }
}
