package io.tallow.sql.bind;

import static io.tallow.model.expression.Timestamps.MICROSECOND;
import static io.tallow.sql.bind.SentSources.CHOICES;
import static io.tallow.sql.bind.SentSources.SHIFTS;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares stored times with those that a PostgreSQL client sends. Such a client reads times cut to
 * microseconds, so a whole microsecond that it sends back stands for every time within that
 * microsecond. For example, {@code time = '10:00:00.123456'} finds the row at .123456389.
 *
 * <p>A time counts as sent if no table contributes to it: a literal, a parameter, or a column of
 * VALUES or unnest. It stays so where it is chosen among stored times, as by coalesce or UNION, and
 * where a stored interval or zone moves it. Two stored times are compared exactly.
 */
final class SentTimes {
  /** The most times of one source that are told from the stored times in the same column. */
  private static final int MOST_LISTED = 100_000;

  private final Scope scope;
  private final Context context;
  private final ColumnIds ids;

  SentTimes(Scope scope) {
    this.scope = scope;
    this.context = scope.context();
    this.ids = scope.ids();
  }

  /** Remembers which columns of a relation hold sent times, and returns the relation. */
  Relation noted(Relation rows) {
    var sources = new SentSources(ids, rows.node());
    if (sources.areSent(rows.node())) {
      Expressions.columns(rows.values()).stream()
          .filter(Nodes.of(rows.node()))
          .forEach(ids::markSent);
    } else if (applies()) {
      sources.noteColumns();
    }
    return rows;
  }

  /** Remembers that a new column holds a value of some rows. */
  void carry(Node rows, Expression value, Expression.Column column) {
    if (isSent(value) || applies()) {
      new SentSources(ids, rows).note(column, value);
    }
  }

  /**
   * A test of whether a whole microsecond is among the sent times that a value may hold. If those
   * cannot be listed, every whole microsecond counts as sent.
   */
  private Expression isSentIn(Expression value, Expression microsecond) {
    Set<Constant> times = new LinkedHashSet<>();
    for (ColumnIds.Sent source : new SentSources(ids, Node.ONE_ROW).in(value)) {
      List<Expression> listed = timesOf(source);
      if (listed == null) {
        return Expressions.test(Operation.EQUAL, microsecond, cut(microsecond));
      }
      listed.stream().map(Constant.class::cast).filter(SentTimes::isWhole).forEach(times::add);
    }
    return Expressions.in(microsecond, times);
  }

  private @Nullable List<Expression> timesOf(ColumnIds.Sent source) {
    Expression value = source.value();
    Node rows = source.rows();
    if (!Expressions.reads(value, _ -> true)
        && Expressions.foldIfPossible(value) instanceof Constant known) {
      return known.hasValue() && known.type().isArray()
          ? ArrayFunctions.knownElements(known)
          : List.of(known);
    }
    Page found =
        rows == null || value.type().isArray() || context.describing() || context.draws() > 0
            ? null
            : new EarlySubqueries(scope)
                .valuesOf(ids.columnFor(source), value, rows, MOST_LISTED + 1);
    return found == null || found.size() > MOST_LISTED
        ? null
        : IntStream.range(0, found.size())
            .<Expression>mapToObj(row -> Constant.at(value.type(), found.column(0), row))
            .toList();
  }

  /** The values by which EXCEPT and INTERSECT match the rows in a union of their two sides. */
  List<Expression> matchKeys(List<Expression.Column> union, Projection first, Projection second) {
    return IntStream.range(0, union.size())
        .mapToObj(i -> matchKey(union.get(i), first.outputs().get(i), second.outputs().get(i)))
        .toList();
  }

  private Expression matchKey(Expression time, Expression first, Expression second) {
    if (!time.type().isTimestamp() || !(mayBeFiner(first) || mayBeFiner(second)) || !applies()) {
      return time;
    }
    List<Expression> isSent =
        Stream.of(first, second)
            .map(side -> isSentIn(side, cut(time)))
            .filter(test -> !test.equals(Constant.FALSE))
            .toList();
    return isSent.isEmpty()
        ? time
        : Calls.call(
            Operation.CASE, time.type(), Calls.join(Operation.OR, isSent), cut(time), time);
  }

