package io.tallow.sql.bind;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.sql.api.Backend;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Into;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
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
    if (insert.query().body() instanceof Body.Values listed
        && insert.query().equals(Query.of(listed))) {
      return ofValues(context, tables, ids, insert.into(), listed.rows());
    }
    Relation exact =
        ids.withExactKeys(() -> QueryBinder.bind(context, tables, ids, insert.query()));
    Relation given = exact.over(JoinedKeys.apply(new MicrosecondRule(context, ids), exact.node()));
    List<TableSchema> read = tables.named();
    TableSchema table = tables.stored(insert.into().table(), Backend.Access.WRITE);
    Targets targets =
        new Targets(table, insert.into(), given.columns().size(), context.startTime());
    Binder binder = new Binder(context, Relation.oneRow(), "INSERT");
    List<Expression> values =
        assign(
            binder, given.columns().stream().<Syntax>map(Relation.Named::syntax).toList(), targets);
    return new InsertSelect(Relation.of(given.node(), given.names(), values), targets, read);
  }

  /** Each value takes its type from its column, and not from the other rows. */
  private static InsertSelect ofValues(
      Context context, Tables tables, ColumnIds ids, Into into, List<List<Syntax>> rows) {
    TableSchema table = tables.stored(into.table(), Backend.Access.WRITE);
    var targets = new Targets(table, into, rows.getFirst().size(), context.startTime());
    Relation given =
        new SetOperations(new Scope(context, tables, ids, null, Relation.oneRow(), null))
            .values(binder -> rows.stream().map(row -> assign(binder, row, targets)).toList());
    return new InsertSelect(given, targets, tables.named());
  }

  private static List<Expression> assign(Binder binder, List<Syntax> row, Targets targets) {
    if (row.size() != targets.columns().size()) {
      throw Errors.syntax(
          "INSERT has %d values for %d columns".formatted(row.size(), targets.columns().size()));
    }
    List<Expression> values = new ArrayList<>();
    for (Syntax value : row) {
      values.add(Targets.assign(binder, value, targets.columns().get(values.size())));
    }
    return values;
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
