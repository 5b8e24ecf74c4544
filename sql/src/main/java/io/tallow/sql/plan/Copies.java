package io.tallow.sql.plan;

import io.tallow.model.Rollup;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.scan.RollupQuery;
import io.tallow.sql.api.Page;
import io.tallow.sql.syntax.Errors;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies trees, with new ids for their columns. In a copy, each use of a WITH query is written out,
 * so it looks as it would if the statement had named that query only once.
 */
public final class Copies {
  /** Queries that each name the one before twice would double the tree each time. */
  private static final int MOST_USES = 256;

  private final ColumnIds ids;
  private final Map<Integer, Node.Let> lets = new HashMap<>();
  private final Map<Integer, Integer> slots = new HashMap<>();
  private final Map<Column, Column> renamed = new HashMap<>();
  private int uses;

  /** Takes the WITH queries that lie around the trees. */
  public Copies(ColumnIds ids, Collection<Node.Let> around) {
    this.ids = ids;
    around.stream().filter(Copies::canRepeat).forEach(let -> lets.put(let.slot(), let));
  }

  private static boolean canRepeat(Node.Let let) {
    Projection rows = let.definition();
    return let.recursion() == null
        && rows.outputs().stream().noneMatch(Copies::draws)
        && !draws(rows.input());
  }

  static boolean draws(Node rows) {
    return Nodes.any(rows, step -> Nodes.expressions(step).stream().anyMatch(Copies::draws));
  }

  private static boolean draws(Expression value) {
    return (value instanceof Expression.Call call && call.operation() == Operation.RANDOM)
        || value.children().stream().anyMatch(Copies::draws);
  }

  /** A tree with the same columns, in which each use of a WITH query is written out. */
  public static Node unshared(Node node, ColumnIds ids, List<Node.Let> around) {
    List<Node.Let> inner =
        node instanceof Node.Let let ? Expressions.concat(around, List.of(let)) : around;
    return node instanceof Node.Shared use
        ? new Copies(ids, around).writtenOut(use)
        : Nodes.mapInputs(node, input -> unshared(input, ids, inner));
  }

  public static Projection of(Projection query, ColumnIds ids) {
    Copies copies = new Copies(ids, List.of());
    return query.map(copies::of, copies::of);
  }

  /** An expression over the latest copy. */
  public Expression of(Expression value) {
    return Expressions.replace(value, renamed);
  }

  public Node of(Node node) {
    if (node instanceof Node.Let let) {
      if (canRepeat(let)) {
        lets.put(let.slot(), let);
        return of(let.body());
      }
      slots.put(let.slot(), ids.slot());
    }
    Node step = overCopies(node);
    return switch (step) {
      case Node.Filter _, Node.Top _ -> step;
      case Node.Table table -> {
        Node.Table copy = ids.table(table.schema(), table.regions());
        table
            .schema()
            .columns()
            .forEach(each -> renamed.put(table.column(each), copy.column(each)));
        // A rollup's values can have types that no table's column has, such as integer.
        for (Rollup rollup : table.schema().allRollups()) {
          RollupQuery query = RollupQuery.of(rollup.contents());
          for (int i = 0; i < query.aggregates().size(); i++) {
            Column stored = query.column(rollup.contents(), i);
            renamed.put(table.column(stored), copy.column(stored));
          }
        }
        ids.markersOf(table)
            .forEach(each -> ids.noteMarkers((Column) of(each), of(ids.markerTest(each))));
        yield copy;
      }
      case Node.Values(var columns, Page rows) -> new Node.Values(fresh(columns), rows);
      case Node.Shared(int slot, var columns) ->
          writtenOut(new Node.Shared(slots.getOrDefault(slot, slot), fresh(columns)));
      case Node.Let(int slot, var definition, var recursion, Node body) ->
          new Node.Let(slots.getOrDefault(slot, slot), definition, recursion, body);
      case Node.Compute(Node input, var values) -> new Node.Compute(input, fresh(values));
      case Node.Group(Node input, var keys, var reductions) ->
          new Node.Group(input, fresh(keys), fresh(reductions));
      case Node.Window(Node input, var partition, var order, var calls) ->
          new Node.Window(input, partition, order, fresh(calls));
      case Node.Union(var columns, var branches) -> new Node.Union(fresh(columns), branches);
      case Node.Expand(Node input, Series series, Column value, Column ordinal) ->
          new Node.Expand(input, series, fresh(value), fresh(ordinal));
      case Node.FillGaps(Node input, var range, Column bucket, var series, var filled) ->
          new Node.FillGaps(
              input,
              range,
              (Column) of(bucket),
              series.stream().map(each -> (Column) of(each)).toList(),
              fresh(filled));
      case Node.Join join ->
          join.as(join.kind(), join.mark() == null ? null : fresh(join.mark()), join.test());
      case Node.Weigh _ -> throw new IllegalArgumentException("only bound steps are copied");
    };
  }

  /** The same step, with the same columns of its own, over copies of its inputs. */
  public Node overCopies(Node node) {
    return Nodes.map(node, this::of, this::of);
  }

  /** A use of a WITH query as a copy of that query, unless it is recursive or random. */
  Node writtenOut(Node.Shared use) {
    Node.Let let = lets.get(use.slot());
    if (let == null) {
      return use;
    }
    if (++uses > MOST_USES) {
      throw Errors.pastLimit(
          "the rows of a time series can name WITH queries at most " + MOST_USES + " times");
    }
    Projection rows = let.definition().map(this::of, this::of);
    return new Node.Compute(rows.input(), rows.named(use.columns()));
  }

  private Column fresh(Column column) {
    Column copy = ids.next(column.type());
    if (ids.isSent(column)) {
      ids.markSent(copy);
    }
    renamed.put(column, copy);
    return copy;
  }

  private List<Column> fresh(List<Column> columns) {
    return columns.stream().map(this::fresh).toList();
  }

  public <T> Map<Column, T> fresh(Map<Column, T> values) {
    Map<Column, T> copy = new LinkedHashMap<>();
    values.forEach((column, value) -> copy.put(fresh(column), value));
    return copy;
  }
}
