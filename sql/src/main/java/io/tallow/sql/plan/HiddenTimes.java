package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.sql.plan.WeighedRange.Depth;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds a time-weighted aggregate to one rule: within its range, no test of a time decides whether
 * a row is a sample. Otherwise the value before the hidden samples would be held in their place.
 *
 * <p>The rule covers the aggregate's own time, what is computed from it, and the times that joins
 * match with it. A test counts as hiding samples unless {@link KnownRange} proves that it does not.
 * Rows that a joined table simply lacks are missing data, like stored nulls.
 */
final class HiddenTimes {
  /** A join that adds columns to the rows with the time, from rows that have no part in it. */
  record Lookup(Node.Join join, Depth depth) {
    boolean adds(Column column) {
      return Nodes.provides(join, column) && !Nodes.provides(join.left(), column);
    }
  }

  /** The ways in which a lookup can keep a row from being a sample. */
  enum Effect {
    NONE,
    /** Samples need a partner, so a limit of the partners may start the series later. */
    NEEDS_PARTNER,
    /** The partners' times are those of the samples, so a limit of them would be the range. */
    PICKS,
    /** The rows with a partner are the ones that go. */
    EXCLUDES
  }

  private static final int MOST_SPELLINGS = 100;

  private final Node rows;
  private final KnownRange range;
  private final KnownRange withGroupedEnds;
  private final TimeTests own;
  private final List<TimeMatch> matches = new ArrayList<>();
  private final Set<Column> partnerTimes = new HashSet<>();
  private final Set<Expression> repeated = new HashSet<>();

  /** The inner joins whose partners' time may state the range too. */
  private final List<TimeMatch> links = new ArrayList<>();

  private boolean mayRunOut;
  private boolean endsEarly;

  HiddenTimes(
      Node rows,
      TimeTests own,
      Map<Expression, WeighedRange.Reading> readings,
      List<WeighedRange.Bound> bounds) {
    this.rows = rows;
    this.own = own;
    range =
        new KnownRange(
            readings,
            bounds.stream()
                .filter(each -> each.depth() != Depth.GROUPED)
                .map(WeighedRange.Bound::edge)
                .toList());
    withGroupedEnds =
        new KnownRange(readings, bounds.stream().map(WeighedRange.Bound::edge).toList());
  }

  /** The conditions of joined rows that repeat the range, and would hide the samples next to it. */
  Set<Expression> repeated() {
    return repeated;
  }

  /** Whether a joined table may lack the partners of all later samples. */
  boolean mayRunOut() {
    return mayRunOut;
  }

  /** Whether a test hides the samples from some time on, though the range goes further. */
  boolean endsEarly() {
    return endsEarly;
  }

  /** Takes over what was found in a branch of a union. */
  void include(HiddenTimes branch) {
    matches.addAll(branch.matches);
    partnerTimes.addAll(branch.partnerTimes);
    repeated.addAll(branch.repeated);
    mayRunOut |= branch.mayRunOut;
    endsEarly |= branch.endsEarly;
  }

  /** Takes the lookups from the innermost on, since one may go by the time of another. */
  void checkLookup(Lookup lookup, Effect effect, List<Expression> above) {
    TimeMatch match = new TimeMatch(lookup.join, above, this::isTime);
    matches.add(match);
    partnerTimes.addAll(match.times());
    mayRunOut |= effect != Effect.NONE && effect != Effect.EXCLUDES && match.mayRunOut();
    if (effect != Effect.EXCLUDES && lookup.depth == Depth.OPEN) {
      for (Expression condition : lookup.join.conditions()) {
        Comparison pair = Comparison.across(condition, Nodes.of(lookup.join.left()));
        if (pair != null && pair.isEquality()) {
          checkGroups(lookup.join.right(), pair.right(), pair.left());
        }
      }
    }
    for (Expression limit : match.limits(testsOf(match.times()))) {
      if (!Expressions.reads(limit, partnerTimes::contains) && !own.dependsOnTime(limit)) {
        continue;
      }
      List<Expression> spellings = spellingsOf(limit, false, matches);
      if (effect != Effect.NONE) {
        check(spellings, lookup.depth, effect);
      }
      if (effect != Effect.EXCLUDES
          && lookup.depth.compareTo(Depth.LIMITED) < 0
          && match.picksOnlyByMatch(limit)
          && spellings.stream().anyMatch(range::isRepeatedBy)) {
        repeated.add(limit);
      }
    }
  }

  /**
   * Finds a repeated range below joined groups, whose key equals a value of the samples. Only a
   * bound between two groups may go, since any other would change a group's values.
   */
  void checkGroups(Node side, Expression key, Expression ofSamples) {
    if (side instanceof Node.Filter || side instanceof Node.Compute) {
      checkGroups(Nodes.inputs(side).getFirst(), key, ofSamples);
    }
    Expression bucket = side instanceof Node.Group group ? group.keys().get(key) : null;
    // Groups of single times, as under DISTINCT, would hold the whole history in memory.
    if (bucket == null || bucket instanceof Column) {
      return;
    }
    Node step = Nodes.inputs(side).getFirst();
    while (step instanceof Node.Filter || step instanceof Node.Compute) {
      for (Expression limit : Nodes.conditionsOf(step)) {
        if (Comparison.of(limit) instanceof Comparison(Column time, var operation, Constant edge)
            && (operation == Operation.LESS || operation == Operation.GREATER_OR_EQUAL)
            && TimeGrain.isStartOfBucket(bucket, time)
            && Expressions.replace(bucket, Map.of(time, edge)).equals(edge)
            && range.isRepeatedBy(Expressions.test(operation, ofSamples, edge))) {
          repeated.add(limit);
        }
      }
      step = Nodes.inputs(step).getFirst();
    }
  }

