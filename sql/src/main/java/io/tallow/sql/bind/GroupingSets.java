package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Plans several grouping sets over one reading of the rows, so that totals agree with their parts.
 * Each row is repeated for each set, with the keys that the set lacks turned to null.
 */
final class GroupingSets {
  private final Scope scope;
  private final ColumnIds ids;
  private final List<Set<Column>> sets;
  private final Column setOfRow;
  private final Column setOfGroup;
  private final Column emptySet;

  GroupingSets(Scope scope, List<Set<Column>> sets) {
    this.scope = scope;
    this.ids = scope.ids();
    this.sets = sets;
    this.setOfRow = ids.next(ValueType.BIGINT);
    this.setOfGroup = ids.next(ValueType.BIGINT);
    this.emptySet = ids.next(ValueType.BIGINT);
  }

  /** Notes in {@code replacements} what must stand for a reduction above the result. */
  Node plan(Node.Group group, Map<Column, Expression> replacements) {
    Map<Column, Expression> keys = new LinkedHashMap<>();
    group
        .keys()
        .forEach((column, value) ->
            keys.put(
                column, Expressions.onlyIf(isIn(setOfRow, set -> set.contains(column)), value)));
    keys.put(setOfGroup, setOfRow);
    Node repeated =
        Node.Join.of(Node.Kind.INNER, group.input(), numbers(setOfRow, _ -> true), List.of());
    Node groups =
        group.reductions().values().stream().anyMatch(Reduction.TimeWeighted.class::isInstance)
            ? oneAfterAnother(group)
            : new MicrosecondKeys(scope, repeated).grouped(keys, group.reductions());
    if (sets.stream().noneMatch(Set::isEmpty)) {
      return groups;
    }
    // A set without keys has its row even when there is no input.
    group
        .reductions()
        .forEach((column, each) -> replacements.put(column, Reductions.orOfNoRows(each, column)));
    Expression same = Expressions.test(Operation.EQUAL, setOfGroup, emptySet);
    return Node.Join.of(Node.Kind.FULL, groups, numbers(emptySet, Set::isEmpty), List.of(same));
  }

  /** Whether a key is the one that {@link #plan} adds, by which the others turn to null. */
  static boolean isSetOf(Node.Group group, Expression key) {
    return group.input() instanceof Node.Join repeated
        && repeated.right() instanceof Node.Values numbers
        && numbers.columns().equals(List.of(key))
        && group.keys().values().stream().allMatch(each -> Expressions.contains(each, key));
  }

  /** A series cannot have repeated rows, so time-weighted aggregates read them for each set. */
  private Node oneAfterAnother(Node.Group group) {
    List<Column> columns = Expressions.concat(group.keys().keySet(), group.reductions().keySet());
    List<Projection> branches = new ArrayList<>();
    for (Set<Column> set : sets) {
      Map<Column, Expression> keys = new LinkedHashMap<>();
      Map<Column, Reduction> reductions = new LinkedHashMap<>();
      List<Expression> outputs = new ArrayList<>();
      for (Column column : columns) {
        Column own = ids.next(column.type());
        Reduction reduction = group.reductions().get(column);
        if (reduction != null) {
          reductions.put(own, reduction);
        } else if (set.contains(column)) {
          keys.put(own, requireNonNull(group.keys().get(column)));
        }
        outputs.add(
            reduction != null || set.contains(column) ? own : Constant.nullOf(column.type()));
      }
      outputs.add(Constant.of(ValueType.BIGINT, branches.size()));
      branches.add(new Projection(new Node.Group(group.input(), keys, reductions), outputs));
    }
    return new Node.Union(Expressions.concat(columns, List.of(setOfGroup)), branches);
  }

  /** The value of {@code GROUPING(keys)}. */
  Expression bitsOf(List<Column> keys) {
    Expression number =
        sets.stream().anyMatch(Set::isEmpty)
            ? Expressions.orElse(setOfGroup, emptySet)
            : setOfGroup;
    List<Expression> choices = new ArrayList<>();
    for (int set = 0; set < sets.size(); set++) {
      long bits = 0;
      for (Column key : keys) {
        bits = bits * 2 + (sets.get(set).contains(key) ? 0 : 1);
      }
      choices.add(Expressions.test(Operation.EQUAL, number, Constant.of(ValueType.BIGINT, set)));
      choices.add(Constant.of(ValueType.INTEGER, bits));
    }
    choices.add(Constant.nullOf(ValueType.INTEGER));
    return new Expression.Call(Operation.CASE, choices, ValueType.INTEGER);
  }

  private Expression isIn(Column number, Predicate<Set<Column>> wanted) {
    return Expressions.in(
        number,
        Arrays.stream(numbersOf(wanted))
            .mapToObj(set -> Constant.of(ValueType.BIGINT, set))
            .toList());
  }

  private Node numbers(Column column, Predicate<Set<Column>> wanted) {
    long[] numbers = numbersOf(wanted);
    Vector vector = new Vector.Longs(numbers, null, numbers.length);
    return new Node.Values(List.of(column), new Page(List.of(vector), numbers.length, true));
  }

  private long[] numbersOf(Predicate<Set<Column>> wanted) {
    return IntStream.range(0, sets.size())
        .filter(set -> wanted.test(sets.get(set)))
        .asLongStream()
        .toArray();
  }
}
