package io.tallow.gateway.results;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;

/**
 * A column's type in Parquet and Arrow. What they have no exact type for is text: a numeric, whose
 * scale varies from row to row, an interval and an array.
 */
enum FileType {
  BOOLEAN,
  INT32,
  INT64,
  UINT64,
  FLOAT,
  DOUBLE,
  TEXT,
  DATE,
  TIME,
  INSTANT,
  LOCAL_TIMESTAMP;

  static FileType of(ValueType type) {
    return switch (type) {
      case BOOLEAN -> BOOLEAN;
      case SMALLINT, INTEGER -> INT32;
      case UNSIGNED -> UINT64;
      case REAL -> FLOAT;
      case DOUBLE -> DOUBLE;
      case DATE -> DATE;
      case TIME -> TIME;
      case TIMESTAMP -> INSTANT;
      case LOCAL_TIMESTAMP -> LOCAL_TIMESTAMP;
      default -> type.storage() == ValueType.Storage.LONGS ? INT64 : TEXT;
    };
  }

  /** Refuses the values that a reader would take for others. */
  void check(String column, Vector vector) {
    if (this != DATE && this != TIME) {
      return;
    }
    long[] values = ((Vector.Longs) vector).values();
    for (int row = 0; row < vector.size(); row++) {
      long value = values[row];
      if (!vector.isNull(row) && (this == DATE ? value != (int) value : value == Timestamps.DAY)) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            "column \"%s\" holds %s, which this format lacks; cast it to text"
                .formatted(column, this == DATE ? "an infinite date" : "the time 24:00"));
      }
    }
  }
}
