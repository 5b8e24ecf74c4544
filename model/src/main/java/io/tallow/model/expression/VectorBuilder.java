package io.tallow.model.expression;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends values of one type. Call only the methods that suit the type. */
public final class VectorBuilder {
  private final ValueType type;
  private final ValueType.Storage storage;
  private long[] longs = {};
  private double[] doubles = {};
  private @Nullable String[] texts = {};
  private boolean @Nullable [] nulls;
  private int capacity;
  private int size;

  public VectorBuilder(ValueType type, int expectedSize) {
    this.type = type;
    this.storage = type.storage();
    resize(expectedSize);
  }

  public int size() {
    return size;
  }

  public void addLong(long value) {
    reserve(1);
    longs[size++] = value;
  }

  public void addDouble(double value) {
    reserve(1);
    doubles[size++] = value;
  }

  public void addText(@Nullable String value) {
    reserve(1);
    texts[size++] = value;
  }

  public void addNull() {
    reserve(1);
    if (storage != ValueType.Storage.TEXTS) {
      nullFlags()[size] = true;
    }
    size++;
  }

  /** Appends one of {@link Values}. */
  public void addValue(@Nullable Object value) {
    if (value == null) {
      addNull();
      return;
    }
    switch (storage) {
      case LONGS -> addLong((Long) value);
      case DOUBLES -> addDouble((Double) value);
      case TEXTS -> addText(Values.pack(type, value));
    }
  }

  /** Appends one row of a vector of the same type. */
  public void add(Vector source, int row) {
    if (source.isNull(row)) {
      addNull();
      return;
    }
    switch (source) {
      case Vector.Longs vector -> addLong(vector.values()[row]);
      case Vector.Doubles vector -> addDouble(vector.values()[row]);
      case Vector.Texts vector -> addText(vector.values()[row]);
    }
  }

  public void addAll(Vector source) {
    addRange(source, 0, source.size());
  }

  /** Appends so many rows of a vector, from one of them on. */
  public void addRange(Vector source, int from, int count) {
    reserve(count);
    switch (storage) {
      case LONGS -> System.arraycopy(((Vector.Longs) source).values(), from, longs, size, count);
      case DOUBLES ->
          System.arraycopy(((Vector.Doubles) source).values(), from, doubles, size, count);
      case TEXTS -> System.arraycopy(((Vector.Texts) source).values(), from, texts, size, count);
    }
    boolean[] sourceNulls = source instanceof Vector.Texts ? null : source.nulls();
    if (sourceNulls != null) {
      System.arraycopy(sourceNulls, from, nullFlags(), size, count);
    }
    size += count;
  }

  /** Starts again in the same arrays, so no vector that it has built may be in use any more. */
  public void clear() {
    Arrays.fill(texts, null);
    nulls = null;
    size = 0;
  }

  /** The values so far, without a copy. */
  public Vector build() {
    return switch (storage) {
      case DOUBLES -> new Vector.Doubles(doubles, nulls, size);
      case TEXTS -> new Vector.Texts(texts, size);
      case LONGS -> new Vector.Longs(longs, nulls, size);
    };
  }

  private boolean[] nullFlags() {
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    return nulls;
  }

  private void reserve(int count) {
    if (size + count > capacity) {
      resize(Math.max(size + count, capacity * 2));
    }
  }

  private void resize(int newCapacity) {
    capacity = newCapacity;
    switch (storage) {
      case DOUBLES -> doubles = Arrays.copyOf(doubles, capacity);
      case TEXTS -> texts = Arrays.copyOf(texts, capacity);
      case LONGS -> longs = Arrays.copyOf(longs, capacity);
    }
    if (nulls != null) {
      nulls = Arrays.copyOf(nulls, capacity);
    }
  }
}
