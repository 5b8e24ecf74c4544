package io.tallow.sql.weighted;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds what tells apart the series that a time-weighted aggregate follows, by tracing its time to
 * where it comes from. Rows whose series cannot be known are refused.
 */
record SeriesOfRows(ColumnIds ids) {
  private static final String GROUP_FIRST =
      " (aggregate its rows by the series and the time in a subquery)";

  /**
   * Some rows and their series.
   *
   * @param rows as they were given, but a union may have gained columns for the tags
   * @param tags by their names, so that the tags of two tables can be matched
   * @param open columns that are part of the series if the aggregate is grouped by them
   * @param doubt why the series cannot be known, if they cannot
   */
  private record Traced(
      Node rows, Map<String, Expression> tags, Map<Column, Open> open, @Nullable String doubt) {
    static Traced unknown(Node rows, String doubt) {
      return new Traced(rows, Map.of(), Map.of(), doubt);
    }

    Traced over(Node other) {
      return new Traced(other, tags, open, doubt);
    }

    boolean isListed() {
      return open.containsValue(Open.LISTED);
    }
  }

  private enum Open {
    /** A time that the statement itself lists. Each group of such rows is one series. */
    LISTED,
    /** A column of DISTINCT, which may as well be a value. */
    OPTIONAL,
    /** A key of GROUP BY. Without it, the groups of several series would be taken for one. */
    NEEDED
  }

  /**
   * Returns the rows, with the values that name the series of each.
   *
   * @param keys those of the aggregate's groups or partitions that do not read the time
   * @param isMeasured whether every aggregate reads a column as its value
   */
  Projection find(Node rows, Expression time, List<Expression> keys, Predicate<Column> isMeasured) {
    Traced traced = trace(rows, time);
    if (traced.doubt != null) {
      throw refusal(traced.doubt);
    }
    Set<Expression> series = new LinkedHashSet<>(traced.tags.values());
    if (traced.isListed()) {
      series.addAll(keys);
    }
    Set<Column> grouped = Expressions.columns(keys);
    traced.open.forEach((column, kind) -> {
      if (grouped.contains(column)) {
        series.add(column);
      } else if (kind == Open.NEEDED && !isMeasured.test(column)) {
        throw refusal(
            "a subquery's groups, with a key that is no tag (group by that key here too)");
      }
    });
    return new Projection(traced.rows, List.copyOf(series));
  }

  private static TallowException refusal(String source) {
    return new TallowException(
        ErrorCode.NOT_SUPPORTED, "a time-weighted aggregate cannot tell the series of " + source);
  }

  private Traced trace(Node rows, Expression time) {
    List<Column> sources = TimeTests.timesIn(time).stream().filter(Nodes.of(rows)).toList();
    return switch (sources.size()) {
      case 0 -> listed(rows);
      case 1 -> traceColumn(rows, sources.getFirst());
      default -> Traced.unknown(rows, "a time that is made of several (give it one of those)");
    };
  }

  private Traced listed(Node rows) {
    return new Traced(rows, Map.of(), Map.of(ids.next(ValueType.TIMESTAMP), Open.LISTED), null);
  }

  private Traced traceColumn(Node node, Column time) {
    return switch (node) {
      case Node.Table table -> ofTable(table, time);
      case Node.Values _ -> listed(node);
      case Node.Shared _ ->
          ids.isSent(time)
              ? listed(node)
              : Traced.unknown(node, "a WITH query that is recursive or random" + GROUP_FIRST);
      case Node.Filter _, Node.Top _ -> below(node, time);
      case Node.Compute compute -> below(node, compute.values().getOrDefault(time, time));
      case Node.Expand expand ->
          Nodes.provides(expand.input(), time) ? below(node, time) : listed(node);
      case Node.FillGaps fill ->
          below(node, fill.filled().containsKey(time) ? fill.filled().get(time).value() : time);
      case Node.Window window -> {
        WindowCall call = window.calls().get(time);
        List<Expression> inputs = call == null ? List.of(time) : call.inputs();
        yield inputs.isEmpty()
            ? Traced.unknown(node, "a time that is made of a rank" + GROUP_FIRST)
            : below(node, inputs.getFirst());
      }
      case Node.Let(int slot, var definition, var recursion, Node body) -> {
        Traced inner = trace(body, time);
        yield inner.over(new Node.Let(slot, definition, recursion, inner.rows));
      }
      case Node.Join join -> {
        Node.Side side = Nodes.provides(join.left(), time) ? Node.Side.LEFT : Node.Side.RIGHT;
        Traced inner = trace(join.side(side), time);
        yield inner.over(join.with(side, inner.rows));
      }
      case Node.Group group -> ofGroups(group, time);
      case Node.Union union -> ofUnion(union, time);
      case Node.Weigh _ -> throw new IllegalArgumentException("outer aggregates are traced first");
    };
  }

