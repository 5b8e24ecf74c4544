package io.tallow.sql.rewrite;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Bucket;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.LinkedHashMap;
import java.util.Map;

/** A day follows from its ten minutes, and scans are fastest with one bucket among their keys. */
final class NestedBuckets {
  private NestedBuckets() {}

  static Node apply(Node node) {
    if (!(node instanceof Node.Group group)) {
      return node;
    }
    Map<Column, Expression> keys = new LinkedHashMap<>(group.keys());
    for (var outer : group.keys().entrySet()) {
      for (var inner : group.keys().entrySet()) {
        if (outer.getValue() instanceof Bucket wide
            && inner.getValue() instanceof Bucket narrow
            && holdsWhole(wide, narrow)) {
          keys.remove(outer.getKey());
          return Nodes.compute(
              apply(new Node.Group(group.input(), keys, group.reductions())),
              Map.of(outer.getKey(), new Bucket(inner.getKey(), wide.width(), wide.origin())));
        }
      }
    }
    return group;
  }

  private static boolean holdsWhole(Bucket wide, Bucket narrow) {
    return wide.input().equals(narrow.input())
        && wide.width() > narrow.width()
        && wide.width() % narrow.width() == 0
        && (wide.origin() - narrow.origin()) % narrow.width() == 0;
  }
}
