package io.tallow.sql.bind;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Node;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an upsert does with a row whose key is taken. Its expressions name columns by position:
 * first the table's visible columns, and then the same for the row that was to be inserted.
 *
 * @param assigned the fields that it sets, to the {@code values}
 * @param condition whether it does so. For DO NOTHING it is false.
 * @param returning over the first of those rows, as it will be
 */
public record BoundUpsert(
    List<Column> assigned, List<Expression> values, Expression condition, Relation returning) {

  public static BoundUpsert bind(Context context, Targets targets, Modification.Upsert upsert) {
    TableSchema table = targets.table();
    List<Column> columns = table.visibleColumns();
    Relation stored = rowAt(0, columns).as(new TableName(null, upsert.alias()), List.of());
    Relation excluded =
        rowAt(columns.size(), columns)
            .as(new TableName(null, new Name("excluded", false)), List.of());
    Relation returning = returning(context, stored, upsert.returning());
    Modification.Conflict conflict = upsert.conflict();
    if (conflict == null) {
      return merging(targets, stored.values(), excluded.values(), returning);
    }
    targets.requireKey(conflict.key(), conflict.constraint());
    var both =
        new Relation(
            Node.ONE_ROW,
            Stream.concat(stored.columns().stream(), excluded.columns().stream()).toList(),
            List.of(stored.ranges().getFirst(), excluded.ranges().getFirst()));
    Binder binder = new Binder(context, both, "ON CONFLICT");
    List<Modification.Assignment> changes = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (Modification.Assignment each : conflict.assignments()) {
      Column column = Targets.named(table, each.column());
      Expression value = Targets.assign(binder, each.value(), column);
      // Generated statements often set the key to itself.
      if (column.role() == ColumnRole.FIELD
          || !value.equals(excluded.values().get(columns.indexOf(column)))) {
        changes.add(each);
        values.add(value);
      }
    }
    Expression condition =
        conflict.where() != null
            ? binder.bind(conflict.where(), ValueType.BOOLEAN, "WHERE")
            : conflict.assignments().isEmpty() ? Constant.FALSE : Constant.TRUE;
    return new BoundUpsert(BoundUpdate.fieldsOf(table, changes), values, condition, returning);
  }

  /** Does what a plain INSERT does. */
  private static BoundUpsert merging(
      Targets targets, List<Expression> stored, List<Expression> given, Relation returning) {
    List<Column> fields =
        targets.columns().stream().filter(column -> column.role() == ColumnRole.FIELD).toList();
    List<Expression> values = new ArrayList<>();
    for (Column field : fields) {
      int position = targets.table().visibleColumns().indexOf(field);
      Expression value = given.get(position);
      values.add(
          targets.isClearedByNull(field)
              ? value
              : Expression.Call.of(Operation.COALESCE, value.type(), value, stored.get(position)));
    }
    return new BoundUpsert(fields, values, Constant.TRUE, returning);
  }

  private static Relation rowAt(int first, List<Column> columns) {
    List<Expression> values = new ArrayList<>();
    columns.forEach(column ->
        values.add(
            DeclaredValues.shown(
                column, new Expression.Column(first + values.size(), ValueType.of(column)))));
    return Relation.of(Node.ONE_ROW, columns.stream().map(Column::name).toList(), values);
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
