package io.tallow.sql.syntax;

import io.tallow.model.scan.Frame.Edge;
import io.tallow.model.scan.Frame.Exclusion;
import io.tallow.model.scan.Frame.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What follows OVER, or a name in the WINDOW clause. */
public sealed interface Window {

  /** {@code OVER name}. */
  record Named(Name name) implements Window {}

  /** A window in parentheses, which may add to a named one. */
  record Spelled(
      @Nullable Name base,
      List<Syntax> partitionBy,
      List<Query.Order> orderBy,
      @Nullable Frame frame)
      implements Window {}

  record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
    public static final Frame DEFAULT =
        new Frame(
            Unit.RANGE,
            new Bound(Edge.UNBOUNDED_PRECEDING, null),
            new Bound(Edge.CURRENT_ROW, null),
            Exclusion.NO_OTHERS);
  }

  /** Only PRECEDING and FOLLOWING have an offset. */
  record Bound(Edge edge, @Nullable Syntax offset) {}
}
