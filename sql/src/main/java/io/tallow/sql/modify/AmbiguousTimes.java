package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Copies;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A PostgreSQL client reads times cut to microseconds, so {@code time = '10:00:00.123456'} finds
 * every row within that microsecond. If one series has several, the client may mean only one of
 * them, and a statement that would change them all is refused.
 *
 * <p>Such a client may also have stored a cut time in another table, where it no longer equals its
 * row's. Nothing tells that time from an exact one, so a statement that compares the two, and would
 * change that row, is refused too.
 */
record AmbiguousTimes(Updates statement) {

  CompletableFuture<?> refuse() {
    BoundUpdate bound = statement.bound();
    boolean isWidened = statement.ids().hasWidenedEquality();
    List<Projection> others =
        statement.context().session().readsMicroseconds() ? bound.comparedTimes() : List.of();
    if ((!isWidened && others.isEmpty()) || !bound.table().hasTime()) {
      return completedFuture(this);
    }
    Expression time = bound.valueOf(bound.table().timeColumn());
    Expression microsecond = new Expression.Bucket(time, Timestamps.MICROSECOND, 0);
    // Most tables hold no nanoseconds, and are spared a group for each row.
    return anyDiffer(bound.rows(), time, microsecond)
        .thenCompose(hasNanoseconds -> {
          CompletableFuture<Void> checked = completedFuture(null);
          if (!hasNanoseconds) {
            return checked;
          }
          for (Projection other : others) {
            checked = checked.thenCompose(_ -> refuseCopies(time, microsecond, other));
          }
          return isWidened ? checked.thenCompose(_ -> refuseShared(time, microsecond)) : checked;
        });
  }

  private CompletableFuture<Void> refuseCopies(
      Expression time, Expression microsecond, Projection other) {
    Node withCutTime = joined(Node.Kind.SEMI, statement.bound().rows(), microsecond, other);
    return anyDiffer(joined(Node.Kind.ANTI, withCutTime, time, other), time, microsecond)
        .thenAccept(isAmbiguous -> {
          if (isAmbiguous) {
            throw new TallowException(
                ErrorCode.NOT_SUPPORTED,
                "a row differs only in nanoseconds from another table's time in the condition, as if a driver had copied that time; compare date_trunc('microseconds', time) instead, or send the statement over HTTP to compare exactly");
          }
        });
  }

  private Node joined(Node.Kind kind, Node rows, Expression key, Projection other) {
    Projection copy = Copies.of(other, statement.ids());
    return Node.Join.of(
        kind,
        rows,
        copy.input(),
        List.of(Expressions.test(Operation.EQUAL, key, copy.outputs().getFirst())));
  }

  private CompletableFuture<Void> refuseShared(Expression time, Expression microsecond) {
    return anyShare(time, microsecond)
        .thenAccept(isAmbiguous -> {
          if (isAmbiguous) {
            throw new TallowException(
                ErrorCode.CARDINALITY_VIOLATION,
                "a time in the condition names several rows of one series, which differ only in nanoseconds; read their times as time::text, or give a range of time");
          }
        });
  }

  private CompletableFuture<Boolean> anyShare(Expression time, Expression microsecond) {
    ColumnIds ids = statement.ids();
    BoundUpdate bound = statement.bound();
    Map<Expression.Column, Expression> keys = new LinkedHashMap<>();
    for (Column column : bound.table().key()) {
      Expression key = column.role() == ColumnRole.TIME ? microsecond : bound.valueOf(column);
      keys.put(ids.next(key.type()), key);
    }
    Expression.Column first = ids.next(time.type());
    Expression.Column last = ids.next(time.type());
    Map<Expression.Column, Reduction> ends = new LinkedHashMap<>();
    ends.put(first, new Reduction.Plain(Aggregate.Function.MIN, List.of(time), false));
    ends.put(last, new Reduction.Plain(Aggregate.Function.MAX, List.of(time), false));
    return anyDiffer(new Node.Group(bound.rows(), keys, ends), first, last);
  }

  private CompletableFuture<Boolean> anyDiffer(Node rows, Expression one, Expression other) {
    Expression.Column count = statement.ids().next(ValueType.BIGINT);
    Node differing =
        new Node.Filter(rows, List.of(Expressions.test(Operation.NOT_EQUAL, one, other)));
    Node counted =
        new Node.Group(
            differing,
            Map.of(),
            Map.of(count, new Reduction.Plain(Aggregate.Function.COUNT, List.of(), false)));
    return Edits.rowsOf(
            statement.context().session(),
            statement.planOf(new Projection(counted, List.of(count))),
            statement.tables().named())
        .thenApply(found -> found.getFirst().getFirst().asLong() > 0);
  }
}
