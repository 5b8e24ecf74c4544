package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A query's output columns, which GROUP BY and ORDER BY can name too. */
final class SelectList {
  private static final int MOST_COLUMNS = 8192;

  private final Binder binder;
  private final Scope scope;
  private final List<Body.Item> items;
  private final List<Relation.Named> columns = new ArrayList<>();
  private final Map<Syntax, Integer> outputsOfKeys = new HashMap<>();

  /** A key that repeats one of these means that output, and does not draw again. */
  private final Map<Syntax, Integer> randomOutputs = new HashMap<>();

  SelectList(Binder binder, Scope scope, List<Body.Item> items) {
    this.binder = binder;
    this.scope = scope;
    this.items = items;
    for (Body.Item item : items) {
      if (item.value() instanceof Syntax.Star star) {
        addAll(star.table() == null ? scope.relation().columns() : scope.columnsOf(star.table()));
      } else {
        Syntax value = item.value();
        int earlierDraws = scope.context().draws();
        Expression bound = binder.bind(value);
        if (scope.context().draws() > earlierDraws) {
          randomOutputs.putIfAbsent(value, columns.size());
        }
        // A stored name keeps its case, however it was written.
        String name =
            item.alias() == null && named(value) instanceof Syntax.ColumnName column
                ? scope.resolve(column).name()
                : Objects.requireNonNullElse(nameOf(item), "?column?");
        columns.add(new Relation.Named(name, bound, binder.isUntyped(value) ? value : null));
      }
      if (columns.size() > MOST_COLUMNS) {
        throw Errors.pastLimit("a query can have at most " + MOST_COLUMNS + " columns");
      }
    }
  }

  private void addAll(List<Relation.Named> all) {
    if (all.isEmpty()) {
      throw Errors.syntax("SELECT * with no tables specified is not valid");
    }
    for (Relation.Named column : all) {
      binder.context().charge(column.value(), 0);
      columns.add(new Relation.Named(column.name(), column.value()));
    }
  }

  List<Expression> values() {
    return columns.stream().map(Relation.Named::value).toList();
  }

  /** The query's result, once its values are rewritten for the last step. */
  Relation over(Node rows, UnaryOperator<Expression> over) {
    List<Relation.Named> result = new ArrayList<>(columns.size());
    for (Relation.Named each : columns) {
      Expression value = Label.carry(each.value(), over.apply(each.value()));
      result.add(
          new Relation.Named(
              each.name(), value, value instanceof Constant ? each.untyped() : null));
    }
    return new Relation(rows, result, List.of());
  }

  /**
   * A grouping set turns one key to null, even if another output has the same expression. So where
   * the keys are several such outputs, or a constant, each gets its own spelling of it.
   */
  void keepApart(List<List<Syntax>> sets) {
    if (sets.size() < 2) {
      return;
    }
    List<Expression> values = values();

    for (Syntax key : sets.stream().flatMap(List::stream).distinct().toList()) {
      int named = outputInGroupBy(key);
      outputsOfKeys.put(key, named >= 0 ? named : values.indexOf(binder.bind(key)));
    }
    Set<Integer> keys = new TreeSet<>(outputsOfKeys.values());
    keys.remove(-1);
    Set<Expression> taken = new HashSet<>();
    for (int position : keys) {
      Expression value = values.get(position);
      while (value instanceof Constant || !taken.add(value)) {
        value = Label.carry(value, Expressions.orElse(value, Constant.nullOf(value.type())));
        binder.context().charge(value, 0);
      }
      columns.set(position, new Relation.Named(columns.get(position).name(), value));
    }
  }

  Expression groupKey(Syntax syntax) {
    Integer output = outputsOfKeys.get(syntax);
    return valueOf(syntax, output == null ? outputInGroupBy(syntax) : output);
  }

  /** The inputs that have the name of a key of GROUP BY in any case. */
  List<Expression> inputsNamedLike(Syntax key) {
    return key instanceof Syntax.ColumnName name && name.table() == null
        ? scope.relation().columns().stream()
            .filter(input -> input.name().equalsIgnoreCase(name.column().text()))
            .map(Relation.Named::value)
            .toList()
        : List.of();
  }

