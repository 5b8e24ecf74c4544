package io.tallow.model.expression;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The arguments of a call at one row, as {@linkplain Values objects}. */
final class Row {
  private final Expression.Call call;
  private final @Nullable Object[] values;
  private @Nullable ZoneId zone;

  Row(Expression.Call call) {
    this.call = call;
    this.values = new Object[call.arguments().size()];
  }

  /** Returns whether the argument has changed. */
  boolean set(int index, @Nullable Object value) {
    boolean changes = !Objects.equals(values[index], value);
    values[index] = value;
    return changes;
  }

  int count() {
    return values.length;
  }

  /** The characters and elements of all arguments. */
  long length() {
    long length = 0;
    for (Object value : values) {
      length +=
          value instanceof String text
              ? text.length()
              : value instanceof List<?> array ? array.size() : 0;
    }
    return length;
  }

  ValueType resultType() {
    return call.type();
  }

  ValueType type(int index) {
    return call.argument(index).type();
  }

  @Nullable Object orNull(int index) {
    return values[index];
  }

  Object get(int index) {
    return requireNonNull(values[index]);
  }

  long integer(int index) {
    return (Long) get(index);
  }

  double real(int index) {
    return (Double) get(index);
  }

  Number numeric(int index) {
    return (Number) get(index);
  }

  String text(int index) {
    return (String) get(index);
  }

  Interval interval(int index) {
    return (Interval) get(index);
  }

  List<@Nullable Object> array(int index) {
    return Values.elements(get(index));
  }

  /** The zone whose id is the last argument, a constant. */
  ZoneId zone() {
    if (zone == null) {
      zone = Timestamps.zone(text(values.length - 1));
    }
    return zone;
  }
}
