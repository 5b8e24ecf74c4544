package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.sql.syntax.Window;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A window function.
 *
 * @param reduction given only for AGGREGATE, which has no other arguments
 */
public record WindowCall(
    Kind kind,
    List<Expression> arguments,
    boolean ignoreNulls,
    @Nullable Reduction reduction,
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
    AGGREGATE;

    /** Whether it gives another row's value, so that it can pass over nulls. */
    public boolean picksAValue() {
      return compareTo(LAG) >= 0 && compareTo(NTH_VALUE) <= 0;
    }
  }

  public record Frame(Window.Unit unit, Bound start, Bound end, Window.Exclusion exclusion) {
    public static final Frame ALL =
        new Frame(
            Window.Unit.ROWS,
            new Bound(Window.Edge.UNBOUNDED_PRECEDING, 0, List.of()),
            new Bound(Window.Edge.UNBOUNDED_FOLLOWING, 0, List.of()),
            Window.Exclusion.NO_OTHERS);
  }

  /**
   * One end of a frame.
   *
   * @param count how many rows or groups away it is
   * @param range for RANGE with an offset: the order's key, and the furthest key that is in the
   *     frame, in one type
   */
  public record Bound(Window.Edge edge, long count, List<Expression> range) {
    Bound map(UnaryOperator<Expression> change) {
      return new Bound(edge, count, Expressions.map(range, change));
    }
  }

  public WindowCall map(UnaryOperator<Expression> change) {
    return new WindowCall(
        kind,
        Expressions.map(arguments, change),
        ignoreNulls,
        reduction == null ? null : Expressions.map(reduction, change),
        new Frame(frame.unit, frame.start.map(change), frame.end.map(change), frame.exclusion));
  }
}
