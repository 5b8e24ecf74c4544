package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.scan.Aggregate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Steps above a table that never combine rows of two series: filters, and windows, groups, first
 * rows and filled gaps whose keys tell the series apart. A series lies in one region, so its owner
 * can do them all.
 */
final class SeriesChain {

  /**
   * The buckets travel with the plan, and a storage node holds one series' rows for all of them.
   */
  private static final int MOST_FILLED_BUCKETS = 20_000;

  /** Each step's plan looks down this far, so a deep query takes no more than linear time. */
  private static final int MOST_STEPS = 16;

  /** The table with its conditions. */
  final Node source;

  final Node.Table table;
  final ScanPlanner scans;

  /** From the table upwards. */
  final List<Node> steps;

  /** For the input of each step, and then for the result: what its columns are in terms of tags. */
  private final List<Map<Column, Expression>> ofSeries = new ArrayList<>();

  /** The tags that are taken to follow from the others. */
  final List<Column> implied;

  private SeriesChain(Node source, List<Node> steps, boolean goesByNames) {
    this.source = source;
    this.steps = steps;
    table = requireNonNull(Nodes.tableOf(source));
    scans = new ScanPlanner(table, Nodes.conditionsOf(source));
    Collection<Expression> named =
        goesByNames && !steps.isEmpty() ? keysOf(steps.getFirst()) : null;
    implied = table.tags().stream().filter(tag -> named != null && !named.contains(tag)).toList();
    ofSeries.add(Node.Group.distinct(table, table.tags()).keys());
  }

  /** Returns null unless a node is the top of such steps, or a table with none. */
  static @Nullable SeriesChain of(Node node) {
    return of(node, false);
  }

  private static @Nullable SeriesChain of(Node node, boolean goesByNames) {
    List<Node> steps = new ArrayList<>();
    Node rest = node;
    for (; Nodes.tableOf(rest) == null; rest = Nodes.inputs(rest).getFirst()) {
      if (steps.size() == MOST_STEPS || Nodes.inputs(rest).size() != 1) {
        return null;
      }
      steps.addFirst(rest);
    }
    SeriesChain chain = new SeriesChain(rest, steps, goesByNames);
    return steps.stream().allMatch(chain::follow) ? chain : null;
  }

  /** The same for a first step that names only some tags: see {@link NamedSeries}. */
  static @Nullable SeriesChain ofNames(Node node) {
    SeriesChain chain = of(node, true);
    return chain != null && !chain.steps.isEmpty() && chain.isWorthASearch() ? chain : null;
  }

  /**
   * A search for repeated names is cheap beside raw rows. Groups may as well travel if a series has
   * only a few values in them, or if their names are likely to repeat.
   */
  private boolean isWorthASearch() {
    if (implied.size() == table.tags().size()) {
      return false;
    }
    if (!(steps.getFirst() instanceof Node.Group group)) {
      return true;
    }
    int firstTag = table.firstId() + table.schema().firstTagId();
    return scans.tagsThatVary().stream()
            .allMatch(tag -> tag.id() == firstTag || !implied.contains(tag))
        && (!group.keys().values().stream().allMatch(table::isOfSeries)
            || group.reductions().values().stream()
                .anyMatch(each ->
                    each instanceof Reduction.Plain plain
                        && plain.function() == Aggregate.Function.ALL_VALUES));
  }

  private static Collection<Expression> keysOf(Node step) {
    return switch (step) {
      case Node.Window window -> window.partition();
      case Node.Group group -> group.keys().values();
      case Node.Top top -> top.partition();
      default -> List.of();
    };
  }

  /**
   * Whether a value is the same for all rows of a series, at the input of a step or after the last.
   */
  boolean isOfSeries(int step, Expression value) {
    return ofSeries.get(step).keySet().containsAll(Expressions.columns(List.of(value)));
  }

  /** Notes the next step, and tells whether it stays within each series. */
  private boolean follow(Node step) {
    int index = ofSeries.size() - 1;
    Map<Column, Expression> below = ofSeries.getLast();
    List<Expression> keys = new ArrayList<>(implied);
    for (Expression key : keysOf(step)) {
      if (isOfSeries(index, key)) {
        keys.add(Expressions.replace(key, below));
      }
    }
    ofSeries.add(step instanceof Node.Group group ? keysOfSeries(group, index) : below);
    return switch (step) {
      case Node.Filter _ -> true;
      case Node.Window window ->
          scans.tellSeriesApart(keys)
              && window.calls().values().stream().allMatch(call -> call.toFunction() != null);
      case Node.Group group ->
          !group.keys().isEmpty()
              && scans.tellSeriesApart(keys)
              && Reduction.mergeable(List.copyOf(group.reductions().values())) != null;

      case Node.Top top ->
          top.partitionKeys() > 0 && scans.tellSeriesApart(keys) && !FirstRows.suit(top);
      case Node.FillGaps gaps ->
          index == 1
              && gaps.input() instanceof Node.Group
              && !gaps.series().isEmpty()
              && gaps.range().steps() <= MOST_FILLED_BUCKETS;
      default -> false;
    };
  }

  private Map<Column, Expression> keysOfSeries(Node.Group group, int index) {
    Map<Column, Expression> kept = new HashMap<>();
    group
        .keys()
        .forEach((column, key) -> {
          if (isOfSeries(index, key)) {
            kept.put(column, Expressions.replace(key, ofSeries.get(index)));
          }
        });
    return kept;
  }
}
