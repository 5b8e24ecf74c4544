package io.tallow.sql.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Makes values that no other row has: random UUIDs, and the numbers of rows in tables without a
 * key.
 */
public final class NewIds {
  /** A series stays in one region, so a large table needs many. */
  private static final int ROWS_OF_A_SERIES = 1 << 20;

  /** The hidden tag and the hidden time of a row. */
  public record RowId(String series, long number) {}

  /**
   * A client's own numbers for the rows of a statement. A repeat gives each row the same id, and so
   * overwrites it. These UUIDs are of version 3, so none is the series of other rows.
   */
  public record Numbering(String load, long firstRow) {
    public RowId row(int index) {
      long number = firstRow + index;
      String name = number / ROWS_OF_A_SERIES + ":" + load;
      return new RowId(
          UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).toString(), number % ROWS_OF_A_SERIES);
    }
  }

  private final RandomGenerator random;
  private String series = "";
  private int next = ROWS_OF_A_SERIES;

  /** Use it on one thread. */
  public NewIds(RandomGenerator random) {
    this.random = random;
  }

  public RowId row() {
    if (next == ROWS_OF_A_SERIES) {
      series = uuid();
      next = 0;
    }
    return new RowId(series, next++);
  }

  /** Of version 4. */
  public String uuid() {
    return new UUID(
            (random.nextLong() & ~0xf000L) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }
}
