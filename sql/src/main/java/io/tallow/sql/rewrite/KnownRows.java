package io.tallow.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ColumnRole;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a join with rows that are already known into constants and lists. Nothing then stands
 * between an aggregate and its scan.
 */
record KnownRows(ColumnIds ids) {

  /** A list is searched anew for each stretch of rows, unless it is of a tag's values. */
  private static final int LONGEST_LIST = 64;

  private static final int LONGEST_TAG_LIST = 20_000;

  /** A row is tested against each choice in turn. */
  private static final int MOST_CHOICES = 24;

  Node apply(Node node) {
    if (!(node instanceof Node.Join join)) {
      return node;
    }
    if (join.test() != null) {
      return join.isDependent() ? join : tested(join, join.test());
    }
    boolean inner = join.kind() == Node.Kind.INNER;
    if (inner && join.left() instanceof Node.Values left && left.rows().size() == 1) {
      Map<Column, Expression> row = left.row(0);
      Node right = Nodes.mapExpressions(join.right(), each -> Expressions.replace(each, row));
      return Nodes.where(Nodes.compute(right, row), join.conditions());
    }
    if (!(join.right() instanceof Node.Values right)) {
      return join;
    }
    if (inner && right.rows().size() == 1) {
      return Nodes.where(Nodes.compute(join.left(), right.row(0)), join.conditions());
    }
    if (join.conditions().isEmpty()) {
      return unconditional(join, right);
    }
    if (join.kind() == Node.Kind.NEAREST) {
      return nearest(join, right);
    }
    Expression listed =
        join.kind() == Node.Kind.SEMI && join.conditions().size() == 1
            ? listed(join.conditions().getFirst(), join.left(), right, true)
            : null;
    return listed == null ? join : Nodes.where(join.left(), List.of(listed));
  }

  private static Node unconditional(Node.Join join, Node.Values right) {
    Constant found = right.rows().size() > 0 ? Constant.TRUE : Constant.FALSE;
    Node.Kind kind = join.kind();
    if (kind == Node.Kind.SEMI || kind == Node.Kind.ANTI) {
      boolean keeps = found.equals(Constant.TRUE) == (kind == Node.Kind.SEMI);
      return keeps ? join.left() : Nodes.where(join.left(), List.of(Constant.FALSE));
    }
    if (kind == Node.Kind.INNER
        || kind == Node.Kind.FULL
        || (kind.showsRight() && right.rows().size() > 1)) {
      return join;
    }
    Map<Column, Expression> values = kind.showsRight() ? right.row(0) : new HashMap<>();
    if (join.mark() != null) {
      values.put(join.mark(), found);
    }
    return Nodes.compute(join.left(), values);
  }

  /** An as-of join of a table with a few rows, such as set-points, is a CASE in its scan. */
  private static Node nearest(Node.Join join, Node.Values right) {
    int size = right.rows().size();
    RowOrder order = join.order().getFirst();
    Vector keys = size == 0 || size > MOST_CHOICES ? null : Facts.evaluate(right, order.key());
    if (keys == null || join.order().size() > 1 || Nodes.tableOf(join.left()) == null) {
      return join;
    }
    List<Map<Column, Expression>> rows =
        IntStream.range(0, size)
            .boxed()
            .sorted((one, other) -> order.compare(keys, one, keys, other))
            .map(position -> right.row(position))
            .toList();
    List<Expression> tests = new ArrayList<>();
    for (Map<Column, Expression> row : rows) {
      List<Expression> parts =
          Expressions.map(join.conditions(), each -> Expressions.replace(each, row));
      parts.removeAll(Nodes.conditionsOf(join.left()));
      tests.add(Objects.requireNonNullElse(Expressions.all(parts), Constant.TRUE));
    }
    Map<Column, Expression> values = new LinkedHashMap<>();
    for (Column column : right.columns()) {
      values.put(
          column,
          firstOf(
              tests, i -> requireNonNull(rows.get(i).get(column)), Constant.nullOf(column.type())));
    }
    if (join.mark() != null) {
      values.put(join.mark(), firstOf(tests, _ -> Constant.TRUE, Constant.FALSE));
    }
    return Nodes.compute(join.left(), values);
  }

  private static Expression firstOf(
      List<Expression> tests, IntFunction<Expression> value, Constant otherwise) {
    List<Expression> arguments = new ArrayList<>();
    for (int i = 0; i < tests.size(); i++) {
      arguments.add(tests.get(i));
      arguments.add(value.apply(i));
    }
    arguments.add(otherwise);
    return new Expression.Call(Operation.CASE, arguments, otherwise.type());
  }

  /** An equality with any of the rows as an IN list, or null if that would be too long. */
  private static @Nullable Expression listed(
      Expression condition, Node left, Node.Values rows, boolean filters) {
    Comparison equality = Comparison.across(condition, Nodes.of(rows));
    if (equality == null
        || !equality.isEquality()
        || equality.left().type() != equality.right().type()) {
      return null;
    }
    boolean ofTag = filters && Facts.of(left, equality.right()).origin() == ColumnRole.TAG;
    Set<Constant> values =
        Facts.distinct(rows, equality.left(), ofTag ? LONGEST_TAG_LIST : LONGEST_LIST);
    if (values == null) {
      return null;
    }
    boolean hasNull = values.removeIf(value -> !value.hasValue());
    Expression in = Expressions.in(equality.right(), values);
    return hasNull && !filters
        ? Expressions.test(Operation.OR, in, Constant.nullOf(ValueType.BOOLEAN))
        : in;
  }

  /** The mark of IN or ANY is true, else null where a test was, and else false. */
  private Node tested(Node.Join join, Expression test) {
    Column mark = requireNonNull(join.mark());
    if (!(join.right() instanceof Node.Values right)) {
      List<Column> read = Nodes.readBy(join).stream().filter(Nodes.of(join.right())).toList();
      if (join.right() instanceof Node.Shared) {
        return join;
      }
      Node rows = read.isEmpty() ? join.right() : Node.Group.distinct(join.right(), read);
      int slot = ids.slot();
      Node body = join.with(Node.Side.RIGHT, new Node.Shared(slot, read));
      return new Node.Let(slot, new Projection(rows, List.copyOf(read)), null, body);
    }
    Expression listed =
        join.conditions().isEmpty() ? listed(test, join.left(), right, false) : null;
    if (listed != null) {
      return new Node.Compute(join.left(), Map.of(mark, listed));
    }
    // An equality is null just where an operand is, and asking that needs no pairs.
    Comparison comparison = Comparison.of(test);
    List<Expression> tests = new ArrayList<>(List.of(test));
    for (Expression operand : comparison == null ? List.of(test) : test.children()) {
      tests.add(Expressions.test(Operation.IS_NULL, operand));
    }
    Node marked = join.left();
    List<Column> marks = ids.like(tests);
    for (int i = 0; i < tests.size(); i++) {
      List<Expression> conditions = Filters.both(join.conditions(), List.of(tests.get(i)));
      marked = join.with(marked, right, conditions).as(Node.Kind.MARK, marks.get(i), null);
    }
    Expression unknown =
        new Expression.Call(
            Operation.OR, List.copyOf(marks.subList(1, marks.size())), ValueType.BOOLEAN);
    Expression value =
        Expressions.test(
            Operation.CASE,
            marks.getFirst(),
            Constant.TRUE,
            unknown,
            Constant.nullOf(ValueType.BOOLEAN),
            Constant.FALSE);
    return new Node.Compute(marked, Map.of(mark, value));
  }
}
