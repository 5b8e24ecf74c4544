package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spells out IN, ANY and ALL over rows that are known, as a condition that a scan can take. */
final class Candidates {
  /** A stored row is tested against each choice in turn. A list of values counts as one. */
  private static final int MOST_CHOICES = 2_000;

  private final List<Comparison> equalities = new ArrayList<>();
  private int choices;

  private Candidates() {}

  /** True if the test is for some row, else null if it is for some row, and else false. */
  static Expression anyPasses(Expression test, Node.Values known) {
    Candidates candidates = new Candidates();
    List<Expression> parts = Expressions.conjuncts(test);
    for (Expression part : parts) {
      Comparison written = Comparison.of(part);
      if (written != null
          && written.isEquality()
          && written.left().type() == written.right().type()) {
        Stream.of(written, written.flipped())
            .filter(each -> !Expressions.reads(each.left(), Nodes.of(known)))
            .limit(1)
            .forEach(candidates.equalities::add);
      }
    }
    boolean areAllEqualities = !parts.isEmpty() && candidates.equalities.size() == parts.size();
    if (!areAllEqualities) {
      // The test is copied for each row, and may itself hold a long list.
      requireFew(
          (long) known.rows().size() * Math.ceilDiv(Expressions.parts(test).size(), MOST_CHOICES));
    }
    List<List<Constant>> keys = new ArrayList<>();
    List<Expression> others = new ArrayList<>();
    for (int position = 0; position < known.rows().size(); position++) {
      Map<Column, Expression> row = known.row(position);
      List<Constant> key = areAllEqualities ? candidates.keyOf(row) : null;
      if (key != null) {
        keys.add(key);
      } else {
        others.add(candidates.counted(Expressions.replace(test, row)));
      }
    }
    if (!keys.isEmpty()) {
      // The column with the most values comes last, where they make a list.
      List<Integer> order =
          IntStream.range(0, parts.size())
              .boxed()
              .sorted(
                  Comparator.comparingLong(
                      part -> keys.stream().map(key -> key.get(part)).distinct().count()))
              .toList();
      others.addFirst(candidates.isAmong(keys, order));
    }
    return either(others);
  }

  private @Nullable List<Constant> keyOf(Map<Column, Expression> row) {
    List<Constant> key = new ArrayList<>();
    for (Comparison equality : equalities) {
      if (!(Expressions.replace(equality.right(), row) instanceof Constant value
          && value.hasValue())) {
        return null;
      }
      key.add(value);
    }
    return key;
  }

  private Expression isAmong(List<List<Constant>> keys, List<Integer> order) {
    Expression value = equalities.get(order.getFirst()).left();
    Map<Constant, List<List<Constant>>> byFirst =
        keys.stream()
            .collect(
                Collectors.groupingBy(
                    key -> key.get(order.getFirst()), LinkedHashMap::new, Collectors.toList()));
    if (order.size() == 1) {
      return counted(Expressions.in(value, byFirst.keySet()));
    }
    List<Expression> tests = new ArrayList<>();
    byFirst.forEach((first, rest) ->
        tests.add(
            Expressions.test(
                Operation.AND,
                Expressions.test(Operation.EQUAL, value, first),
                isAmong(rest, order.subList(1, order.size())))));
    return either(tests);
  }

  private Expression counted(Expression choice) {
    requireFew(++choices);
    return choice;
  }

  private static void requireFew(long choices) {
    if (choices > MOST_CHOICES) {
      throw Errors.pastLimit(
          "a subquery here can give at most "
              + MOST_CHOICES
              + " rows, other than as the list of one column's IN");
    }
  }

  private static Expression either(List<Expression> tests) {
    return switch (tests.size()) {
      case 0 -> Constant.FALSE;
      case 1 -> tests.getFirst();
      default -> new Expression.Call(Operation.OR, tests, ValueType.BOOLEAN);
    };
  }
}
