package io.tallow.model.scan;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable buffer of one column's non-null values with their times. Its arrays are open to the
 * loops of the data path. Doubles are held as raw bits, so that one loop moves every number.
 */
public final class Samples {
  private static final long[] NO_NUMBERS = {};
  private static final String[] NO_TEXTS = {};

  /** Which array holds the values. */
  public enum Holds {
    ONLY_TIMES,
    NUMBERS,
    TEXTS
  }

  public final Holds holds;
  public long[] times = NO_NUMBERS;
  public long[] numbers = NO_NUMBERS;
  public String[] texts = NO_TEXTS;
  public int size;

  public Samples(Holds holds) {
    this.holds = holds;
  }

  public static Samples of(ValueType type) {
    return new Samples(type.storage() == ValueType.Storage.TEXTS ? Holds.TEXTS : Holds.NUMBERS);
  }

  /**
   * A vector's values at their own rows, which may share its array. Its null rows must not be read.
   */
  @SuppressWarnings("NullAway")
  static Samples withoutTimes(Vector values) {
    Samples samples = new Samples(values instanceof Vector.Texts ? Holds.TEXTS : Holds.NUMBERS);
    samples.size = values.size();
    switch (values) {
      case Vector.Texts texts -> samples.texts = texts.values();
      case Vector.Longs longs -> samples.numbers = longs.values();
      case Vector.Doubles(double[] doubles, _, int size) -> {
        long[] bits = new long[size];
        for (int row = 0; row < bits.length; row++) {
          bits[row] = Double.doubleToRawLongBits(doubles[row]);
        }
        samples.numbers = bits;
      }
    }
    return samples;
  }

  /** Makes the arrays at least this long, keeping what they hold. */
  public void reserve(int capacity) {
    if (capacity > times.length) {
      grow(Math.max(capacity, times.length * 2));
    }
  }

  private void grow(int capacity) {
    times = Arrays.copyOf(times, capacity);
    numbers = holds == Holds.NUMBERS ? Arrays.copyOf(numbers, capacity) : numbers;
    texts = holds == Holds.TEXTS ? Arrays.copyOf(texts, capacity) : texts;
  }

  /**
   * Returns the index for a value at this time: the last one if it has that time, else a new one.
   */
  public int placeFor(long time) {
    int index = size;
    if (index > 0 && times[index - 1] == time) {
      return index - 1;
    }
    reserve(index + 1);
    times[index] = time;
    size = index + 1;
    return index;
  }

  /** Appends those of a vector's values that are not null, within the reserved room. */
  public void addPresent(long[] rowTimes, Vector values) {
    boolean[] nulls = values.nulls();
    int count = values.size();
    int end = size;
    switch (values) {
      case Vector.Longs longs -> System.arraycopy(longs.values(), 0, numbers, end, count);
      case Vector.Doubles doubles -> {
        for (int row = 0; row < count; row++) {
          numbers[end + row] = Double.doubleToRawLongBits(doubles.values()[row]);
        }
      }
      case Vector.Texts strings -> System.arraycopy(strings.values(), 0, texts, end, count);
    }
    System.arraycopy(rowTimes, 0, times, end, count);
    if (nulls == null) {
      size += count;
      return;
    }
    if (holds == Holds.TEXTS) {
      for (int row = 0, kept = end; row < count; row++) {
        texts[kept] = texts[end + row];
        kept += nulls[row] ? 0 : 1;
      }
    } else if (holds == Holds.NUMBERS) {
      closeGaps(numbers, end, nulls, count);
    }
    size = closeGaps(times, end, nulls, count);
  }

  /** Drops the null rows among so many from an index on, and returns where the others end. */
  private static int closeGaps(long[] values, int first, boolean[] nulls, int count) {
    int end = first;
    for (int row = 0; row < count; row++) {
      values[end] = values[first + row];
      end += nulls[row] ? 0 : 1;
    }
    return end;
  }

  /** Overwrites one sample, within the reserved room. */
  public void set(int index, Samples source, int sourceIndex) {
    times[index] = source.times[sourceIndex];
    if (holds == Holds.NUMBERS) {
      numbers[index] = source.numbers[sourceIndex];
    } else if (holds == Holds.TEXTS) {
      texts[index] = source.texts[sourceIndex];
    }
  }

  /** Appends a range of samples. The source may be this buffer, or have only times. */
  public void append(Samples source, int from, int to) {
    int count = to - from;
    reserve(size + count);
    System.arraycopy(source.times, from, times, size, count);
    if (holds == Holds.NUMBERS && source.holds != Holds.ONLY_TIMES) {
      System.arraycopy(source.numbers, from, numbers, size, count);
    } else if (holds == Holds.TEXTS) {
      System.arraycopy(source.texts, from, texts, size, count);
    }
    size += count;
  }

  /** Returns the values as a vector, which may share their array. */
  public Vector toVector(ValueType type, boolean @Nullable [] nulls) {
    if (type.storage() == ValueType.Storage.TEXTS) {
      @Nullable String[] values = new String[size];
      Arrays.setAll(values, row -> nulls != null && nulls[row] ? null : texts[row]);
      return new Vector.Texts(values, size);
    }
    if (type.storage() == ValueType.Storage.LONGS) {
      return new Vector.Longs(numbers, nulls, size);
    }
    double[] doubles = new double[size];
    long[] bits = numbers;
    for (int row = 0, count = size; row < count; row++) {
      doubles[row] = Double.longBitsToDouble(bits[row]);
    }
    return new Vector.Doubles(doubles, nulls, size);
  }

  /** Returns the first index whose time is at least this one. Times must be ascending. */
  public int firstAtOrAfter(long time) {
    if (size == 0 || times[0] >= time) {
      return 0;
    }
    int index = Arrays.binarySearch(times, 0, size, time);
    return index < 0 ? ~index : index;
  }

  /** Returns the first index whose time is later than this one. Times must be ascending. */
  public int firstAfter(long time) {
    return size == 0 || times[size - 1] <= time ? size : firstAtOrAfter(time + 1);
  }
}
