package io.tallow.sql.weighted;

import static io.tallow.sql.weighted.TimeTests.isMoment;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.TimeRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the conditions and joins under an aggregate to one rule: beside the range, a condition may
 * read a time only to match the samples with a {@link JoinedRows joined table}. Any other could
 * hide a stretch of time, or take away the partner of the sample before the range.
 */
final class SampleTests {
  /**
   * A condition.
   *
   * @param scope the outer join or the subquery whose rows it picks, or null if it picks samples
   */
  private record Test(Expression condition, @Nullable Node scope) {}

  private final Node rows;
  private final Set<Column> read;
  private final List<Test> tests = new ArrayList<>();
  private final List<JoinedRows> joined = new ArrayList<>();

  /** The joins that keep a sample for which they find no row. */
  private final List<Node.Join> optional = new ArrayList<>();

  /** The columns that the aggregate's time is made of. */
  private final Set<Column> own = new HashSet<>();

  /** All times of a sample, such as when it was received. */
  private final Set<Column> ofSample = new HashSet<>();

  /** Ranks and a sample's other times. A test of one may leave out all later samples. */
  private final Set<Column> inOrder = new HashSet<>();

  private List<JoinedRows> lookups = List.of();
  private boolean mayRunOut;

  SampleTests(Node.Group group) {
    rows = group.input();
    read = Nodes.referenced(group);
  }

  /** Takes a step on the way to the samples' table, and the column that has their time there. */
  void addStep(Node step, Column time) {
    own.add(time);
    ofSample.add(time);
    switch (step) {
      case Node.Table table -> {
        List<Column> others =
            table.columns().stream().filter(each -> isMoment(each) && !each.equals(time)).toList();
        ofSample.addAll(others);
        inOrder.addAll(others);
      }
      case Node.Window window -> inOrder.addAll(window.calls().keySet());
      case Node.Top top -> mayRunOut |= !top.keepsAll();
      default -> {}
    }
  }

  void addTest(Expression condition) {
    tests.add(new Test(condition, null));
  }

  /** Takes rows in which each sample needs a partner. */
  void addJoined(Node side, boolean isOpen) {
    add(side, null, true, isOpen);
  }

  /** Takes the right side of a join that keeps its left rows. */
  void addOptional(Node.Join join, boolean isOpen) {
    addRight(join, null, true, isOpen);
  }

  private void addRight(Node.Join join, @Nullable Node around, boolean isNeeded, boolean isOpen) {
    Node scope = join.kind() == Node.Kind.INNER ? around : join;
    join.conditions().forEach(each -> tests.add(new Test(each, scope)));
    if (join.test() != null) {
      Expressions.conjuncts(join.test()).forEach(each -> tests.add(new Test(each, scope)));
    }
    // An inner as-of join is bound as an outer one, under a filter by its mark.
    boolean isInner =
        join.kind() == Node.Kind.INNER || (join.kind() == Node.Kind.NEAREST && join.mark() != null);
    if (!isInner) {
      optional.add(join);
    }
    add(join.right(), scope, isNeeded && isInner, isOpen);
  }

  /** Takes joined rows apart, so that it does not matter where a condition was written. */
  private void add(Node node, @Nullable Node scope, boolean isNeeded, boolean isOpen) {
    Nodes.conditionsOf(node).forEach(each -> tests.add(new Test(each, scope)));
    switch (node) {
      case Node.Filter _, Node.Compute _ ->
          add(Nodes.inputs(node).getFirst(), scope, isNeeded, isOpen);
      case Node.Top top when top.keepsAll() -> add(top.input(), scope, isNeeded, isOpen);
      case Node.Top top when isFirstForEachRow(top) && !onlyMarks(scope) ->
          add(top.input(), top, isNeeded, isOpen);
      case Node.Join join when join.kind() != Node.Kind.FULL -> {
        add(join.left(), scope, isNeeded, isOpen);
        addRight(join, scope, isNeeded, isOpen);
      }
      default -> joined.add(new JoinedRows(node, read, isNeeded, isOpen));
    }
  }

  private static boolean onlyMarks(@Nullable Node scope) {
    return scope instanceof Node.Join join && join.kind() == Node.Kind.MARK;
  }

  /** PostgreSQL's way to write an as-of join. Under EXISTS it would only test the time. */
  private static boolean isFirstForEachRow(Node.Top top) {
    return top.reach() == 1
        && top.partitionKeys() == 0
        && Nodes.referenced(top).stream().anyMatch(each -> !Nodes.isMadeIn(top, each));
  }

  /**
   * Refuses what breaks the rule. Returns the conditions that must go with the range.
   *
   * @param range times that are known to hold the whole range
   * @param aggregates each is judged alone, so that none can excuse another
   * @param isDraft see {@link JoinedRows#spansRange}
   */
  Set<Expression> check(
      Expression time, TimeRange range, List<Reduction.TimeWeighted> aggregates, boolean isDraft) {
    List<Test> written = List.copyOf(tests);
    for (boolean hasMore = true; hasMore; ) {
      // One table may be matched with the time of another.
      hasMore = tests.removeIf(this::isMatch);
    }
    lookups = lookups(written);
    joined.stream()
        .filter(each -> !lookups.contains(each) && each.equality() != null)
        .forEach(each -> ofSample.addAll(each.times()));
    TimeTests byTime = testsOf(own);
    Set<Column> found = new HashSet<>(own);
    lookups.forEach(each -> found.addAll(foundBy(each)));
    TimeTests byLookup = testsOf(found);
    Set<Expression> spanning = new HashSet<>();
    for (Test test : tests) {
      Expression condition = test.condition;
      if (joined.stream()
          .anyMatch(each -> each.spansRange(condition, test.scope, time, range, isDraft))) {
        spanning.add(condition);
      } else if (byTime.decide(condition)) {
        throw refusalOf(condition).error();
      } else if (test.scope == null) {
        Refusal.SAMPLES_PICKED_BY_LOOKUP.throwIf(byLookup.decide(condition));
        mayRunOut |= sourcesOf(condition).stream().anyMatch(inOrder::contains);
      }
    }
    joined.forEach(each -> each.check(byTime));
    for (Reduction.TimeWeighted aggregate : aggregates) {
      Refusal.NULL_BY_TIME.throwIf(aggregate.inputs().stream().anyMatch(byLookup::mayBlank));
      Set<Column> weighed = sourcesOf(aggregate);
      // A value that needs a missing row's field is missing data. Any other would only be hidden.
      weighed.removeIf(byTime::decide);
      Refusal.SAMPLES_PICKED_BY_LOOKUP.throwIf(
          lookups.stream().anyMatch(each -> each.isNeeded() && !each.hasAny(weighed)));
    }
    return spanning;
  }

