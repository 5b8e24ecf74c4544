package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** Builds calls and casts, and computes at once those that read no column. */
final class Calls {
  private Calls() {}

  static Expression call(Operation operation, ValueType type, Expression... arguments) {
    return call(operation, type, List.of(arguments));
  }

  static Expression call(Operation operation, ValueType type, List<Expression> arguments) {
    Expression call = new Expression.Call(operation, arguments, type);
    return arguments.stream().allMatch(Constant.class::isInstance) ? foldIfPossible(call) : call;
  }

  static Expression test(Operation operation, Expression... arguments) {
    return call(operation, ValueType.BOOLEAN, arguments);
  }

  static Expression bucket(Expression time, long width, long anyStart) {
    Expression bucket = new Expression.Bucket(time, width, Math.floorMod(anyStart, width));
    return time instanceof Constant ? foldIfPossible(bucket) : bucket;
  }

  /** The value where the condition holds, and null elsewhere. */
  static Expression onlyIf(Expression condition, Expression value) {
    return call(Operation.CASE, value.type(), condition, value, Constant.nullOf(value.type()));
  }

  /** Joins conditions by AND or OR, as one flat call. */
  static Expression join(Operation connective, List<Expression> conditions) {
    List<Expression> flat = new ArrayList<>();
    for (Expression condition : conditions) {
      if (condition instanceof Expression.Call call && call.operation() == connective) {
        flat.addAll(call.arguments());
      } else {
        flat.add(condition);
      }
    }
    return flat.size() == 1 ? flat.getFirst() : call(connective, ValueType.BOOLEAN, flat);
  }

  /** A cast that does not involve the text of a time. */
  static Expression convert(Expression value, ValueType type) {
    return value.type() == type ? value : call(Operation.CAST, type, value);
  }

  static Expression cast(Expression value, ValueType type, ZoneId zone) {
    ValueType from = value.type();
    if (from == type) {
      return value;
    }
    if (from == ValueType.TEXT || type == ValueType.TEXT) {
      return call(Operation.CAST, type, value, Constant.of(zone.getId()));
    }
    boolean betweenIntegerAndBoolean =
        (from == ValueType.BOOLEAN && type == ValueType.BIGINT)
            || (from == ValueType.BIGINT && type == ValueType.BOOLEAN);
    if (!betweenIntegerAndBoolean && !(from.isNumber() && type.isNumber())) {
      throw mismatch("cannot cast type " + from.sqlName() + " to " + type.sqlName());
    }
    return convert(value, type);
  }

  static Constant integer(long value) {
    return Constant.of(ValueType.BIGINT, value);
  }

  static TallowException mismatch(String message) {
    return new TallowException(ErrorCode.TYPE_MISMATCH, message);
  }

  private static Expression foldIfPossible(Expression expression) {
    try {
      return Evaluator.fold(expression);
    } catch (TallowException failure) {
      if (failure.code() == ErrorCode.LIMIT_EXCEEDED) {
        throw failure;
      }
      // It may be in a branch that no row takes. If one does, it fails then.
      return expression;
    }
  }
}
