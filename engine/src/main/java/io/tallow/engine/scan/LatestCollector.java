package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.ArrayList;
import java.util.List;

/** Answers plans that need only each series' last values, a whole slice at a time. */
final class LatestCollector extends Collector {
  private final LatestIndex.Reader index;
  private final Aggregator aggregator;
  private long largestSliceBytes;

  LatestCollector(
      ScanColumns columns, Reservation account, ScanPlan.Groups plan, LatestIndex.Reader index) {
    super(columns, account);
    this.index = index;
    List<Aggregate> aggregates = new ArrayList<>();
    for (Aggregate aggregate : plan.aggregates()) {
      int field = columns.bareField(aggregate.input());
      Expression time = new Expression.Column(LatestRows.timeIdOf(field), ValueType.TIMESTAMP);
      aggregates.add(
          field < 0 ? aggregate : new Aggregate(aggregate.function(), aggregate.input(), time));
    }
    aggregator =
        new Aggregator(
            new ScanPlan.Groups(plan.keys(), aggregates, plan.maxGroups()), columns.timeId());
  }

  @Override
  boolean addAll(Slice slice, SeriesMerger series) {
    // A slice's work counts a unit for each series and field, and each of those gets a place.
    largestSliceBytes = Math.max(largestSliceBytes, slice.work() * Long.BYTES);
    account();
    for (LatestRows rows : index.of(slice, series)) {
      if (rows.size() > 0) {
        add(rows, slice.selection().minTime());
      }
    }
    return true;
  }

  private void add(LatestRows latest, long minTime) {
    Rows rows = latest.since(minTime, columns);
    Expression filter = columns.plan.seriesFilter();
    Rows wanted = filter == null ? rows : rows.subset(Evaluator.select(filter, rows));
    List<Expression> keys = aggregator.plainKeys();
    if (latest.areToldApartBy(keys)) {
      aggregator.addDistinct(wanted);
    } else {
      int keysBefore = aggregator.keyCount();
      aggregator.expect(wanted.size());
      aggregator.add(wanted);
      if (aggregator.keyCount() - keysBefore == latest.size()
          && keys.stream().allMatch(this::isTag)) {
        latest.noteToldApartBy(keys);
      }
    }
    account();
  }

  private boolean isTag(Expression key) {
    return key instanceof Expression.Column && columns.readsOnlyTags(key);
  }

  @Override
  long heapBytes() {
    return aggregator.heapBytes() + largestSliceBytes;
  }

  @Override
  ScanResult finish(List<Slice> unvisited, ScanStatistics statistics) {
    return aggregator.toPartial(statistics);
  }
}
