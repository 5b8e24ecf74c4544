package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells where some cause, such as the time, may turn a value to null. A stored null is missing data
 * and no blank. Any operation that reads the cause may blank, unless it is known not to.
 *
 * @param isBlank the columns that the cause may have blanked already
 * @param decides whether a value depends on the cause
 */
record Blanks(Predicate<Column> isBlank, Predicate<Expression> decides) {
  /** These give a value wherever all their operands have one. */
  private static final Set<Operation> TOTAL =
      Stream.of(
              EnumSet.of(Operation.NOT, Operation.LABEL, Operation.CAST),
              EnumSet.of(Operation.FIT_NUMERIC, Operation.ARRAY),
              EnumSet.range(Operation.EQUAL, Operation.FACTORIAL),
              EnumSet.range(Operation.CONCATENATE, Operation.TO_HEX),
              EnumSet.range(Operation.TO_LOCAL, Operation.PARSE_TIME))
          .flatMap(Set::stream)
          .collect(Collectors.toUnmodifiableSet());

  /** A condition that holds at least wherever the value is blank. */
  Expression of(Expression value) {
    return of(value, Constant.FALSE);
  }

  /** {@code chosen} holds where the cause has led to this part of the value. */
  private Expression of(Expression value, Expression chosen) {
    if (value instanceof Constant) {
      return isNull(value) ? chosen : Constant.FALSE;
    }
    if (value instanceof Column column) {
      return isBlank.test(column) ? Expressions.test(Operation.IS_NULL, column) : Constant.FALSE;
    }
    if (!(value instanceof Expression.Call(Operation operation, var operands, _))) {
      return ofAny(value.children(), chosen);
    }
    return switch (operation) {
      case IS_NULL -> Constant.FALSE;
      case CASE -> ofCase(value, chosen);
      case COALESCE -> {
        Expression earlier = ofAny(operands.subList(0, operands.size() - 1), Constant.FALSE);
        yield of(operands.getLast(), earlier.equals(Constant.FALSE) ? chosen : Constant.TRUE);
      }
      case GREATEST, LEAST ->
          operands.stream().anyMatch(each -> each instanceof Constant && !isNull(each))
              ? Constant.FALSE
              : ofAny(operands, chosen);
      case AND, OR, IN ->
          operands.stream().anyMatch(Blanks::isNull) && decides.test(value)
              ? Constant.TRUE
              : ofAny(operands, chosen);
      default ->
          TOTAL.contains(operation) || (chosen.equals(Constant.FALSE) && !decides.test(value))
              ? ofAny(operands, chosen)
              : Expressions.test(Operation.IS_NULL, value);
    };
  }

  private Expression ofAny(List<Expression> operands, Expression chosen) {
    return any(Expressions.map(operands, each -> of(each, chosen)));
  }

  private Expression ofCase(Expression choice, Expression chosen) {
    List<Expression> arguments = choice.children();
    boolean isAlike = testAlike(Expressions.results(choice));
    List<Expression> blank = new ArrayList<>();
    // Where one of these holds, nothing but the cause has ruled out an earlier branch.
    Set<Expression> passedOver = new LinkedHashSet<>(List.of(chosen));
    boolean mayBlank = false;
    for (int i = 0; i < arguments.size(); i += 2) {
      Expression result = arguments.get(Math.min(i + 1, arguments.size() - 1));
      if (i + 1 < arguments.size()) {
        Expression condition = arguments.get(i);
        blank.add(condition);
        if (decides.test(condition)) {
          Expression rest =
              Expressions.all(
                  Expressions.conjuncts(condition).stream().filter(decides.negate()).toList());
          passedOver.add(rest == null ? Constant.TRUE : rest);
        }
      }
      blank.add(of(result, isAlike && !isNull(result) ? chosen : any(List.copyOf(passedOver))));
      mayBlank |= !blank.getLast().equals(Constant.FALSE);
    }
    return mayBlank
        ? new Expression.Call(Operation.CASE, blank, ValueType.BOOLEAN)
        : Constant.FALSE;
  }

  /** Whether the branches leave out the same rows, as when each has {@code nullif(power, -1)}. */
  private static boolean testAlike(List<Expression> results) {
    return results.stream()
            .filter(result -> !(result instanceof Constant))
            .map(result -> Set.copyOf(TimeTests.innermost(result, _ -> true)))
            .distinct()
            .count()
        == 1;
  }

  private static Expression any(List<Expression> conditions) {
    List<Expression> open =
        conditions.stream().filter(each -> !each.equals(Constant.FALSE)).toList();
    if (open.size() > 1 && !open.contains(Constant.TRUE)) {
      return new Expression.Call(Operation.OR, open, ValueType.BOOLEAN);
    }
    return open.isEmpty() ? Constant.FALSE : open.size() == 1 ? open.getFirst() : Constant.TRUE;
  }

  private static boolean isNull(Expression value) {
    return value.equals(Constant.nullOf(value.type()));
  }
}
