package io.tallow.engine.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.TextSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers plans that need only each series' last values, a whole slice at a time. */
final class LatestCollector extends Collector {
  private final LatestIndex.Reader index;
  private final @Nullable SeriesAhead ahead;
  private final Aggregator aggregator;

  /** For each aggregate, the column of its times, and the newest of those so far. */
  private final int[] timeIds;

  private final long[] newestFound;
  private boolean hasUsedTurn;

  LatestCollector(
      ScanColumns columns,
      Reservation memory,
      ScanPlan.Groups plan,
      LatestIndex.Reader index,
      @Nullable SeriesAhead ahead) {
    super(columns, memory);
    this.index = index;
    this.ahead = ahead;
    timeIds = new int[plan.aggregates().size()];
    newestFound = new long[timeIds.length];
    Arrays.fill(newestFound, Long.MIN_VALUE);
    List<Aggregate> aggregates = new ArrayList<>();
    for (Aggregate aggregate : plan.aggregates()) {
      int field = columns.bareField(aggregate.input());

      timeIds[aggregates.size()] = field < 0 ? columns.timeId() : LatestRows.timeIdOf(field);
      aggregates.add(
          field < 0
              ? ofRow(aggregate)
              : new Aggregate(aggregate.function(), aggregate.input(), timeOf(field)));
    }
    aggregator =
        new Aggregator(
            new ScanPlan.Groups(plan.keys(), aggregates, plan.maxGroups()), columns.timeId());
  }

  /** A field is null in the last row if it has no value, or if its last value is older. */
  private Aggregate ofRow(Aggregate aggregate) {
    int field = columns.testedField(aggregate.input());
    if (field < 0) {
      return aggregate;
    }
    Expression older =
        Expression.Call.of(
            Operation.LESS, ValueType.BOOLEAN, timeOf(field), requireNonNull(aggregate.order()));
    Expression isNull =
        Expression.Call.of(
            Operation.OR, ValueType.BOOLEAN, requireNonNull(aggregate.input()), older);
    return new Aggregate(aggregate.function(), isNull, aggregate.order());
  }

  private static Expression timeOf(int field) {
    return new Expression.Column(LatestRows.timeIdOf(field), ValueType.TIMESTAMP);
  }

  @Override
  boolean wants(Selection selection) {
    return !columns.hasOneGroup()
        || newestFound.length == 0
        || Arrays.stream(newestFound).anyMatch(time -> time <= selection.maxTime());
  }

  @Override
  SliceWalk.Progress addAll(Slice slice, SeriesMerger series, Turn turn) {
    // A slice cannot pause, so the next one waits for a new turn, which frees its memory.
    if (hasUsedTurn) {
      hasUsedTurn = false;
      return SliceWalk.Progress.PAUSED;
    }
    index.read(slice, series, rows -> add(rows, slice.selection().minTime()));
    hasUsedTurn = turn.isOverAfter(slice.work()) || Scratch.used() > memory.largest() / 8;
    return SliceWalk.Progress.DONE;
  }

  private void add(LatestRows latest, long minTime) {
    if (latest.size() == 0) {
      return;
    }
    Rows rows =
        latest.between(minTime, ahead == null ? Long.MAX_VALUE : ahead.setAside(latest), columns);
    Expression filter = columns.plan.seriesFilter();
    Rows wanted = filter == null ? rows : rows.subset(Evaluator.select(filter, rows));
    if (columns.hasOneGroup()) {
      noteNewest(wanted);
    }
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

  private void noteNewest(Rows rows) {
    for (int i = 0; i < timeIds.length; i++) {
      long[] times = ((Vector.Longs) rows.column(timeIds[i])).values();
      for (int row = 0; row < rows.size(); row++) {
        newestFound[i] = Math.max(newestFound[i], times[row]);
      }
    }
  }

  private boolean isTag(Expression key) {
    return key instanceof Expression.Column && columns.readsOnlyTags(key);
  }

  @Override
  long answerBytes() {
    return aggregator.heapBytes();
  }

  @Override
  TextSize textsHeldOnce() {
    return aggregator.textSize();
  }

  /** The last values of a slice live for one turn, and are charged to that. */
  @Override
  long bufferBytes() {
    return 0;
  }

  @Override
  ScanResult finish(List<Piece> unvisited, ScanStatistics statistics) {
    return aggregator.toPartial(statistics);
  }
}
