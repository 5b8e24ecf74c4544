package io.tallow.influxql.plan;

import static io.tallow.influxql.plan.Build.cast;
import static io.tallow.influxql.plan.Build.test;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Operator;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Translates WHERE, once its bounds on time have been taken out. A name that no measurement has is
 * a missing tag. A missing tag is the empty text beside a literal or a pattern, and anywhere in a
 * subquery's rows. Beside another name of a measurement it equals nothing. A comparison with a
 * missing field, or of unlike types, is false.
 */
final class Conditions {
  /** Stands for the measurement's name. */
  static final String NAME = "_name";

  private static final Constant EMPTY = Constant.of("");

  private final Function<Expr.Ref, Expression> columns;
  private final @Nullable String measurement;
  private final Scalars scalars = new Scalars(this::leaf, true);

  /** The measurement's name is null for the rows of a subquery. */
  Conditions(Function<Expr.Ref, Expression> columns, @Nullable String measurement) {
    this.columns = columns;
    this.measurement = measurement;
  }

  static boolean isTag(Expr side) {
    return side instanceof Expr.Ref(_, Type type) && (type == Type.TAG || type == Type.ANY);
  }

  /** InfluxQL has no NOT, so a null may stand for false. */
  Expression of(Expr condition) {
    Costs.parts(2);
    return switch (condition) {
      case Expr.Junction(boolean all, List<Expr> parts) -> {
        List<Expression> tests = new ArrayList<>(parts.size());
        parts.forEach(part -> tests.add(of(part)));
        yield all ? Build.all(tests) : Build.any(tests);
      }
      case Expr.Binary(Operator operator, Expr left, Expr.Regex regex, _)
          when operator == Operator.MATCHES || operator == Operator.NOT_MATCHES ->
          match(left, regex, operator == Operator.NOT_MATCHES);
      case Expr.Binary(Operator operator, Expr left, Expr right, _) when operator.compares() ->
          left instanceof Expr.Literal
              ? compare(operator.flipped(), right, left)
              : compare(operator, left, right);
      case Expr.Literal(Constant truth) when truth.type() == ValueType.BOOLEAN -> truth;
      default -> throw Errors.invalid("invalid condition expression: it must be a comparison");
    };
  }

  private Expression leaf(Expr leaf) {
    if (!(leaf instanceof Expr.Ref ref)) {
      throw Errors.invalid("invalid function call in condition: " + ((Expr.Call) leaf).name());
    }
    if (ref.isTime()) {
      throw Errors.unsupported("arithmetic on time itself in a condition");
    }
    return columns.apply(ref);
  }

  /** A missing tag is null. */
  private Expression value(Expr side) {
    return isTag(side)
        ? leaf(new Expr.Ref(((Expr.Ref) side).name(), Type.TAG))
        : Build.bounded(scalars.of(side));
  }

  /** Storage nodes find series by a bare tag. It will do wherever the empty text cannot match. */
  private Expression bare(Expr side) {
    return measurement != null && side instanceof Expr.Ref ref && ref.name().equals(NAME)
        ? Constant.of(measurement)
        : value(side);
  }

  /** A missing tag is the empty text. */
  private Expression side(Expr side) {
    return isTag(side) ? Build.orElse(bare(side), EMPTY) : bare(side);
  }

  private Expression match(Expr left, Expr.Regex regex, boolean negated) {
    List<Constant> listed = Regexes.listedBy(regex);
    Expression text =
        listed != null && !negated && !listed.contains(EMPTY) ? bare(left) : side(left);
    Expression matches = Regexes.matches(text, regex);
    if (text.type() != ValueType.TEXT || Build.isNull(text)) {
      return Constant.FALSE;
    }
    Expression found = text instanceof Constant ? Expressions.foldIfPossible(matches) : matches;
    return negated ? test(Operation.NOT, found) : found;
  }

  private Expression compare(Operator operator, Expr left, Expr right) {
    if (measurement != null && !(right instanceof Expr.Literal)) {
      return operator == Operator.NOT_EQUAL && isTag(left) && isTag(right)
          ? test(Operation.NOT, Build.orElse(compare(Operator.EQUAL, left, right), Constant.FALSE))
          : compare(operator, value(left), value(right));
    }
    Expression y = side(right);
    boolean findsSeries = operator == Operator.EQUAL && y instanceof Constant && !y.equals(EMPTY);
    return compare(operator, findsSeries ? bare(left) : side(left), y);
  }

  private static Expression compare(Operator operator, Expression x, Expression y) {
    Operation operation = Operation.valueOf(operator.name());
    if (x.type().isNumber() && y.type().isNumber()) {
      // An integer may be negative, and an unsigned one too large for an integer.
      boolean isMixed = x.type() != y.type() && x.type().isInteger() && y.type().isInteger();
      ValueType type = isMixed ? ValueType.NUMERIC : Scalars.commonType(x.type(), y.type());
      return test(operation, cast(x, type), cast(y, type));
    }
    boolean testsEquality = operator == Operator.EQUAL || operator == Operator.NOT_EQUAL;
    return testsEquality && x.type() == y.type() ? test(operation, x, y) : Constant.FALSE;
  }
}
