package io.tallow.sql.modify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ImplicationTest {
  private static final Expression.Column X = new Expression.Column(0, ValueType.BIGINT);
  private static final List<Constant> VALUES =
      Stream.concat(
              Stream.of(Constant.nullOf(X.type())),
              LongStream.range(0, 4).mapToObj(value -> Constant.of(X.type(), value)))
          .toList();
  private static final List<Constant> NUMBERS = VALUES.subList(1, VALUES.size());
  private static final List<Operation> COMPARISONS =
      List.of(Operation.EQUAL, Operation.NOT_EQUAL, Operation.LESS, Operation.GREATER_OR_EQUAL);

  private final Random random = new Random(1);

  @Test
  void whatItShowsIsTrueOfEveryRow() {
    int shown = 0;
    for (int i = 0; i < 30_000; i++) {
      Expression narrow = condition(2);
      Expression wide = condition(2);
      if (!narrow.equals(wide) && Implication.holds(narrow, wide)) {
        shown++;
        assertThat(matches(narrow)).as("%s and %s", narrow, wide).isSubsetOf(matches(wide));
      }
    }
    assertThat(shown).isGreaterThan(500);
  }

  private static List<Constant> matches(Expression condition) {
    return VALUES.stream()
        .filter(value -> Expressions.replace(condition, Map.of(X, value)).equals(Constant.TRUE))
        .toList();
  }

  private Expression condition(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 6)) {
      case 0 -> Expressions.test(oneOf(COMPARISONS), X, oneOf(VALUES));
      case 1 -> Expressions.test(oneOf(COMPARISONS), oneOf(VALUES), X);
      case 2 -> Expressions.in(X, List.of(oneOf(NUMBERS), oneOf(NUMBERS)));
      case 3 -> Expressions.test(Operation.NOT, condition(depth - 1));
      case 4 -> Expressions.test(Operation.AND, condition(depth - 1), condition(depth - 1));
      default -> Expressions.test(Operation.OR, condition(depth - 1), condition(depth - 1));
    };
  }

  private <T> T oneOf(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
