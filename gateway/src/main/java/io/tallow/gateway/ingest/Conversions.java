package io.tallow.gateway.ingest;

import io.tallow.model.Column;
import io.tallow.model.ColumnType;
import io.tallow.model.batch.RowBuilder;

/** Lets an integer into a column of another numeric type, when no bit of it is lost. */
final class Conversions {
  private static final int DOUBLE_DIGITS = 53;

  private Conversions() {}

  static boolean accepts(ColumnType column, ColumnType value) {
    boolean integer = value == ColumnType.BIGINT || value == ColumnType.UNSIGNED;
    return column == value
        || (integer && column != ColumnType.TEXT && column != ColumnType.BOOLEAN);
  }

  /** Adds an integer of the other signedness, or as a float. Gives false if it does not fit. */
  static boolean add(RowBuilder row, Column column, ColumnType type, long value) {
    boolean unsigned = type == ColumnType.UNSIGNED;
    if (column.type() != ColumnType.DOUBLE) {
      row.integerField(column.id(), value);
    } else {
      row.doubleField(column.id(), unsigned && value < 0 ? (value >>> 1) * 2.0 : (double) value);
    }
    return isExact(column.type(), type, value);
  }

  static boolean isExact(ColumnType column, ColumnType type, long value) {
    boolean unsigned = type == ColumnType.UNSIGNED;
    if (column != ColumnType.DOUBLE) {
      return value >= 0 || (!unsigned && column == ColumnType.TIMESTAMP);
    }
    long magnitude = unsigned ? value : Math.abs(value);
    int spare = Long.numberOfLeadingZeros(magnitude) + Long.numberOfTrailingZeros(magnitude);
    return Long.SIZE - spare <= DOUBLE_DIGITS;
  }
}