  private Traced below(Node step, Expression time) {
    Traced inner = trace(Nodes.inputs(step).getFirst(), time);
    return inner.over(Nodes.mapInputs(step, _ -> inner.rows));
  }

  /** The series are what, beside the time, tells a table's rows apart. */
  private static Traced ofTable(Node.Table table, Column time) {
    TableSchema schema = table.schema();
    var key = schema.key();
    boolean isInKey = key.stream().map(table::column).anyMatch(time::equals);
    if (schema.isKeyless()
        || key.stream().anyMatch(each -> each.equals(schema.serialColumn()))
        || !(isInKey || schema.hasTime())) {
      return Traced.unknown(
          table, "table \"" + schema.name() + "\", whose key is not tags and a time" + GROUP_FIRST);
    }
    Map<String, Expression> tags = new LinkedHashMap<>();
    schema.columns().stream()
        .filter(each -> each.role() == ColumnRole.TAG && !table.column(each).equals(time))
        .forEach(each -> tags.put(each.name(), table.column(each)));
    return new Traced(table, tags, Map.of(), null);
  }

  private Traced ofGroups(Node.Group group, Column time) {
    Reduction reduction = group.reductions().get(time);
    Expression source =
        reduction == null
            ? requireNonNull(group.keys().get(time))
            : reduction.inputs().stream().findFirst().orElse(Constant.TRUE);
    Traced inner = trace(group.input(), source);
    Set<Column> times = TimeTests.timesIn(source);
    boolean isDistinct = group.isDistinct();
    if (inner.isListed() || (isDistinct && inner.doubt != null)) {
      return inner.doubt == null ? listed(group) : inner.over(group);
    }
    Map<String, Expression> tags = new LinkedHashMap<>();
    Map<Column, Open> open = new LinkedHashMap<>();
    group
        .keys()
        .forEach((column, key) -> {
          if (Expressions.reads(key, times::contains) || key instanceof Constant) {
            return;
          }
          if (inner.doubt != null || Expressions.followsFrom(key, inner.tags.values())) {
            tags.put(nameOf(key, inner.tags, "key " + tags.size()), column);
          } else {
            open.put(
                column, isDistinct ? inner.open.getOrDefault(key, Open.OPTIONAL) : Open.NEEDED);
          }
        });
    // Beside these tags, a key such as a status is a value that the series takes for a while.
    if (inner.open.isEmpty()
        && !tags.isEmpty()
        && (isDistinct || tags.keySet().containsAll(inner.tags.keySet()))) {
      open.clear();
    }
    return new Traced(group, tags, open, null);
  }

  /** A tag that was declared with another type than text is shown through a cast. */
  private static String nameOf(Expression value, Map<String, Expression> tags, String otherwise) {
    for (var tag : tags.entrySet()) {
      if (tag.getValue().equals(value)) {
        return tag.getKey();
      }
    }
    return value instanceof Expression.Call call && call.operation() == Operation.CAST
        ? nameOf(call.argument(0), tags, otherwise)
        : otherwise;
  }

