package io.tallow.model.expression;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** LIKE and the operators on regular expressions. */
final class Patterns {
  private static final int LONGEST_PATTERN = 4096;
  private static final int ANY_RUN = -1;
  private static final int ANY_ONE = -2;

  private Patterns() {}

  static Vector like(Operands operands) {
    String escape = operands.constantText(2);
    return match(
        operands,
        pattern -> {
          int[] elements = likeElements(pattern, escape);
          return text -> matchesLike(elements, text);
        });
  }

  static Vector matches(Operands operands) {
    Regex regex = new Regex();
    return match(
        operands,
        pattern -> {
          // Text in telemetry takes few values, so each is matched only once.
          Map<String, Boolean> known = new HashMap<>();
          return text -> known.computeIfAbsent(text, _ -> regex.matcher(pattern, 0, text).find());
        });
  }

  private static Vector match(Operands operands, Function<String, Predicate<String>> compile) {
    var last =
        new Object() {
          @Nullable String source;
          Predicate<String> compiled = _ -> false;
        };
    return operands.toBooleans(row -> {
      String source = operands.text(1, row);
      if (!source.equals(last.source)) {
        checkLength(source);
        last.source = source;
        last.compiled = compile.apply(source);
      }
      return last.compiled.test(operands.text(0, row));
    });
  }

  static void checkLength(String pattern) {
    if (pattern.length() > LONGEST_PATTERN) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED, "a pattern is longer than " + LONGEST_PATTERN + " characters");
    }
  }

  /** The pattern's code points, with its two wildcards as negative numbers. */
  private static int[] likeElements(String pattern, String escape) {
    int[] elements = new int[pattern.length()];
    int count = 0;
    boolean escaped = false;
    for (int at = 0; at < pattern.length(); ) {
      int codePoint = pattern.codePointAt(at);
      at += Character.charCount(codePoint);
      if (!escaped && escape.indexOf(codePoint) >= 0) {
        escaped = true;
        continue;
      }
      elements[count++] =
          escaped ? codePoint : codePoint == '%' ? ANY_RUN : codePoint == '_' ? ANY_ONE : codePoint;
      escaped = false;
    }
    if (escaped) {
      throw Failures.invalidArgument("LIKE pattern must not end with escape character");
    }
    return Arrays.copyOf(elements, count);
  }

  /** After a mismatch only the latest % needs to take more, so there is no deeper backtracking. */
  private static boolean matchesLike(int[] pattern, String text) {
    int element = 0;
    int afterRun = -1;
    int runEnd = 0;
    for (int at = 0; at < text.length(); ) {
      int codePoint = text.codePointAt(at);
      if (element < pattern.length && pattern[element] == ANY_RUN) {
        afterRun = ++element;
        runEnd = at;
      } else if (element < pattern.length
          && (pattern[element] == ANY_ONE || pattern[element] == codePoint)) {
        element++;
        at += Character.charCount(codePoint);
      } else if (afterRun >= 0) {
        TextLimits.read((long) at - runEnd);
        element = afterRun;
        runEnd += Character.charCount(text.codePointAt(runEnd));
        at = runEnd;
      } else {
        return false;
      }
    }
    while (element < pattern.length && pattern[element] == ANY_RUN) {
      element++;
    }
    return element == pattern.length;
  }
}
