package io.tallow.sql.modify;

import io.tallow.model.Column;
import io.tallow.model.expression.Expression;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.bind.DeclaredValues;
import io.tallow.sql.modify.TimeProbes.Probe;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stored times match by the microsecond so that a driver's copy of a time finds its row. A column
 * with nanoseconds holds no such copies. So where two such columns meet, a correction must make no
 * change that an exact comparison of them would not.
 *
 * @param exact the statement, bound so that only constants match by the microsecond; null if it
 *     compares no other times
 */
record JoinedNanoseconds(TimeProbes probes, @Nullable BoundUpdate exact) {
  /**
   * A column of times in one reading of a table.
   *
   * @param pairsRows whether a later step can bring two of its times together
   */
  private record Source(Node rows, Expression time, boolean pairsRows) {}

  Probe changesOtherRows() {
    BoundUpdate stricter = exact;
    if (stricter == null) {
      return Probe.NO;
    }
    Probe mayMeet = () -> twoMeet(sourcesOf(stricter)).get();
    return mayMeet.and(
        probes.exist(() -> probes.changes(stricter, BoundUpdate::changes).inexact()));
  }

  /** The changed table comes last. It is mostly the largest, and often need not be read. */
  private List<Source> sourcesOf(BoundUpdate binding) {
    Node rows = probes.statement().filtered(binding.changes()).input();
    List<Source> sources = new ArrayList<>();
    addSources(rows, Nodes.referenced(rows), false, sources);
    return sources.reversed();
  }

  private Probe twoMeet(List<Source> sources) {
    if (sources.isEmpty() || (sources.size() == 1 && !sources.getFirst().pairsRows())) {
      return Probe.NO;
    }
    Source first = sources.getFirst();
    List<Source> rest = sources.subList(1, sources.size());
    Probe meetsAnother = rest.stream().map(this::isFiner).reduce(Probe.NO, Probe::or);
    Probe meetsItself =
        first.pairsRows()
            ? probes.exist(
                () -> probes.crowded(first.rows(), List.of(), first.time(), TimeProbes.ONE))
            : Probe.NO;
    return () ->
        isFiner(first)
            .get()
            .thenCompose(finer -> (finer ? meetsAnother.or(meetsItself) : twoMeet(rest)).get());
  }

  private Probe isFiner(Source source) {
    return probes.hasNanoseconds(source.rows(), source.time());
  }

  private static void addSources(
      Node step, Set<Expression.Column> read, boolean pairsRows, List<Source> sources) {
    Node.Table table = Nodes.tableOf(step);
    if (table == null) {
      for (Node input : Nodes.inputs(step)) {
        boolean pairs =
            step instanceof Node.Grouped
                || step instanceof Node.Window
                || step instanceof Node.Top
                || (step instanceof Node.Let let && !input.equals(let.body()));
        addSources(input, read, pairsRows || pairs, sources);
      }
      return;
    }
    // A correlated subquery's conditions also read its outer row.
    List<Expression> own =
        Nodes.conditionsOf(step).stream()
            .filter(condition -> !Expressions.reads(condition, Nodes.of(table).negate()))
            .toList();
    for (Column column : table.schema().visibleColumns()) {
      Expression time = DeclaredValues.shown(table.schema(), column, table::column);
      if (time.type().isTimestamp() && read.contains(table.column(column))) {
        sources.add(new Source(Nodes.where(table, own), time, pairsRows));
      }
    }
  }
}
