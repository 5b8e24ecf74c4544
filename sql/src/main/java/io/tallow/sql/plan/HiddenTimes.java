package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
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
  private final RepeatedRange repeated;

  /** The inner joins whose partners' time may state the range too. */
  private final List<TimeMatch> links = new ArrayList<>();

  private boolean mayRunOut;
  private boolean endsEarly;

  HiddenTimes(
      Node rows,
      TimeTests own,
      Map<Expression, WeighedRange.Reading> readings,
      List<WeighedRange.Bound> bounds,
      RepeatedRange repeated) {
    this.repeated = repeated;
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
    mayRunOut |= branch.mayRunOut;
    endsEarly |= branch.endsEarly;
  }

  /** Takes the lookups from the innermost on, since one may go by the time of another. */
  void checkLookup(Lookup lookup, Effect effect, List<Expression> above) {
    TimeMatch match = new TimeMatch(lookup.join, above, this::isTime);
    matches.add(match);
    partnerTimes.addAll(match.times());
    mayRunOut |= effect != Effect.NONE && effect != Effect.EXCLUDES && match.mayRunOut();
    if (effect != Effect.EXCLUDES && lookup.depth.compareTo(Depth.LIMITED) < 0) {
      repeated.addFrom(match, this::isRepeat);
      for (Expression condition : lookup.join.conditions()) {
        noteIfRepeat(condition, lookup.depth);
        if (own.readsTime(condition)
            && range.isRepeatedBy(condition)
            && !Nodes.any(
                lookup.join.left(), step -> Nodes.conditionsOf(step).contains(condition))) {
          repeated.add(condition);
        }
      }
    }
    for (Expression limit : match.limits(testsOf(match.times()))) {
      if (effect != Effect.NONE
          && !repeated.contains(limit)
          && (Expressions.reads(limit, partnerTimes::contains) || own.dependsOnTime(limit))) {
        check(spellingsOf(limit, false, matches), lookup.depth, effect);
      }
    }
  }

  /** Takes a side of an inner join, and the equality that ties its time to the samples'. */
  void addLink(Node side, Expression equality) {
    Node.Join join = Node.Join.of(Node.Kind.INNER, Node.ONE_ROW, side, List.of(equality));
    links.add(new TimeMatch(join, List.of(), this::isTime));
    repeated.addFrom(links.getLast(), this::isRepeat);
  }

  private void noteIfRepeat(Expression condition, Depth depth) {
    if (depth.compareTo(Depth.LIMITED) < 0
        && Expressions.concat(links, matches).stream()
            .anyMatch(match -> match.followsSamples(condition))
        && isRepeat(condition)) {
      repeated.add(condition);
    }
  }

  private boolean isRepeat(Expression condition) {
    List<TimeMatch> all = Expressions.concat(links, matches);
    Expression unrounded = condition;
    for (TimeMatch match : all.reversed()) {
      unrounded = match.unrounded(unrounded);
    }
    return range.isRepeatedBy(unrounded)
        || spellingsOf(condition, false, all).stream().anyMatch(range::isRepeatedBy);
  }

  /** Takes the conditions on the way to the time's table that give no bound. */
  void checkConditions(Map<Expression, Depth> conditions) {
    TimeTests ofPartners = testsOf(partnerTimes);
    conditions.forEach((condition, depth) -> {
      noteIfRepeat(condition, depth);
      if (!repeated.contains(condition)
          && (own.dependsOnTime(condition) || ofPartners.dependsOnTime(condition))) {
        // Elsewhere a linked time gives a bound of the range, or is refused.
        List<TimeMatch> all = depth == Depth.GROUPED ? Expressions.concat(links, matches) : matches;
        check(spellingsOf(condition, true, all), depth, Effect.NEEDS_PARTNER);
      }
    });
  }

  /** Takes a bound of a joined column that equals a bucket of the samples' time. */
  void checkBucketBound(Expression bound, Map<Column, Expression> buckets, Depth depth) {
    noteIfRepeat(bound, depth);
    if (!repeated.contains(bound)
        && !isStart(bound)
        && !range.alwaysHolds(Expressions.replace(bound, buckets))) {
      throw WeighedRange.unclearRange();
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
