package io.tallow.sql.bind;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.WindowCall;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds what decides the order and the number of a query's rows. */
record Ordering(Scope scope, Query query, List<RowOrder> order) {

  Node apply(Node input, List<Expression> distinctOn) {
    long offset = count(query.offset(), "OFFSET", 0);
    long limit = count(query.limit(), "LIMIT", Node.NO_LIMIT);
    Node rows = distinctOn.isEmpty() ? input : firstOfEach(input, distinctOn);
    // The latest row for each outer row is the latest to the nanosecond, as with DISTINCT ON.
    boolean isFirstOfEach =
        !distinctOn.isEmpty()
            || (limit == 1 && Nodes.referenced(input).stream().anyMatch(scope::isOuter));
    List<RowOrder> keys = isFirstOfEach ? order : new MicrosecondKeys(scope, input).order(order);
    if (query.withTies() && limit != Node.NO_LIMIT) {
      long reach = new Node.Top(rows, keys, 0, offset, limit).reach();
      return new Node.Top(
          ranked(rows, keys, reach), keys, 0, offset, limit == 0 ? 0 : Node.NO_LIMIT);
    }
    List<RowOrder> unsorted = distinctOn.isEmpty() ? keys : List.of();
    return unsorted.isEmpty() && offset == 0 && limit == Node.NO_LIMIT
        ? rows
        : new Node.Top(rows, unsorted, 0, offset, limit);
  }

  /** The keys of DISTINCT ON must come first in the order, which they complete. */
  private Node firstOfEach(Node input, List<Expression> distinctOn) {
    Set<Expression> missing = new LinkedHashSet<>(distinctOn);
    int leading = 0;
    while (leading < order.size() && distinctOn.contains(order.get(leading).key())) {
      missing.remove(order.get(leading++).key());
    }
    if (!missing.isEmpty() && leading < order.size()) {
      throw Errors.syntax("SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    List<RowOrder> keys = Expressions.concat(order, Expressions.ascending(List.copyOf(missing)));
    int partitionKeys = leading + missing.size();
    return new Node.Top(
        input, new MicrosecondKeys(scope, input).order(keys, partitionKeys), partitionKeys, 0, 1);
  }

  /** The rows whose rank is within reach. */
  private Node ranked(Node input, List<RowOrder> keys, long reach) {
    Column rank = scope.ids().next(ValueType.BIGINT);
    var call = new WindowCall(WindowFunction.Kind.RANK, List.of(), false, null, Frame.ALL);
    Expression within =
        Expressions.test(Operation.LESS_OR_EQUAL, rank, Constant.of(ValueType.BIGINT, reach));
    return Nodes.where(
        new Node.Window(input, List.of(), keys, Map.of(rank, call)), List.of(within));
  }

  private long count(@Nullable Syntax syntax, String clause, long absent) {
    if (syntax == null) {
      return absent;
    }
    Constant count = constant(new Clause(scope).binder(clause), syntax, clause);
    return count.hasValue() ? count.asLong() : absent;
  }

  /** A number of rows, which may be null but not negative. */
  static Constant constant(Binder binder, Syntax syntax, String place) {
    Expression value = binder.bindPreferring(syntax, ValueType.BIGINT);
    if (!value.type().isNumber()) {
      throw Calls.mismatch("argument of " + place + " must be type bigint");
    }
    if (!value.columnIds().isEmpty()) {
      throw Errors.unsupported("an argument of " + place + " that is not constant");
    }
    Constant count = Evaluator.fold(binder.convert(value, ValueType.BIGINT));
    if (count.hasValue() && count.asLong() < 0) {
      throw Errors.invalid(place + " must not be negative");
    }
    return count;
  }
}
