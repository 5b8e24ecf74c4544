package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** The rows around each row that a window function reads. */
public record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {

  public static final Frame ALL =
      new Frame(
          Unit.ROWS,
          new Bound(Edge.UNBOUNDED_PRECEDING, 0, List.of()),
          new Bound(Edge.UNBOUNDED_FOLLOWING, 0, List.of()),
          Exclusion.NO_OTHERS);

  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  /** In the order of the rows. */
  public enum Edge {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  /**
   * One end of a frame.
   *
   * @param count how many rows or groups away it is
   * @param range for RANGE with an offset: the order's key, and the furthest key that is in the
   *     frame, in one type
   */
  public record Bound(Edge edge, long count, List<Expression> range) {

    private Bound map(UnaryOperator<Expression> change) {
      return range.isEmpty() ? this : new Bound(edge, count, range.stream().map(change).toList());
    }
  }

  public Frame map(UnaryOperator<Expression> change) {
    return new Frame(unit, start.map(change), end.map(change), exclusion);
  }
}
