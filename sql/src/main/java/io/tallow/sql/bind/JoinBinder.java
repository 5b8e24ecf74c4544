package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Binds one join of FROM. */
final class JoinBinder {
  private final Scope scope;
  private final From.Join written;
  private final Relation left;
  private final Node leftAsGiven;
  private final Relation right;
  private final Clause clause;
  private final List<Expression> conditions = new ArrayList<>();

  /** The places among the conditions at which an as-of join has the end of a BETWEEN. */
  private final Set<Integer> endsOfBetween = new HashSet<>();

  JoinBinder(Scope scope, From.Join written, Relation left, Relation right) {
    From.JoinKind kind = written.kind();
    boolean keepsRight = kind == From.JoinKind.RIGHT || kind == From.JoinKind.FULL;
    this.scope = scope;
    this.written = written;
    this.left =
        keepsRight
            ? left.materialized(scope.ids())
            : written.asOf() ? left.computed(scope.ids(), value -> !isFixedPlace(value)) : left;
    this.leftAsGiven = left.node();
    this.right =
        kind == From.JoinKind.LEFT || kind == From.JoinKind.FULL
            ? right.materialized(scope.ids())
            : right;
    this.clause =
        new Clause(
            scope.inner(both(Expressions.concat(this.left.columns(), this.right.columns()))));
    if ((keepsRight || written.asOf())
        && Node.Join.of(Node.Kind.INNER, this.left.node(), this.right.node(), List.of())
            .isDependent()) {
      throw Errors.syntax("the join must be INNER or LEFT, and not ASOF, for a LATERAL reference");
    }
    Set<List<String>> names = new HashSet<>();
    for (Relation.Range range : clause.scope().relation().ranges()) {
      Name database = range.name().qualifier();
      if (!names.add(
          List.of(database == null ? "" : database.text(), range.name().name().text()))) {
        throw new TallowException(
            ErrorCode.DUPLICATE_ALIAS,
            "table name " + range.name().name() + " specified more than once");
      }
    }
  }

  /**
   * A constant that an as-of join could be near to, as in {@code SELECT now() AS time}. It becomes
   * a column, or ON could not tell it from a constant that only filters the right side.
   */
  private static boolean isFixedPlace(Expression value) {
    return (isTime(value.type()) || isAmount(value.type()))
        && Label.of(value) == null
        && !Expressions.reads(value, _ -> true);
  }

  private static boolean isTime(ValueType type) {
    return type.isTimestamp() || type == ValueType.DATE || type == ValueType.TIME;
  }

  private static boolean isAmount(ValueType type) {
    return type.isNumber() || type == ValueType.INTERVAL;
  }

  /** The columns that were made of such constants. */
  private Map<Column, Expression> fixedPlaces() {
    return left.node() instanceof Node.Compute computed && !computed.equals(leftAsGiven)
        ? computed.values()
        : Map.of();
  }

  /** Later clauses see those constants again, since gap filling needs its bounds as constants. */
  private Relation withConstants(Relation joined) {
    Map<Column, Expression> places = fixedPlaces();
    if (places.isEmpty()) {
      return joined;
    }
    UnaryOperator<List<Relation.Named>> restore =
        columns ->
            columns.stream()
                .map(each ->
                    Expressions.reads(each.value(), places::containsKey)
                        ? new Relation.Named(each.name(), Expressions.replace(each.value(), places))
                        : each)
                .toList();
    return new Relation(
        joined.node(),
        restore.apply(joined.columns()),
        joined.ranges().stream()
            .map(range -> new Relation.Range(range.name(), restore.apply(range.columns())))
            .toList());
  }

  private Relation both(List<Relation.Named> columns) {
    Node pairs = Node.Join.of(Node.Kind.INNER, left.node(), right.node(), List.of());
    return new Relation(pairs, columns, Expressions.concat(left.ranges(), right.ranges()));
  }

  Relation bind() {
    scope.context().countStep();
    Relation joined = clause.scope().relation();
    if (written.on() != null) {
      Expression on = clause.binder("JOIN/ON").bind(written.on(), ValueType.BOOLEAN, "JOIN/ON");
      conditions.addAll(LaterRows.admit(Expressions.conjuncts(on), clause));
      if (written.asOf()) {
        noteBetweens(written.on(), Expressions.conjuncts(on));
      }
    } else if (written.natural() || !written.using().isEmpty()) {
      joined = both(using(written.natural() ? commonNames() : written.using()));
    }
    if (written.asOf()) {
      return withConstants(joined.over(asOf()));
    }
    return joined.over(
        switch (written.kind()) {
          case INNER -> inner((Node.Join) joined.node());
          case LEFT -> outer(Node.Kind.LEFT, left.node(), right.node());
          case RIGHT -> outer(Node.Kind.LEFT, right.node(), left.node());
          case FULL -> outer(Node.Kind.FULL, left.node(), right.node());
        });
  }

  /** A range of time stays in the join, where gap filling can tell it from a view's filter. */
  private Node inner(Node.Join pairs) {
    Subqueries subqueries = clause.subqueries();
    List<Expression> rest = new ArrayList<>(conditions);
    Node.Join join = pairs;
    for (Node.Side side : Node.Side.values()) {
      List<Expression> range = rest.stream().filter(each -> isBound(each, pairs, side)).toList();
      rest.removeAll(range);
      join = join.with(side, subqueries.attach(join.side(side), range));
      join = join.with(join.left(), join.right(), Expressions.concat(join.conditions(), range));
    }
    return Nodes.where(subqueries.attach(join, rest), rest);
  }