  /** Tags are matched by their place among the outputs, and else by their names. */
  private Traced ofUnion(Node.Union union, Column time) {
    int position = union.columns().indexOf(time);
    Map<String, Expression> tags = new LinkedHashMap<>();
    Map<Column, Open> open = new LinkedHashMap<>();
    List<Traced> traced = new ArrayList<>();
    Set<Column> fields = new HashSet<>();
    Set<Column> joined = new HashSet<>();
    for (Projection branch : union.branches()) {
      Expression ownTime = branch.outputs().get(position);
      Traced inner = trace(branch.input(), ownTime);
      if (inner.doubt != null) {
        return inner.over(union);
      }
      traced.add(inner);
      List<Expression> steady = Expressions.concat(inner.tags.values(), inner.open.keySet());
      branch
          .named(union.columns())
          .forEach((column, value) -> {
            if (!inner.isListed()
                && !Expressions.followsFrom(constantOr(value, inner.rows), steady)) {
              (isJoined(value, ownTime, inner.rows) ? joined : fields).add(column);
            }
          });
    }
    List<Traced> branches = new ArrayList<>();
    for (Projection branch : union.branches()) {
      Traced inner = traced.get(branches.size());
      Map<String, Expression> hidden = new LinkedHashMap<>(inner.tags);
      branch
          .named(union.columns())
          .forEach((column, value) -> {
            String name = nameOf(value, inner.tags, "column " + column.id());
            // Beside another branch's field, a constant only stands in for that field.
            Constant label =
                !inner.isListed()
                        && !fields.contains(column)
                        && constantOr(value, inner.rows) instanceof Constant constant
                    ? constant
                    : null;
            boolean isText = label != null && label.hasValue() && label.type() == ValueType.TEXT;
            if (isText && joined.contains(column)) {
              throw refusal(
                  "a UNION with a constant text beside a joined value (compute it in each branch)");
            }
            boolean isSteady = !fields.contains(column) && !joined.contains(column);
            if (((isSteady && hidden.remove(name) != null) || isText)
                && !tags.containsValue(column)) {
              tags.put(tags.containsKey(name) ? "column " + column.id() : name, column);
            } else if (value instanceof Column key && inner.open.containsKey(key)) {
              open.put(column, inner.open.get(key));
            } else if (label != null) {
              open.putIfAbsent(column, Open.OPTIONAL);
            }
          });
      branches.add(new Traced(inner.rows, hidden, inner.open, null));
    }
    if (branches.stream().allMatch(Traced::isListed)) {
      return listed(union);
    }
    List<Column> columns = new ArrayList<>(union.columns());
    Map<String, Expression> hidden = branches.getFirst().tags;
    hidden.forEach((name, tag) -> {
      columns.add(ids.next(tag.type()));
      tags.put(name, columns.getLast());
    });
    List<Projection> wider = new ArrayList<>();
    for (Traced branch : branches) {
      List<Expression> outputs = new ArrayList<>(union.branches().get(wider.size()).outputs());
      hidden.keySet().stream().map(branch.tags::get).filter(Objects::nonNull).forEach(outputs::add);
      if (branch.tags.size() != hidden.size()
          || !Planner.typesOf(outputs).equals(Planner.typesOf(columns))) {
        return Traced.unknown(
            union, "a UNION whose branches have different tags (select the tags in each)");
      }
      wider.add(new Projection(branch.rows, outputs));
    }
    return new Traced(new Node.Union(columns, wider), tags, open, null);
  }

  /** A joined value may as well be one for each series as one for each sample. */
  private static boolean isJoined(Expression value, Expression time, Node rows) {
    Set<Column> read = Nodes.withSources(Expressions.columns(List.of(value)), rows);
    Set<Column> times = Nodes.withSources(TimeTests.timesIn(time), rows);
    return Nodes.any(
        rows,
        step ->
            Nodes.inputs(step).isEmpty()
                && read.stream().anyMatch(Nodes.of(step))
                && times.stream().noneMatch(Nodes.of(step)));
  }

  /** The constant that DISTINCT or GROUP BY has made this column of, or else the value itself. */
  private static Expression constantOr(Expression value, Node rows) {
    if (rows instanceof Node.Group group && group.keys().containsKey(value)) {
      return constantOr(group.keys().get(value), group.input()) instanceof Constant constant
          ? constant
          : value;
    }
    return rows instanceof Node.Filter || rows instanceof Node.Top
        ? constantOr(value, Nodes.inputs(rows).getFirst())
        : value;
  }
}
