package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds calls and casts, and computes at once those that read no column. */
final class Calls {
  private Calls() {}

  static Expression call(Operation operation, ValueType type, Expression... arguments) {
    return call(operation, type, List.of(arguments));
  }

  static Expression call(Operation operation, ValueType type, List<Expression> arguments) {
    Expression call = new Expression.Call(operation, arguments, type);
    for (Expression argument : arguments) {
      if (!(argument instanceof Constant)) {
        return call;
      }
    }
    return Expressions.foldIfPossible(call);
  }

  static Expression test(Operation operation, Expression... arguments) {
    return call(operation, ValueType.BOOLEAN, arguments);
  }

  static Expression bucket(Expression time, long width, long anyStart) {
    Expression bucket = new Expression.Bucket(time, width, Math.floorMod(anyStart, width));
    return time instanceof Constant ? Expressions.foldIfPossible(bucket) : bucket;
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

  /** A cast that no zone affects. */
  static Expression convert(Expression value, ValueType type) {
    ValueType from = value.type();
    if (from == type) {
      return value;
    }
    if (type == ValueType.BIGINT
        && (from == ValueType.INTEGER || from == ValueType.SMALLINT)
        && value instanceof Constant constant) {
      return new Constant(type, constant.bits(), null);
    }
    // What extract gives is a numeric by its type, but need not become one on its way.
    if (type.isNumber() && from == ValueType.NUMERIC && value instanceof Expression.Call call) {
      if (call.operation() == Operation.CAST && call.argument(0).type().isInteger()) {
        return convert(call.argument(0), type);
      }
      if (call.operation() == Operation.FROM_NANOS && type == ValueType.DOUBLE) {
        return call(Operation.FROM_NANOS, type, call.arguments());
      }
    }
    return call(Operation.CAST, type, value);
  }

  static Expression cast(Expression value, ValueType type, ZoneId zone) {
    ValueType from = value.type();
    if (from == type) {
      return value;
    }
    if (!Types.isCastable(from, type)) {
      throw mismatch("cannot cast type " + from.sqlName() + " to " + type.sqlName());
    }
    if (from == ValueType.TEXT || type == ValueType.TEXT || type.isArray()) {
      return call(Operation.CAST, type, value, Constant.of(zone.getId()));
    }
    if (from == ValueType.TIMESTAMP) {
      return convert(Calendar.toLocal(value, zone), type);
    }
    return type == ValueType.TIMESTAMP
        ? Calendar.fromLocal(convert(value, ValueType.LOCAL_TIMESTAMP), zone)
        : convert(value, type);
  }

  /** The operand of a call of this operation, or null for anything else. */
  static @Nullable Expression operand(
      @Nullable Expression expression, Operation operation, int index) {
    return expression instanceof Expression.Call call && call.operation() == operation
        ? call.argument(index)
        : null;
  }

  /** Null where the condition holds, and the value elsewhere. */
  static Expression unless(Expression condition, Expression value) {
    return call(Operation.CASE, value.type(), condition, Constant.nullOf(value.type()), value);
  }

  /** Fails only if a row needs its value. */
  static Expression failing(TallowException failure, ValueType type) {
    return convert(Expressions.failing(failure), type);
  }

  static Expression between(String before, Expression text, String after) {
    Expression start = call(Operation.CONCATENATE, ValueType.TEXT, Constant.of(before), text);
    return call(Operation.CONCATENATE, ValueType.TEXT, start, Constant.of(after));
  }

  static Expression replaceAll(Expression text, Expression pattern, String by) {
    return call(
        Operation.REGEXP_REPLACE, ValueType.TEXT, text, pattern, Constant.of(by), Constant.of("g"));
  }

  static Constant integer(long value) {
    return Constant.of(ValueType.BIGINT, value);
  }

  static TallowException mismatch(String message) {
    return new TallowException(ErrorCode.TYPE_MISMATCH, message);
  }
}
