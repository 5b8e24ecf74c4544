package io.tallow.model.expression;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Rows come series by series, so their tags and time buckets repeat in long runs. Work on such
 * columns can be done once for each run.
 *
 * @param starts the first row of each run, and then the number of rows
 */
public record Runs(int[] starts) {

  /** Shorter runs save less than it costs to find them. */
  private static final int LEAST_MEAN_LENGTH = 4;

  private static final int FEW_ROWS = 16;

  /** Finds runs in which no column changes. Returns null if they are short. */
  public static @Nullable Runs inColumns(Vector[] columns, int size) {
    if (size < FEW_ROWS) {
      return null;
    }
    BitSet changes = new BitSet(size + 1);
    for (Vector column : columns) {
      int count = 0;
      for (int row = endOfRun(column, 0, size); row < size; row = endOfRun(column, row, size)) {
        if (++count > FEW_ROWS + row / LEAST_MEAN_LENGTH) {
          return null;
        }
        changes.set(row);
      }
    }
    changes.set(size);
    int[] starts = new int[1 + changes.cardinality()];
    for (int run = 1; run < starts.length; run++) {
      starts[run] = changes.nextSetBit(starts[run - 1] + 1);
    }
    return new Runs(starts);
  }

  /** The first row that may differ from the one at {@code from}, or else {@code to}. */
  @SuppressWarnings("ReferenceEquality") // An equal copy of a text only starts another run.
  static int endOfRun(Vector values, int from, int to) {
    int end = from + 1;
    if (values instanceof Vector.Texts(var texts, _)) {
      String first = texts[from];
      while (end < to && texts[end] == first) {
        end++;
      }
    } else if (values instanceof Vector.Longs(long[] longs, var nulls, _)) {
      long first = longs[from];
      while (end < to && longs[end] == first && (nulls == null || nulls[end] == nulls[from])) {
        end++;
      }
    } else if (values instanceof Vector.Doubles(double[] doubles, var nulls, _)) {
      long first = Double.doubleToRawLongBits(doubles[from]);
      while (end < to
          && Double.doubleToRawLongBits(doubles[end]) == first
          && (nulls == null || nulls[end] == nulls[from])) {
        end++;
      }
    }
    return end;
  }

  /** All rows as one run, or no run if there are none. */
  public static Runs whole(int size) {
    return new Runs(size == 0 ? new int[] {0} : new int[] {0, size});
  }

  public int count() {
    return starts.length - 1;
  }

  public int rows() {
    return starts[count()];
  }

  public int[] firstRows() {
    return Arrays.copyOf(starts, count());
  }

  /** Gives each row the number of its run. */
  public int[] numbers() {
    int[] numbers = new int[rows()];
    for (int row = 0, run = 0; row < numbers.length; row++) {
      run += row == starts[run + 1] ? 1 : 0;
      numbers[row] = run;
    }
    return numbers;
  }

  /** Gives each row the value of its run. */
  public int[] spread(int[] ofRuns) {
    int[] values = new int[rows()];
    for (int run = 0; run < count(); run++) {
      Arrays.fill(values, starts[run], starts[run + 1], ofRuns[run]);
    }
    return values;
  }

  /** Gives each row the value of its run. */
  public Vector spread(Vector ofRuns) {
    if (ofRuns instanceof Vector.Doubles(double[] doubles, var nulls, _) && nulls == null) {
      double[] values = new double[rows()];
      for (int run = 0; run < count(); run++) {
        Arrays.fill(values, starts[run], starts[run + 1], doubles[run]);
      }
      return new Vector.Doubles(values, null, values.length);
    }
    if (!(ofRuns instanceof Vector.Texts(var texts, _))) {
      return ofRuns.take(numbers());
    }
    @Nullable String[] values = new String[rows()];
    for (int run = 0; run < count(); run++) {
      int first = starts[run];
      int length = starts[run + 1] - first;
      values[first] = texts[run];
      // Copies pass the collector's barrier once, and a fill once for each place.
      for (int filled = 1; filled < length; filled *= 2) {
        System.arraycopy(values, first, values, first + filled, Math.min(filled, length - filled));
      }
    }
    return new Vector.Texts(values, values.length);
  }
}
