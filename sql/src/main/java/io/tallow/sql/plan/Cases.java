package io.tallow.sql.plan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a condition never holds, by trying each case of it. So a tariff for the hours from 0
 * to 5 and from 6 to 23 is known to leave no hour out. What cannot be proved counts as possible.
 */
final class Cases {
  /** How many parts of expressions one proof may visit. */
  private static final int MOST_WORK = 2_000_000;

  private static final int MOST_VALUES_OF_A_FIELD = 600;

  private final Function<Expression, TimeRange> valuesOf;
  private int work;

  /** Where an operand lies: just below, at or just above a constant. */
  private record Place(Expression constant, int side) {}

  private Cases(Function<Expression, TimeRange> valuesOf) {
    this.valuesOf = valuesOf;
  }

  /** {@code valuesOf} gives the least and the greatest value that an operand can have. */
  static boolean mayHold(Expression condition, Function<Expression, TimeRange> valuesOf) {
    Cases cases = new Cases(valuesOf);
    Set<Expression> tried = new HashSet<>();
    Deque<Expression> open = new ArrayDeque<>(List.of(cases.assuming(condition, same -> same)));
    while (!open.isEmpty()) {
      Expression next = open.pop();
      if (next.equals(Constant.TRUE)) {
        return true;
      }
      if (!(next instanceof Constant) && tried.add(next)) {
        for (UnaryOperator<Expression> each : cases.casesOf(next)) {
          open.push(cases.assuming(next, each));
          if (cases.work > MOST_WORK) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Splits by one unknown. Each case replaces what it settles by constants. */
  private List<UnaryOperator<Expression>> casesOf(Expression condition) {
    List<UnaryOperator<Expression>> cases = new ArrayList<>();
    List<Expression> parts = Expressions.parts(condition);
    for (Expression part : parts) {
      TimeRange values = TimeShapes.fieldOf(part) == null ? TimeRange.ALL : valuesOf.apply(part);
      if ((double) values.last() - (double) values.first() < MOST_VALUES_OF_A_FIELD) {
        LongStream.rangeClosed(values.first(), values.last())
            .forEach(value -> cases.add(setting(part, Constant.of(part.type(), value))));
        return cases;
      }
    }
    Expression test =
        parts.stream()
            .filter(each -> each.type() == ValueType.BOOLEAN && !(each instanceof Constant))
            .findFirst()
            .orElseThrow();
    Comparison step = stepOf(test);
    if (step == null) {
      return List.of(setting(test, Constant.TRUE), setting(test, Constant.FALSE));
    }
    for (Place place : placesOf(step.left(), parts)) {
      cases.add(part -> at(place, step.left(), part));
    }
    return cases;
  }

  private static UnaryOperator<Expression> setting(Expression unknown, Constant value) {
    return part -> part.equals(unknown) ? value : part;
  }

  private static @Nullable Comparison stepOf(Expression test) {
    Comparison step = Comparison.of(test);
    return step != null && step.right() instanceof Constant bound && bound.hasValue() ? step : null;
  }

  /** Comparisons with constants change only at those, so it is enough to try each and its sides. */
  private Set<Place> placesOf(Expression operand, List<Expression> parts) {
    Set<Place> places = new LinkedHashSet<>();
    TimeRange values = valuesOf.apply(operand);
    boolean isWhole = TimeTests.isMoment(operand) || operand.type() == ValueType.TIME;
    for (Expression part : parts) {
      Comparison step = stepOf(part);
      for (int side = -1; side <= 1 && step != null && step.left().equals(operand); side++) {
        if (isWhole) {
          long near = ((Constant) step.right()).asLong() + side;
          long possible = Math.max(values.first(), Math.min(near, values.last()));
          places.add(new Place(Constant.of(operand.type(), possible), 0));
        } else {
          places.add(new Place(step.right(), side));
        }
      }
    }
    return places;
  }

  private static Expression at(Place place, Expression operand, Expression part) {
    Comparison test = stepOf(part);
    if (test == null || !test.left().equals(operand)) {
      return part;
    }
    return Evaluator.fold(Expressions.test(Operation.EQUAL, place.constant, test.right()))
            .equals(Constant.TRUE)
        ? Expressions.test(
            test.operation(),
            Constant.of(ValueType.BIGINT, place.side),
            Constant.of(ValueType.BIGINT, 0))
        : Expressions.test(test.operation(), place.constant, test.right());
  }

  /** What is left of a value in one case. */
  private Expression assuming(Expression value, UnaryOperator<Expression> known) {
    work++;
    Expression rest = known.apply(value).mapChildren(each -> assuming(each, known));
    List<Expression> operands = rest.children();
    if (rest instanceof Expression.Call(Operation operation, _, ValueType type)) {
      if (operation == Operation.AND && operands.contains(Constant.FALSE)) {
        return Constant.FALSE;
      }
      if (operation == Operation.OR && operands.contains(Constant.TRUE)) {
        return Constant.TRUE;
      }
      if (operation == Operation.CASE) {
        return openBranches(operands, type);
      }
    }
    return !operands.isEmpty() && operands.stream().allMatch(Constant.class::isInstance)
        ? Expressions.foldIfPossible(rest)
        : rest;
  }

  private static Expression openBranches(List<Expression> arguments, ValueType type) {
    List<Expression> open = new ArrayList<>(List.of(arguments.getLast()));
    for (int i = arguments.size() - 3; i >= 0; i -= 2) {
      List<Expression> result = arguments.subList(i + 1, i + 2);
      if (arguments.get(i).equals(Constant.TRUE)) {
        open = new ArrayList<>(result);
      } else if (!(arguments.get(i) instanceof Constant) && !open.equals(result)) {
        open.addAll(0, arguments.subList(i, i + 2));
      }
    }
    return open.size() == 1 ? open.getFirst() : new Expression.Call(Operation.CASE, open, type);
  }
}
