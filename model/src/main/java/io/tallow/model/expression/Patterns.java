package io.tallow.model.expression;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** LIKE and regular expressions. RE2 runs in linear time, so no pattern can stall a node. */
final class Patterns {
  private static final int LONGEST_PATTERN = 4096;

  /** RE2/J expands counted repeats when it compiles, and nested ones multiply. */
  private static final long LARGEST_EXPANSION = 100_000;

  private static final Pattern COUNTED_REPEAT = Pattern.compile("\\{(?:\\d+,)?(\\d{1,4}),?\\}");

  private Patterns() {}

  static Vector like(Operands operands) {
    String escape = operands.constantText(2);
    return match(operands, pattern -> likeToRegularExpression(pattern, escape));
  }

  static Vector matches(Operands operands) {
    return match(operands, Patterns::checkExpansion);
  }

  private static Vector match(Operands operands, UnaryOperator<String> toRegularExpression) {
    var last =
        new Object() {
          @Nullable String source;
          @Nullable Pattern compiled;
        };
    return operands.toBooleans(row -> {
      String source = operands.text(1, row);
      if (last.compiled == null || !source.equals(last.source)) {
        last.source = source;
        last.compiled = compile(source, toRegularExpression);
      }
      return last.compiled.matcher(operands.text(0, row)).find();
    });
  }

  private static Pattern compile(String source, UnaryOperator<String> toRegularExpression) {
    if (source.length() > LONGEST_PATTERN) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED, "a pattern is longer than " + LONGEST_PATTERN + " characters");
    }
    try {
      return Pattern.compile(toRegularExpression.apply(source), Pattern.DOTALL);
    } catch (PatternSyntaxException invalid) {
      throw Failures.invalidArgument("invalid regular expression: " + invalid.getDescription());
    }
  }

  private static String checkExpansion(String source) {
    long expansion = source.length();
    for (var repeats = COUNTED_REPEAT.matcher(source); repeats.find(); ) {
      long count = Math.max(1, Long.parseLong(repeats.group(1)));
      boolean ofGroup = repeats.start() > 0 && source.charAt(repeats.start() - 1) == ')';
      expansion = ofGroup ? expansion * count : expansion + count;
      if (expansion > LARGEST_EXPANSION) {
        throw new TallowException(ErrorCode.LIMIT_EXCEEDED, "regular expression is too complex");
      }
    }
    return source;
  }

  private static String likeToRegularExpression(String pattern, String escape) {
    StringBuilder result = new StringBuilder("^");
    boolean escaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      String character = Character.toString(codePoint);
      if (!escaped && character.equals(escape)) {
        escaped = true;
        continue;
      }
      if (!escaped && (codePoint == '%' || codePoint == '_')) {
        result.append(codePoint == '%' ? ".*" : ".");
      } else {
        result.append(Pattern.quote(character));
      }
      escaped = false;
    }
    if (escaped) {
      throw Failures.invalidArgument("LIKE pattern must not end with escape character");
    }
    return result.append('$').toString();
  }
}
