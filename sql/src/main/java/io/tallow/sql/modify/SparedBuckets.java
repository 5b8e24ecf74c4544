package io.tallow.sql.modify;

import io.tallow.model.Expiry;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.scan.RollupQuery;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.TimeRange;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client that its correction left a materialized view's expired buckets as they were. Their
 * rows are gone, so no statement can know what the correction would have made of them.
 */
record SparedBuckets(Updates statement) {
  @Nullable String notice() {
    TableSchema table = statement.table();
    if (table.allRollups().isEmpty()) {
      return null;
    }
    Expiry expiry = statement.context().session().backend().expiryOf(table);
    long goneBefore = expiry.goneBefore(table);
    if (goneBefore == Long.MIN_VALUE) {
      return null;
    }
    List<Expression> conditions = conditionsOfTable();
    Expression time = statement.bound().source().time();
    TimeRange asked =
        conditions.stream()
            .map(each -> TimeRange.statedBy(each, time))
            .filter(Objects::nonNull)
            .reduce(TimeRange.ALL, TimeRange::intersect);
    boolean erasesRange =
        asked.first() < goneBefore
            && statement.reachesExpiredBuckets()
            && conditions.stream()
                .allMatch(each ->
                    statement.bound().source().isOfSeries(each)
                        || TimeRange.statedBy(each, time) != null);
    List<String> views = new ArrayList<>();
    for (Rollup rollup : table.allRollups()) {
      RollupQuery query = RollupQuery.of(rollup.contents());
      long keptFrom = expiry.goneBefore(rollup.expiryOn(table));
      var expired =
          new TimeRange(
              Math.max(
                  rollup.contents().firstTime(),
                  keptFrom == Long.MIN_VALUE ? keptFrom : query.periodStart(keptFrom)),
              goneBefore - 1);
      TimeRange reached = asked.intersect(expired);
      if (reached.first() <= reached.last()
          && !(erasesRange && coversWholePeriods(asked, reached, query))) {
        views.add('"' + rollup.name() + '"');
      }
    }
    return views.isEmpty()
        ? null
        : "rows before %s have expired, so this statement could not correct what they add to materialized view %s; only a DELETE by tags and plain ranges of time changes such buckets, by removing those that it covers whole"
            .formatted(Timestamps.format(goneBefore, ZoneOffset.UTC), String.join(", ", views));
  }

  private static boolean coversWholePeriods(TimeRange asked, TimeRange reached, RollupQuery query) {
    return (asked.first() == Long.MIN_VALUE || asked.first() <= query.periodStart(reached.first()))
        && asked.last() >= query.periodEnd(reached.last());
  }

  /** Those that the planner has brought down to the changed table, also from joins. */
  private List<Expression> conditionsOfTable() {
    Node.Table source = statement.bound().source();
    Node rows =
        statement
            .filtered(new Projection(statement.bound().rows(), List.of(source.time())))
            .input();
    List<Expression> conditions = new ArrayList<>();
    var _ =
        Nodes.any(
            rows,
            step ->
                source.equals(Nodes.tableOf(step)) && conditions.addAll(Nodes.conditionsOf(step)));
    return conditions;
  }
}
