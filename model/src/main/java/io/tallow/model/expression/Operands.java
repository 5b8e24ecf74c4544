package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The evaluated arguments of a call that is null wherever one of them is. */
final class Operands {
  private static final int FEW_ARGUMENTS = 8;

  private final Expression.Call call;
  private final Vector[] vectors;
  private final int size;
  private boolean @Nullable [] nulls;

  Operands(Expression.Call call, Rows rows) {
    this.call = call;
    this.size = rows.size();
    chargeFor(call, rows);
    this.vectors = new Vector[call.arguments().size()];
    for (int i = 0; i < vectors.length; i++) {
      vectors[i] = Evaluator.evaluate(call.argument(i), rows);
      nulls = union(nulls, vectors[i].nulls(), size);
    }
  }

  /** A call holds all its arguments at once, and some take thousands. */
  static void chargeFor(Expression.Call call, Rows rows) {
    if (call.arguments().size() > FEW_ARGUMENTS) {
      long computed =
          call.arguments().stream().filter(each -> !(each instanceof Expression.Constant)).count();
      Scratch.charge(computed * rows.size() * Long.BYTES);
      Scratch.work((long) call.arguments().size() * rows.size());
    }
  }

  static boolean @Nullable [] union(
      boolean @Nullable [] left, boolean @Nullable [] right, int size) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    if (Arrays.equals(left, 0, size, right, 0, size)) {
      return left;
    }
    boolean[] either = new boolean[size];
    for (int row = 0; row < size; row++) {
      either[row] = left[row] || right[row];
    }
    return either;
  }

  boolean @Nullable [] nulls() {
    return nulls;
  }

  int size() {
    return size;
  }

  Operation operation() {
    return call.operation();
  }

  ValueType resultType() {
    return call.type();
  }

  int count() {
    return vectors.length;
  }

  ValueType type(int index) {
    return call.argument(index).type();
  }

  Vector vector(int index) {
    return vectors[index];
  }

  long[] longs(int index) {
    return ((Vector.Longs) vectors[index]).values();
  }

  double[] doubles(int index) {
    return ((Vector.Doubles) vectors[index]).values();
  }

  String text(int index, int row) {
    String text = ((Vector.Texts) vectors[index]).get(row);
    TextLimits.read(text.length());
    return text;
  }

  Expression.Constant constant(int index) {
    return (Expression.Constant) call.argument(index);
  }

  String constantText(int index) {
    return constant(index).asText();
  }

  Vector toLongs(IntToLongFunction atRow) {
    long[] values = new long[size];
    try {
      for (int row = 0; row < size; row++) {
        if (nulls == null || !nulls[row]) {
          values[row] = atRow.applyAsLong(row);
        }
      }
    } catch (ArithmeticException | DateTimeException overflow) {
      throw Failures.outOfRange(call.type());
    }
    if (call.type() == ValueType.INTEGER || call.type() == ValueType.SMALLINT) {
      for (long value : values) {
        Casts.fit(call.type(), value);
      }
    }
    return new Vector.Longs(values, nulls, size);
  }

  Vector toBooleans(IntPredicate atRow) {
    return toLongs(row -> atRow.test(row) ? 1 : 0);
  }

  Vector toDoubles(IntToDoubleFunction atRow) {
    double[] values = new double[size];
    for (int row = 0; row < size; row++) {
      if (nulls == null || !nulls[row]) {
        values[row] = atRow.applyAsDouble(row);
      }
    }
    for (int row = 0; call.type() == ValueType.REAL && row < size; row++) {
      values[row] = Casts.toReal(values[row]);
    }
    return new Vector.Doubles(values, nulls, size);
  }

  Vector toTexts(IntFunction<String> atRow) {
    @Nullable String[] values = new String[size];
    long characters = 0;
    for (int row = 0; row < size; row++) {
      if (nulls == null || !nulls[row]) {
        String value = atRow.apply(row);
        values[row] = value;
        characters += value.length();
        TextLimits.count(value.length(), characters);
      }
    }
    return new Vector.Texts(values, size);
  }
}