  /** Whether a value may hold sent times that stand for another's. Both may be arrays. */
  boolean mayStandFor(Expression sent, Expression stored) {
    return stored.type().element().isTimestamp()
        && mayBeFiner(stored)
        && applies()
        && (isSent(sent)
            || !isSentIn(sent, Constant.nullOf(sent.type().element())).equals(Constant.FALSE));
  }

  /** A test of whether a stored time's microsecond is a sent time, if the array has it. */
  Expression isSentFor(Expression stored, Expression array) {
    if (!mayStandFor(array, stored)) {
      return Constant.FALSE;
    }
    return isSent(array) ? Constant.TRUE : isSentIn(array, cut(stored));
  }

  /** A test of whether a time stands for all of an array's times within its microsecond. */
  Expression standsForAll(Expression time, Expression array) {
    if (!mayStandFor(time, array)) {
      return Constant.FALSE;
    }
    return isSent(time)
        ? Calls.test(Operation.EQUAL, time, Calls.bucket(time, MICROSECOND, 0))
        : isSentIn(time, time);
  }

  /** Takes what {@link Comparisons} has built, and widens each sent time to its microsecond. */
  Expression widen(Expression exact) {
    if (!(exact instanceof Expression.Call call) || call.arguments().isEmpty()) {
      return exact;
    }
    if (call.operation() == Operation.OR) {
      return call.mapChildren(this::widen);
    }
    if (!call.argument(0).type().element().isTimestamp()) {
      return exact;
    }
    if (call.operation() == Operation.IN) {
      return !call.argument(0).type().isArray() && mayBeFiner(call.argument(0)) && applies()
          ? widenList(call)
          : exact;
    }
    if (call.operation() == Operation.NOT_EQUAL) {
      Expression equal = Expressions.test(Operation.EQUAL, call.argument(0), call.argument(1));
      Expression widened = widen(equal);
      return widened.equals(equal) ? exact : Operators.not(widened);
    }
    Comparison comparison = Comparison.of(call);
    if (comparison == null) {
      return exact;
    }
    if (comparison.left().type().isArray()) {
      return comparison.isEquality()
          ? new SentArrays(this).compare(Operation.EQUAL, comparison.left(), comparison.right())
          : exact;
    }
    if (!isSent(comparison.left()) && !isSent(comparison.right())) {
      return applies() ? widenChoices(comparison) : exact;
    }
    Comparison turned = isSent(comparison.left()) ? comparison.flipped() : comparison;
    if (turned.right() instanceof Constant bound
        && ColumnIds.endsMicrosecond(bound)
        && context.traits().readsMicroseconds()) {
      context.exactEnds().add(bound.asLong());
    }
    // The start of a microsecond already is the right bound for these two.
    boolean usesEnd =
        turned.operation() != Operation.LESS && turned.operation() != Operation.GREATER_OR_EQUAL;
    return usesEnd && isSent(turned.right()) && mayBeFiner(turned.left()) && applies()
        ? widen(turned)
        : exact;
  }

  private Expression widen(Comparison exact) {
    if (exact.isEquality() && !(exact.right() instanceof Constant time && !isWhole(time))) {
      ids.noteWidenedEquality();
    }
    Expression stored = exact.left();
    if (exact.right() instanceof Constant sent) {
      if (!isWhole(sent)) {
        return exact.toExpression();
      }
      Expression end = endOf(sent);
      Expression within =
          Expressions.test(
              Operation.AND,
              Expressions.test(Operation.GREATER_OR_EQUAL, stored, sent),
              Expressions.test(Operation.LESS_OR_EQUAL, stored, end));
      return exact.isEquality() ? within : Expressions.test(exact.operation(), stored, end);
    }
    Expression sent = exact.right();
    Expression isWhole = Expressions.test(Operation.EQUAL, sent, cut(sent));
    if (exact.isEquality()) {
      // The first part gives a join its key. The second keeps a time with nanoseconds exact.
      return Expressions.test(
          Operation.AND,
          Expressions.test(Operation.EQUAL, cut(stored), cut(sent)),
          Expressions.test(Operation.OR, isWhole, exact.toExpression()));
    }
    return Expressions.test(exact.operation(), stored, endOf(sent));
  }

