package io.tallow.sql.bind;

/** Which of a PostgreSQL client's comparisons of times go by the microsecond. */
public enum TimeMatching {
  /** All, as in every statement that runs. */
  MICROSECONDS,

  /** Direct comparisons with constants. */
  CONSTANTS,

  /** Only the constant bounds of a range. */
  EXACT
}
