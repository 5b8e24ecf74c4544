package io.tallow.sql.api;

import java.time.Duration;

/**
 * What one statement may use.
 *
 * @param statementLength in characters
 * @param nesting the depth of parentheses, CASE and subqueries
 * @param heldValues rows times columns that the gateway holds at once, to sort or to aggregate
 * @param time how long a statement may work for one page of its result
 */
public record SqlLimits(int statementLength, int nesting, int heldValues, Duration time) {
  public static final SqlLimits DEFAULT =
      new SqlLimits(1 << 20, 32, 32_000_000, Duration.ofSeconds(60));
}
