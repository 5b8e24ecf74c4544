package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window function that any node can compute.
 *
 * @param aggregate given only for AGGREGATE, which has no other arguments
 */
public record WindowFunction(
    Kind kind,
    List<Expression> arguments,
    boolean ignoreNulls,
    @Nullable Aggregate aggregate,
    Frame frame) {

  /** LAG and LEAD take a value, a distance and a default; NTH_VALUE a value and a position. */
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    AGGREGATE,
    /** Takes doubles, and two constants: the fraction, and whether to interpolate. */
    PERCENTILE;

    /** Whether it gives another row's value, so that it can pass over nulls. */
    public boolean picksAValue() {
      return compareTo(LAG) >= 0 && compareTo(NTH_VALUE) <= 0;
    }
  }
}
