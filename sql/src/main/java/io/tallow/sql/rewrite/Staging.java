package io.tallow.sql.rewrite;

import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Sizes;
import io.tallow.sql.weighted.StaleMarkers;
import io.tallow.sql.weighted.TimeWeightedPlanner;
import io.tallow.sql.weighted.Weighings;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plans a query in stages. Tallow keeps no statistics, so it reads a subquery or the smaller side
 * of a join first, puts those rows into the query, and rewrites the rest knowing them.
 */
public final class Staging {

  /** A side with more rows than this is given up, and the other side is tried. */
  private static final int MOST_ROWS_READ_FIRST = 100_000;

  private final ColumnIds ids;
  private final Rewriter rewriter;
  private final Planner planner;

  public Staging(SqlLimits limits, boolean sendsNewSteps, ColumnIds ids) {
    this.ids = ids;
    this.rewriter = new Rewriter(ids, sendsNewSteps);
    this.planner = new Planner(limits, sendsNewSteps, ids, this::plan, TimeWeightedPlanner::plan);
  }

  /** Rewriting many joins takes long, so it is a step of the run, which can move to a worker. */
  public Plan start(Projection bound) {
    Projection query = weighed(bound);
    return Rewriter.isSimple(query.input())
        ? plan(query)
        : new Plan.Concatenate(query.types(), List.of(() -> plan(query)));
  }

  /**
   * For a query that is only described. Its parameters are still null, so the shapes of its
   * time-weighted aggregates cannot be judged yet.
   */
  public Plan outline(Projection bound) {
    return Nodes.any(bound.input(), Weighings::isNeededAt)
        ? new Plan.Concatenate(bound.types(), List.of(() -> start(bound)))
        : start(bound);
  }

  /** Refuses a view's query if its time-weighted aggregates would be refused for every reader. */
  public static void checkView(Projection bound, ColumnIds ids) {
    if (Nodes.any(bound.input(), Weighings::isNeededAt)) {
      Weighings.check(apart(bound, ids).input(), ids);
    }
  }

  private Projection weighed(Projection query) {
    if (!Nodes.any(query.input(), Weighings::isNeededAt)) {
      return unlabelled(query);
    }
    Projection apart = apart(query, ids);
    return unlabelled(apart.over(Weighings.resolve(apart.input(), ids)));
  }

  /** Only weighing reads the labels, and an aggregate that keeps one matches no stored one. */
  private Projection unlabelled(Projection query) {
    boolean readsMarkers =
        Nodes.any(
            query.input(),
            step -> step instanceof Node.Table table && !ids.markersOf(table).isEmpty());
    return readsMarkers
        ? query.map(
            rows -> Nodes.mapExpressions(rows, StaleMarkers::unlabelled), StaleMarkers::unlabelled)
        : query;
  }

  private static Projection apart(Projection query, ColumnIds ids) {
    return Inlining.apply(query.over(Weighings.withOwnInputs(query.input(), ids)));
  }

  /** The query with each condition as near to its table as it can go, and no unused value. */
  public Projection filtered(Projection bound) {
    return rewriter.filtered(weighed(bound));
  }

  /** The first half of planning a query that needs no stages. */
  public Projection rewrite(Projection bound) {
    return rewritten(unlabelled(bound));
  }

  private Projection rewritten(Projection query) {
    return Rewriter.isSimple(query.input())
        ? query.over(Filters.pushDown(query.input()))
        : rewriter.rewrite(query);
  }

  /** The second half. */
  public Plan planRewritten(Projection query) {
    return planner.plan(query);
  }

  private Plan plan(Projection query) {
    if (Rewriter.isSimple(query.input())) {
      return planRewritten(rewritten(query));
    }
    Projection rewritten = rewriter.rewrite(query);
    Cut cut = new Cut(ids.slot(), rewritten.input());
    Projection rest = rewritten.over(cut.apply(rewritten.input()));
    if (cut.let != null) {
      return shared(cut.let, rest);
    }
    return cut.side == null ? planner.plan(rewritten) : joined(cut, cut.side, rest);
  }

  private Plan shared(Node.Let let, Projection rest) {
    Plan first = plan(let.definition());
    if (let.recursion() instanceof Node.Recursion(Projection step, boolean distinct)) {
      first = new Plan.Repeat(first, rows -> plan(filled(step, let.slot(), rows)), distinct);
    }
    return new Plan.Staged(
        first,
        rest.types(),
        rows -> plan(filled(rest, let.slot(), rows)),
        () -> planner.plan(rest));
  }

