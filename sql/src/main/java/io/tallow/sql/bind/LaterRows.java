package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.api.Session;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.WindowCall;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a query whose {@code now()} lies in the past see the rows that are dated since then (S31). A
 * window that ends at {@code now()} would otherwise hide all that could change its result.
 */
final class LaterRows {
  private final Clause clause;
  private final Session.Clock clock;

  private LaterRows(Clause clause, Session.Clock clock) {
    this.clause = clause;
    this.clock = clock;
  }

  /** Moves the ends of the windows in a WHERE, an ON or a FILTER along with the clock. */
  static List<Expression> admit(List<Expression> conditions, Clause clause) {
    Session.Clock clock = pastClock(clause.scope().context());
    return clock == null ? conditions : new LaterRows(clause, clock).admit(conditions, false);
  }

  /** Where a window that has moved had ended, if that was before {@code now()}. */
  static @Nullable Long formerEnd(Context context) {
    Session.Clock clock = pastClock(context);
    return clock == null ? null : clock.ends().formerEnd();
  }

  /** Notes whether a total may decide which rows a query has. One that is only shown cannot. */
  static void noteTotals(Context context, Node query) {
    Session.Clock clock = pastClock(context);
    if (clock == null) {
      return;
    }
    Set<Column> read = Nodes.referenced(query);
    if (Nodes.any(
        query, step -> read.stream().anyMatch(each -> isTotal(reductionOf(step, each))))) {
      clock.ends().noteTotal();
    }
  }

  private static @Nullable Reduction reductionOf(Node step, Column column) {
    if (step instanceof Node.Window window) {
      WindowCall call = window.calls().get(column);
      return call == null ? null : call.reduction();
    }
    return step instanceof Node.Grouped groups ? groups.reductions().get(column) : null;
  }

  private static boolean isTotal(@Nullable Reduction reduction) {
    return reduction instanceof Reduction.TimeWeighted weighted
        ? weighted.gives() != Reduction.TimeWeighted.Gives.MEAN
        : reduction instanceof Reduction.Plain plain && plain.function() == Aggregate.Function.SUM;
  }

  private static Session.@Nullable Clock pastClock(Context context) {
    // A query that looks back has no template, and a look at the session would spoil one.
    return context.conditions() != null || !context.session().looksBack()
        ? null
        : context.session().clock();
  }

  private List<Expression> admit(List<Expression> conditions, boolean isNegated) {
    return conditions.stream()
        .map(each -> each instanceof Expression.Call test ? admit(test, isNegated) : each)
        .toList();
  }

  private Expression admit(Expression.Call test, boolean isNegated) {
    Operation operation = test.operation();
    return switch (operation) {
      case AND, OR, NOT ->
          new Expression.Call(
              operation,
              admit(test.arguments(), isNegated ^ (operation == Operation.NOT)),
              test.type());
      default -> admitBound(test, isNegated);
    };
  }

  private Expression admitBound(Expression written, boolean isNegated) {
    Expression test = withSubqueryValues(written);
    Expression wanted = isNegated ? Calls.test(Operation.NOT, test) : test;
    PassingTimes window = PassingTimes.of(wanted, clock.now(), clause.scope().context().zone());
    if (window == null) {
      return written;
    }
    Long first = window.first();
    Long last = window.last();
    if (first != null) {
      clock.ends().noteStart(first);
    }
    // From here on the test goes without its subqueries, whose scans would count as later rows.
    if (last == null) {
      return test;
    }
    boolean moves = clock.ends().moves(last);
    if (!moves && !clock.ends().isSurvey()) {
      return test;
    }
    // A survey needs the bound too, or a scan that cannot follow the test would read beyond it.
    long end = moves ? last + clock.laterNanos() : last;
    if (first == null && isPlainEnd(test)) {
      // Time-weighted aggregates and gap filling take their range only from such a test.
      return bound(window, isNegated ? Operation.GREATER : Operation.LESS_OR_EQUAL, end);
    }
    // The test itself decides up to its end, since the trial can miss a narrow stretch or gap.
    Expression ended =
        Calls.test(
            Operation.AND,
            bound(window, Operation.LESS_OR_EQUAL, end),
            Calls.test(Operation.OR, bound(window, Operation.GREATER, last), wanted));
    return isNegated ? Calls.test(Operation.NOT, ended) : ended;
  }

  private static boolean isPlainEnd(Expression test) {
    Comparison comparison = Comparison.of(test);
    return comparison != null
        && !comparison.isEquality()
        && (comparison.left().type().isTimestamp() || comparison.left().type() == ValueType.DATE);
  }

  private static Expression bound(PassingTimes window, Operation operation, long time) {
    return Calls.test(operation, window.time(), Constant.of(ValueType.TIMESTAMP, time));
  }

  /** A bound that stored times decide stays, since it follows the rows and not the clock. */
  private Expression withSubqueryValues(Expression test) {
    Node subqueries = clause.subqueries().attach(Node.ONE_ROW, List.of(test));
    Node whole = Nodes.within(clause.scope().sharedQueries(), subqueries);
    boolean testsTime =
        Expressions.reads(
            test, column -> column.type().isTimestamp() && !Nodes.provides(subqueries, column));
    if (!(subqueries instanceof Node.Join)
        || !testsTime
        || Nodes.referenced(whole).stream().anyMatch(column -> isStoredTime(column, whole))) {
      return test;
    }
    // Binding breaks off while the subqueries run, and comes back here with their values.
    clock.ends().setComputingBound(true);
    Expression known =
        new EarlySubqueries(clause.scope()).putInto(List.of(test), subqueries).getFirst();
    clock.ends().setComputingBound(false);
    return known;
  }

  private static boolean isStoredTime(Column column, Node rows) {
    return column.type().isTimestamp()
        && Nodes.any(rows, step -> step instanceof Node.Table && Nodes.provides(step, column));
  }
}
