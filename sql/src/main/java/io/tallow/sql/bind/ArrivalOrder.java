package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the order that a step's rows have from the sorts below it. */
final class ArrivalOrder {
  /**
   * Rows and their order.
   *
   * @param node the same rows, but a union may have gained columns for the order
   */
  record Sorted(Node node, List<RowOrder> order) {
    Sorted then(List<RowOrder> later) {
      Set<Expression> seen = new HashSet<>();
      List<RowOrder> both = Expressions.concat(order, later);
      both.removeIf(each -> !seen.add(each.key()));
      return new Sorted(node, both);
    }
  }

  private final ColumnIds ids;
  private final Map<Node.Shared, List<RowOrder>> ofShared = new HashMap<>();

  ArrivalOrder(ColumnIds ids) {
    this.ids = ids;
  }

  /** Lets each shared WITH query give its sort keys too, which its uses could not see otherwise. */
  Node withSharedKeys(Node node) {
    if (!(node instanceof Node.Let let) || let.recursion() != null) {
      return Nodes.mapInputs(node, this::withSharedKeys);
    }
    Sorted rows = of(withSharedKeys(let.definition().input()));
    List<Expression> keys = Expressions.keys(rows.order);
    Node body =
        Nodes.upwards(
            let.body(),
            step -> {
              if (!(step instanceof Node.Shared use) || use.slot() != let.slot()) {
                return step;
              }
              List<Column> added = ids.like(keys);
              var wider = new Node.Shared(use.slot(), Expressions.concat(use.columns(), added));
              ofShared.put(wider, by(added, rows.order));
              return wider;
            });
    var definition =
        new Projection(rows.node, Expressions.concat(let.definition().outputs(), keys));
    return new Node.Let(let.slot(), definition, null, withSharedKeys(body));
  }

  Sorted of(Node node) {
    return switch (node) {
      case Node.Table _, Node.Values _, Node.Grouped _ -> new Sorted(node, List.of());
      case Node.Shared use -> new Sorted(node, ofShared.getOrDefault(use, List.of()));
      case Node.Filter _, Node.Compute _ -> ofInput(node);
      case Node.Top top -> top.order().isEmpty() ? ofInput(top) : new Sorted(top, top.order());
      case Node.Window window -> {
        Sorted input = ofInput(window);
        yield new Sorted(input.node, Expressions.ascending(window.partition()))
            .then(window.order().isEmpty() ? input.order : window.order());
      }
      case Node.Expand expand ->
          ofInput(expand).then(Expressions.ascending(List.of(expand.ordinal())));
      case Node.FillGaps fill ->
          new Sorted(
              fill,
              Expressions.ascending(Expressions.concat(fill.series(), List.of(fill.bucket()))));
      case Node.Let(int slot, var definition, var recursion, Node body) -> {
        Sorted rows = of(body);
        yield new Sorted(new Node.Let(slot, definition, recursion, rows.node), rows.order);
      }
      case Node.Join join -> {
        Sorted left = of(join.left());
        boolean repeatsLeft = join.kind().showsRight() && !join.kind().keepsLeftAsItIs();
        Sorted right = repeatsLeft ? of(join.right()) : new Sorted(join.right(), List.of());
        yield new Sorted(join.with(left.node, right.node, join.conditions()), left.order)
            .then(right.order);
      }
      case Node.Union union -> ofBranches(union);
    };
  }

  private Sorted ofInput(Node step) {
    Sorted input = of(Nodes.inputs(step).getFirst());
    return new Sorted(Nodes.mapInputs(step, _ -> input.node), input.order);
  }

  /** The branches come in turn. Each has its own keys, which are null in the others. */
  private Sorted ofBranches(Node.Union union) {
    List<Sorted> sorted = union.branches().stream().map(each -> of(each.input())).toList();
    List<RowOrder> all = new ArrayList<>(Expressions.ascending(List.of(place(0))));
    sorted.forEach(each -> all.addAll(each.order));
    List<Projection> branches = new ArrayList<>();
    for (int own = 0; own < sorted.size(); own++) {
      List<Expression> outputs = new ArrayList<>(union.branches().get(own).outputs());
      outputs.add(place(own));
      for (int other = 0; other < sorted.size(); other++) {
        for (Expression key : Expressions.keys(sorted.get(other).order)) {
          outputs.add(other == own ? key : Constant.nullOf(key.type()));
        }
      }
      branches.add(new Projection(sorted.get(own).node, outputs));
    }
    List<Column> added = ids.like(Expressions.keys(all));
    return new Sorted(
        new Node.Union(Expressions.concat(union.columns(), added), branches), by(added, all));
  }

  private static Constant place(int branch) {
    return Constant.of(ValueType.BIGINT, branch);
  }

  /** The same directions, with other keys. */
  private static List<RowOrder> by(List<Column> keys, List<RowOrder> order) {
    var next = keys.iterator();
    return Expressions.mapKeys(order, _ -> next.next());
  }
}
