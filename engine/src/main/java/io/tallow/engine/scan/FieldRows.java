package io.tallow.engine.scan;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One field of a window: its samples, and the same values by row. Each window fills the same arrays
 * again, since new ones would pass through main memory.
 */
final class FieldRows {
  final Samples samples;

  private final ValueType type;
  private Samples rows;
  private boolean isSpread;
  private long[] spread = LongArrays.EMPTY_ARRAY;
  private boolean[] missing = BooleanArrays.EMPTY_ARRAY;
  private long[] chosenLongs = LongArrays.EMPTY_ARRAY;
  private double[] chosenDoubles = DoubleArrays.EMPTY_ARRAY;
  private boolean[] chosenNulls = BooleanArrays.EMPTY_ARRAY;

  FieldRows(ValueType type) {
    this.type = type;
    samples = Samples.of(type);
    rows = samples;
  }

  /** Notes that the samples are now those of some rows. */
  void belongTo(Samples windowRows) {
    rows = windowRows;
    isSpread = false;
  }

  /** Returns a number field's bits by row, which are arbitrary where it has no value. */
  long[] numbers() {
    return nulls() == null ? samples.numbers : spread;
  }

  /** Returns which rows lack a value, or null if none does. */
  boolean @Nullable [] nulls() {
    if (samples.size == rows.size) {
      return null;
    }
    if (!isSpread) {
      spread();
      isSpread = true;
    }
    return missing;
  }

  /** A field is mostly missing from only a few rows, or for long, so whole stretches are copied. */
  private void spread() {
    boolean hasNumbers = samples.holds == Samples.Holds.NUMBERS;
    spread = LongArrays.grow(spread, hasNumbers ? rows.size : 0, 0);
    missing = BooleanArrays.grow(missing, rows.size, 0);
    Arrays.fill(missing, 0, rows.size, true);
    for (int row = 0, next = 0; next < samples.size; ) {
      while (rows.times[row] != samples.times[next]) {
        row++;
      }
      int left = samples.size - next;
      int same = Arrays.mismatch(rows.times, row, row + left, samples.times, next, samples.size);
      same = same < 0 ? left : same;
      if (hasNumbers) {
        System.arraycopy(samples.numbers, next, spread, row, same);
      }
      Arrays.fill(missing, row, row + same, false);
      row += same;
      next += same;
    }
  }

  /** Returns the values of so many listed rows, or of all. It fills the arrays of the last call. */
  Vector vector(int @Nullable [] chosen, int count) {
    return switch (type.storage()) {
      case TEXTS -> chosen == null ? texts() : texts().take(Arrays.copyOf(chosen, count));
      case LONGS -> new Vector.Longs(longs(chosen, count), nullsOf(chosen, count), count);
      case DOUBLES -> new Vector.Doubles(doubles(chosen, count), nullsOf(chosen, count), count);
    };
  }

  private Vector texts() {
    boolean[] nulls = nulls();
    @Nullable String[] texts = new String[rows.size];
    for (int row = 0, next = 0; row < texts.length; row++) {
      texts[row] = nulls != null && nulls[row] ? null : samples.texts[next++];
    }
    return new Vector.Texts(texts, texts.length);
  }

  private long[] longs(int @Nullable [] chosen, int count) {
    if (chosen == null) {
      return numbers();
    }
    chosenLongs = LongArrays.grow(chosenLongs, count, 0);
    gather(numbers(), chosen, count, chosenLongs);
    return chosenLongs;
  }

  static void gather(long[] values, int[] chosen, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = values[chosen[i]];
    }
  }

  private double[] doubles(int @Nullable [] chosen, int count) {
    long[] bits = numbers();
    double[] doubles = DoubleArrays.grow(chosenDoubles, count, 0);
    chosenDoubles = doubles;
    if (chosen == null) {
      for (int row = 0; row < count; row++) {
        doubles[row] = Double.longBitsToDouble(bits[row]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        doubles[i] = Double.longBitsToDouble(bits[chosen[i]]);
      }
    }
    return doubles;
  }

  private boolean @Nullable [] nullsOf(int @Nullable [] chosen, int count) {
    boolean[] nulls = nulls();
    if (nulls == null || chosen == null) {
      return nulls;
    }
    boolean[] taken = BooleanArrays.grow(chosenNulls, count, 0);
    chosenNulls = taken;
    for (int i = 0; i < count; i++) {
      taken[i] = nulls[chosen[i]];
    }
    return taken;
  }

  /** Replaces a buffer's contents with a number field's samples in so many listed rows. */
  void samplesOf(int[] chosen, int count, Samples into) {
    into.reserve(count);
    long[] numbers = numbers();
    boolean[] nulls = nulls();
    long[] times = rows.times;
    long[] intoNumbers = into.numbers;
    long[] intoTimes = into.times;
    int size = 0;
    for (int i = 0; i < count; i++) {
      int row = chosen[i];
      intoNumbers[size] = numbers[row];
      intoTimes[size] = times[row];
      size += nulls != null && nulls[row] ? 0 : 1;
    }
    into.size = size;
  }
}
