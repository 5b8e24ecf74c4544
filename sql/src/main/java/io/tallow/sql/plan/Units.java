package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.Set;

/** Sees through changes of unit, such as {@code CASE WHEN time < x THEN kw * 1000 ELSE kw END}. */
final class Units {
  private Units() {}

  /** The number of which a value is a conversion, or else the value itself. */
  static Expression unconverted(Expression value) {
    if (!value.type().isNumber()
        || !(value instanceof Expression.Call(Operation operation, var operands, _))
        || operands.isEmpty()) {
      return value;
    }
    Expression first = operands.getFirst();
    Expression last = operands.getLast();
    return switch (operation) {
      case CAST -> first.type().isNumber() ? unconverted(first) : value;
      case ADD, SUBTRACT -> isPositive(last) ? unconverted(first) : value;
      case DIVIDE -> isFactor(last) ? unconverted(first) : value;
      case MULTIPLY ->
          isFactor(last) ? unconverted(first) : isFactor(first) ? unconverted(last) : value;
      case CASE -> {
        List<Expression> numbers = Expressions.map(Expressions.results(value), Units::unconverted);
        yield Set.copyOf(numbers).size() == 1 ? numbers.getFirst() : value;
      }
      default -> value;
    };
  }

  private static boolean isFactor(Expression value) {
    Expression cast = Expressions.operandOf(Operation.CAST, value);
    if (cast != null && (cast.type().isInteger() || value.type() == ValueType.DOUBLE)) {
      return isFactor(cast);
    }
    return Expressions.results(value).stream().allMatch(Units::isPositive);
  }

  private static boolean isPositive(Expression value) {
    return value instanceof Constant
        && value.type().isNumber()
        && Expressions.foldIfPossible(Expression.Call.of(Operation.CAST, ValueType.DOUBLE, value))
            instanceof Constant number
        && number.hasValue()
        && number.asDouble() > 0;
  }
}
