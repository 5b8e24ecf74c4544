package io.tallow.sql.syntax;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;

/** Shorthand for the errors that many parts of the engine raise. */
public final class Errors {
  private Errors() {}

  public static TallowException syntax(String message) {
    return new TallowException(ErrorCode.SYNTAX_ERROR, message);
  }

  public static TallowException unsupported(String feature) {
    return new TallowException(ErrorCode.NOT_SUPPORTED, feature + " is not supported");
  }

  public static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_VALUE, message);
  }

  public static TallowException windowing(String message) {
    return new TallowException(ErrorCode.WINDOWING_ERROR, message);
  }

  public static TallowException pastLimit(String message) {
    return new TallowException(ErrorCode.LIMIT_EXCEEDED, message);
  }
}
