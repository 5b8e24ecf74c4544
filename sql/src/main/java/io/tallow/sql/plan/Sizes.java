package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import java.util.Collection;

/**
 * Guesses how many rows a step gives. Nothing is counted, so a guess only says what to try first.
 */
public final class Sizes {
  private static final double VALUES_OF_A_TAG = 100;
  private static final double ROWS_OF_A_SERIES = 10_000;
  private static final double ROWS_UNKNOWN = 1_000;

  private Sizes() {}

  /** The side that is likely to be smaller, or else the right. */
  public static Node.Side smaller(Node.Join join) {
    if (join.foundLarge().size() == 1) {
      return join.foundLarge().iterator().next().other();
    }
    return rows(join.left()) < rows(join.right()) ? Node.Side.LEFT : Node.Side.RIGHT;
  }

  private static double rows(Node node) {
    return switch (node) {
      case Node.Table table -> series(table) * (table.schema().hasTime() ? ROWS_OF_A_SERIES : 1);
      case Node.Values values -> values.rows().size();
      case Node.Shared _ -> ROWS_UNKNOWN;
      case Node.Filter filter -> rows(filter.input()) / 2;
      case Node.Grouped group -> groups(group.input(), group.keys().values());

      case Node.Top top ->
          Math.min(rows(top.input()), top.count() * groups(top.input(), top.partition()));
      case Node.Expand expand -> rows(expand.input()) * ROWS_UNKNOWN;
      case Node.Join join ->
          join.kind().showsRight() && !join.kind().keepsLeftAsItIs()
              ? Math.max(rows(join.left()), rows(join.right()))
              : rows(join.left());
      case Node.Union _, Node.Compute _, Node.Window _, Node.FillGaps _, Node.Let _ ->
          Nodes.inputs(node).stream().mapToDouble(Sizes::rows).sum();
    };
  }

  private static double groups(Node input, Collection<Expression> keys) {
    return keys.isEmpty() ? 1 : Math.min(rows(input), Math.pow(VALUES_OF_A_TAG, keys.size()));
  }

  private static double series(Node.Table table) {
    return Math.pow(VALUES_OF_A_TAG, table.tags().size());
  }
}
