package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.WaitingRows;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/** The rows of an INSERT, checked against one version of its table. */
public final class InsertValues implements InsertedRows {
  private final Targets targets;
  private final List<List<Expression.Constant>> rows = new ArrayList<>();

  public InsertValues(Context context, TableSchema table, Statement.Insert insert) {
    targets = new Targets(table, insert.into(), insert.rows().getFirst().size());
    List<Column> columns = targets.columns();
    Binder binder = new Binder(context, Relation.oneRow(), "VALUES");
    UpsertedKeys keys = targets.upsertedKeys();
    for (List<Syntax> written : insert.rows()) {
      if (written.size() != columns.size()) {
        throw Errors.syntax(
            "row %d of INSERT has %d values for %d columns"
                .formatted(rows.size() + 1, written.size(), columns.size()));
      }
      List<Expression.Constant> row = new ArrayList<>(columns.size());
      for (Column column : columns) {
        Expression value = Targets.assign(binder, written.get(row.size()), column);
        row.add(value instanceof Expression.Constant constant ? constant : Evaluator.fold(value));
      }
      if (!context.describing()) {
        targets.check(position -> !row.get(position).hasValue());
        if (keys != null) {
          var _ = keys.add(row::get);
        }
      }
      rows.add(row);
    }
  }

  public boolean needsLatestVersion() {
    return targets.needsLatestVersion();
  }

  public RowKey key(int row) {
    return RowKey.of(targets.columns(), rows.get(row)::get);
  }

  public Targets targets() {
    return targets;
  }

  public void addTo(WaitingRows waiting) {
    rows.forEach(row -> waiting.add(targets.table(), targets.columns(), row::get));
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
