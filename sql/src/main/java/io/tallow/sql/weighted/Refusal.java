package io.tallow.sql.weighted;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.Expressions;

/** The shapes that time-weighted aggregates refuse, each with what to write instead. */
enum Refusal {
  TEST_OF_TIME(
      "allows no test of its time but a range: write time >= start AND time < end, with the"
          + " aggregate's own time, or group by a bucket of the time and test the groups in HAVING"),
  PERIODS(
      "cannot take its range from several joined rows: compute it in a LATERAL subquery for each"
          + " row, with time >= start AND time < end there"),
  TEST_OF_JOINED_TIME(
      "allows no test of a joined table's time but the join's own match: leave that test out, and"
          + " write the range with the aggregate's own time"),
  SAMPLES_PICKED_BY_LOOKUP(
      "cannot pick its samples by a row that is looked up by time: weigh by buckets of the time in"
          + " a subquery and join those groups, or weigh CASE WHEN test THEN value ELSE 0 END over"
          + " a LEFT JOIN"),
  SUBQUERY_JOINED_BY_TIME(
      "can be joined by time only to a table or VALUES: weigh by buckets of the time in a subquery,"
          + " and join those groups"),
  JOIN_BY_TIME_IN_SUBQUERY(
      "allows no join by time below GROUP BY, DISTINCT, a window, LIMIT or UNION: join the rows of"
          + " that subquery instead"),
  TIME_OF_OPTIONAL_ROW(
      "cannot take its time from a FULL JOIN, a scalar subquery or the right side of an ASOF JOIN:"
          + " start from the table of the samples, and LEFT JOIN the other"),
  UNCLEAR_TIME(
      "needs its time from one column, and not from a window function or a recursive or random WITH"
          + " query: store those rows in a table first"),
  UNCLEAR_SHIFT(
      "cannot undo a zone or a shift that varies by row or branch, or lies under another function:"
          + " give it the stored time"),
  BROKEN_RANGE(
      "cannot end its range at a reading that comes twice, as when the clocks go back or a shift by"
          + " months merges days: write the range with the stored time"),
  NULL_BY_TIME(
      "cannot leave out samples by their time, as a FILTER, nullif or a CASE without ELSE may: write"
          + " the range in WHERE, or give a value with ELSE or coalesce"),
  UNCLEAR_MARKERS(
      "cannot tell whose stale markers count in a CASE that tests the value before it leaves series"
          + " out: pick the series first, as with FILTER"),
  UNCLEAR_BUCKET(
      "cannot tell whether a NULL of this materialized view is a stale marker: read the table, or"
          + " make the view again at cluster version 7, with FILTER to pick its series"),
  NO_END("would hold a value past rows that may be left out: end the range, as with time < now()"),
  UNEVEN_UNION(
      "cannot follow a UNION whose branches have different ranges: write the range outside the"
          + " UNION, or compute the aggregate in each branch"),
  UNCLEAR_KEY(
      "can be grouped by time only with time_bucket, date_bin, date_trunc, extract or a date of its"
          + " own time"),
  SEVERAL_TIMES("needs the same time as the others in its SELECT: give each time a subquery");

  private final String text;

  Refusal(String text) {
    this.text = text;
  }

  TallowException error() {
    return new TallowException(ErrorCode.NOT_SUPPORTED, "a time-weighted aggregate " + text);
  }

  /** A condition that fails if a row needs it. */
  Expression asTest() {
    return Expressions.test(Operation.IS_NULL, Expressions.failing(error()));
  }

  void throwIf(boolean applies) {
    if (applies) {
      throw error();
    }
  }
}
