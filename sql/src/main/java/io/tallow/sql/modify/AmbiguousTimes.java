package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reductions;
import io.tallow.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * For a PostgreSQL client, {@code time = '10:00:00.123456'} finds every row within that
 * microsecond. If one series has several, the client may mean only one of them.
 *
 * <p>So a statement is refused if it makes several changes within one microsecond of a series, and
 * would not make them all if it matched times exactly. A change is a row's key with its new values,
 * so this also covers one row with two partners in a join.
 *
 * @param exact the same statement, bound to match times exactly
 */
record AmbiguousTimes(Updates statement, BoundUpdate exact) {
  private static final Constant ZERO = Constant.of(ValueType.BIGINT, 0);
  private static final Constant ONE = Constant.of(ValueType.BIGINT, 1);

  /** With more crowded microseconds than this, all rows are compared. */
  private static final int MOST_LISTED = 10_000;

  CompletableFuture<?> refuse() {
    BoundUpdate bound = statement.bound();
    List<Expression> times = timesOf(bound);
    if (times.isEmpty()) {
      return completedFuture(this);
    }
    // Most tables hold no nanoseconds, and nearly all others no two rows in a microsecond.
    boolean takesPartnersValues = statement.update().others() != null && !bound.values().isEmpty();
    List<Expression> finer =
        Expressions.map(
            times, time -> Expressions.test(Operation.NOT_EQUAL, time, Microseconds.cut(time)));
    Expression anyFiner = new Expression.Call(Operation.OR, finer, ValueType.BOOLEAN);
    return (takesPartnersValues
            ? completedFuture(true)
            : exist(Nodes.where(bound.rows(), List.of(anyFiner))))
        .thenCompose(may -> may ? crowdedTimes() : completedFuture(List.of()))
        .thenCompose(
            crowded -> crowded.isEmpty() ? completedFuture(false) : exist(ambiguous(crowded)))
        .thenAccept(isAmbiguous -> {
          if (isAmbiguous) {
            throw new TallowException(
                ErrorCode.CARDINALITY_VIOLATION,
                "a time in the condition names several rows of one series, which differ only in nanoseconds; compare with the time that time::text shows, give a range between constant times, or send the statement over HTTP to compare exactly");
          }
        });
  }

  private static List<Expression> timesOf(BoundUpdate binding) {
    return binding.shownKey().stream().filter(key -> key.type().isTimestamp()).toList();
  }

  private static Expression cutIfTime(Expression key) {
    return key.type().isTimestamp() ? Microseconds.cut(key) : key;
  }

  /**
   * The microseconds in which some series has several changes. Owners can find them in one pass.
   */
  private CompletableFuture<List<Constant>> crowdedTimes() {
    BoundUpdate bound = statement.bound();
    Expression time = timesOf(bound).getLast();
    List<Expression> series =
        bound.shownKey().stream()
            .filter(key -> !key.equals(time))
            .map(AmbiguousTimes::cutIfTime)
            .toList();
    Column before = statement.ids().next(time.type());
    List<Expression> arguments = List.of(time, ONE, Constant.nullOf(time.type()));
    var lag = new WindowCall(WindowFunction.Kind.LAG, arguments, false, null, Frame.ALL);
    Node pairs =
        new Node.Window(
            bound.rows(), series, Expressions.ascending(List.of(time)), Map.of(before, lag));
    Expression start = Microseconds.cut(time);
    Node crowded =
        Nodes.where(
            pairs, List.of(Expressions.test(Operation.EQUAL, start, Microseconds.cut(before))));
    return rowsOf(Node.Top.limit(crowded, MOST_LISTED + 1), start);
  }

  /** The microseconds of a series with several changes, not all of which are exact ones. */
  private Node ambiguous(List<Constant> crowded) {
    ColumnIds ids = statement.ids();
    List<Projection> branches = new ArrayList<>();
    for (BoundUpdate each : List.of(statement.bound(), exact)) {
      List<Expression> outputs = Expressions.concat(each.shownKey(), each.values());
      outputs.add(branches.isEmpty() ? ONE : ZERO);
      Expression isCrowded = Expressions.in(Microseconds.cut(timesOf(each).getLast()), crowded);
      List<Expression> wanted = crowded.size() > MOST_LISTED ? List.of() : List.of(isCrowded);
      branches.add(new Projection(Nodes.where(each.rows(), wanted), outputs));
    }
    List<Column> columns = ids.like(branches.getFirst().outputs());
    Node all = new Node.Union(columns, branches);
    Column isOfFirst = ids.next(ValueType.BIGINT);
    Column isOnlyOfFirst = ids.next(ValueType.BIGINT);
    Node changes =
        new Node.Group(
            all,
            Node.Group.distinct(all, columns.subList(0, columns.size() - 1)).keys(),
            Map.of(
                isOfFirst, Reductions.of(Aggregate.Function.MAX, columns.getLast()),
                isOnlyOfFirst, Reductions.of(Aggregate.Function.MIN, columns.getLast())));

    Map<Column, Expression> keys = new LinkedHashMap<>();
    for (Column key : columns.subList(0, exact.shownKey().size())) {
      keys.put(ids.next(key.type()), cutIfTime(key));
    }
    Column count = ids.next(ValueType.BIGINT);
    Column differs = ids.next(ValueType.BIGINT);
    return Nodes.where(
        new Node.Group(
            Nodes.where(changes, List.of(Expressions.test(Operation.EQUAL, isOfFirst, ONE))),
            keys,
            Map.of(
                count, Reductions.of(Aggregate.Function.COUNT),
                differs, Reductions.of(Aggregate.Function.MAX, isOnlyOfFirst))),
        List.of(
            Expressions.test(Operation.GREATER, count, ONE),
            Expressions.test(Operation.EQUAL, differs, ONE)));
  }

  private CompletableFuture<Boolean> exist(Node rows) {
    Column count = statement.ids().next(ValueType.BIGINT);
    Node counted =
        new Node.Group(rows, Map.of(), Map.of(count, Reductions.of(Aggregate.Function.COUNT)));
    return rowsOf(counted, count).thenApply(found -> found.getFirst().asLong() > 0);
  }

  private CompletableFuture<List<Constant>> rowsOf(Node rows, Expression value) {
    return Edits.rowsOf(
            statement.context().session(),
            statement.planOf(new Projection(rows, List.of(value))),
            statement.tables().named())
        .thenApply(found -> found.stream().map(List::getFirst).toList());
  }
}
