package io.tallow.influxql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Operator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Translates the WHERE of SHOW MEASUREMENTS, where each test is one of a whole measurement. {@code
 * k = 'a'} holds if some series has that value, and {@code k != 'a'} if some series has the tag and
 * none has that value. Each such question is a probe: a scan that ends at its first row.
 */
final class MeasurementTests {
  private static final int MOST_PROBES = 256;
  private static final Expr ANY_ROW = new Expr.Literal(Constant.TRUE);

  private final ColumnIds ids;
  private final List<Measurement> tables;
  private final BiFunction<Measurement, Expr, Node> scan;

  /** The tables are those of one name, and the scan gives the rows that meet a condition. */
  MeasurementTests(
      ColumnIds ids, List<Measurement> tables, BiFunction<Measurement, Expr, Node> scan) {
    this.ids = ids;
    this.tables = tables;
    this.scan = scan;
  }

  /** One row if the measurement passes, and otherwise none. */
  Node passing(@Nullable Expr condition) {
    Column probe = ids.next(ValueType.BIGINT);
    List<Projection> branches = new ArrayList<>();
    Map<Expr, Constant> numbers = new LinkedHashMap<>();
    Expr whole = condition == null ? ANY_ROW : condition;
    // The first translation only finds the probes, over whose rows the second is made.
    var _ =
        translate(
            whole,
            test -> {
              numbers.putIfAbsent(test, Build.integer(numbers.size()));
              return Constant.TRUE;
            });
    if (numbers.size() > MOST_PROBES) {
      throw Errors.pastLimit(
          "the statement would read its measurement more than " + MOST_PROBES + " times");
    }
    numbers.forEach((test, number) -> {
      for (Measurement table : tables) {
        Costs.columns(1);
        branches.add(new Projection(Node.Top.limit(scan.apply(table, test), 1), List.of(number)));
      }
    });
    if (branches.size() == 1 && asksForOneRow(whole)) {
      return branches.getFirst().input();
    }
    Node hits = new Node.Union(List.of(probe), branches);
    var all = new Rows(hits, Map.of(), Constant.TRUE, Map.of(), List.of());
    Grouping one = new Grouping(ids, all, Constant.TRUE);
    Expression passes =
        translate(
            whole,
            test ->
                one.reduce(
                    Aggregate.Function.MAX,
                    Build.test(Operation.EQUAL, probe, requireNonNull(numbers.get(test)))));
    return one.rows(Map.of(), List.of()).where(passes).node();
  }

  /** The function gives whether some row meets a condition. */
  private Expression translate(Expr condition, Function<Expr, Expression> someRow) {
    Costs.parts(2);
    if (asksForOneRow(condition)) {
      return someRow.apply(ofOneRow(condition));
    }
    if (condition instanceof Expr.Junction(boolean all, List<Expr> parts)) {
      List<Expression> tests = parts.stream().map(part -> translate(part, someRow)).toList();
      return all ? Build.all(tests) : Build.any(tests);
    }
    var negated = (Expr.Binary) condition;
    Operator opposite =
        negated.operator() == Operator.NOT_EQUAL ? Operator.EQUAL : Operator.MATCHES;
    Expr found = ofOneRow(new Expr.Binary(opposite, negated.left(), negated.right(), 1));
    return Build.all(
        List.of(
            someRow.apply(has(negated.left())), Build.test(Operation.NOT, someRow.apply(found))));
  }

  /** Whether one row can show that the condition holds. */
  private boolean asksForOneRow(Expr condition) {
    Costs.looks(1);
    if (condition instanceof Expr.Junction(boolean all, List<Expr> parts)) {
      return (!all || parts.size() == 1) && parts.stream().allMatch(this::asksForOneRow);
    }
    return !(condition instanceof Expr.Binary test
        && testsTag(test)
        && (test.operator() == Operator.NOT_EQUAL || test.operator() == Operator.NOT_MATCHES));
  }

  /** A missing tag is no value here, not even the empty text. */
  private Expr ofOneRow(Expr condition) {
    Costs.parts(1);
    return switch (condition) {
      case Expr.Junction junction -> junction.mapOperands(this::ofOneRow);
      case Expr.Binary test when testsTag(test) ->
          new Expr.Junction(true, List.of(test, has(test.left())));
      default -> condition;
    };
  }

  /** A test of a field, which InfluxDB does not apply here, holds if some row meets it. */
  private boolean testsTag(Expr.Binary test) {
    return test.left() instanceof Expr.Ref ref
        && tables.stream()
            .allMatch(table -> Conditions.isTag(ref.resolved(table.typeOf(ref.name()))))
        && (test.right() instanceof Expr.Regex
            || (test.right() instanceof Expr.Literal(Constant value)
                && value.type() == ValueType.TEXT));
  }

  private static Expr has(Expr tag) {
    return new Expr.Binary(Operator.NOT_EQUAL, tag, new Expr.Literal(Constant.of("")), 1);
  }
}
