package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Plans a join whose right side reads the left in a way that no rewrite could undo. For each page
 * of the left, it runs the right once for each distinct value that it reads, with those as
 * constants, so that its scans get them too. The results are then joined to the page by number.
 */
final class NestedLoop {
  private final Planner planner;
  private final Function<Projection, Plan> later;
  private final Node.Join join;
  private final List<Column> parameters;
  private final Column leftNumber;
  private final Column rightNumber;

  NestedLoop(Planner planner, Function<Projection, Plan> later, ColumnIds ids, Node.Join join) {
    this.planner = planner;
    this.later = later;
    this.join = join;
    this.parameters =
        Nodes.referenced(join.right()).stream().filter(Nodes.of(join.left())).toList();
    this.leftNumber = ids.next(ValueType.BIGINT);
    this.rightNumber = ids.next(ValueType.BIGINT);
  }

  Layout plan(Set<Column> wanted) {
    Set<Column> needed = Planner.needed(join, join.left(), wanted);
    needed.addAll(parameters);
    List<Column> leftColumns = List.copyOf(needed);
    List<Column> rightColumns = List.copyOf(Planner.needed(join, join.right(), wanted));
    List<Expression> outputs = List.copyOf(wanted);
    Plan left = planner.exactly(join.left(), leftColumns).plan();
    return new Layout(
        new Plan.ForEachPage(
            left,
            Planner.typesOf(outputs),
            page -> plan(new Node.Values(leftColumns, page), rightColumns, outputs)),
        outputs);
  }

  private Plan plan(Node.Values left, List<Column> rightColumns, List<Expression> outputs) {
    Page page = left.rows();
    Map<Map<Column, Constant>, Integer> numbers = new LinkedHashMap<>();
    long[] numberOfRow = new long[page.size()];
    for (int row = 0; row < page.size(); row++) {
      Map<Column, Constant> values = new HashMap<>();
      for (Column column : parameters) {
        Vector vector = page.column(left.columns().indexOf(column));
        values.put(column, Constant.at(column.type(), vector, row));
      }
      numberOfRow[row] = numbers.computeIfAbsent(values, _ -> numbers.size());
    }
    List<Supplier<Plan>> runs = new ArrayList<>();
    numbers.forEach((values, number) -> runs.add(() -> run(values, number, rightColumns)));

    Vector numbered = new Vector.Longs(numberOfRow, null, page.size());
    Node lefts =
        new Node.Values(
            Expressions.concat(left.columns(), List.of(leftNumber)),
            new Page(Expressions.concat(page.columns(), List.of(numbered)), page.size(), true));
    List<Column> columns = Expressions.concat(rightColumns, List.of(rightNumber));
    List<Expression> conditions =
        Expressions.concat(
            List.of(Expressions.test(Operation.EQUAL, leftNumber, rightNumber)), join.conditions());
    Function<Node, Plan> joined =
        rights -> later.apply(new Projection(join.with(lefts, rights, conditions), outputs));
    return new Plan.Staged(
        new Plan.Concatenate(Planner.typesOf(columns), runs),
        Planner.typesOf(outputs),
        rows -> joined.apply(new Node.Values(columns, rows)),
        () -> new Plan.Earlier(Planner.typesOf(outputs)));
  }

  private Plan run(Map<Column, Constant> values, int number, List<Column> columns) {
    Node right =
        Nodes.mapExpressions(join.enoughOfRight(), each -> Expressions.replace(each, values));
    Expression tag = Constant.of(ValueType.BIGINT, number);
    return later.apply(new Projection(right, Expressions.concat(columns, List.of(tag))));
  }
}
