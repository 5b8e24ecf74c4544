package io.tallow.sql.template;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.sql.bind.Conditions;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Refiltering;
import io.tallow.sql.rewrite.Staging;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The finished plan of a query of one table. A later statement makes only its scan anew.
 *
 * @param conditions the table's, with their markers
 * @param above by number, the conditions that did not reach the table as they were bound
 */
record KeptPlan(
    Plan plan,
    Plan.Scan scan,
    int firstId,
    List<Expression> conditions,
    Map<Integer, List<Expression>> above) {
  /** Returns null for a query whose plan cannot be kept. */
  static @Nullable KeptPlan of(Projection marked, Conditions open, Staging staging) {
    if (!Refiltering.suits(marked.input())) {
      return null;
    }
    Node rows = sourceOf(marked.input());
    List<Expression> onTable = Nodes.conditionsOf(rows);
    List<List<Expression>> values = open.asBound();
    Map<Integer, List<Expression>> above = new HashMap<>();
    // Rewrites look into the conditions of other steps, so those get no markers.
    UnaryOperator<List<Expression>> others =
        conditions ->
            Conditions.filled(
                conditions,
                marker ->
                    onTable.contains(marker)
                        ? List.of(marker)
                        : above.computeIfAbsent(Conditions.indexOf(marker), values::get));
    Projection rewritten = staging.rewrite(filled(marked, open, others));
    if (!Refiltering.suits(rewritten.input())) {
      return null;
    }
    List<Expression> conditions = Nodes.conditionsOf(sourceOf(rewritten.input()));
    if (!conditions.containsAll(onTable)) {
      return null;
    }
    Plan plan = staging.planRewritten(filled(rewritten, open, Conditions::unmarked));
    Plan.Scan scan = Refiltering.scanOf(plan);
    return scan == null
        ? null
        : new KeptPlan(
            plan, scan, requireNonNull(Nodes.tableOf(rows)).firstId(), conditions, above);
  }

  private static Node sourceOf(Node step) {
    return Nodes.tableOf(step) == null ? sourceOf(Nodes.inputs(step).getFirst()) : step;
  }

  private static Projection filled(
      Projection query, Conditions open, UnaryOperator<List<Expression>> filling) {
    return query.over(Nodes.upwards(query.input(), step -> open.fill(step, filling, 0)));
  }

  /** Returns null if conditions with these values need another plan. */
  @Nullable Plan over(Tables.Stored table, List<List<Expression>> values) {
    for (var condition : above.entrySet()) {
      if (!values.get(condition.getKey()).equals(condition.getValue())) {
        return null;
      }
    }
    Plan.Scan own =
        Refiltering.apply(
            scan,
            new Node.Table(table.schema(), table.regions(), firstId),
            Conditions.filled(conditions, marker -> values.get(Conditions.indexOf(marker))));
    return own == null ? null : Refiltering.withScan(plan, _ -> own);
  }
}
