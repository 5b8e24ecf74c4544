package io.tallow.sql.weighted;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.TimeRange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A table or a subquery that is joined to the samples, and how it is matched with their time. */
final class JoinedRows {
  /** A comparison with these rows on its left, and a time of the samples on its right. */
  private record Match(Comparison pair, Set<Column> columns, @Nullable Node scope) {}

  private final Node rows;
  private final Set<Column> columns;
  private final boolean isNeeded;
  private final boolean isOpen;
  private final List<Match> matches = new ArrayList<>();

  /**
   * Takes rows that are not matched yet.
   *
   * @param read the columns that the query reads
   * @param isNeeded whether a sample without a partner is left out
   * @param isOpen whether only joins and filters lie between the join and the aggregate
   */
  JoinedRows(Node rows, Set<Column> read, boolean isNeeded, boolean isOpen) {
    this.rows = rows;
    this.columns = read.stream().filter(Nodes.of(rows)).collect(Collectors.toSet());
    this.isNeeded = isNeeded;
    this.isOpen = isOpen;
  }

  boolean hasAny(Set<Column> some) {
    return some.stream().anyMatch(columns::contains);
  }

  /**
   * Takes a comparison as a match, unless it makes a period: only an as-of join may have
   * inequalities, and then of one column.
   */
  boolean match(Comparison pair, Set<Column> read, @Nullable Node scope) {
    Set<Column> compared = read.stream().filter(columns::contains).collect(Collectors.toSet());
    boolean isAsOf =
        scope instanceof Node.Top
            || (scope instanceof Node.Join join && join.kind() == Node.Kind.NEAREST);
    boolean hasOneColumn =
        matches.stream().allMatch(each -> each.pair.isEquality() || each.columns.equals(compared));
    return (pair.isEquality() || (isAsOf && hasOneColumn))
        && matches.add(new Match(pair, compared, scope));
  }

  /** The columns that say when a partner is from. There are none unless the join is by time. */
  Set<Column> times() {
    Set<Column> times = new HashSet<>();
    for (Match match : matches) {
      times.addAll(match.columns);
      columns.stream().filter(TimeTests::isMoment).forEach(times::add);
    }
    return times;
  }

  /** The column that equals a time of the samples or a bucket of it, if that is the only match. */
  @Nullable Comparison equality() {
    Comparison pair = matches.size() == 1 ? matches.getFirst().pair : null;
    return pair != null && pair.isEquality() && columns.contains(pair.left()) ? pair : null;
  }

  /**
   * Whether whole stretches of samples may lack a partner, as where some hours have no price. That
   * cannot be if each sample has a row of its own, or takes the latest row before it. An as-of join
   * by the hour of the day does neither.
   */
  boolean isLookup(Set<Column> own) {
    Comparison same = equality();
    boolean hasRowOfSample =
        same != null
            && own.contains(same.right())
            && rows instanceof Node.Table table
            && table.time().equals(same.left());
    Comparison only = matches.size() == 1 ? matches.getFirst().pair : null;
    boolean takesEarlierRow = only != null && only.isBelow() && TimeTests.isMoment(only.right());
    return isByTime() && !hasRowOfSample && !takesEarlierRow;
  }

  private boolean isByTime() {
    return !matches.isEmpty();
  }

  boolean isNeeded() {
    return isNeeded;
  }

  /** Whether these rows are among those that a join attaches, or that a subquery picks from. */
  boolean liesIn(Node scope) {
    return Nodes.any(scope instanceof Node.Join join ? join.right() : scope, rows::equals);
  }

  /** The columns that a subquery reads to make these rows. */
  Set<Column> inputs() {
    return Nodes.referenced(rows);
  }

  /** What changes with the time if this is a lookup. A sample that needs a row has its tags. */
  List<Column> found() {
    List<Column> found = new ArrayList<>(columns);
    found.removeIf(each -> isNeeded && rows instanceof Node.Table table && table.isOfSeries(each));
    return found;
  }

  /** Rows that read the time themselves, or that many rows make, could hide any test. */
  void check(TimeTests byTime) {
    boolean isPlain =
        rows instanceof Node.Table
            || rows instanceof Node.Values
            || (rows instanceof Node.Expand list && list.input() instanceof Node.Values);
    Refusal.SUBQUERY_JOINED_BY_TIME.throwIf(
        (isByTime() && !isPlain) || Nodes.referenced(rows).stream().anyMatch(byTime::decide));
    Refusal.TEST_OF_JOINED_TIME.throwIf(
        matches.stream().anyMatch(each -> byTime.mayBlank(each.pair.toExpression())));
    Refusal.JOIN_BY_TIME_IN_SUBQUERY.throwIf(isByTime() && !isOpen);
  }

  /**
   * Whether a condition bounds the matched column, and the partners of the whole range pass it.
   * Then it can only take partners from the samples next to the range, and goes as the range does.
   *
   * @param isDraft whether to ask only if they could, with another {@code now()} or time zone
   */
  boolean spansRange(
      Expression test, @Nullable Node scope, Expression time, TimeRange range, boolean isDraft) {
    if (matches.size() != 1
        || !(time instanceof Column own)
        || !(Comparison.of(test) instanceof Comparison(Column column, _, Constant _))
        || !TimeTests.isMoment(column)) {
      return false;
    }
    Match match = matches.getFirst();
    TimeRange passes = TimeRange.statedBy(test, column);
    if (passes == null
        || !isOpen
        || !match.pair.isEquality()
        || !Objects.equals(scope, match.scope)
        || !TimeTests.isMoment(match.pair.left())
        || !TimeGrain.isStartOfBucket(match.pair.left(), column)
        || !TimeGrain.isStartOfBucket(match.pair.right(), own)) {
      return false;
    }
    if (isDraft) {
      return (passes.first() == Long.MIN_VALUE || range.first() != Long.MIN_VALUE)
          && (passes.last() == Long.MAX_VALUE || range.last() != Long.MAX_VALUE);
    }
    // Both sides rise with their times, so the nearest rows that fail must match outside the range.
    Expression early = Expressions.test(Operation.LESS, match.pair.left(), match.pair.right());
    Expression late = Expressions.test(Operation.GREATER, match.pair.left(), match.pair.right());
    return (passes.first() == Long.MIN_VALUE
            || holds(early, column, passes.first() - 1, own, range.first()))
        && (passes.last() == Long.MAX_VALUE
            || holds(late, column, passes.last() + 1, own, range.last()));
  }

  private static boolean holds(Expression test, Column one, long first, Column other, long second) {
    var values =
        Map.of(one, Constant.of(one.type(), first), other, Constant.of(other.type(), second));
    return second != Long.MIN_VALUE
        && second != Long.MAX_VALUE
        && Expressions.replace(test, values).equals(Constant.TRUE);
  }
}
