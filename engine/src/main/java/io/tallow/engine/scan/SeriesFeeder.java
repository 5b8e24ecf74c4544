package io.tallow.engine.scan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.SeriesSink;
import java.util.Arrays;
import java.util.List;

/** Reads the inputs of aggregates, series by series, and hands decoded samples over as they are. */
final class SeriesFeeder {
  private final ScanColumns columns;
  private final List<Aggregate> aggregates;
  private final int[] bareFields;
  private final Samples times = new Samples(Samples.Holds.ONLY_TIMES);
  private final Samples numbers = new Samples(Samples.Holds.NUMBERS);
  private final Samples texts = new Samples(Samples.Holds.TEXTS);

  SeriesFeeder(ScanColumns columns, List<Aggregate> aggregates) {
    this.columns = columns;
    this.aggregates = aggregates;
    bareFields = new int[aggregates.size()];
    Arrays.setAll(bareFields, i -> columns.bareField(aggregates.get(i).input()));
  }

  /** Takes at least one row of one window. */
  void feed(Rows rows, SeriesSink sink) {
    WindowRows window = rows instanceof WindowRows plain ? plain : null;
    Samples rowTimes = window == null ? timesOf(rows) : window.times();
    sink.startRows(rowTimes);
    for (int i = 0; i < bareFields.length; i++) {
      Expression input = aggregates.get(i).input();
      if (input == null) {
        sink.addInputs(i, rowTimes);
        continue;
      }
      Samples bare =
          window == null || bareFields[i] < 0 ? null : window.samples(bareFields[i], numbers);
      sink.addInputs(i, bare == null ? present(Evaluator.evaluate(input, rows), rowTimes) : bare);
    }
  }

  private Samples timesOf(Rows rows) {
    times.reserve(rows.size());
    times.size = rows.size();
    System.arraycopy(columns.timesOf(rows), 0, times.times, 0, rows.size());
    return times;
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
