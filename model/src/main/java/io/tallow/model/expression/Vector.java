package io.tallow.model.expression;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of values. Arrays may be longer than the size and do not change while the vector is in
 * use. The value at a null row is arbitrary.
 */
public sealed interface Vector {
  int size();

  boolean isNull(int row);

  /** The given rows, in the given order. */
  Vector take(int[] rows);

  /** Like {@link #take}, but a negative number gives a null. The vector must not be empty. */
  default Vector takeOrNull(int[] rows) {
    boolean[] own = this instanceof Texts ? null : nulls();
    boolean[] nulls = null;
    int[] present = rows;
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] < 0 || (own != null && own[rows[i]])) {
        if (nulls == null) {
          nulls = new boolean[rows.length];
          present = rows.clone();
        }
        nulls[i] = true;
        present[i] = 0;
      }
    }
    return nulls == null ? take(rows) : take(present).withNulls(nulls);
  }

  /** The same values, but null where a flag is set. The flags must include its own nulls. */
  default Vector withNulls(boolean[] nulls) {
    return switch (this) {
      case Longs longs -> new Longs(longs.values(), nulls, size());
      case Doubles doubles -> new Doubles(doubles.values(), nulls, size());
      case Texts texts -> {
        @Nullable String[] values = Arrays.copyOf(texts.values(), size());
        for (int row = 0; row < values.length; row++) {
          if (nulls[row]) {
            values[row] = null;
          }
        }
        yield new Texts(values, values.length);
      }
    };
  }

  /** Null flags by row, or null when no row is null. */
  boolean @Nullable [] nulls();

  /** How many values this counts as against a memory limit. */
  default long weight() {
    return size();
  }

  /** Integers, booleans, times and dates. */
  record Longs(long[] values, boolean @Nullable [] nulls, int size) implements Vector {
    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }

    @Override
    public Longs take(int[] rows) {
      long[] taken = new long[rows.length];
      for (int i = 0; i < rows.length; i++) {
        taken[i] = values[rows[i]];
      }
      return new Longs(taken, takeNulls(nulls, rows), rows.length);
    }
  }

  /** Floating-point numbers. */
  record Doubles(double[] values, boolean @Nullable [] nulls, int size) implements Vector {
    @Override
    public boolean isNull(int row) {
      return nulls != null && nulls[row];
    }

    @Override
    public Doubles take(int[] rows) {
      double[] taken = new double[rows.length];
      for (int i = 0; i < rows.length; i++) {
        taken[i] = values[rows[i]];
      }
      return new Doubles(taken, takeNulls(nulls, rows), rows.length);
    }
  }

  /**
   * Text, and {@linkplain Values packed values}. Repeating one String object for equal values makes
   * comparisons cheap.
   */
  record Texts(@Nullable String[] values, int size) implements Vector {
    @Override
    public boolean isNull(int row) {
      return values[row] == null;
    }

    /** Each 16 characters count as one more, unless the text repeats the one before, as tags do. */
    @Override
    public long weight() {
      long characters = 0;
      String previous = null;
      for (int row = 0; row < size; row++) {
        String text = values[row];
        if (text != null && text.equals(previous)) {
          // An equal copy would take memory that is not counted.
          values[row] = previous;
        } else {
          characters += text == null ? 0 : text.length();
          previous = text;
        }
      }
      return size + characters / 16;
    }

    public int longest() {
      int longest = 0;
      for (int row = 0; row < size; row++) {
        String text = values[row];
        longest = text == null ? longest : Math.max(longest, text.length());
      }
      return longest;
    }

    /** The text of a row that is not null. */
    public String get(int row) {
      return Objects.requireNonNull(values[row]);
    }

    @Override
    public Texts take(int[] rows) {
      @Nullable String[] taken = new String[rows.length];
      for (int i = 0; i < rows.length; i++) {
        taken[i] = values[rows[i]];
      }
      return new Texts(taken, rows.length);
    }

    @Override
    public boolean @Nullable [] nulls() {
      boolean[] nulls = null;
      for (int row = 0; row < size; row++) {
        if (values[row] == null) {
          nulls = nulls == null ? new boolean[size] : nulls;
          nulls[row] = true;
        }
      }
      return nulls;
    }
  }

  private static boolean @Nullable [] takeNulls(boolean @Nullable [] nulls, int[] rows) {
    if (nulls == null) {
      return null;
    }
    boolean[] taken = new boolean[rows.length];
    for (int i = 0; i < rows.length; i++) {
      taken[i] = nulls[rows[i]];
    }
    return taken;
  }
}
