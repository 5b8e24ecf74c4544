package io.tallow.sql.bind;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.sql.api.Backend;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * The query of an INSERT, with its values converted for the table.
 *
 * @param read the tables that the query reads
 */
public record InsertSelect(Relation rows, Targets targets, List<TableSchema> read) {
  public static InsertSelect bind(
      Context context, Tables tables, ColumnIds ids, Statement.InsertQuery insert) {
    Relation given = QueryBinder.bind(context, tables, ids, insert.query());
    List<TableSchema> read = tables.named();
    TableSchema table = tables.stored(insert.into().table(), Backend.Access.WRITE);
    Targets targets =
        new Targets(table, insert.into(), given.columns().size(), context.startTime());
    if (given.columns().size() != targets.columns().size()) {
      throw Errors.syntax(
          "INSERT has %d values for %d columns"
              .formatted(given.columns().size(), targets.columns().size()));
    }
    Binder binder = new Binder(context, Relation.oneRow(), "INSERT");
    List<Expression> values = new ArrayList<>();
    for (Relation.Named column : given.columns()) {
      values.add(Targets.assign(binder, column.syntax(), targets.columns().get(values.size())));
    }
    return new InsertSelect(Relation.of(given.node(), given.names(), values), targets, read);
  }

  /** Refuses what is wrong with the values that are known before the query runs. */
  public void checkConstants() {
    List<Boolean> nulls =
        rows.values().stream()
            .map(value -> value.columnIds().isEmpty() && !Evaluator.fold(value).hasValue())
            .toList();
    targets.check(nulls::get);
  }
}
