package io.tallow.sql.weighted;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Call;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.Values;
import io.tallow.sql.plan.Expressions;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The {@link TimeGrain} of keys that may show their time through any {@link Shift}. */
record KeyGrain(Expression time) {
  Expression.@Nullable Bucket of(Collection<Expression> keys) {
    return of(keys, TimeGrain.MODERN_ZONES);
  }

  Expression.@Nullable Bucket of(Collection<Expression> keys, long from) {
    return TimeGrain.of(Expressions.map(keys, this::standIn), time, from);
  }

  /** A key in the terms that TimeGrain knows, which may change wherever this one does. */
  private Expression standIn(Expression key) {
    if (key instanceof Call call && !call.arguments().isEmpty()) {
      Expression shown = call.argument(0);
      Expression local = TimeGrain.shortLocalBucket(key, shown);
      if (local != null && Shift.coreOf(shown).equals(time)) {
        return standIn(local);
      }
    }
    Expression whole = key.mapChildren(this::standIn);
    if (!(whole instanceof Call step) || !Shift.isStep(step) || !Shift.coreOf(step).equals(time)) {
      return whole;
    }
    Expression local =
        Call.of(Operation.TO_LOCAL, step.type(), step.argument(0), step.arguments().getLast());
    return switch (step.operation()) {
      case FROM_LOCAL -> local;
      // It moves a reading by whole days, and then the instant by the rest.
      case SHIFT ->
          Expressions.later(
              Expressions.later(local, Timestamps.DAY),
              ((Interval) requireNonNull(Values.of((Constant) step.argument(1)))).time().toNanos());
      default -> whole;
    };
  }
}
