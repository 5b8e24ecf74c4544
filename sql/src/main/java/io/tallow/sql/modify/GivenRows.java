package io.tallow.sql.modify;

import io.tallow.model.Column;
import io.tallow.model.FieldDefault;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.bind.GivenRow;
import io.tallow.sql.bind.Targets;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Listed rows, as a write takes them. */
record GivenRows(
    Set<Column> columnsUsed,
    List<GivenRow> rows,
    long rowsBefore,
    boolean areFromTables,
    List<FieldDefault> nulled)
    implements InsertedRows {
  GivenRows(Set<Column> columnsUsed, List<GivenRow> rows, long rowsBefore, boolean areFromTables) {
    this(columnsUsed, rows, rowsBefore, areFromTables, List.of());
  }

  /** Other rows in the place of a write's own. */
  static GivenRows replacing(InsertedRows original, List<GivenRow> rows) {
    return new GivenRows(
        original.columnsUsed(), rows, original.rowsBefore(), original.areFromTables());
  }

  static List<GivenRow> listOf(InsertedRows rows, IntFunction<Targets> targets) {
    return IntStream.range(0, rows.size())
        .mapToObj(row -> new GivenRow(targets.apply(row), rows.columnsOf(row), rows.valuesOf(row)))
        .toList();
  }

  GivenRows nulling(List<FieldDefault> fields) {
    return new GivenRows(columnsUsed, rows, rowsBefore, areFromTables, fields);
  }

  @Override
  public int @Nullable [] nulledIds() {
    return nulled.isEmpty() ? null : nulled.stream().mapToInt(each -> each.field().id()).toArray();
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public List<Column> columnsOf(int row) {
    return rows.get(row).columns();
  }

  @Override
  public IntFunction<Constant> valuesOf(int row) {
    return rows.get(row).values();
  }
}