  /** Takes a side of an inner join, and the equality that ties its time to the samples'. */
  void addLink(Node side, Expression equality) {
    Node.Join join = Node.Join.of(Node.Kind.INNER, Node.ONE_ROW, side, List.of(equality));
    links.add(new TimeMatch(join, List.of(), this::isTime));
  }

  /** Takes the conditions on the way to the time's table that give no bound. */
  void checkConditions(Map<Expression, Depth> conditions) {
    TimeTests ofPartners = testsOf(partnerTimes);
    conditions.forEach((condition, depth) -> {
      if (own.dependsOnTime(condition) || ofPartners.dependsOnTime(condition)) {
        // Elsewhere a linked time gives a bound of the range, or is refused.
        List<TimeMatch> all = depth == Depth.GROUPED ? Expressions.concat(links, matches) : matches;
        check(spellingsOf(condition, true, all), depth, Effect.NEEDS_PARTNER);
      }
    });
  }

  /** Takes a bound of a joined column that equals a bucket of the samples' time. */
  void checkBucketBound(Expression bound, Map<Column, Expression> buckets, Depth depth) {
    Expression ofSamples = Expressions.replace(bound, buckets);
    if (!range.alwaysHolds(ofSamples)) {
      if (isStart(bound)) {
        // It stays in force, since it takes partners from samples within the range.
        return;
      }
      throw WeighedRange.unclearRange();
    }
    Map<Column, Expression> times =
        Nodes.mapValues(buckets, bucket -> WeighedRange.timesIn(bucket).iterator().next());
    if (depth.compareTo(Depth.LIMITED) < 0
        && (range.isRepeatedBy(ofSamples)
            || range.isRepeatedBy(Expressions.replace(bound, times)))) {
      repeated.add(bound);
    }
  }

  /** What a test of the samples' time gives at the range's last instant. */
  Expression atEnd(Expression test, Column time) {
    return Expressions.replace(test, Map.of(time, Constant.of(time.type(), range.times().last())));
  }

  /** An input of an aggregate, without tests that would blank the samples next to the range. */
  Expression checked(Expression value, boolean isTime) {
    if (!own.with(partnerTimes, KnownRange.ALL).blanks(value)) {
      return value;
    }
    Expression rest = isTime ? value : range.withoutRepeats(value);
    if (own.with(partnerTimes, range.wider()).blanks(rest)) {
      throw Errors.unsupported(
          "a time-weighted aggregate whose FILTER or CASE, or a function like nullif, may leave out samples by their time (write the range in WHERE, group by the time, or give a value with ELSE or coalesce)");
    }
    return rest;
  }

  private void check(List<Expression> spellings, Depth depth, Effect effect) {
    if (spellings.stream().anyMatch(range::alwaysHolds)) {
      return;
    }
    // A grouped subquery's rows are the samples as they come. Only their end must be known.
    if (depth != Depth.GROUPED
        && (effect != Effect.NEEDS_PARTNER
            || spellings.stream()
                .noneMatch(
                    each -> isStart(each) || TimeShapes.edgeIn(each, this::isTime) != null))) {
      throw WeighedRange.unclearRange();
    }
    endsEarly |= effect != Effect.EXCLUDES && spellings.stream().noneMatch(this::lastsToTheEnd);
    mayRunOut |= depth == Depth.GROUPED;
  }

  private boolean lastsToTheEnd(Expression test) {
    return isStart(test)
        || TimeShapes.repeats(test, this::isTime)
        || withGroupedEnds.atEnd().alwaysHolds(test);
  }

  /** Whether a test that holds at some time holds at all later ones. */
  private boolean isStart(Expression test) {
    return TimeShapes.isEdge(test, this::isTime, false);
  }

  /** A test in terms of the samples' own time, or as it was written if there is no such way. */
  private static List<Expression> spellingsOf(
      Expression test, boolean isOfFound, List<TimeMatch> matches) {
    List<Expression> spellings = List.of(test);
    for (TimeMatch match : matches.reversed()) {
      List<Expression> restated =
          spellings.stream()
              .flatMap(each -> match.restated(each, isOfFound).stream())
              .distinct()
              .limit(MOST_SPELLINGS)
              .toList();
      spellings = restated.isEmpty() ? spellings : restated;
    }
    return spellings;
  }

  private boolean isTime(Column column) {
    return own.readsTime(column) || partnerTimes.contains(column);
  }

  /** Beside a partner's time, any other field of a stored row is a value of that row. */
  private TimeTests testsOf(Set<Column> times) {
    return new TimeTests(
        rows,
        times,
        column ->
            !times.contains(column)
                && (isTime(column)
                    || Nodes.any(
                        rows,
                        step ->
                            step instanceof Node.Table table
                                && Nodes.provides(table, column)
                                && !table.isOfSeries(column))),
        KnownRange.ALL);
  }
}