  /** Whether a condition compares a time of one side with a value that is the same for all rows. */
  private boolean isBound(Expression condition, Node.Join pairs, Node.Side side) {
    Comparison written = Comparison.of(condition);
    Predicate<Column> isOfSide = Nodes.of(pairs.side(side));
    return written != null
        && written.left().type().isTimestamp()
        && Stream.of(written, written.flipped())
            .anyMatch(each ->
                Expressions.reads(each.left(), isOfSide)
                    && !Expressions.reads(each.left(), isOfSide.negate())
                    && clause.subqueries().readBy(List.of(each.right())).stream()
                        .noneMatch(Nodes.of(pairs).or(scope::isOuter)));
  }

  /** A subquery of ON goes to the first side if it reads only that, and else to the second. */
  private Node.Join outer(Node.Kind kind, Node first, Node second) {
    Subqueries subqueries = clause.subqueries();
    Node prepared = first;
    for (Column column : Expressions.columns(conditions)) {
      if (subqueries.readBy(List.of(column)).stream().noneMatch(Nodes.of(second))) {
        prepared = subqueries.attach(prepared, List.of(column));
      }
    }
    List<Column> rest =
        Expressions.columns(conditions).stream().filter(Nodes.of(prepared).negate()).toList();
    Node.Join join = Node.Join.of(kind, prepared, subqueries.attach(second, rest), conditions);
    if ((kind == Node.Kind.FULL || written.asOf()) && join.isDependent()) {
      throw Errors.unsupported("a subquery that reads both sides of a FULL or an ASOF join");
    }
    return join;
  }

  private Node asOf() {
    if (written.kind() != From.JoinKind.INNER && written.kind() != From.JoinKind.LEFT) {
      throw Errors.unsupported("ASOF " + written.kind() + " JOIN");
    }
    Node.Join join = outer(Node.Kind.LEFT, left.node(), right.node());
    Comparison bound =
        new NearestBound(left, right, join, fixedPlaces(), endsOfBetween, clause.scope()::isOuter)
            .find();
    List<RowOrder> order = List.of(new RowOrder(bound.left(), bound.isBelow(), false));
    if (written.kind() == From.JoinKind.LEFT) {
      return join.nearest(order, null);
    }
    Column found = scope.ids().next(ValueType.BOOLEAN);
    return Nodes.where(join.nearest(order, found), List.of(found));
  }

  private void noteBetweens(Syntax condition, List<Expression> bound) {
    if (condition instanceof Syntax.Operator both && both.symbol().equals("and")) {
      if (both.isBetween()) {
        endsOfBetween.add(bound.indexOf(clause.binder("JOIN/ON").bind(both.operands().getLast())));
      } else {
        both.operands().forEach(each -> noteBetweens(each, bound));
      }
    }
  }

  private List<Name> commonNames() {
    return left.names().stream()
        .filter(right.names()::contains)
        .map(name -> new Name(name, true))
        .toList();
  }

  /** Adds the conditions of USING, and returns the columns with each pair merged into one. */
  private List<Relation.Named> using(List<Name> names) {
    Binder binder = clause.binder("JOIN/USING");
    List<Relation.Named> merged = new ArrayList<>();
    List<Relation.Named> lefts = new ArrayList<>(left.columns());
    List<Relation.Named> rights = new ArrayList<>(right.columns());
    Name near = written.asOf() ? nearIn(names) : null;
    for (Name name : names) {
      Relation.Named one = take(name, lefts, "left");
      List<Syntax> pair = List.of(one.syntax(), take(name, rights, "right").syntax());
      String symbol = name.equals(near) ? ">=" : "=";
      conditions.add(binder.bind(new Syntax.Operator(symbol, pair)));
      List<Expression> values = binder.unify(pair, "JOIN/USING");
      Expression value =
          switch (written.kind()) {
            case INNER, LEFT -> values.getFirst();
            case RIGHT -> values.getLast();
            case FULL ->
                Label.carry(values, Expressions.orElse(values.getFirst(), values.getLast()));
          };
      merged.add(new Relation.Named(one.name(), value));
    }
    return Expressions.concat(merged, Expressions.concat(lefts, rights));
  }

  /** The column of USING that an as-of join is near in: the last time, or else the last number. */
  private Name nearIn(List<Name> names) {
    Name number = null;
    for (Name name : names.reversed()) {
      ValueType type = take(name, new ArrayList<>(left.columns()), "left").value().type();
      if (isTime(type)) {
        return name;
      }
      number = number == null && isAmount(type) ? name : number;
    }
    if (number == null) {
      throw Errors.syntax("ASOF JOIN needs a time or a number in USING, to be near in");
    }
    return number;
  }

  private static Relation.Named take(Name name, List<Relation.Named> columns, String side) {
    Relation.Named column = Relation.find(name, columns);
    if (column == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN,
          "column " + name + " specified in USING clause does not exist in " + side + " table");
    }
    columns.remove(column);
    return column;
  }
}
