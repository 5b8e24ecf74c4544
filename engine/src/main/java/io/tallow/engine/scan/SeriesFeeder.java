package io.tallow.engine.scan;

import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.SeriesSink;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the inputs of aggregates, series by series, and hands decoded samples over as they are. */
final class SeriesFeeder {
  private final SeriesCollector collector;
  private final ScanColumns columns;
  private final List<Aggregate> aggregates;
  private final int[] bareFields;
  private final boolean[] decoded;
  private final Samples rows = new Samples(Samples.Holds.ONLY_TIMES);
  private final Samples numbers = new Samples(Samples.Holds.NUMBERS);
  private final Samples texts = new Samples(Samples.Holds.TEXTS);

  SeriesFeeder(SeriesCollector collector, List<Aggregate> aggregates) {
    this.collector = collector;
    this.aggregates = aggregates;
    columns = collector.columns;
    bareFields = new int[aggregates.size()];
    Arrays.setAll(bareFields, i -> columns.bareField(aggregates.get(i).input()));
    decoded = new boolean[columns.fields.length];
  }

  boolean nextWindow(SeriesMerger series) {
    collector.memory.check();
    return collector.nextWindow(series);
  }

  void feedWindows(SeriesMerger series, SeriesSink sink) {
    while (nextWindow(series)) {
      feedWindow(series, sink);
    }
  }

  void feedWindow(SeriesMerger series, SeriesSink sink) {
    Arrays.fill(decoded, false);
    if (columns.plan.rowFilter() == null) {
      feed(series, sink, series.rowTimes(), null);
    } else {
      feedFiltered(series, sink, collector.window(series).filtered());
    }
  }

  private void feedFiltered(SeriesMerger series, SeriesSink sink, Rows filtered) {
    if (filtered.size() > 0) {
      rows.reserve(filtered.size());
      System.arraycopy(collector.timesOf(filtered), 0, rows.times, 0, filtered.size());
      rows.size = filtered.size();
      feed(series, sink, rows, filtered);
    }
  }

  private void feed(
      SeriesMerger series, SeriesSink sink, Samples rowTimes, @Nullable Rows filtered) {
    sink.startRows(rowTimes);
    Rows general = filtered;
    for (int i = 0; i < bareFields.length; i++) {
      Expression input = aggregates.get(i).input();
      if (input == null) {
        sink.addInputs(i, rowTimes);
      } else if (bareFields[i] >= 0 && filtered == null) {
        sink.addInputs(i, field(series, bareFields[i]));
      } else if (columns.isTime(input)) {
        sink.addInputs(i, present(new Vector.Longs(rowTimes.times, null, rowTimes.size), rowTimes));
      } else {
        general = general == null ? collector.window(series) : general;
        sink.addInputs(i, present(Evaluator.evaluate(input, general), rowTimes));
      }
    }
  }

  private Samples field(SeriesMerger series, int field) {
    if (!decoded[field]) {
      collector.read(series, field);
      decoded[field] = true;
    }
    return collector.buffers[field];
  }

  /** Returns the values that are not null, with the times of their rows. */
  private Samples present(Vector values, Samples rowTimes) {
    Samples samples = values instanceof Vector.Texts ? texts : numbers;
    samples.size = 0;
    samples.reserve(rowTimes.size);
    samples.addPresent(rowTimes.times, values);
    return samples;
  }
}