  /** In GROUP BY a bare name is an input column if there is one, and else an output. */
  private int outputInGroupBy(Syntax syntax) {
    boolean namesInput =
        syntax instanceof Syntax.ColumnName name
            && !name.column().matches(scope.relation().columns(), Relation.Named::name).isEmpty()
            && !isOnlyAnOutput(name.column());
    return namesInput ? -1 : outputNamed(syntax, "GROUP BY");
  }

  /** An input in another case gives way to an output with exactly this name. */
  private boolean isOnlyAnOutput(Name name) {
    if (countOf(name, scope.relation().columns()) > 0 || countOf(name, columns) == 0) {
      return false;
    }
    scope.context().noteResolved(name, name.text());
    return scope.context().caseRule().groupsByOutput(name, items);
  }

  /** The input with exactly a sort key's name, if no output has that, and else null. */
  @Nullable Expression exactInput(Syntax key) {
    return key instanceof Syntax.ColumnName name
            && name.table() == null
            && countOf(name.column(), columns) == 0
            && countOf(name.column(), scope.relation().columns()) == 1
            && scope.context().caseRule().prefersExactName()
        ? binder.bind(key)
        : null;
  }

  private static long countOf(Name exact, List<Relation.Named> columns) {
    return columns.stream().filter(each -> each.name().equals(exact.text())).count();
  }

  /** In ORDER BY a bare name is an output if there is one. */
  RowOrder sortKey(Query.Order order) {
    Expression value = valueOf(order.value(), outputNamed(order.value(), "ORDER BY"));
    return new RowOrder(value, order.descending(), order.nullsFirst());
  }

  private Expression valueOf(Syntax syntax, int output) {
    return output < 0 ? binder.bind(syntax) : columns.get(output).value();
  }

  /** The position of the output, or -1 if the syntax names none. */
  private int outputNamed(Syntax syntax, String clause) {
    if (syntax instanceof Syntax.Numeral(String digits)) {
      int position = digits.matches("\\d{1,9}") ? Integer.parseInt(digits) : 0;
      if (position < 1 || position > columns.size()) {
        throw new TallowException(
            ErrorCode.UNKNOWN_COLUMN, clause + " position " + digits + " is not in select list");
      }
      return position - 1;
    }
    if (syntax instanceof Syntax.Untyped) {
      throw Errors.syntax("non-integer constant in " + clause);
    }
    if (!(syntax instanceof Syntax.ColumnName name) || name.table() != null) {
      return randomOutputs.getOrDefault(syntax, -1);
    }
    List<Relation.Named> found = name.column().matches(columns, Relation.Named::name);
    if (found.stream().anyMatch(other -> !other.value().equals(found.getFirst().value()))) {
      throw Relation.ambiguous(name.column());
    }
    if (found.isEmpty()) {
      return -1;
    }
    if (!found.getFirst().name().equals(name.column().text())) {
      scope.context().noteResolved(name.column(), found.getFirst().name());
    }
    return columns.indexOf(found.getFirst());
  }

  static @Nullable String nameOf(Body.Item item) {
    if (item.alias() != null) {
      return item.alias().text();
    }
    return switch (named(item.value())) {
      case Syntax.ColumnName name -> name.column().text();
      case Syntax.Call call -> call.name();
      case Syntax.Windowed windowed -> windowed.call().name();
      case Syntax.Subquery subquery -> Subqueries.nameOf(subquery.query());
      case Syntax.Exists _ -> "exists";
      case Syntax.Array _, Syntax.ArrayOfQuery _ -> "array";
      case Syntax.Field field -> field.field().text();
      case Syntax _ when item.value() instanceof Syntax.Cast cast -> cast.type().name();
      case Syntax.Operator operator -> operator.symbol().equals("case") ? "case" : null;
      default -> null;
    };
  }

  /** The part of an expression that gives it its name. */
  private static Syntax named(Syntax syntax) {
    return switch (syntax) {
      case Syntax.Cast cast -> named(cast.value());
      case Syntax.Collate collate -> named(collate.value());
      case Syntax.Subscript subscript -> named(subscript.array());
      case Syntax.Slice slice -> named(slice.array());
      default -> syntax;
    };
  }
}
