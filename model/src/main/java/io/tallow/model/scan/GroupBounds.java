package io.tallow.model.scan;

import io.tallow.model.expression.Vector;
import java.util.List;

/**
 * The bounds of a scan's BRACKET aggregates, for groups that an earlier scan has found. Those
 * groups come first in the answer, in this order, even if they have no rows.
 *
 * @param keys a column for each of the plan's keys, in which no row repeats
 * @param ranges one for each BRACKET, in their order
 */
public record GroupBounds(List<Vector> keys, int size, List<Range> ranges) {
  /** By group, as {@linkplain io.tallow.model.expression.Percentiles#keyOf keys} of doubles. */
  public record Range(long[] lows, long[] highs) {}
}
