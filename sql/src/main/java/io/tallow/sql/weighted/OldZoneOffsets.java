package io.tallow.sql.weighted;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Weighing;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Reductions;
import io.tallow.sql.syntax.Errors;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a weighing narrower buckets if it has samples from when its zone had an odd offset. Buckets
 * that fit all of a zone's history would be seconds wide, so the oldest sample is looked up first.
 */
record OldZoneOffsets(Planner planner, Node.Weigh step) {
  private static final double MOST_BUCKETS = 1e8;

  Plan plan(Weighing modern, Function<Weighing, Plan> weighed) {
    Plan usual = weighed.apply(modern);
    if (Objects.equals(bucketFrom(modern.first()), modern.bucket())) {
      return usual;
    }
    return new Plan.Staged(
        oldestSample(),
        usual.types(),
        rows -> {
          Constant oldest = Constant.at(step.time().type(), rows.column(0), 0);
          return oldest.hasValue()
              ? weighed.apply(from(Math.max(oldest.asLong(), modern.first()), modern))
              : usual;
        },
        () -> usual);
  }

  private Plan oldestSample() {
    Expression time = step.time();
    Node table = Nodes.tableWithTime(step.input(), time);
    Node rows = table == null || Nodes.tableOf(step.input()) != null ? step.input() : table;
    Expression isOld =
        Expressions.test(Operation.LESS, time, Constant.of(time.type(), TimeGrain.MODERN_ZONES));
    Column oldest = planner.ids().next(time.type());
    Node least =
        new Node.Group(
            Nodes.where(rows, List.of(isOld)),
            Map.of(),
            Map.of(oldest, Reductions.of(Aggregate.Function.MIN, time)));
    return planner.exactly(least, List.of(oldest)).plan();
  }

  private Weighing from(long start, Weighing modern) {
    Expression.Bucket bucket = requireNonNull(bucketFrom(start));
    double length = (double) Math.min(modern.last(), modern.now()) - (double) start;
    if (!bucket.equals(modern.bucket()) && length > MOST_BUCKETS * (double) bucket.width()) {
      throw Errors.pastLimit(
          "a time-weighted aggregate would need over 100 million steps to follow its zone's old offsets: give it a shorter range, or a fixed offset");
    }
    return new Weighing(
        modern.from(),
        modern.to(),
        modern.first(),
        modern.last(),
        modern.now(),
        bucket,
        null,
        modern.formerEnd());
  }

  private Expression.@Nullable Bucket bucketFrom(long start) {
    return new KeyGrain(step.bucket()).of(step.keys().values(), start);
  }
}
