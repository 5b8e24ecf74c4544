package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Plans a join whose sides are independent: one is held and indexed, and the other streams by. */
final class JoinPlanner {
  private final Planner planner;
  private final ColumnIds ids;
  private final Node.Join join;
  private final Node.Side heldSide;

  private final List<Expression> onStreamed = new ArrayList<>();
  private final List<Expression> onPairs = new ArrayList<>();

  /** In these the held side is on the left. */
  private final List<Comparison> equalities = new ArrayList<>();

  private final List<Comparison> bounds = new ArrayList<>();
  private List<RowOrder> order;

  JoinPlanner(Planner planner, ColumnIds ids, Node.Join join) {
    this.planner = planner;
    this.ids = ids;
    this.join = join;
    this.heldSide = partners() == Plan.Partners.ALL ? Sizes.smaller(join) : Node.Side.RIGHT;
    this.order = join.order();
    join.conditions().forEach(this::sortIn);
    if (join.test() != null) {
      // Only EXPLAIN gets here, before the rewrite that spells out the test.
      sortIn(join.test());
    }
  }

  private Plan.Partners partners() {
    return switch (join.kind()) {
      case INNER, LEFT, FULL -> Plan.Partners.ALL;
      case SINGLE -> Plan.Partners.ONLY;
      case NEAREST, SEMI, ANTI, MARK -> Plan.Partners.FIRST;
    };
  }

  private void sortIn(Expression condition) {
    Predicate<Column> held = Nodes.of(join.side(heldSide));
    Comparison comparison = Comparison.across(condition, held);
    if (comparison == null || comparison.left().type() != comparison.right().type()) {
      (Expressions.reads(condition, held) ? onPairs : onStreamed).add(condition);
    } else if (comparison.isEquality()) {
      equalities.add(comparison);
    } else if (order.isEmpty() || Microseconds.isOf(comparison.left(), order.getFirst().key())) {
      order = order.isEmpty() ? Expressions.ascending(List.of(comparison.left())) : order;
      bounds.add(comparison);
    } else {
      onPairs.add(condition);
    }
  }

  Layout plan(Set<Column> wanted) {

    // A column that is never null on the right shows which rows found a partner.
    Column present = ids.next(ValueType.BOOLEAN);
    List<Column> rightColumns = new ArrayList<>(Planner.needed(join, join.right(), wanted));
    if (join.kind() == Node.Kind.ANTI || wanted.contains(join.mark())) {
      rightColumns.add(present);
    }
    Layout left =
        planner.exactly(join.left(), List.copyOf(Planner.needed(join, join.left(), wanted)));
    Layout right =
        planner.exactly(
            new Node.Compute(join.right(), Map.of(present, Constant.TRUE)), rightColumns);
    Layout pairs = heldSide == Node.Side.RIGHT ? pairs(left, right) : pairs(right, left);

    Expression found = Expressions.isPresent(present);
    if (join.kind() == Node.Kind.ANTI) {
      Expression missing = Expressions.test(Operation.IS_NULL, present);
      return pairs.from(new Plan.Filter(pairs.plan(), pairs.resolve(missing)));
    }
    Column mark = join.mark();
    return mark == null || !wanted.contains(mark)
        ? pairs
        : pairs.from(pairs.including(List.of(found)).plan(), List.of(mark));
  }

  private Layout pairs(Layout streamed, Layout unsorted) {
    Layout held = unsorted.including(Expressions.keys(order));
    Layout both = streamed.from(streamed.plan(), held.held()).forgettingComputed(ids);
    UnaryOperator<Comparison> resolve =
        each ->
            new Comparison(
                held.resolve(each.left()), each.operation(), streamed.resolve(each.right()));
    var match =
        new Plan.Match(
            equalities.stream().map(resolve).toList(),
            held.sortKeys(order),
            bounds.stream().map(resolve).toList(),
            Expressions.all(streamed.resolve(onStreamed)),
            Expressions.all(both.resolve(onPairs)));
    return both.from(
        new Plan.Join(
            streamed.plan(),
            held.plan(),
            match,
            partners(),
            keepsUnmatched(heldSide.other()),
            keepsUnmatched(heldSide)));
  }

  private boolean keepsUnmatched(Node.Side side) {
    return side == Node.Side.LEFT
        ? join.kind() != Node.Kind.INNER && join.kind() != Node.Kind.SEMI
        : join.kind() == Node.Kind.FULL;
  }
}
