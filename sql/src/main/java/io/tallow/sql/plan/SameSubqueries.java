package io.tallow.sql.plan;

import io.tallow.model.expression.Expression.Column;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the scalar subqueries that a statement has written more than once. */
final class SameSubqueries {
  private SameSubqueries() {}

  /**
   * The other columns that have the value of a subquery's column.
   *
   * @param above the columns that are read above the joins, where an outer join may blank them
   */
  static List<Column> of(Column column, Node rows, Set<Column> above) {
    Projection wanted = renumbered(column, rows);
    return wanted == null
        ? List.of()
        : Expressions.concat(Nodes.referenced(rows), above).stream()
            .distinct()
            .filter(other -> !other.equals(column) && wanted.equals(renumbered(other, rows)))
            .filter(other -> !above.contains(other) || !mayBeBlanked(other, rows))
            .toList();
  }

  private static boolean mayBeBlanked(Column column, Node rows) {
    return Nodes.any(
        rows,
        step ->
            step instanceof Node.Join join
                && switch (join.kind()) {
                  case LEFT, NEAREST -> Nodes.provides(join.right(), column);
                  case FULL -> Nodes.provides(join, column);
                  default -> false;
                });
  }

  /** The subquery that gives a column, with ids that are the same for equal subqueries. */
  private static @Nullable Projection renumbered(Column column, Node node) {
    if (node instanceof Node.Join join
        && join.kind() == Node.Kind.SINGLE
        && Nodes.provides(join.right(), column)) {
      return Copies.draws(join.right()) || !join.conditions().isEmpty()
          ? null
          : Copies.of(new Projection(join.right(), List.of(column)), ColumnIds.apart());
    }
    for (Node input : Nodes.inputs(node)) {
      Projection found = renumbered(column, input);
      if (found != null) {
        return found;
      }
    }
    return null;
  }
}