  /** The rows that are looked up by time, and those that are picked by what a lookup finds. */
  private List<JoinedRows> lookups(List<Test> conditions) {
    Map<JoinedRows, Set<Column>> pickedBy = new HashMap<>();
    for (JoinedRows each : joined) {
      Set<Column> inputs = new HashSet<>(each.inputs());
      conditions.stream()
          .filter(test -> test.scope != null && each.liesIn(test.scope))
          .forEach(test -> inputs.addAll(Expressions.columns(List.of(test.condition))));
      pickedBy.put(each, Nodes.withSources(inputs, rows));
    }
    List<JoinedRows> all = new ArrayList<>(joined);
    all.removeIf(each -> !each.isLookup(own));
    for (int next = 0; next < all.size(); next++) {
      List<Column> found = foundBy(all.get(next));
      for (JoinedRows each : joined) {
        if (!all.contains(each) && !Collections.disjoint(pickedBy.get(each), found)) {
          all.add(each);
        }
      }
    }
    return all;
  }

  /**
   * A lookup's fields, and all that shows whether it found a row, such as a constant beside them.
   */
  private List<Column> foundBy(JoinedRows lookup) {
    List<Column> found = lookup.found();
    for (Node.Join join : optional) {
      if (lookup.liesIn(join)) {
        read.stream()
            .filter(each -> each.equals(join.mark()) || Nodes.provides(join.right(), each))
            .forEach(found::add);
      }
    }
    return found;
  }

  /** Whether all its samples from some time on may be left out, though no bound says so. */
  boolean mayRunOut(Reduction.TimeWeighted aggregate) {
    Set<Column> weighed = sourcesOf(aggregate);
    return mayRunOut || lookups.stream().anyMatch(each -> each.hasAny(weighed));
  }

  /** The joined columns that equal the samples' time or a bucket of it, each with that value. */
  Map<Column, Expression> equalTimes() {
    Map<Column, Expression> equal = new HashMap<>();
    for (JoinedRows each : joined) {
      if (each.isNeeded() && each.equality() instanceof Comparison(Column column, _, var time)) {
        equal.put(column, time);
      }
    }
    return equal;
  }

  /** Whether a value reads the samples' time, or a time that goes with it. */
  boolean readsTime(Expression value) {
    TimeTests byTime = testsOf(own);
    return Expressions.reads(
        value, each -> own.contains(each) || (isMoment(each) && byTime.decide(each)));
  }

  /** The tests of some columns, and of the times that are matched with the samples'. */
  private TimeTests testsOf(Collection<Column> columns) {
    Set<Column> all = new HashSet<>(columns);
    joined.forEach(each -> all.addAll(each.times()));
    return new TimeTests(rows, all, ofSample);
  }

  private Set<Column> sourcesOf(Expression value) {
    return Nodes.withSources(Expressions.columns(List.of(value)), rows);
  }

  private Set<Column> sourcesOf(Reduction aggregate) {
    return Nodes.withSources(Expressions.columns(aggregate.inputs()), rows);
  }

  private boolean isMatch(Test test) {
    Comparison written = Comparison.of(test.condition);
    if (written == null) {
      return false;
    }
    TimeTests byAnyTime = testsOf(ofSample);
    // Any other time could bring in a range, as in p.time >= greatest(f.time - day, start).
    Predicate<Expression> isOtherTime =
        part ->
            isMoment(part)
                && (part instanceof Constant
                    || (part instanceof Column && !byAnyTime.decide(part)));
    for (Comparison pair : written.bothWays()) {
      Set<Column> left = sourcesOf(pair.left());
      List<JoinedRows> sides = joined.stream().filter(each -> each.hasAny(left)).toList();
      if (sides.size() == 1
          && !sides.getFirst().hasAny(sourcesOf(pair.right()))
          && left.stream().noneMatch(ofSample::contains)
          && byAnyTime.decide(pair.right())
          && Expressions.parts(pair.right()).stream().noneMatch(isOtherTime)
          && sides.getFirst().match(pair, left, test.scope)) {
        return true;
      }
    }
    return false;
  }

  private Refusal refusalOf(Expression test) {
    Set<Column> times = sourcesOf(test);
    if (joined.stream().anyMatch(each -> !Collections.disjoint(each.times(), times))) {
      return Refusal.TEST_OF_JOINED_TIME;
    }
    times.removeIf(each -> !isMoment(each));
    return joined.stream().anyMatch(each -> each.hasAny(times))
        ? Refusal.PERIODS
        : Refusal.TEST_OF_TIME;
  }
}
