package io.tallow.model.expression;

import io.tallow.model.ErrorCode;
import io.tallow.model.Excerpts;
import io.tallow.model.TallowException;

/** The errors that evaluation raises, worded as PostgreSQL words them. */
final class Failures {
  private Failures() {}

  static TallowException outOfRange(ValueType type) {
    return new TallowException(
        isTemporal(type) ? ErrorCode.TIME_OUT_OF_RANGE : ErrorCode.OUT_OF_RANGE,
        type.isTimestamp()
            ? "timestamp out of range: times run from 1677-09-22 to 2262-04-11, and others, like"
                + " infinity, can only be compared with"
            : type.sqlName() + " out of range");
  }

  static TallowException fieldOutOfRange(String text) {
    return new TallowException(
        ErrorCode.TIME_OUT_OF_RANGE,
        "date/time field value out of range: \"" + shortened(text) + "\"");
  }

  static TallowException unsupported(String feature) {
    return new TallowException(ErrorCode.NOT_SUPPORTED, feature + " is not supported");
  }

  static TallowException unknownUnit(String unit, ValueType type) {
    return invalidArgument(
        "unit \"" + shortened(unit) + "\" is not supported for type " + type.sqlName());
  }

  static TallowException unknownZone(String name) {
    return invalidArgument("time zone \"" + shortened(name) + "\" not recognized");
  }

  static TallowException divisionByZero() {
    return new TallowException(ErrorCode.DIVISION_BY_ZERO, "division by zero");
  }

  static TallowException invalidArgument(String message) {
    return new TallowException(ErrorCode.INVALID_VALUE, message);
  }

  static TallowException invalidText(ValueType type, String text) {
    return new TallowException(
        isTemporal(type) ? ErrorCode.INVALID_TIME : ErrorCode.INVALID_TEXT,
        "invalid input syntax for type " + type.sqlName() + ": \"" + shortened(text) + "\"");
  }

  static String shortened(String text) {
    return Excerpts.of(text, 100);
  }

  private static boolean isTemporal(ValueType type) {
    return type.isTimestamp()
        || type == ValueType.INTERVAL
        || type == ValueType.DATE
        || type == ValueType.TIME;
  }
}
