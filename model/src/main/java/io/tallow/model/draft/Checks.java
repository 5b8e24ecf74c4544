package io.tallow.model.draft;

import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import org.jspecify.annotations.Nullable;

/** The checks and errors that all definitions share. */
public final class Checks {
  public static final int NAME_LENGTH = 1024;

  private Checks() {}

  public static void checkName(String kind, String name) {
    if (name.isEmpty()) {
      throw invalid("a " + kind + " needs a name");
    }
    checkCount("characters in a " + kind + " name", name.length(), NAME_LENGTH);
  }

  static void checkText(String what, @Nullable String text) {
    checkCount("characters in " + what, text == null ? 0 : text.length(), NAME_LENGTH);
  }

  public static void checkCount(String what, long count, int limit) {
    if (count > limit) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED, "too many " + what + ": " + count + ", limit " + limit);
    }
  }

  public static void checkNotNegative(String option, long value) {
    if (value < 0) {
      throw new TallowException(ErrorCode.INVALID_VALUE, option + " cannot be negative");
    }
  }

  static TallowException unknownTable(String name) {
    return new TallowException(ErrorCode.UNKNOWN_TABLE, "table \"" + name + "\" does not exist");
  }

  static TallowException duplicateTable(String name) {
    return new TallowException(ErrorCode.DUPLICATE_TABLE, "table \"" + name + "\" already exists");
  }

  static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_DEFINITION, message);
  }

  /** A row with a repeated serial key would merge into the earlier one. */
  public static void checkSerialPast(Column serial, long next, long greatest) {
    if (next <= greatest) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "RESTART WITH needs a value above %d, the greatest that column \"%s\" is known to have had"
              .formatted(greatest, serial.name()));
    }
  }
}
