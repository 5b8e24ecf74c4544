package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.RowComparisons;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The subqueries in one clause's expressions. Each becomes a join to the rows that it is for. */
final class Subqueries {
  private final Scope scope;

  /** An operand may be bound several times, but its subquery runs once. */
  private final IdentityHashMap<Syntax, Expression> bound = new IdentityHashMap<>();

  private final Map<Column, Node.Join> waiting = new LinkedHashMap<>();

  Subqueries(Scope scope) {
    this.scope = scope;
  }

  Expression bind(Binder binder, Syntax syntax) {
    Expression value = bound.get(syntax);
    if (value == null) {
      if (scope.tables() == null) {
        throw Errors.unsupported("a subquery in this place");
      }
      value =
          switch (syntax) {
            case Syntax.Subquery(Query query) -> scalar(query);
            case Syntax.ArrayOfQuery(Query query) -> scalar(asArray(query));
            case Syntax.Exists(Query query) -> marked(rows(query).node(), null);
            default -> quantified(binder, (Syntax.Quantified) syntax);
          };
      bound.put(syntax, value);
    }
    return value;
  }

  /** The name of the column that a subquery gives, if it states one. */
  static @Nullable String nameOf(Body body) {
    return switch (body) {
      case Query query -> nameOf(query.body());
      case Body.SetOperation operation -> nameOf(operation.left());
      case Body.Values _ -> "column1";
      case Body.Select select ->
          select.items().isEmpty() ? null : SelectList.nameOf(select.items().getFirst());
    };
  }

  private Relation rows(Query query) {
    return new MicrosecondRule(scope).withoutFinerConstants(QueryBinder.bind(scope, query));
  }

  private Expression scalar(Query query) {
    Relation rows = rows(query);
    if (rows.columns().size() != 1) {
      throw Errors.syntax("subquery must return only one column");
    }
    Expression value = rows.values().getFirst();
    Column result = scope.ids().next(value.type());
    Node right = new Node.Compute(rows.node(), Map.of(result, value));
    waiting.put(result, Node.Join.of(Node.Kind.SINGLE, Node.ONE_ROW, right, List.of()));
    return Label.carry(value, result);
  }

  /** {@code SELECT coalesce(array_agg(x), '{}') FROM (query) rows (x)}. */
  private static Query asArray(Query query) {
    Name name = new Name("x", true);
    Syntax all = Syntax.Call.of("array_agg", List.of(new Syntax.ColumnName(null, name)));
    Syntax array = Syntax.Call.of("coalesce", List.of(all, new Syntax.Untyped("{}")));
    From rows = new From.Aliased(new From.Subquery(query, false), name, List.of(name));
    return Query.of(Body.Select.of(array, rows));
  }

  private Expression quantified(Binder binder, Syntax.Quantified quantified) {
    Relation rows = rows(((Syntax.Subquery) quantified.candidates()).query());
    List<Syntax> candidates = rows.values().stream().<Syntax>map(Syntax.Bound::new).toList();
    boolean ofRows = quantified.value() instanceof Syntax.Row;
    if (!ofRows && candidates.size() != 1) {
      throw Errors.syntax(
          "subquery has too " + (candidates.isEmpty() ? "few" : "many") + " columns");
    }
    // ALL holds where no row fails, and "<> ALL" is the same as NOT IN.
    boolean notIn = quantified.all() && List.of("<>", "!=").contains(quantified.symbol());
    String symbol = notIn ? "=" : quantified.symbol();
    Syntax comparison =
        ofRows
            ? RowComparisons.compare(symbol, quantified.value(), new Syntax.Row(candidates))
            : new Syntax.Quantified(symbol, quantified.value(), false, quantified.candidates())
                .against(candidates.getFirst());
    Expression test = binder.bind(comparison, ValueType.BOOLEAN, "ANY or ALL");
    Expression found = marked(rows.node(), quantified.all() && !notIn ? not(test) : test);
    return quantified.all() ? not(found) : found;
  }

  private static Expression not(Expression condition) {
    return Expressions.test(Operation.NOT, condition);
  }

  private Expression marked(Node rows, @Nullable Expression test) {
    Column mark = scope.ids().next(ValueType.BOOLEAN);
    Node.Join join = Node.Join.of(Node.Kind.MARK, Node.ONE_ROW, rows, List.of());
    waiting.put(mark, join.as(Node.Kind.MARK, mark, test));
    return mark;
  }

  /** The column that has a joined subquery's value. */
  static Column resultOf(Node.Join subquery) {
    return subquery.mark() != null
        ? subquery.mark()
        : ((Node.Compute) subquery.right()).values().keySet().iterator().next();
  }

  /** The columns that the subqueries in some expressions read, along with their own. */
  Set<Column> readBy(List<? extends Expression> expressions) {
    Set<Column> read = Expressions.columns(expressions);
    // A subquery can hold only those that were bound before it.
    for (var each : new ArrayList<>(waiting.entrySet()).reversed()) {
      if (read.contains(each.getKey())) {
        read.addAll(Nodes.referenced(each.getValue()));
      }
    }
    return read;
  }

  /** The expressions of the subquery that gives a column, if one does. */
  List<Expression> readFor(Column column) {
    List<Expression> read = new ArrayList<>();
    Node.Join subquery = waiting.get(column);
    if (subquery != null) {
      var _ =
          Nodes.mapExpressions(
              subquery,
              each -> {
                read.add(each);
                return each;
              });
    }
    return read;
  }

  /** Joins to the rows each subquery that the expressions need. */
  Node attach(Node rows, List<? extends Expression> expressions) {
    return attach(rows, expressions, each -> each);
  }

  /** {@code over} rewrites what a subquery reads of FROM in terms of these rows. */
  Node attach(Node rows, List<? extends Expression> expressions, UnaryOperator<Expression> over) {
    if (waiting.isEmpty()) {
      return rows;
    }
    Set<Column> read = readBy(expressions);
    Node joined = rows;
    for (var each : waiting.entrySet()) {
      if (read.contains(each.getKey()) && !Nodes.provides(joined, each.getKey())) {
        joined =
            ((Node.Join) Nodes.mapExpressions(each.getValue(), over)).with(Node.Side.LEFT, joined);
      }
    }
    return joined;
  }
}
