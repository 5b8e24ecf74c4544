package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.syntax.Errors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds how long the last value of a time-weighted aggregate holds.
 *
 * <p>A value never holds past a time beyond which the query hides the rows, since a hidden row may
 * have changed it. So the aggregate's time is followed down to its table, through groups, views,
 * unions and shared subqueries, and the earliest end that a condition states on that way counts.
 * Where rows are hidden and no end can be read from the condition, the query is refused.
 */
public final class WeighedEnd {
  private static final long NONE = Long.MAX_VALUE;

  /** It is later than any end that is stated, so a stated end prevails. */
  private static final long UNKNOWN = NONE - 1;

  /** How far planning has got, which decides what counts as hiding rows at an unknown time. */
  private enum Stage {
    WRITTEN,
    REWRITING,
    FINAL
  }

  private final Stage stage;
  private final Map<Integer, Projection> definitions = new HashMap<>();
  private final Set<Column> origins = new HashSet<>();

  /** A shared subquery is replaced by its rows, so no later stage sees its conditions. */
  private boolean inDefinition;

  private WeighedEnd(Stage stage) {
    this.stage = stage;
  }

  public static boolean isNeededIn(Node query) {
    return Nodes.any(query, step -> WeighedRange.timeOf(step) != null);
  }

  /** Refuses a query, as it was written, whose ranges cannot be read from it. */
  public static void check(Node query) {
    var _ = new WeighedEnd(Stage.WRITTEN).visit(query);
  }

  /**
   * Writes the ends into the aggregates, before a subquery's rows can take the place of its
   * conditions.
   */
  public static Node apply(Node query) {
    return isNeededIn(query) ? new WeighedEnd(Stage.REWRITING).visit(query) : query;
  }

  /** The same for a step that is about to be planned. */
  static Node.Group settled(Node.Group group) {
    return new WeighedEnd(Stage.FINAL).ended(group);
  }

  /** The columns from which the aggregates' times come. */
  public static Set<Column> originsIn(Node query) {
    if (!isNeededIn(query)) {
      return Set.of();
    }
    WeighedEnd search = new WeighedEnd(Stage.REWRITING);
    var _ = search.visit(query);
    return search.origins;
  }

  private Node visit(Node node) {
    if (node instanceof Node.Let let) {
      definitions.put(let.slot(), let.definition());
    }
    Node visited = Nodes.mapInputs(node, this::visit);
    return visited instanceof Node.Group group ? ended(group) : visited;
  }

  private Node.Group ended(Node.Group group) {
    Expression time = WeighedRange.timeOf(group);
    if (time == null) {
      return group;
    }
    if (stage == Stage.WRITTEN) {
      new WeighedRange(group.input(), time).requirePlain();
    }
    long end = endOf(group.input(), time);
    return new Node.Group(
        group.input(),
        group.keys(),
        Nodes.mapValues(group.reductions(), each -> endingAt(end, each)));
  }

  private static Reduction endingAt(long end, Reduction reduction) {
    if (!(reduction instanceof Reduction.TimeWeighted weighted)) {
      return reduction;
    }
    if (end == UNKNOWN && weighted.span() == Aggregate.Function.HELD_SPAN) {
      throw Errors.unsupported(
          "a time-weighted aggregate whose range has no plain end (compare the aggregate's own time with it, as in time < end)");
    }
    return weighted.at(Math.min(weighted.now(), end));
  }

  /** The time from which on the rows that give this value are hidden. */
  private long endOf(Node node, Expression time) {
    if (!Expressions.reads(time, Nodes.of(node))) {
      return NONE;
    }
    Expressions.addColumns(time, origins);
    long stated = statedIn(node, time);
    if (time instanceof Column) {
      return stated;
    }
    long end = stated;
    for (Column operand : Expressions.columns(List.of(time))) {
      long inherited = endOfTimesIn(node, operand);
      end =
          Math.min(
              end,
              inherited == NONE || TimeGrain.isStartOfBucket(time, operand) ? inherited : UNKNOWN);
    }
    return end;
  }

