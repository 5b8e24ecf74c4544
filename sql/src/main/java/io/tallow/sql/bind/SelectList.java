package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query's output columns, followed by the hidden ones that only its ordering needs. */
final class SelectList {
  private static final int MOST_COLUMNS = 8192;

  private final Binder binder;
  private final Relation input;
  private final List<Relation.Named> visible = new ArrayList<>();
  private final List<Expression> values = new ArrayList<>();

  SelectList(Binder binder, Relation input, List<Body.Item> items) {
    this.binder = binder;
    this.input = input;
    for (Body.Item item : items) {
      if (item.value() instanceof Syntax.Star star) {
        input.checkQualifier(star.table());
        if (input.columns().isEmpty()) {
          throw Errors.syntax("SELECT * with no tables specified is not valid");
        }
        input.columns().forEach(column -> binder.context().charge(column.value(), 0));
        visible.addAll(input.columns());
      } else {
        Expression value = binder.bind(item.value());
        String name = item.alias() == null ? nameOf(item.value()) : item.alias().text();
        visible.add(new Relation.Named(name == null ? "?column?" : name, value));
      }
      checkWidth(visible.size());
    }
    visible.forEach(column -> values.add(column.value()));
  }

  List<String> names() {
    return visible.stream().map(Relation.Named::name).toList();
  }

  List<Expression> values() {
    return values;
  }

  boolean hasHiddenColumns() {
    return values.size() > visible.size();
  }

  /** In GROUP BY a bare name is an input column if there is one, and else an output. */
  Expression groupKey(Syntax syntax) {
    boolean namesInput =
        syntax instanceof Syntax.ColumnName name
            && !name.column().matches(input.columns(), Relation.Named::name).isEmpty();
    Expression output = namesInput ? null : outputNamed(syntax, "GROUP BY");
    return output == null ? binder.bind(syntax) : output;
  }

  /** In ORDER BY a bare name is an output if there is one. Other values become hidden columns. */
  Plan.SortKey sortKey(Query.Order order) {
    Expression output = outputNamed(order.value(), "ORDER BY");
    Expression value = output == null ? binder.bind(order.value()) : output;
    if (!values.contains(value)) {
      values.add(value);
      checkWidth(values.size());
    }
    return new Plan.SortKey(
        values.indexOf(value), value.type(), order.descending(), order.nullsFirst());
  }

  private @Nullable Expression outputNamed(Syntax syntax, String clause) {
    if (syntax instanceof Syntax.Numeral(String digits)) {
      int position = digits.matches("\\d{1,9}") ? Integer.parseInt(digits) : 0;
      if (position < 1 || position > visible.size()) {
        throw new TallowException(
            ErrorCode.UNKNOWN_COLUMN, clause + " position " + digits + " is not in select list");
      }
      return values.get(position - 1);
    }
    if (!(syntax instanceof Syntax.ColumnName name) || name.table() != null) {
      return null;
    }
    List<Relation.Named> found = name.column().matches(visible, Relation.Named::name);
    if (found.stream().anyMatch(other -> !other.value().equals(found.getFirst().value()))) {
      throw Relation.ambiguous(name.column());
    }
    return found.isEmpty() ? null : found.getFirst().value();
  }

  private @Nullable String nameOf(Syntax syntax) {
    return switch (syntax) {
      case Syntax.ColumnName name -> input.resolve(name).name();
      case Syntax.Call call -> call.name();
      case Syntax.Cast cast -> {
        Syntax inner = cast.value();
        while (inner instanceof Syntax.Cast nested) {
          inner = nested.value();
        }
        boolean named = inner instanceof Syntax.ColumnName || inner instanceof Syntax.Call;
        yield named ? nameOf(inner) : cast.type().name();
      }
      case Syntax.Operator operator -> operator.symbol().equals("case") ? "case" : null;
      default -> null;
    };
  }

  private static void checkWidth(int columns) {
    if (columns > MOST_COLUMNS) {
      throw Errors.pastLimit("a query can have at most " + MOST_COLUMNS + " columns");
    }
  }
}
