package io.tallow.sql.bind;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What an upsert does with a row whose key is taken. Its expressions name columns by position:
 * first the table's stored columns, and then the same for the row that was to be inserted.
 *
 * @param assigned the columns that it sets, to the {@code values}
 * @param condition whether it does so. For DO NOTHING it is false.
 * @param arbiters the unique indexes by which a row counts as taken
 * @param returning over the first of those rows, as it will be
 */
public record BoundUpsert(
    List<Column> assigned,
    List<Expression> values,
    Expression condition,
    Relation returning,
    List<TableDeclaration.Index> arbiters) {

  public static BoundUpsert bind(
      Context context, Tables tables, Targets targets, Modification.Upsert upsert) {
    TableSchema table = targets.table();
    List<Column> columns = table.visibleColumns();
    Relation stored = rowAt(0, table).as(new TableName(null, upsert.alias()), List.of());
    Relation excluded =
        rowAt(table.columns().size(), table)
            .as(new TableName(null, new Name("excluded", false)), List.of());
    Relation returning = returning(context, stored, upsert.returning());
    Modification.Conflict conflict = upsert.conflict();
    if (conflict == null) {
      return merging(targets, returning);
    }
    var arbiters = targets.arbiters(conflict.key(), conflict.constraint());
    var both =
        new Relation(
            bothRows(table),
            Stream.concat(stored.columns().stream(), excluded.columns().stream()).toList(),
            List.of(stored.ranges().getFirst(), excluded.ranges().getFirst()));
    Clause clause = new Clause(new Scope(context, tables, ColumnIds.apart(), null, both, null));
    Binder binder = clause.binder("ON CONFLICT");
    List<Modification.Assignment> changes = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    Map<Column, Expression> givenKey = new LinkedHashMap<>();
    for (Modification.Assignment each : conflict.assignments()) {
      Column column = Targets.named(table, each.column());
      Expression value = Targets.assign(binder, each.value(), column);
      if (column.role() == ColumnRole.FIELD
          || !value.equals(
              DeclaredValues.toStore(column, excluded.values().get(columns.indexOf(column))))) {
        changes.add(each);
        values.add(DeclaredValues.replacing(table, column, value));
      } else if (!arbiters.isEmpty()) {
        // Only a row that a unique index has found can differ from the given one in its key.
        givenKey.put(column, value);
      }
    }
    values.addAll(givenKey.values());
    Expression condition =
        conflict.where() != null
            ? binder.bind(conflict.where(), ValueType.BOOLEAN, "WHERE")
            : conflict.assignments().isEmpty() ? Constant.FALSE : Constant.TRUE;
    List<Expression> all = withSubqueries(clause, Expressions.concat(values, List.of(condition)));
    return new BoundUpsert(
        Expressions.concat(
            BoundUpdate.assignedBy(table, changes, false), List.copyOf(givenKey.keySet())),
        all.subList(0, values.size()),
        all.getLast(),
        returning,
        arbiters);
  }

  /** A step that has the columns of both rows, by which a correlated subquery is recognized. */
  private static Node bothRows(TableSchema table) {
    Map<Expression.Column, Expression> columns = new LinkedHashMap<>();
    for (Column column : Expressions.concat(table.columns(), table.columns())) {
      ValueType type = ValueType.of(column);
      columns.put(new Expression.Column(columns.size(), type), Constant.nullOf(type));
    }
    return new Node.Compute(Node.ONE_ROW, columns);
  }

  private static List<Expression> withSubqueries(Clause clause, List<Expression> values) {
    Node rows = clause.subqueries().attach(clause.scope().relation().node(), values);
    var subqueries = new EarlySubqueries(clause.scope());
    Projection plain = subqueries.putInto(new Projection(rows, values));
    subqueries.requireAllRun();
    if (plain.input() instanceof Node.Join) {
      throw Errors.unsupported("a correlated subquery in this place");
    }
    return plain.outputs();
  }

  /** Does what a plain INSERT does. */
  private static BoundUpsert merging(Targets targets, Relation returning) {
    TableSchema table = targets.table();
    List<Column> fields =
        targets.columns().stream().filter(column -> column.role() == ColumnRole.FIELD).toList();
    List<Expression> values = new ArrayList<>();
    for (Column field : fields) {
      Expression value = storedAt(table.columns().size(), table, field);
      values.add(
          targets.isClearedByNull(field)
              ? value
              : Expression.Call.of(
                  Operation.COALESCE, value.type(), value, storedAt(0, table, field)));
    }
    return new BoundUpsert(fields, values, Constant.TRUE, returning, List.of());
  }

  private static Relation rowAt(int first, TableSchema table) {
    List<Column> columns = table.visibleColumns();
    return Relation.of(
        Node.ONE_ROW,
        columns.stream().map(Column::name).toList(),
        columns.stream()
            .map(
                column -> DeclaredValues.shown(table, column, each -> storedAt(first, table, each)))
            .toList());
  }

  private static Expression storedAt(int first, TableSchema table, Column column) {
    return new Expression.Column(first + table.columns().indexOf(column), ValueType.of(column));
  }

  private static Relation returning(Context context, Relation row, List<Body.Item> items) {
    Binder binder = new Binder(context, row, "RETURNING");
    List<String> names = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (Body.Item item : items) {
      if (item.value() instanceof Syntax.Star) {
        names.addAll(row.names());
        values.addAll(row.values());
      } else {
        names.add(requireNonNullElse(SelectList.nameOf(item), "?column?"));
        values.add(binder.bind(item.value()));
      }
    }
    return Relation.of(Node.ONE_ROW, names, values);
  }
}
