package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates. When the keys are tags and a time bucket, it finds groups once for each series and
 * bucket, and hands over decoded samples as they are; other plans go row by row.
 */
final class GroupCollector extends Collector {
  private final List<Aggregate> aggregates;
  private final Aggregator aggregator;
  private final Vector[] keyValues;
  private final boolean bySeries;
  private final boolean onlyLast;
  private final int[] bareFields;
  private final boolean[] decoded;
  private final Samples rows = new Samples(Samples.Holds.ONLY_TIMES);
  private final Samples numbers = new Samples(Samples.Holds.NUMBERS);
  private final Samples texts = new Samples(Samples.Holds.TEXTS);

  GroupCollector(ScanColumns columns, ScanPlan.Groups plan) {
    super(columns);
    aggregates = plan.aggregates();
    aggregator = new Aggregator(plan, columns.timeId());
    keyValues = new Vector[aggregator.plainKeys().size()];
    bySeries =
        aggregator.plainKeys().stream().allMatch(columns::readsOnlyTags)
            && aggregates.stream()
                .allMatch(each -> each.order() == null || columns.isTime(each.order()));
    onlyLast = columns.needsOnlyLast();
    bareFields = aggregates.stream().mapToInt(each -> columns.bareField(each.input())).toArray();
    decoded = new boolean[buffers.length];
  }

  @Override
  boolean addSeries(SeriesMerger series) {
    if (onlyLast) {
      series.readLast(SeriesSource.ROW_TIMES, rows);
      if (rows.size > 0) {
        addWindow(series, rows, null);
      }
      return true;
    }
    while (series.nextWindow()) {
      if (!bySeries) {
        aggregator.add(window(series).filtered());
      } else if (columns.plan.rowFilter() == null) {
        addWindow(series, series.rowTimes(), null);
      } else {
        addFiltered(series, window(series).filtered());
      }
    }
    return true;
  }

  private void addFiltered(SeriesMerger series, Rows filtered) {
    if (filtered.size() > 0) {
      rows.reserve(filtered.size());
      System.arraycopy(timesOf(filtered), 0, rows.times, 0, filtered.size());
      rows.size = filtered.size();
      addWindow(series, rows, filtered);
    }
  }

  private void addWindow(SeriesMerger series, Samples rowTimes, @Nullable Rows filtered) {
    for (int i = 0; i < keyValues.length; i++) {
      keyValues[i] = Evaluator.evaluate(aggregator.plainKeys().get(i), tags);
    }
    aggregator.startSeries(aggregator.keyOf(keyValues, 0), rowTimes);
    Arrays.fill(decoded, false);
    Rows general = filtered;
    for (int i = 0; i < bareFields.length; i++) {
      Expression input = aggregates.get(i).input();
      if (input == null) {
        aggregator.addSeries(i, rowTimes);
      } else if (bareFields[i] >= 0 && filtered == null) {
        aggregator.addSeries(i, field(series, bareFields[i]));
      } else if (columns.isTime(input)) {
        aggregator.addSeries(
            i, present(new Vector.Longs(rowTimes.times, null, rowTimes.size), rowTimes));
      } else {
        general = general == null ? window(series) : general;
        aggregator.addSeries(i, present(Evaluator.evaluate(input, general), rowTimes));
      }
    }
  }

  private Samples field(SeriesMerger series, int field) {
    if (!decoded[field] && onlyLast) {
      series.readLast(field, buffers[field]);
    } else if (!decoded[field]) {
      series.read(field, buffers[field]);
    }
    decoded[field] = true;
    return buffers[field];
  }

  /** Returns the values that are not null, with the times of their rows. */
  private Samples present(Vector values, Samples rowTimes) {
    Samples samples = values instanceof Vector.Texts ? texts : numbers;
    samples.size = 0;
    samples.reserve(rowTimes.size);
    for (int row = 0; row < rowTimes.size; row++) {
      if (!values.isNull(row)) {
        samples.add(rowTimes.times[row], values, row);
      }
    }
    return samples;
  }

  @Override
  ScanResult finish(List<Slice> unvisited, ScanStatistics statistics) {
    return aggregator.toPartial(statistics);
  }
}
