package io.tallow.engine.series;

/**
 * How many rows of one series have been counted without reading them, and their first and last
 * time.
 */
public final class RowTally {
  /** Bounds the work of one step, and keeps the count an int. */
  private static final int ENOUGH_ROWS = 1 << 22;

  private int rows;
  private long first;
  private long last;

  /** The rows must follow those so far. */
  public void add(int count, long minTime, long maxTime) {
    first = rows == 0 ? minTime : first;
    last = maxTime;
    rows += count;
  }

  public boolean isFull() {
    return rows >= ENOUGH_ROWS;
  }

  public int rows() {
    return rows;
  }

  public long first() {
    return first;
  }

  public long last() {
    return last;
  }
}
