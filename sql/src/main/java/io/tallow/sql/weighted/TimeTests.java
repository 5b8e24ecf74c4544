package io.tallow.sql.weighted;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells which values depend on some times, even through the columns that subqueries compute. */
final class TimeTests {
  /** These give a value wherever all their operands have one. */
  private static final Set<Operation> TOTAL =
      Stream.of(
              EnumSet.of(Operation.NOT, Operation.UNMARK, Operation.LABEL, Operation.CAST),
              EnumSet.of(Operation.FIT_NUMERIC, Operation.ARRAY),
              EnumSet.range(Operation.EQUAL, Operation.FACTORIAL),
              EnumSet.range(Operation.CONCATENATE, Operation.TO_HEX),
              EnumSet.range(Operation.TO_LOCAL, Operation.PARSE_TIME))
          .flatMap(Set::stream)
          .collect(Collectors.toUnmodifiableSet());

  private static final Set<Operation> DISTANCE_OR_ABSENCE =
      EnumSet.of(Operation.SUBTRACT, Operation.DIFFERENCE, Operation.IS_NULL);

  private final Set<Column> dependent;
  private final Set<Column> blanked = new HashSet<>();
  private final Set<Column> ofSample;

  /**
   * Follows some times through the rows.
   *
   * @param ofSample the times that a sample itself has. A test such as {@code received - time <
   *     INTERVAL '1 minute'} says nothing of when the sample is from.
   */
  TimeTests(Node rows, Set<Column> times, Set<Column> ofSample) {
    this.dependent = new HashSet<>(times);
    this.ofSample = ofSample;
    Nodes.forEachSource(
        rows,
        (column, value) -> {
          if (mayBlank(value)) {
            blanked.add(column);
          }
          if (decide(value)) {
            dependent.add(column);
          }
        });
  }

  /** Whether an operation has a value whenever its operands have. */
  static boolean isTotal(Operation operation) {
    return TOTAL.contains(operation);
  }

  static boolean isMoment(Expression value) {
    return value.type().isTimestamp() || value.type() == ValueType.DATE;
  }

  /** The columns from which a value has its time. */
  static Set<Column> timesIn(Expression value) {
    Set<Column> columns = Expressions.columns(List.of(value));
    if (columns.stream().anyMatch(TimeTests::isMoment)) {
      columns.removeIf(each -> !isMoment(each));
    }
    return columns;
  }

  /** Whether the times have a say in a value. */
  boolean decide(Expression value) {
    if (value instanceof Expression.Call(Operation operation, var operands, _)
        && DISTANCE_OR_ABSENCE.contains(operation)
        && ofSample.containsAll(operands)) {
      return false;
    }
    return value instanceof Column column
        ? dependent.contains(column)
        : value.children().stream().anyMatch(this::decide);
  }

  /** Whether the times may turn a value to null. A stored null is only missing data. */
  boolean mayBlank(Expression value) {
    if (!(value instanceof Expression.Call(Operation operation, var operands, _))) {
      return blanked.contains(value) || value.children().stream().anyMatch(this::mayBlank);
    }
    return decide(value)
        && switch (operation) {
          case IS_NULL -> false;
          case COALESCE -> mayBeNull(operands.getLast());
          case CASE -> {
            List<Expression> results = Expressions.results(value);
            boolean isChosenByTime =
                IntStream.range(0, operands.size() / 2).anyMatch(i -> decide(operands.get(2 * i)));
            yield results.stream().anyMatch(isChosenByTime ? this::mayBeNull : this::mayBlank);
          }
          case AND, OR, IN -> operands.stream().anyMatch(this::mayBeNull);
          default -> !TOTAL.contains(operation) || operands.stream().anyMatch(this::mayBlank);
        };
  }

  /**
   * Whether a value that the times have chosen may be null for another reason than stored nulls.
   */
  private boolean mayBeNull(Expression value) {
    if (!(value instanceof Expression.Call(Operation operation, var operands, _))) {
      return value.equals(Constant.nullOf(value.type())) || mayBlank(value);
    }
    return switch (operation) {
      case IS_NULL -> false;
      case COALESCE -> mayBeNull(operands.getLast());
      case CASE -> Expressions.results(value).stream().anyMatch(this::mayBeNull);
      case AND, OR -> operands.stream().anyMatch(this::mayBeNull);
      default -> !TOTAL.contains(operation) || operands.stream().anyMatch(this::mayBeNull);
    };
  }
}