  /** A condition on a field or a tag says nothing of the range, even if a time is made of it. */
  private long endOfTimesIn(Node node, Expression value) {
    return Expressions.reads(value, column -> column.type().isTimestamp())
        ? endOf(node, value)
        : NONE;
  }

  private long statedIn(Node node, Expression time) {
    return switch (node) {
      case Node.Table _, Node.Values _ -> NONE;
      case Node.Filter filter ->
          Math.min(statedBy(filter.conditions(), time, filter.input()), below(filter, time));
      case Node.Join join
          when join.kind() == Node.Kind.INNER
              || join.kind() == Node.Kind.SEMI
              || Expressions.reads(time, Nodes.of(join.right())) -> {
        Node pairs = Node.Join.of(Node.Kind.INNER, join.left(), join.right(), List.of());
        yield Math.min(statedBy(join.conditions(), time, pairs), below(join, time));
      }
      case Node.Compute(Node input, var values) when Expressions.reads(time, values::containsKey) ->
          endOf(input, Expressions.replace(time, values));
      case Node.Group group when time instanceof Column column -> belowGroups(group, column);
      case Node.Union union when time instanceof Column column -> {
        int position = union.columns().indexOf(column);
        long latest = Long.MIN_VALUE;
        for (Projection branch : union.branches()) {
          latest = Math.max(latest, endOf(branch.input(), branch.outputs().get(position)));
        }
        yield latest;
      }
      case Node.Shared shared when time instanceof Column column -> inDefinitionOf(shared, column);
      case Node.Group _, Node.Union _ -> NONE;
      default -> below(node, time);
    };
  }

  private long below(Node node, Expression time) {
    long end = NONE;
    for (Node input : Nodes.inputs(node)) {
      end = Expressions.reads(time, Nodes.of(input)) ? Math.min(end, statedIn(input, time)) : end;
    }
    return end;
  }

  private long belowGroups(Node.Group group, Column time) {
    Reduction reduction = group.reductions().get(time);
    Expression value =
        reduction == null
            ? group.keys().get(time)
            : reduction.inputs().stream().findFirst().orElse(null);
    return value == null ? NONE : endOfTimesIn(group.input(), value);
  }

  private long inDefinitionOf(Node.Shared shared, Column time) {
    Projection definition = definitions.get(shared.slot());
    if (definition == null) {
      return NONE;
    }
    boolean around = inDefinition;
    inDefinition = true;
    long end = endOf(definition.input(), definition.outputs().get(shared.columns().indexOf(time)));
    inDefinition = around;
    return end;
  }

  private long statedBy(List<Expression> conditions, Expression time, Node rows) {
    long end = NONE;
    for (Expression condition : conditions) {
      end = Math.min(end, statedBy(condition, time, rows));
    }
    return end;
  }

  private long statedBy(Expression condition, Expression time, Node rows) {
    TimeRange range = TimeRange.statedBy(condition, time);
    if (range != null) {
      return range.last() == Long.MAX_VALUE || range.equals(TimeRange.NONE)
          ? NONE
          : ((Constant) condition.children().getLast()).asLong();
    }
    Comparison bound = Comparison.across(condition, time::equals);
    if (bound == null || !bound.left().equals(time)) {
      return stage == Stage.WRITTEN && WeighedRange.testsAlone(condition, time) ? UNKNOWN : NONE;
    }
    if (!bound.isBelow() && !bound.isEquality()) {
      return NONE;
    }
    boolean staysUnknown =
        (stage == Stage.FINAL && WeighedRange.hasVaryingBound(condition, time, rows))
            || (inDefinition && bound.isBelow());
    // A subquery's value becomes a constant later, and says more than the range that it was found
    // in.
    boolean ofOtherRows = Nodes.tableWithTime(rows, bound.right()) != null;
    return Math.min(
        staysUnknown ? UNKNOWN : NONE,
        ofOtherRows || bound.isEquality() ? endOfTimesIn(rows, bound.right()) : NONE);
  }
}
