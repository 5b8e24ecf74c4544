package io.tallow.model.scan;

import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Exact percentiles of frames that slide over rows. It keeps the current frame's values sorted. */
final class FramePercentiles {

  /** If more rows than this enter or leave at once, the frame is sorted anew. */
  private static final int MOST_CHANGES = 64;

  private static final int WORK_TO_SORT_A_VALUE = 32;

  private final Vector.Doubles values;
  private final List<Partitions.Stretch> frame;

  /** {@linkplain Percentiles#keyOf Keys}, ascending. */
  private final long[] keys;

  private int count;

  FramePercentiles(Vector.Doubles values, List<Partitions.Stretch> frame) {
    this.values = values;
    this.frame = frame;
    keys = new long[values.size()];
  }

  Vector at(double fraction, boolean continuous) {
    double[] results = new double[values.size()];
    boolean[] nulls = null;
    int placedAmong = 0;
    double position = 0;
    boolean isPlain = frame.size() == 1 && values.nulls() == null;
    int[] starts = frame.getFirst().starts();
    int[] ends = frame.getFirst().ends();
    LongUnaryOperator keyAt = rank -> keys[(int) rank];
    for (int row = 0; row < values.size(); row++) {
      if (row > 0
          && isPlain
          && count <= MOST_CHANGES
          && starts[row] < ends[row]
          && starts[row] == starts[row - 1] + 1
          && ends[row] == ends[row - 1] + 1) {
        replace(keyOf(starts[row - 1]), keyOf(ends[row - 1]));
      } else if (row == 0 || changesAt(row) > MOST_CHANGES) {
        sortAnew(row);
      } else {
        slideTo(row);
      }
      if (count == 0) {
        nulls = nulls == null ? new boolean[results.length] : nulls;
        nulls[row] = true;
        continue;
      }
      if (count != placedAmong) {
        placedAmong = count;
        position = Percentiles.position(count, fraction, continuous);
      }
      results[row] = Percentiles.at(position, keyAt);
    }
    return new Vector.Doubles(results, nulls, results.length);
  }

  /**
   * The usual step of a short frame. It visits every key, since any early end would be
   * mispredicted.
   */
  private void replace(long leaving, long entering) {
    long[] sorted = keys;
    long carried = entering;
    for (int place = 0, last = count - 1; place < last; place++) {
      long staying = sorted[place] < leaving ? sorted[place] : sorted[place + 1];
      sorted[place] = Math.min(staying, carried);
      carried = Math.max(staying, carried);
    }
    sorted[count - 1] = carried;
  }

  private int changesAt(int row) {
    int changes = 0;
    for (int i = 0; i < frame.size(); i++) {
      Partitions.Stretch part = frame.get(i);
      changes +=
          part.starts()[row] - part.starts()[row - 1] + part.ends()[row] - part.ends()[row - 1];
    }
    return changes;
  }

  private void sortAnew(int row) {
    count = 0;
    for (Partitions.Stretch part : frame) {
      for (int member = part.starts()[row]; member < part.ends()[row]; member++) {
        if (!values.isNull(member)) {
          keys[count++] = keyOf(member);
        }
      }
    }
    Scratch.work((long) WORK_TO_SORT_A_VALUE * count);
    Arrays.sort(keys, 0, count);
  }

  /** A row can pass from one stretch to another, so all rows leave before any enters. */
  private void slideTo(int row) {
    for (int i = 0; i < frame.size(); i++) {
      Partitions.Stretch part = frame.get(i);
      change(part.starts()[row - 1], Math.min(part.starts()[row], part.ends()[row - 1]), false);
    }
    for (int i = 0; i < frame.size(); i++) {
      Partitions.Stretch part = frame.get(i);
      change(Math.max(part.starts()[row], part.ends()[row - 1]), part.ends()[row], true);
    }
  }

  private void change(int from, int to, boolean enters) {
    for (int member = from; member < to; member++) {
      if (values.isNull(member)) {
        continue;
      }
      if (member % MOST_CHANGES == 0) {
        Scratch.work(count);
      }
      long key = keyOf(member);
      int found = Arrays.binarySearch(keys, 0, count, key);
      int place = found < 0 ? ~found : found;
      if (enters) {
        System.arraycopy(keys, place, keys, place + 1, count++ - place);
        keys[place] = key;
      } else {
        System.arraycopy(keys, place + 1, keys, place, --count - place);
      }
    }
  }

  private long keyOf(int row) {
    return Percentiles.keyOf(Double.doubleToRawLongBits(values.values()[row]));
  }
}
