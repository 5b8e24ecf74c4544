package io.tallow.model.expression;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;

/** The errors that evaluation raises, worded as PostgreSQL words them. */
final class Failures {
  private Failures() {}

  static TallowException outOfRange(ValueType type) {
    return new TallowException(
        type == ValueType.TIMESTAMP ? ErrorCode.TIME_OUT_OF_RANGE : ErrorCode.OUT_OF_RANGE,
        type == ValueType.TIMESTAMP
            ? "timestamp out of range: times run from 1677-09-22 to 2262-04-11"
            : type.sqlName() + " out of range");
  }

  static TallowException divisionByZero() {
    return new TallowException(ErrorCode.DIVISION_BY_ZERO, "division by zero");
  }

  static TallowException invalidArgument(String message) {
    return new TallowException(ErrorCode.INVALID_VALUE, message);
  }

  static TallowException invalidText(ValueType type, String text) {
    boolean temporal = type == ValueType.TIMESTAMP || type == ValueType.INTERVAL;
    String shown = text.length() > 100 ? text.substring(0, 100) + "..." : text;
    return new TallowException(
        temporal ? ErrorCode.INVALID_TIME : ErrorCode.INVALID_TEXT,
        "invalid input syntax for type " + type.sqlName() + ": \"" + shown + "\"");
  }
}
