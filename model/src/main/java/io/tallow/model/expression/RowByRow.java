package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link RowFunction} over rows. Nested ones hand each other objects, so only the outermost
 * packs its values, and a row whose arguments repeat the last row's takes that row's result.
 */
final class RowByRow {
  /** About what an element of an array takes in memory, counted as characters. */
  private static final int ELEMENT_WEIGHT = 8;

  private static final int WORK_PER_ROW = 32;

  private RowByRow() {}

  static Vector evaluate(Expression.Call call, RowFunction function, Rows rows) {
    ValueType type = call.type();
    VectorBuilder results = new VectorBuilder(type, rows.size());
    Object previous = null;
    String packed = null;
    for (Object value : apply(call, function, rows)) {
      if (value == null || !type.isPacked()) {
        results.addValue(value);
      } else {
        packed = value.equals(previous) ? packed : Values.pack(type, value);
        previous = value;
        results.addText(packed);
      }
    }
    return results.build();
  }

  private static @Nullable Object[] apply(Expression.Call call, RowFunction function, Rows rows) {
    Operands.chargeFor(call, rows);
    @Nullable Object[][] columns = new Object[call.arguments().size()][];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = objects(call.argument(i), rows);
    }
    boolean takesNulls = call.operation().takesNulls();
    @Nullable Object[] results = new Object[rows.size()];
    Row arguments = new Row(call);
    long characters = 0;
    try {
      for (int row = 0; row < results.length; row++) {
        boolean changes = row == 0;
        boolean hasNull = false;
        for (int i = 0; i < columns.length; i++) {
          Object value = columns[i][Math.min(row, columns[i].length - 1)];
          changes |= arguments.set(i, value);
          hasNull |= value == null;
        }
        if (!changes) {
          results[row] = results[row - 1];
        } else if (takesNulls || !hasNull) {
          Scratch.work(WORK_PER_ROW + arguments.length());
          results[row] = function.apply(arguments);
          long weight = weight(results[row]);
          characters += weight;
          if (weight > 0) {
            TextLimits.count(weight, characters);
          }
        }
      }
    } catch (ArithmeticException | DateTimeException overflow) {
      throw Failures.outOfRange(call.type());
    }
    return results;
  }

  /** A constant gives just one object. */
  private static @Nullable Object[] objects(Expression expression, Rows rows) {
    if (expression instanceof Expression.Constant constant) {
      return new @Nullable Object[] {Values.of(constant)};
    }
    RowFunction function = expression instanceof Expression.Call call ? RowFunction.of(call) : null;
    if (function != null) {
      return apply((Expression.Call) expression, function, rows);
    }
    Vector vector = Evaluator.evaluate(expression, rows);
    @Nullable Object[] objects = new Object[rows.size()];
    if (!(vector instanceof Vector.Texts texts)) {
      Arrays.setAll(objects, row -> Values.at(expression.type(), vector, row));
      return objects;
    }
    for (int row = 0; row < objects.length; row++) {
      boolean repeats = row > 0 && Objects.equals(texts.values()[row], texts.values()[row - 1]);
      objects[row] = repeats ? objects[row - 1] : Values.at(expression.type(), texts, row);
    }
    return objects;
  }

  private static long weight(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case BigDecimal number -> Math.max(number.precision(), number.scale());
      case List<?> elements ->
          elements.stream().mapToLong(element -> ELEMENT_WEIGHT + weight(element)).sum();
      case null, default -> 0;
    };
  }
}
