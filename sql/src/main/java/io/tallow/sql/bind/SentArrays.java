package io.tallow.sql.bind;

import static io.tallow.model.expression.Timestamps.MICROSECOND;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.Expressions;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Supplier;

/** Searches arrays by the rule of {@link SentTimes}. Other arrays get the plain operations. */
record SentArrays(SentTimes times) {
  private static final int LENGTH_IN_MICROSECONDS = "2026-01-05 10:00:00.123456".length();

  Expression position(Expression array, Expression value) {
    Expression exact = positionIn(array, value);
    Expression first =
        choose(
            times.isSentFor(value, array),
            () -> least(exact, positionIn(array, SentTimes.cut(value))),
            exact);
    return choose(times.standsForAll(value, array), () -> positionIn(cutAll(array), value), first);
  }

  Expression remove(Expression array, Expression value) {
    Expression matched =
        choose(times.standsForAll(value, array), () -> cutWithin(array, value), array);
    Expression rest = Calls.call(Operation.ARRAY_REMOVE, array.type(), matched, value);
    return choose(
        times.isSentFor(value, array),
        () -> Calls.call(Operation.ARRAY_REMOVE, array.type(), rest, SentTimes.cut(value)),
        rest);
  }

  /** Compares a value with ANY element of an array that is not known yet. */
  Expression any(Expression value, Operation comparison, Expression array) {
    Expression exact = anyIn(value, comparison, array);
    Supplier<Expression> widened =
        () ->
            switch (comparison) {
              case EQUAL, LESS_OR_EQUAL ->
                  either(exact, anyIn(SentTimes.cut(value), Operation.EQUAL, array));
              case NOT_EQUAL, GREATER -> anyIn(value, comparison, remove(array, value));
              default -> exact;
            };
    return choose(
        times.standsForAll(value, array),
        () ->
            Calls.test(
                Operation.ANY,
                value,
                array,
                Constant.of(comparison.name()),
                Calls.integer(MICROSECOND)),
        choose(times.isSentFor(value, array), widened, exact));
  }

  /** Takes CONTAINS, OVERLAPS or EQUAL. */
  Expression compare(Operation operation, Expression left, Expression right) {
    Expression test = Calls.test(operation, left, right);
    boolean cutsLeft = times.mayStandFor(right, left);
    boolean cutsRight = times.mayStandFor(left, right);
    if (operation != Operation.EQUAL && (cutsLeft || cutsRight) && isListed(right)) {
      List<Expression> found = Expressions.map(right.children(), each -> asIn(left, each));
      return Calls.test(operation, left, Calls.call(Operation.ARRAY, right.type(), found));
    }
    if (operation == Operation.OVERLAPS && (cutsLeft || cutsRight) && isListed(left)) {
      return compare(operation, /* left= */ right, /* right= */ left);
    }
    test = cutsLeft ? either(test, Calls.test(operation, cutAll(left), right)) : test;
    return cutsRight ? either(test, Calls.test(operation, left, cutAll(right))) : test;
  }

  private Expression asIn(Expression array, Expression value) {
    return Calls.call(Operation.ELEMENT, value.type(), array, position(array, value));
  }

  private static boolean isListed(Expression array) {
    return array instanceof Expression.Call call && call.operation() == Operation.ARRAY;
  }

  private static Expression cutAll(Expression array) {
    return isListed(array)
        ? array.mapChildren(SentTimes::cut)
        : cut(array, Constant.of("\\.\\d{6}"));
  }

  private static Expression cutWithin(Expression array, Expression microsecond) {
    // A time within the microsecond shows all its zeros.
    Expression text = Calls.cast(Expressions.later(microsecond, 1), TEXT, ZoneOffset.UTC);
    return cut(
        array, Calls.call(Operation.LEFT, TEXT, text, Calls.integer(LENGTH_IN_MICROSECONDS)));
  }

  /** This goes by the array's text, since earlier releases' nodes cannot change each element. */
  private static Expression cut(Expression array, Expression patternBefore) {
    Expression shorter =
        Calls.replaceAll(
            Calls.cast(array, TEXT, ZoneOffset.UTC),
            Calls.between("(", patternBefore, ")\\d+"),
            "\\1");
    return Calls.cast(shorter, array.type(), ZoneOffset.UTC);
  }

  private static Expression choose(Expression test, Supplier<Expression> then, Expression other) {
    if (test instanceof Constant) {
      return test.equals(Constant.TRUE) ? then.get() : other;
    }
    return Calls.call(Operation.CASE, other.type(), test, then.get(), other);
  }

  private static Expression positionIn(Expression array, Expression value) {
    return Calls.call(Operation.ARRAY_POSITION, INTEGER, array, value);
  }

  private static Expression anyIn(Expression value, Operation comparison, Expression array) {
    return Calls.test(Operation.ANY, value, array, Constant.of(comparison.name()));
  }

  private static Expression least(Expression one, Expression other) {
    return Calls.call(Operation.LEAST, INTEGER, one, other);
  }

  private static Expression either(Expression one, Expression other) {
    return Calls.test(Operation.OR, one, other);
  }
}
