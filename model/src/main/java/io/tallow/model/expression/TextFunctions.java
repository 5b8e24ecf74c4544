package io.tallow.model.expression;

import java.util.List;
import java.util.function.IntUnaryOperator;

/** Functions on text. Positions and lengths count code points. */
final class TextFunctions {
  private TextFunctions() {}

  /** Maps each character alone, as PostgreSQL does: the capital of ß is not SS. */
  static Vector map(Expression.Call call, Rows rows, IntUnaryOperator function) {
    Operands operands = new Operands(call, rows);
    return operands.toTexts(row -> {
      String text = operands.text(0, row);
      StringBuilder mapped = new StringBuilder(text.length());
      for (int at = 0; at < text.length(); at += Character.charCount(text.codePointAt(at))) {
        mapped.appendCodePoint(function.applyAsInt(text.codePointAt(at)));
      }
      return mapped.toString();
    });
  }

  static Vector concatenate(Operands operands) {
    return operands.toTexts(row -> {
      TextLimits.checkValue((long) operands.text(0, row).length() + operands.text(1, row).length());
      return operands.text(0, row) + operands.text(1, row);
    });
  }

  static Vector length(Operands operands) {
    return operands.toLongs(row -> length(operands.text(0, row)));
  }

  private static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  static Vector substring(Operands operands) {
    return operands.toTexts(row -> {
      long from = count(operands, 1, row) - 1;
      if (operands.count() == 2) {
        return slice(operands.text(0, row), from, Long.MAX_VALUE);
      }
      if (count(operands, 2, row) < 0) {
        throw Failures.invalidArgument("negative substring length not allowed");
      }
      return slice(operands.text(0, row), from, from + count(operands, 2, row));
    });
  }

  static Vector left(Operands operands) {
    return operands.toTexts(row -> {
      String text = operands.text(0, row);
      long count = count(operands, 1, row);
      return slice(text, 0, count < 0 ? length(text) + count : count);
    });
  }

  static Vector right(Operands operands) {
    return operands.toTexts(row -> {
      String text = operands.text(0, row);
      long count = count(operands, 1, row);
      return slice(text, count < 0 ? -count : length(text) - count, Long.MAX_VALUE);
    });
  }

  static Vector replace(Operands operands) {
    return operands.toTexts(row -> {
      String text = operands.text(0, row);
      String target = operands.text(1, row);
      String replacement = operands.text(2, row);
      if (target.isEmpty()) {
        return text;
      }
      StringBuilder result = new StringBuilder();
      int copied = 0;
      for (int at; (at = TextSearch.indexOf(text, target, copied)) >= 0; ) {
        TextLimits.checkValue((long) result.length() + replacement.length());
        result.append(text, copied, at).append(replacement);
        copied = at + target.length();
      }
      TextLimits.checkValue((long) result.length() + text.length() - copied);
      return copied == 0 ? text : result.append(text, copied, text.length()).toString();
    });
  }

  static Vector splitPart(Operands operands) {
    return operands.toTexts(row -> {
      String text = operands.text(0, row);
      String delimiter = operands.text(1, row);
      long field = count(operands, 2, row);
      if (field == 0) {
        throw Failures.invalidArgument("field position must not be zero");
      }
      List<String> parts = TextSearch.split(text, delimiter);
      long index = field > 0 ? field - 1 : parts.size() + field;
      return index >= 0 && index < parts.size() ? parts.get((int) index) : "";
    });
  }

  static Vector position(Operands operands) {
    return operands.toLongs(row -> {
      String text = operands.text(0, row);
      int index = TextSearch.indexOf(text, operands.text(1, row), 0);
      return index < 0 ? 0 : text.codePointCount(0, index) + 1;
    });
  }

  static Vector trimStart(Operands operands) {
    return operands.toTexts(row -> {
      String text = operands.text(0, row);
      int start = 0;
      while (start < text.length() && operands.text(1, row).indexOf(text.codePointAt(start)) >= 0) {
        start = text.offsetByCodePoints(start, 1);
      }
      return text.substring(start);
    });
  }

  static Vector trimEnd(Operands operands) {
    return operands.toTexts(row -> {
      String text = operands.text(0, row);
      int end = text.length();
      while (end > 0 && operands.text(1, row).indexOf(text.codePointBefore(end)) >= 0) {
        end = text.offsetByCodePoints(end, -1);
      }
      return text.substring(0, end);
    });
  }

  /** An integer operand, narrowed so that sums of two cannot overflow. */
  private static long count(Operands operands, int index, int row) {
    return Math.clamp(operands.longs(index)[row], Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  static String slice(String text, long from, long to) {
    int length = length(text);
    int start = Math.clamp(from, 0, length);
    int end = Math.clamp(to, start, length);
    return text.substring(text.offsetByCodePoints(0, start), text.offsetByCodePoints(0, end));
  }
}
