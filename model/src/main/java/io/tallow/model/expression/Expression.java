package io.tallow.model.expression;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.model.version.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A typed expression. The binder has already inserted every cast, so evaluation never guesses. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expression {
  ValueType type();

  /** The direct operands. */
  default List<Expression> children() {
    return switch (this) {
      case Column _, Constant _ -> List.of();
      case Call call -> call.arguments();
      case Bucket bucket -> List.of(bucket.input());
      case Lookup lookup -> lookup.keys();
    };
  }

  /** This expression with each direct operand replaced. */
  default Expression mapChildren(UnaryOperator<Expression> change) {
    return switch (this) {
      case Column _, Constant _ -> this;
      case Call call ->
          new Call(call.operation(), call.arguments().stream().map(change).toList(), call.type());
      case Bucket bucket ->
          new Bucket(change.apply(bucket.input()), bucket.width(), bucket.origin());
      case Lookup(var keys, var sorted, var nearest, var values, var type, int table) ->
          new Lookup(keys.stream().map(change).toList(), sorted, nearest, values, type, table);
    };
  }

  /** The ids of all columns read, ascending. */
  default SortedSet<Integer> columnIds() {
    SortedSet<Integer> ids = new TreeSet<>();
    collectColumnIds(this, ids);
    return ids;
  }

  private static void collectColumnIds(Expression expression, Set<Integer> ids) {
    if (expression instanceof Column column) {
      ids.add(column.id());
    }
    for (Expression child : expression.children()) {
      collectColumnIds(child, ids);
    }
  }

  /** In a scan the id is the schema's column id; above a scan it is a position. */
  record Column(int id, ValueType type) implements Expression {
    // The planner keys its maps by columns, and the quick compiler makes a record's own methods
    // slow.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Column column && id == column.id && type == column.type;
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

  /**
   * Text and packed values are in {@code text}, the rest in {@code bits}. With neither, it is NULL.
   */
  record Constant(ValueType type, @Nullable Long bits, @Nullable String text)
      implements Expression {
    public static final Constant TRUE = of(ValueType.BOOLEAN, 1);
    public static final Constant FALSE = of(ValueType.BOOLEAN, 0);

    public static Constant of(ValueType type, long value) {
      return new Constant(type, value, null);
    }

    public static Constant of(double value) {
      return of(ValueType.DOUBLE, Double.doubleToRawLongBits(value));
    }

    public static Constant of(String value) {
      return new Constant(ValueType.TEXT, null, value);
    }

    /** The value at one row of a vector. */
    public static Constant at(ValueType type, Vector vector, int row) {
      if (vector.isNull(row)) {
        return nullOf(type);
      }
      return switch (vector) {
        case Vector.Longs longs -> of(type, longs.values()[row]);
        case Vector.Doubles doubles -> of(type, Double.doubleToRawLongBits(doubles.values()[row]));
        case Vector.Texts texts -> new Constant(type, null, texts.get(row));
      };
    }

    public static Constant nullOf(ValueType type) {
      return new Constant(type, null, null);
    }

    public boolean hasValue() {
      return bits != null || text != null;
    }

    public long asLong() {
      return Objects.requireNonNull(bits);
    }

    public double asDouble() {
      return Double.longBitsToDouble(asLong());
    }

    public String asText() {
      return Objects.requireNonNull(text);
    }

    /** This value, {@code count} times. */
    public Vector repeat(int count) {
      if (type.storage() == ValueType.Storage.TEXTS) {
        return Runs.whole(count).spread(new Vector.Texts(new @Nullable String[] {text}, 1));
      }
      boolean[] nulls = null;
      if (bits == null) {
        nulls = new boolean[count];
        Arrays.fill(nulls, true);
      }
      if (type.storage() == ValueType.Storage.DOUBLES) {
        double[] values = new double[count];
        Arrays.fill(values, bits == null ? 0 : asDouble());
        return new Vector.Doubles(values, nulls, count);
      }
      long[] values = new long[count];
      Arrays.fill(values, bits == null ? 0 : asLong());
      return new Vector.Longs(values, nulls, count);
    }
  }

  /** An operator or a function. {@link Operation} says what each expects. */
  record Call(Operation operation, List<Expression> arguments, ValueType type)
      implements Expression {
    public Call {
      arguments = operation == Operation.IN ? InList.wrap(arguments) : arguments;
    }

    public static Call of(Operation operation, ValueType type, Expression... arguments) {
      return new Call(operation, List.of(arguments), type);
    }

    public Expression argument(int index) {
      return arguments.get(index);
    }
  }

  /**
   * The start of the fixed-width bucket that holds a time: the form that scans group by fastest.
   *
   * @param origin the start of some bucket, from 0 up to the width
   */
  record Bucket(Expression input, long width, long origin) implements Expression {
    @Override
    public ValueType type() {
      return input.type();
    }

    public long floor(long time) {
      long offset = Math.floorMod(time, width) - origin;
      long start = time - (offset < 0 ? offset + width : offset);
      if (start <= time) {
        return start;
      }
      // Comparisons cut times to microseconds, and must not fail on the very first times.
      if (width == Timestamps.MICROSECOND && origin == 0) {
        return Long.MIN_VALUE;
      }
      throw Failures.outOfRange(ValueType.TIMESTAMP);
    }
  }

  /**
   * A value from a small table that travels with the expression, or null if no row has the keys.
   *
   * @param sorted the table's column for each key. They have no nulls, and its rows ascend by them.
   * @param nearest EQUAL, or how the last column compares with its key. The nearest such row
   *     counts.
   * @param values null if every row has the value TRUE
   * @param table lookups of one statement that share this number differ at most in their keys and
   *     values
   */
  @Since(5)
  record Lookup(
      List<Expression> keys,
      List<LookupColumn> sorted,
      Operation nearest,
      @Nullable LookupColumn values,
      ValueType type,
      int table)
      implements Expression {}
}
