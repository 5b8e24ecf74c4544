package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.bind.DeclaredValues;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One version of a table that has a time. */
record Measurement(TableSchema schema, int regions, ColumnsByName columns) implements Input {
  Measurement(TableSchema schema, int regions) {
    this(schema, regions, new ColumnsByName(schema));
  }

  @Override
  public Type typeOf(String name) {
    Column column = columns.find(name);
    return column == null ? Type.ANY : typeOf(column);
  }

  @Override
  public void checkUnknown(String name) {
    if (name.equals("_tagKey")) {
      throw Errors.unsupported("_tagKey (choose tags with SHOW TAG VALUES ... WITH KEY)");
    }
    Column column = columns.find(name);
    if (column != null && column.role() == ColumnRole.TIME && !name.equals("time")) {
      throw Errors.invalid(
          "\"%s\" is the time of \"%s\", which InfluxQL calls time".formatted(name, schema.name()));
    }
  }

  private static Type typeOf(Column column) {
    if (column.isHidden() || column.role() == ColumnRole.TIME || column.name().equals("time")) {
      return Type.ANY;
    }
    return column.role() == ColumnRole.TAG ? Type.TAG : Build.typeOf(ValueType.shownFor(column));
  }

  @Override
  public void addColumns(Map<String, Type> fields, Set<String> tags) {
    addColumns(schema, fields, tags);
  }

  static void addColumns(TableSchema schema, Map<String, Type> fields, Set<String> tags) {
    Costs.looks(2L * schema.columns().size());
    for (Column column : schema.columns()) {
      Type type = typeOf(column);
      if (type == Type.TAG) {
        tags.add(column.name());
      } else if (type.isKnown()) {
        fields.merge(column.name(), type, Type::or);
      }
    }
  }

  @Override
  public Collection<String> names() {
    return List.of(schema.name());
  }

  /** A condition with this table's type for each name, of which it tells the caller. */
  Expr typed(Expr condition, Consumer<String> used) {
    Costs.parts(1);
    if (!(condition instanceof Expr.Ref ref)) {
      return condition.mapOperands(operand -> typed(operand, used));
    }
    used.accept(ref.name());
    Type type = typeOf(ref.name());
    if (type == Type.ANY) {
      checkUnknown(ref.name());
    }
    return ref.resolved(type);
  }

  /** One reading of the table, with columns of its own. */
  Reading read(ColumnIds ids) {
    return new Reading(ids.table(schema, regions), columns);
  }

  record Reading(Node.Table table, ColumnsByName columns) {

    /** A column as the type that is asked for, or null where it cannot be that. */
    Expression column(Expr.Ref ref) {
      Column column = columns.find(ref.name());
      Type own = column == null ? Type.ANY : typeOf(column);
      return Rows.as(ref.type(), own, column == null || !own.isKnown() ? null : shown(column, own));
    }

    private Expression shown(Column column, Type type) {
      if (type == Type.TAG && column.declaration().fallback() == null) {
        return table.column(column);
      }
      Expression value = DeclaredValues.shown(table.schema(), column, table::column);
      return Build.cast(value, Build.typeOf(type));
    }

    /** The rows in the range that meet the condition. */
    Node where(TimeRange range, @Nullable Expr condition) {
      List<Expression> tests = new ArrayList<>();
      if (range.first() != Long.MIN_VALUE) {
        tests.add(
            Build.test(Operation.GREATER_OR_EQUAL, table.time(), Build.instant(range.first())));
      }
      if (range.last() != Long.MAX_VALUE) {
        tests.add(Build.test(Operation.LESS_OR_EQUAL, table.time(), Build.instant(range.last())));
      }
      if (condition != null) {
        var conditions = new Conditions(this::column, table.schema().name());
        tests.addAll(Expressions.conjuncts(conditions.of(condition)));
      }
      return Nodes.where(table, tests);
    }

    /** The tags that neither these keys nor the rows' conditions fix to one value. */
    List<Expression> otherTags(Node rows, Collection<Expression> keys) {
      List<Expression> others = new ArrayList<>(table.tags());
      Costs.looks(table.schema().columns().size());
      others.removeAll(new HashSet<>(keys));
      for (Expression test : Nodes.conditionsOf(rows)) {
        if (test instanceof Expression.Call(Operation operation, var operands, _)
            && (operation == Operation.EQUAL || operation == Operation.IN)
            && operands.size() == 2
            && operands.getLast() instanceof Constant) {
          Costs.looks(others.size());
          others.remove(operands.getFirst());
        }
      }
      return others;
    }
  }
}