  /** Both sides read stored rows, but either may give a sent time at some of them. */
  private Expression widenChoices(Comparison exact) {
    Expression left = exact.left();
    Expression right = exact.right();
    Expression leftEnd = mayBeFiner(right) ? endOf(left) : left;
    Expression rightEnd = mayBeFiner(left) ? endOf(right) : right;
    if (leftEnd.equals(left) && rightEnd.equals(right)) {
      return exact.toExpression();
    }
    if (exact.isEquality()) {
      ids.noteWidenedEquality();
      // The first part gives a join its key.
      return Expressions.test(
          Operation.AND,
          Expressions.test(Operation.EQUAL, cut(left), cut(right)),
          Expressions.test(Operation.LESS_OR_EQUAL, left, rightEnd),
          Expressions.test(Operation.GREATER_OR_EQUAL, leftEnd, right));
    }
    return exact.operation() == Operation.LESS_OR_EQUAL || exact.operation() == Operation.GREATER
        ? Expressions.test(exact.operation(), left, rightEnd)
        : Expressions.test(exact.operation(), leftEnd, right);
  }

  /** The last time that a value stands for. Where it is a stored time, that is the value itself. */
  private Expression endOf(Expression time) {
    if (!time.type().isTimestamp()) {
      return time;
    }
    if (time instanceof Constant sent) {
      return isWhole(sent)
          ? Constant.of(
              sent.type(),
              Math.min(sent.asLong(), Long.MAX_VALUE - MICROSECOND + 1) + MICROSECOND - 1)
          : time;
    }
    if (isSent(time)) {
      return endIf(Expressions.test(Operation.EQUAL, time, cut(time)), time);
    }
    if (time instanceof Expression.Call call
        && (CHOICES.contains(call.operation())
            || (SHIFTS.contains(call.operation()) && !isSent(call.argument(0))))) {
      return time.mapChildren(this::endOf);
    }
    Expression isSent = isSentIn(time, time);
    return isSent.equals(Constant.FALSE) ? time : endIf(isSent, time);
  }

  private static Expression endIf(Expression isWhole, Expression time) {
    Expression end = Calls.call(Operation.ADD, time.type(), time, ColumnIds.WIDENING);
    return Calls.call(Operation.CASE, time.type(), isWhole, end, time);
  }

  private Expression widenList(Expression.Call in) {
    Expression stored = in.argument(0);
    Map<Boolean, List<Constant>> byWholeness =
        in.arguments().stream()
            .skip(1)
            .map(Constant.class::cast)
            .collect(Collectors.partitioningBy(SentTimes::isWhole));
    if (!byWholeness.getOrDefault(true, List.of()).isEmpty()) {
      ids.noteWidenedEquality();
    }
    return Calls.join(
        Operation.OR,
        byWholeness.entrySet().stream()
            .filter(part -> !part.getValue().isEmpty())
            .map(part -> Expressions.in(part.getKey() ? cut(stored) : stored, part.getValue()))
            .toList());
  }

  /** A view means the same to every client, so the times in its text stay exact. */
  private boolean applies() {
    return context.view() == null && context.traits().readsMicroseconds();
  }

  private boolean isSent(Expression time) {
    return !Expressions.reads(time, column -> !ids.isSent(column));
  }

  private boolean mayBeFiner(Expression time) {
    return !isSent(time)
        && !(time instanceof Expression.Bucket bucket
            && bucket.width() % MICROSECOND == 0
            && bucket.origin() % MICROSECOND == 0);
  }

  private static boolean isWhole(Constant time) {
    return time.hasValue() && time.asLong() % MICROSECOND == 0;
  }

  static Expression cut(Expression time) {
    return new Expression.Bucket(time, MICROSECOND, 0);
  }
}
