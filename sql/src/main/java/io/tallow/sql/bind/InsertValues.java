package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.Declaration;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows of an INSERT, checked against one version of its table. */
public final class InsertValues implements InsertedRows {
  private final Targets targets;
  private final List<List<Expression.Constant>> rows = new ArrayList<>();

  public InsertValues(Context context, TableSchema table, Statement.Insert insert) {
    this(context, table, insert, null);
  }

  /**
   * {@code before} is the previous statement of a batch, which most often fills the same columns.
   */
  public InsertValues(
      Context context, TableSchema table, Statement.Insert insert, @Nullable InsertValues before) {
    int given = insert.rows().getFirst().size();
    targets =
        before != null && before.targets.areThoseOf(insert.into(), given)
            ? before.targets.at(context.startTime())
            : new Targets(table, insert.into(), given, context.startTime());
    List<Column> columns = targets.columns();
    Binder binder = new Binder(context, Relation.oneRow(), "VALUES");
    Set<RowKey> keys =
        targets.needsDistinctKeys() && insert.rows().size() > 1 ? new HashSet<>() : null;
    Column serial = keys == null ? null : table.serialColumn();
    int serialKey =
        serial != null && serial.role() == ColumnRole.TAG ? columns.indexOf(serial) : -1;
    for (List<Syntax> written : insert.rows()) {
      if (written.size() != columns.size()) {
        throw Errors.syntax(
            "row %d of INSERT has %d values for %d columns"
                .formatted(rows.size() + 1, written.size(), columns.size()));
      }
      List<Expression.Constant> row = new ArrayList<>(columns.size());
      for (Column column : columns) {
        Syntax cell = written.get(row.size());
        if (Defaults.isRandomUuid(cell)
            || (column.declaration().hasDefault(Declaration.Default.Kind.RANDOM_UUID)
                && cell.equals(Syntax.useDefault()))) {
          cell = new Syntax.Untyped(context.session().backend().newIds().uuid());
        }
        Expression value = Targets.assign(binder, cell, column);
        row.add(value instanceof Expression.Constant constant ? constant : Evaluator.fold(value));
      }
      if (!context.describing()) {
        targets.check(position -> !row.get(position).hasValue());
        boolean getsNewKey = serialKey >= 0 && !row.get(serialKey).hasValue();
        if (keys != null && !getsNewKey && !keys.add(RowKey.of(columns, row::get))) {
          throw Targets.repeatedKey();
        }
      }
      rows.add(row);
    }
  }

  public boolean needsLatestVersion() {
    return targets.needsLatestVersion();
  }

  public Targets targets() {
    return targets;
  }

  @Override
  public Set<Column> columnsUsed() {
    return targets.used();
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public List<Column> columnsOf(int row) {
    return targets.columns();
  }

  @Override
  public IntFunction<Expression.Constant> valuesOf(int row) {
    return rows.get(row)::get;
  }
}
