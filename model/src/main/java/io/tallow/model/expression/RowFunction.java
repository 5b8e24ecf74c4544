package io.tallow.model.expression;

import org.jspecify.annotations.Nullable;

/** An operation that works on one row at a time, because no array of numbers holds its values. */
interface RowFunction {
  @Nullable Object apply(Row row);

  /** Returns null for a call that {@link Evaluator} runs a column at a time. */
  static @Nullable RowFunction of(Expression.Call call) {
    ValueType first = call.arguments().isEmpty() ? call.type() : call.argument(0).type();
    return switch (call.operation().family()) {
      case CHOICE, COLUMNS -> null;
      case COMPARISON -> first.isPacked() ? Comparisons.ofPacked(call.operation()) : null;
      case ARITHMETIC ->
          switch (first) {
            case NUMERIC -> NumberFunctions.of(call.operation());
            case INTERVAL -> DateFunctions.of(call.operation());
            default -> null;
          };
      case CONVERSION -> Casts.ofRows(call);
      case NUMBERS -> NumberFunctions.of(call.operation());
      case DATES -> DateFunctions.of(call.operation());
      case TEXTS -> TextEditing.of(call.operation());
      case ARRAYS -> ArrayFunctions.of(call.operation());
    };
  }
}
