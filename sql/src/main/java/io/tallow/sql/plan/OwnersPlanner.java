package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Plans a step that leaves few of the rows of a {@link SeriesChain}, for the owners of those
 * series. Each method returns null if its input is no such chain.
 *
 * @param triesNames whether a chain may leave out the first tag, as in {@link NamedSeries}
 */
record OwnersPlanner(Planner planner, boolean triesNames) {

  /** Each worker of each storage node holds twice as many. */
  private static final int MOST_FIRST_ROWS = 10_000;

  /** Returns null for a plain table too. */
  @Nullable SeriesChain chainOf(Node node) {
    SeriesChain chain = Nodes.tableOf(node) == null ? SeriesChain.of(node) : null;
    return chain != null && (planner.sendsNewSteps() || MergeableSteps.suit(chain)) ? chain : null;
  }

  private @Nullable NamedSeries namesOf(Node node) {
    SeriesChain chain = triesNames && planner.sendsNewSteps() ? SeriesChain.ofNames(node) : null;
    return chain == null ? null : new NamedSeries(planner.withoutNames(), node, chain);
  }

  boolean canGroup(Node input) {
    return chainOf(input) != null || namesOf(input) != null;
  }

  /** The keys and then the reductions. */
  @Nullable Plan groups(Node input, List<Expression> keys, List<Reduction> reductions) {
    if (Reduction.mergeable(reductions) == null) {
      return null;
    }
    SeriesChain chain = chainOf(input);
    if (chain != null) {
      return WholeSeriesPlanner.groups(planner, chain, keys, reductions);
    }
    NamedSeries names = namesOf(input);
    return names == null ? null : names.groups(keys, reductions);
  }

  /** The same for groups with exact percentiles. */
  @Nullable Plan percentiles(Node input, List<Expression> keys, List<Reduction> reductions) {
    List<Reduction> sampled = planner.sendsNewSteps() ? Reduction.sampled(reductions) : null;
    if (sampled == null) {
      return null;
    }
    Function<SeriesChain, Plan> inTwoScans =
        chain ->
            new Plan.Percentiles(
                chain.steps.isEmpty()
                    ? (Plan.Scan)
                        requireNonNull(chain.scans.groups(keys, sampled, null, planner.limits()))
                    : WholeSeriesPlanner.groups(planner, chain, keys, sampled),
                reductions,
                planner.withoutNames().groupOnGateway(input, keys, reductions));
    SeriesChain chain = SeriesChain.of(input);
    if (chain != null) {
      return inTwoScans.apply(chain);
    }
    NamedSeries names = namesOf(input);
    return names == null
        ? null
        : names.unlessRepeated(
            inTwoScans, () -> planner.withoutNames().groupOnGateway(input, keys, reductions));
  }

  @Nullable Layout filtered(Node.Filter filter, Set<Column> wanted) {
    List<Column> columns = List.copyOf(wanted);
    return rows(
        filter,
        columns,
        chain ->
            new WholeSeriesPlanner(planner, chain, columns)
                .rows(columns, List.of(), Node.NO_LIMIT));
  }

  /** Some rows of a step's input, among which are all that it keeps. */
  @Nullable Layout candidates(Node.Top top, Set<Column> needed) {
    if (!planner.sendsNewSteps()
        || top.reach() > MOST_FIRST_ROWS
        || FirstRows.suit(top)
        || hasOneRowASeries(top.input())) {
      return null;
    }
    List<Column> columns = List.copyOf(needed);
    if (top.partitionKeys() == 0) {
      return rows(
          top.input(),
          columns,
          chain ->
              new WholeSeriesPlanner(planner, chain, columns)
                  .rows(columns, top.order(), top.reach()));
    }
    SeriesChain chain = SeriesChain.of(top.input());
    if (chain == null || top.reach() > WholeSeriesPlanner.FEW_ROWS) {
      return null;
    }
    Predicate<Expression> isOfSeries = key -> chain.isOfSeries(chain.steps.size(), key);
    if (!top.partition().stream().allMatch(isOfSeries)) {
      return null;
    }
    var steps = new WholeSeriesPlanner(planner, chain, columns);
    steps.keepBest(
        top.order().stream().filter(each -> !isOfSeries.test(each.key())).toList(),
        top.reach(),
        false);
    return new Layout(steps.rows(columns, List.of(), Node.NO_LIMIT), columns);
  }

  private @Nullable Layout rows(
      Node input, List<Column> columns, Function<SeriesChain, Plan> scan) {
    if (isSorted(input)) {
      return null;
    }
    SeriesChain chain = chainOf(input);
    if (chain != null) {
      return new Layout(scan.apply(chain), columns);
    }
    NamedSeries names = namesOf(input);
    return names == null ? null : new Layout(names.rows(columns, scan), columns);
  }

  /** So few rows may as well travel. */
  private static boolean hasOneRowASeries(Node node) {
    if (!(node instanceof Node.Group group)) {
      return false;
    }
    Node.Table table = Nodes.tableOf(group.input());
    return table != null && group.keys().values().stream().allMatch(table::isOfSeries);
  }

  /** A step above may rely on that order, which a scan does not keep. */
  private static boolean isSorted(Node node) {
    return node instanceof Node.Top
        || (node instanceof Node.Filter filter && isSorted(filter.input()));
  }
}
