package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * How a join or a subquery matches the samples' time with that of its own rows, the partners. A
 * test of a partner's time is then a test of the samples' time too: under {@code p.hour =
 * date_trunc('hour', time)}, {@code p.hour < x} says {@code date_trunc('hour', time) < x}.
 */
final class TimeMatch {
  private final Node.Join join;
  private final Predicate<Column> isOwnTime;
  private final List<Expression> inside = new ArrayList<>();

  /** The tests that read both the samples' time and a partner. */
  private final List<Expression> ties = new ArrayList<>();

  /** The ties that compare the two, each with the samples' side on its left. */
  private final List<Comparison> pairs = new ArrayList<>();

  /** The pairs again, in terms of each column that the partners' time passes through. */
  private final Set<Comparison> forms = new LinkedHashSet<>();

  private final Set<Column> times = new HashSet<>();

  /** {@code above} are the conditions among the rows that may tie partners too. */
  TimeMatch(Node.Join join, List<Expression> above, Predicate<Column> isTime) {
    this.join = join;
    isOwnTime = column -> isTime.test(column) && !WeighedRange.isMadeIn(join.right(), column);
    addConditions(join.with(Node.Side.LEFT, Node.ONE_ROW));
    for (Expression condition : Expressions.concat(inside, above)) {
      if (Expressions.reads(condition, this::isOfPartner)) {
        ties.addAll(TimeTests.innermost(condition, isOwnTime));
      }
    }
    for (Expression tie : ties) {
      Comparison pair = Comparison.across(tie, isOwnTime);
      if (pair != null && Expressions.reads(pair.right(), this::isOfPartner)) {
        pairs.add(pair);
      }
      Expressions.columns(List.of(tie)).stream()
          .filter(each -> TimeTests.isMoment(each) && isOfPartner(each))
          .forEach(times::add);
    }
    if (!pairs.isEmpty()) {
      List<Map.Entry<Column, Expression>> equals = equalValues();
      pairs.forEach(pair -> addForms(pair, equals, new HashSet<>()));
    }
  }

  private void addConditions(Node node) {
    inside.addAll(Nodes.conditionsOf(node));
    if (node instanceof Node.Join step) {
      inside.addAll(step.conditions());
      inside.addAll(step.test() == null ? List.of() : Expressions.conjuncts(step.test()));
    }
    Nodes.inputs(node).forEach(this::addConditions);
  }

  /** A subquery with one value for all rows is no partner, but a bound like a constant. */
  private boolean isOfPartner(Column column) {
    return WeighedRange.isMadeIn(join.right(), column)
        && !Nodes.any(
            join,
            step ->
                step instanceof Node.Join scalar
                    && scalar.kind() == Node.Kind.SINGLE
                    && Nodes.provides(scalar.right(), column)
                    && Nodes.referenced(scalar.right()).stream()
                        .allMatch(read -> WeighedRange.isMadeIn(scalar.right(), read)));
  }

  /** What each column among the partners is made of, or is joined to. */
  private List<Map.Entry<Column, Expression>> equalValues() {
    List<Map.Entry<Column, Expression>> equals = new ArrayList<>();
    Nodes.forEachSource(join.right(), (column, value) -> equals.add(Map.entry(column, value)));
    for (Expression condition : inside) {
      if (Comparison.of(condition) instanceof Comparison(Column one, var operation, Column other)
          && operation == Operation.EQUAL
          && isOfPartner(one)
          && isOfPartner(other)) {
        equals.add(Map.entry(one, other));
      }
    }
    for (var each : List.copyOf(equals)) {
      if (each.getValue() instanceof Column other) {
        equals.add(Map.entry(other, each.getKey()));
      }
    }
    return equals;
  }

  private void addForms(
      Comparison form, List<Map.Entry<Column, Expression>> equals, Set<Column> followed) {
    forms.add(form);
    for (Column time : WeighedRange.timesIn(form.right())) {
      if (isOfPartner(time) && followed.add(time)) {
        times.add(time);
        for (var each : equals) {
          if (each.getKey().equals(time)) {
            Expression other = Expressions.replace(form.right(), Map.of(time, each.getValue()));
            addForms(new Comparison(form.left(), form.operation(), other), equals, followed);
          }
        }
      }
    }
  }

  /** The columns that have the partners' time. */
  Set<Column> times() {
    return times;
  }

  /** Whether samples may find no partner from some time on, as they do after the last price. */
  boolean mayRunOut() {
    return ties.stream().anyMatch(tie -> mayLose(tie) && !TimeShapes.repeats(tie, isOwnTime));
  }

  /** Under {@code p.time <= time}, a partner stays one for all later samples. */
  private boolean mayLose(Expression tie) {
    Comparison pair = Comparison.across(tie, isOwnTime);
    return pair == null || !pair.flipped().isBelow() || TimeShapes.repeats(tie, isOwnTime);
  }

  /**
   * The conditions inside the lookup that leave the samples of some times without partners.
   *
   * @param tests those of {@link #times}
   */
  List<Expression> limits(TimeTests tests) {
    boolean needsEachPartner = ties.stream().anyMatch(this::mayLose);
    return inside.stream()
        .filter(each ->
            Expressions.reads(each, isOwnTime)
                ? !Expressions.reads(each, this::isOfPartner)
                : needsEachPartner && tests.dependsOnTime(each) && !joinsPartners(each))
        .toList();
  }

  private boolean joinsPartners(Expression condition) {
    return Comparison.of(condition) != null
        && condition.children().stream()
            .allMatch(each -> Expressions.reads(each, this::isOfPartner));
  }

  /** Whether dropping a limit changes the partners of only those samples whose time fails it. */
  boolean picksOnlyByMatch(Expression limit) {
    Node step = join.right();
    boolean isPlain = join.conditions().contains(limit);
    while (step instanceof Node.Filter || step instanceof Node.Compute) {
      isPlain |= Nodes.conditionsOf(step).contains(limit);
      step = Nodes.inputs(step).getFirst();
    }
    return isPlain
        && pairs.stream()
            .anyMatch(pair -> pair.isEquality() && Expressions.contains(limit, pair.right()));
  }

  /**
   * The ways to write a test of the partners' time as one of the samples' time.
   *
   * @param isOfFound whether it tests the partner that was found, which may be the latest possible
   */
  List<Expression> restated(Expression test, boolean isOfFound) {
    boolean latestOnly = isOfFound && !pairs.stream().allMatch(Comparison::isBelow);
    return forms.stream()
        .filter(form -> !(latestOnly && form.isBelow()))
        .map(form -> restated(test, form))
        .filter(each -> !each.equals(test))
        .toList();
  }

  private static Expression restated(Expression value, Comparison form) {
    Expression own = form.left();
    Expression theirs = form.right();
    if (value.equals(theirs)) {
      return own;
    }
    Comparison test = Comparison.of(value);
    Column time = test == null ? null : TimeShapes.risesWith(theirs);
    if (test == null || time == null || !time.equals(test.left())) {
      return value.mapChildren(each -> restated(each, form));
    }
    // The partners' time is rounded or shifted before it is matched.
    Column ownTime = TimeShapes.risesWith(own);
    if (ownTime != null && Expressions.replace(theirs, Map.of(time, ownTime)).equals(own)) {
      return Expressions.test(test.operation(), ownTime, test.right());
    }
    return Expressions.test(
        test.operation(),
        own,
        theirs.type() == time.type() && TimeGrain.isStartOfBucket(theirs, time)
            ? test.right()
            : Expressions.replace(theirs, Map.of(time, test.right())));
  }
}
