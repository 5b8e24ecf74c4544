package io.tallow.model;

import io.tallow.model.version.Since;

/** Why a request failed, as SQLSTATE and as an HTTP status. */
public enum ErrorCode {
  SYNTAX_ERROR("42601", 400),
  NOT_SUPPORTED("0A000", 400),
  INVALID_VALUE("22023", 400),
  INVALID_TEXT("22P02", 400),
  INVALID_TIME("22007", 400),
  OUT_OF_RANGE("22003", 400),
  @Since(5)
  TEXT_TOO_LONG("22001", 400),
  TIME_OUT_OF_RANGE("22008", 400),
  DIVISION_BY_ZERO("22012", 400),
  NOT_NULL_VIOLATION("23502", 400),
  @Since(5)
  UNIQUE_VIOLATION("23505", 409),
  @Since(5)
  LOCK_NOT_AVAILABLE("55P03", 409),
  @Since(5)
  DEADLOCK("40P01", 409),
  TYPE_MISMATCH("42804", 400),
  GROUPING_ERROR("42803", 400),
  WINDOWING_ERROR("42P20", 400),
  CARDINALITY_VIOLATION("21000", 400),
  DUPLICATE_ALIAS("42712", 400),
  INVALID_DEFINITION("42P16", 400),
  AMBIGUOUS_COLUMN("42702", 400),
  UNKNOWN_COLUMN("42703", 400),
  UNKNOWN_FUNCTION("42883", 400),
  LIMIT_EXCEEDED("54000", 400),
  CANCELLED("57014", 400),
  PROTOCOL_VIOLATION("08P01", 400),
  UNKNOWN_STATEMENT("26000", 400),
  ACTIVE_TRANSACTION("25001", 400),
  READ_ONLY("25006", 400),
  NO_TRANSACTION("25P01", 400),
  FAILED_TRANSACTION("25P02", 400),
  UNKNOWN_SAVEPOINT("3B001", 400),
  WRONG_OBJECT_TYPE("42809", 400),
  HAS_DEPENDENTS("2BP01", 400),
  BAD_COPY_FORMAT("22P04", 400),
  UNKNOWN_CURSOR("34000", 400),
  UNAUTHENTICATED("28P01", 401),
  FORBIDDEN("42501", 403),
  UNKNOWN_DATABASE("3D000", 404),
  UNKNOWN_TABLE("42P01", 404),
  UNKNOWN_OBJECT("42704", 404),
  DUPLICATE_DATABASE("42P04", 409),
  DUPLICATE_TABLE("42P07", 409),
  DUPLICATE_COLUMN("42701", 409),
  DUPLICATE_OBJECT("42710", 409),
  /** An earlier try under the same idempotency key may have taken effect. */
  @Since(3)
  OUTCOME_UNKNOWN("40003", 409),
  /** Rows that the statement had read were changed meanwhile. It did nothing. */
  @Since(5)
  SERIALIZATION_FAILURE("40001", 503),
  /** Something that a block relied on changed before its commit. It can be run again. */
  @Since(5)
  CONFLICT("40001", 409),
  TOO_LARGE("54000", 413),
  INTERNAL("XX000", 500),
  CORRUPT("XX001", 500),
  OVERLOADED("53000", 503),
  UNAVAILABLE("57P03", 503),
  /** A schema change came too late for its ticket, and was not run (S18). */
  @Since(5)
  OVERTAKEN("57P03", 503),
  /** The cluster takes no more writes, since another is to take its place (S30). */
  @Since(6)
  HANDED_OVER("57P03", 503),
  /** This coordinator does not lead and did nothing. Its callers try another. */
  NOT_LEADER("57P03", 503);

  private final String sqlState;
  private final int httpStatus;

  ErrorCode(String sqlState, int httpStatus) {
    this.sqlState = sqlState;
    this.httpStatus = httpStatus;
  }

  public String sqlState() {
    return sqlState;
  }

  public int httpStatus() {
    return httpStatus;
  }

  public boolean isTemporary() {
    return httpStatus == 503;
  }
}