  private static Projection filled(Projection query, int slot, Page rows) {
    return query.over(Nodes.fill(query.input(), slot, rows));
  }

  private Plan joined(Cut cut, Node side, Projection rest) {
    Set<Column> read = Nodes.referenced(rest.input());
    read.addAll(Expressions.columns(rest.outputs()));
    List<Column> columns = read.stream().filter(Nodes.of(side)).toList();
    boolean onTrial = streams(side);

    Node first = onTrial ? Node.Top.limit(side, MOST_ROWS_READ_FIRST + 1) : side;
    return new Plan.Staged(
        plan(new Projection(first, List.copyOf(columns))),
        rest.types(),
        rows -> plan(cut.close(rest, (join, at) -> join.with(at, new Node.Values(columns, rows)))),
        () ->
            planner.plan(
                cut.close(rest, (join, at) -> join.with(at, new Node.Shared(cut.slot, columns)))),
        onTrial
            ? new Plan.Trial(
                MOST_ROWS_READ_FIRST,
                () -> plan(cut.close(rest, (join, at) -> join.withLarge(at).with(at, side))))
            : null);
  }

  /** Whether a step gives its first rows without holding all of them. */
  private static boolean streams(Node node) {
    return switch (node) {
      case Node.Table _, Node.Expand _, Node.Join _, Node.Window _ -> true;
      case Node.Filter _, Node.Compute _, Node.Union _ ->
          Nodes.inputs(node).stream().anyMatch(Staging::streams);
      default -> false;
    };
  }

  private static boolean readsTable(Node node) {
    return Nodes.any(node, Node.Table.class::isInstance);
  }

  /** Takes the first part that is worth reading first out of a tree. */
  private static final class Cut {
    final int slot;

    /** Rows that are all in memory gain nothing from stages. */
    final boolean readsTable;

    Node.@Nullable Let let;
    @Nullable Node side;

    /** Read first, the samples of a time-weighted aggregate would be those of all history. */
    final Set<Column> weighedTimes = new HashSet<>();

    Cut(int slot, Node query) {
      this.slot = slot;
      this.readsTable = readsTable(query);
    }

    Node apply(Node node) {
      if (let != null || side != null) {
        return node;
      }
      if (node instanceof Node.Let found) {
        let = found;
        return found.body();
      }
      if (node instanceof Node.Weigh weigh) {
        weighedTimes.addAll(Expressions.columns(List.of(weigh.time())));
      }
      if (!(node instanceof Node.Join join)) {
        return Nodes.mapInputs(node, this::apply);
      }
      if (join.isDependent()) {
        return join.with(Node.Side.LEFT, apply(join.left()));
      }
      Node.Side chosen = readsTable || !weighedTimes.isEmpty() ? choose(join) : null;
      if (chosen != null && hasSamples(join.side(chosen))) {
        Node other = join.side(chosen.other());
        boolean isOpen =
            !(other instanceof Node.Values)
                && !hasSamples(other)
                && !join.foundLarge().contains(chosen.other());
        chosen = isOpen && join.conditions().isEmpty() ? chosen.other() : null;
      }
      if (chosen == null) {
        return Nodes.mapInputs(join, this::apply);
      }
      side = chosen == Node.Side.LEFT ? join.left() : join.enoughOfRight();
      return join.with(chosen, new Node.Shared(slot, List.of()));
    }

    private boolean hasSamples(Node rows) {
      return weighedTimes.stream().anyMatch(Nodes.of(rows));
    }

    /** Changes the join from which a side was taken. */
    Projection close(Projection rest, BiFunction<Node.Join, Node.Side, Node> change) {
      UnaryOperator<Node> atGap =
          node -> {
            for (Node.Side at : Node.Side.values()) {
              if (node instanceof Node.Join join
                  && join.side(at) instanceof Node.Shared gap
                  && gap.slot() == slot) {
                return change.apply(join, at);
              }
            }
            return node;
          };
      return rest.over(Nodes.upwards(rest.input(), atGap));
    }

    private static Node.@Nullable Side choose(Node.Join join) {
      if (join.right() instanceof Node.Values || join.foundLarge().size() == 2) {
        return null;
      }
      if (join.conditions().isEmpty()) {
        // It may turn out to be one row, and so a constant.
        return join.foundLarge().isEmpty() ? Node.Side.RIGHT : null;
      }
      return join.left() instanceof Node.Values || !readsTable(join) ? null : Sizes.smaller(join);
    }
  }
}
