package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the outputs of a query that show a stored tag, through any views, groups and aliases. */
final class TagOutputs {
  private final Set<Expression> tags = new HashSet<>();

  /** These are made of a column without repeating it, as a count is. */
  private final Set<Expression> computed = new HashSet<>();

  private TagOutputs() {}

  static List<String> namesIn(Relation rows) {
    var search = new TagOutputs();
    var _ = Nodes.any(rows.node(), search::note);
    Nodes.forEachSource(
        rows.node(),
        (column, value) -> {
          if (search.isTag(value) && !search.computed.contains(column)) {
            search.tags.add(column);
          }
        });
    return IntStream.range(0, rows.names().size())
        .filter(at -> search.isTag(rows.values().get(at)))
        .mapToObj(rows.names()::get)
        .toList();
  }

  private boolean note(Node step) {
    if (step instanceof Node.Table table) {
      tags.addAll(table.tags());
    } else if (step instanceof Node.Grouped group) {
      computed.addAll(group.reductions().keySet());
    } else if (step instanceof Node.Window window) {
      computed.addAll(window.calls().keySet());
    } else if (step instanceof Node.Expand expand) {
      computed.add(expand.value());
    }
    return false;
  }

  private boolean isTag(Expression value) {
    return tags.contains(value)
        || (value instanceof Expression.Call call
            && (call.operation() == Operation.CAST || call.operation() == Operation.LABEL)
            && isTag(call.argument(0)));
  }
}
