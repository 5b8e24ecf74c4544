package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operations on arrays, which have one dimension and start at 1. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static RowFunction of(Operation operation) {
    return switch (operation) {
      case ARRAY -> ArrayFunctions::gather;
      case ELEMENT ->
          row ->
              slice(row.array(0), row.integer(1), row.integer(1)).isEmpty()
                  ? null
                  : row.array(0).get((int) row.integer(1) - 1);
      case SLICE -> row -> slice(row.array(0), row.integer(1), row.integer(2));
      case CARDINALITY -> row -> Long.valueOf(row.array(0).size());
      case ARRAY_CAT -> ArrayFunctions::concatenate;
      case ARRAY_POSITION -> ArrayFunctions::position;
      case ARRAY_REMOVE ->
          row ->
              row.orNull(0) == null
                  ? null
                  : row.array(0).stream().filter(isSecondOperand(row).negate()).toList();
      case CONTAINS -> row -> truth(row.array(1).stream().allMatch(isInFirstOperand(row)));
      case OVERLAPS -> row -> truth(row.array(1).stream().anyMatch(isInFirstOperand(row)));
      case ANY -> ArrayFunctions::any;
      case ARRAY_TO_STRING -> ArrayFunctions::join;
      case STRING_TO_ARRAY -> ArrayFunctions::split;
      default -> throw new IllegalArgumentException(operation.name());
    };
  }

  private static List<@Nullable Object> gather(Row row) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (int i = 0; i < row.count(); i++) {
      elements.add(row.orNull(i));
    }
    return elements;
  }

  private static List<@Nullable Object> slice(List<@Nullable Object> array, long first, long last) {
    int from = Math.clamp(Math.max(first, 1) - 1, 0, array.size());
    return array.subList(from, Math.clamp(last, from, array.size()));
  }

  private static @Nullable Object concatenate(Row row) {
    if (row.orNull(0) == null || row.orNull(1) == null) {
      return row.orNull(row.orNull(0) == null ? 1 : 0);
    }
    List<@Nullable Object> both = new ArrayList<>(row.array(0));
    both.addAll(row.array(1));
    TextLimits.checkValue(both.size());
    return both;
  }

  private static @Nullable Long position(Row row) {
    for (int i = 0; row.orNull(0) != null && i < row.array(0).size(); i++) {
      if (isSecondOperand(row).test(row.array(0).get(i))) {
        return i + 1L;
      }
    }
    return null;
  }

  private static Predicate<@Nullable Object> isSecondOperand(Row row) {
    return element -> ValueOrder.compareValues(row.type(1), element, row.orNull(1)) == 0;
  }

  private static Predicate<@Nullable Object> isInFirstOperand(Row row) {
    ValueType type = row.type(0).element();
    Set<String> present = new HashSet<>();
    for (Object element : row.array(0)) {
      if (element != null) {
        present.add(ValueOrder.identity(type, Values.pack(type, element)));
      }
    }
    return element ->
        element != null && present.contains(ValueOrder.identity(type, Values.pack(type, element)));
  }

  private static @Nullable Long any(Row row) {
    if (row.orNull(1) == null) {
      return null;
    }
    IntPredicate holds = Comparisons.outcome(Operation.valueOf(row.text(2)));
    Long result = 0L;
    for (Object element : row.array(1)) {
      if (row.count() > 3 && element instanceof Long time) {
        // The earliest times would wrap around.
        element = Math.min(time, time - Math.floorMod(time, row.integer(3)));
      }
      if (element == null || row.orNull(0) == null) {
        result = null;
      } else if (holds.test(ValueOrder.compareValues(row.type(0), row.get(0), element))) {
        return 1L;
      }
    }
    return result;
  }

  private static @Nullable String join(Row row) {
    if (row.orNull(0) == null || row.orNull(1) == null) {
      return null;
    }
    StringJoiner text = new StringJoiner(row.text(1));
    for (Object element : row.array(0)) {
      if (element != null || row.orNull(2) != null) {
        text.add((String) Objects.requireNonNullElseGet(element, () -> row.get(2)));
        TextLimits.checkValue(text.length());
      }
    }
    return text.toString();
  }

  private static @Nullable Object split(Row row) {
    if (row.orNull(0) == null || row.text(0).isEmpty()) {
      return row.orNull(0) == null ? null : List.of();
    }
    String text = row.text(0);
    List<String> parts =
        row.orNull(1) instanceof String delimiter
            ? TextSearch.split(text, delimiter)
            : text.codePoints().mapToObj(ArrayFunctions::character).toList();
    List<@Nullable Object> elements = new ArrayList<>();
    parts.forEach(part -> elements.add(part.equals(row.orNull(2)) ? null : part));
    return elements;
  }

  private static String character(int codePoint) {
    Scratch.chargeText(1);
    return Character.toString(codePoint);
  }

  private static Long truth(boolean value) {
    return value ? 1L : 0L;
  }
}
