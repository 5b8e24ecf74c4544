package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Argument;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.NamesUsed;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the conditions of a query's WHERE clauses open while the query is bound, so that its tree
 * can serve other literals, arguments and times.
 *
 * <p>A condition here is an operand of a WHERE's AND that has no subquery. In the tree it stands
 * inside a marker. The same binder binds it again for each use, so its meaning never comes from an
 * earlier statement. Whatever is read outside the conditions must be the same at each use.
 */
public final class Conditions {
  private final List<OpenCondition> open = new ArrayList<>();
  private final Map<Expression.Column, Function<UnaryOperator<List<Expression>>, TimeRange>>
      ranges = new HashMap<>();
  private final Set<Integer> argumentsInside = new HashSet<>();
  private final Set<Integer> argumentsOutside = new HashSet<>();
  private boolean isInside;
  private boolean isReusable = true;
  private int particularsRead;

  /** Binds a WHERE clause, and returns what must hold. */
  static List<Expression> bind(Clause clause, Syntax where) {
    Conditions kept = clause.scope().context().conditions();
    boolean isList = where instanceof Syntax.Operator operator && operator.symbol().equals("and");
    String place = isList ? "AND" : "WHERE";
    List<Expression> all = new ArrayList<>();
    for (Syntax part : isList ? ((Syntax.Operator) where).operands() : List.of(where)) {
      if (kept != null && OpenCondition.suits(part)) {
        all.add(kept.marked(clause, part, place));
      } else {
        all.addAll(
            Expressions.conjuncts(clause.binder("WHERE").bind(part, ValueType.BOOLEAN, place)));
      }
    }
    return LaterRows.admit(all, clause);
  }

  private Expression marked(Clause clause, Syntax part, String place) {
    isInside = true;
    try {
      open.add(new OpenCondition(clause, part, place, () -> particularsRead));
    } finally {
      isInside = false;
    }
    return Expression.Call.of(
        Operation.LABEL, ValueType.BOOLEAN, open.getLast().first(), Calls.integer(open.size() - 1));
  }

  /** Notes a look at the clock or the session. */
  void noteParticular() {
    particularsRead++;
    isReusable &= isInside;
  }

  void noteArgument(int index) {
    particularsRead++;
    (isInside ? argumentsInside : argumentsOutside).add(index);
  }

  /** Notes that the tree rests on something that a later use cannot check. */
  void forbidReuse() {
    isReusable = false;
  }

  /** Notes that the gaps of a bucket are filled over a range which follows from some conditions. */
  void noteRange(
      Expression.Column bucket, Function<UnaryOperator<List<Expression>>, TimeRange> range) {
    ranges.put(bucket, range);
  }

  /** The arguments whose values are part of the tree. */
  public Set<Integer> argumentsOutside() {
    return argumentsOutside;
  }

  /** Whether the tree that was bound can serve other statements. */
  public boolean allowReuse(Node tree, List<Argument> arguments) {
    // An argument takes its type from its first use, which must then be repeated with all others.
    return isReusable
        && argumentsOutside.stream()
            .filter(argumentsInside::contains)
            .allMatch(index -> index < arguments.size() && arguments.get(index).type() != null)
        && !Nodes.any(tree, node -> !Nodes.conditionsOf(node).stream().allMatch(this::isAsBound));
  }

  /** False for a marker whose columns a later step has replaced, as groups do in a subquery. */
  public boolean isAsBound(Expression condition) {
    int index = indexOf(condition);
    return index < 0 || condition.children().getFirst().equals(open.get(index).first());
  }

  /** The number of the condition that this marks, or -1 if it is no marker. */
  public static int indexOf(Expression condition) {
    return Calls.operand(condition, Operation.LABEL, 1)
                instanceof Expression.Constant(_, Long index, _)
            && index != null
        ? index.intValue()
        : -1;
  }

  /**
   * Makes the conditions ready for other texts. Returns which of the pieces may differ in those.
   */
  public boolean[] free(Query query, List<@Nullable String> literals) {
    IdentityHashMap<String, Integer> pieces = new IdentityHashMap<>();
    for (int piece = 0; piece < literals.size(); piece++) {
      String literal = literals.get(piece);
      // All empty strings may be one object.
      if (literal != null && !literal.isEmpty()) {
        pieces.put(literal, piece);
      }
    }
    Set<Object> conditions = Collections.newSetFromMap(new IdentityHashMap<>());
    open.forEach(each -> conditions.add(each.syntax()));
    // The parser repeats operands, so a condition's literal can also stand outside it.
    var _ =
        NamesUsed.has(
            query,
            conditions::contains,
            part -> {
              pieces.remove(OpenCondition.literalOf(part));
              return false;
            });
    boolean[] free = new boolean[literals.size()];
    open.forEach(each -> each.prepare(pieces, free));
    return free;
  }

  /** What each condition says in the statement that was bound. */
  public List<List<Expression>> asBound() {
    return open.stream().map(each -> Expressions.conjuncts(each.first())).toList();
  }

  /** What each condition says in another statement of the same shape. Any thread may call it. */
  public List<List<Expression>> bindAgain(Context context, Tables tables, List<String> pieces) {
    return context.settled(() -> {
      List<List<Expression>> all = new ArrayList<>(open.size());
      for (OpenCondition condition : open) {
        all.add(condition.bindAgain(context, tables, pieces));
      }
      return all;
    });
  }

  /** The conditions, with what each marker holds in its place. */
  public static List<Expression> unmarked(List<Expression> conditions) {
    return filled(conditions, marker -> Expressions.conjuncts(marker.children().getFirst()));
  }

  public static List<Expression> filled(
      List<Expression> conditions, Function<Expression, List<Expression>> ofMarker) {
    List<Expression> filled = new ArrayList<>();
    for (Expression condition : conditions) {
      if (indexOf(condition) < 0) {
        filled.add(condition);
      } else {
        filled.addAll(ofMarker.apply(condition));
      }
    }
    return filled;
  }

  /** A step with its markers replaced, and with all that follows from them or from the clock. */
  public Node fill(Node step, UnaryOperator<List<Expression>> filling, long now) {
    return switch (step) {
      case Node.Filter filter -> Nodes.where(filter.input(), filling.apply(filter.conditions()));
      case Node.FillGaps(var input, var range, var bucket, var series, var filled)
          when ranges.containsKey(bucket) -> {
        TimeRange times = requireNonNull(ranges.get(bucket)).apply(filling);
        yield new Node.FillGaps(
            input,
            new Plan.BucketRange(range.bucketOfTime(), range.step(), times),
            bucket,
            series,
            filled);
      }
      case Node.Group(var input, var keys, var reductions) ->
          new Node.Group(
              input,
              keys,
              Nodes.mapValues(
                  reductions,
                  each ->
                      each instanceof Reduction.TimeWeighted weighted ? weighted.at(now) : each));
      default -> step;
    };
  }
}
