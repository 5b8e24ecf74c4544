package io.tallow.model.expression;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Spells PostgreSQL's regular expressions for RE2, whose named classes know only ASCII. */
final class PatternDialect {
  private static final String WORD = "\\pL\\p{Nd}_";
  private static final String SPACE =
      "\\t-\\r \\x{85}\\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200a}\\x{2028}\\x{2029}\\x{205f}\\x{3000}";

  /** What stands for each class between brackets, where nothing can be negated. */
  private static final Map<String, String> CLASSES =
      Map.of(
          "\\w", WORD,
          "[:word:]", WORD,
          "\\W", "\\pM\\pS\\pZ\\pC\\p{Nl}\\p{No}\\p{Pd}\\p{Ps}\\p{Pe}\\p{Pi}\\p{Pf}\\p{Po}",
          "\\s", SPACE,
          "[:space:]", SPACE,
          "[:alpha:]", "\\pL",
          "[:alnum:]", "\\pL\\p{Nd}",
          "[:upper:]", "\\p{Lu}",
          "[:lower:]", "\\p{Ll}");

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\Q.*?(?:\\\\E|\\z)|\\\\[xu]\\p{XDigit}++|\\\\.|\\[:[a-z<>]++:]|\\[\\^?+]?+|.");

  private PatternDialect() {}

  static String toRe2(String source) {
    StringBuilder result = new StringBuilder();
    boolean inBrackets = false;
    for (Matcher tokens = TOKEN.matcher(source); tokens.find(); ) {
      String token = tokens.group();
      if (token.length() > 2 && (token.startsWith("\\x") || token.startsWith("\\u"))) {
        result.append(codePoint(token));
      } else if (inBrackets) {
        result.append(CLASSES.getOrDefault(token, token));
        inBrackets = !token.equals("]") && !token.equals("[]") && !token.equals("[^]");
      } else {
        result.append(outsideBrackets(token));
        inBrackets = token.startsWith("[") && !token.startsWith("[:");
      }
    }
    return result.toString();
  }

  /** The digits of \x run on, and the other escape has four. */
  private static String codePoint(String escape) {
    int end = escape.charAt(1) == 'u' ? Math.min(6, escape.length()) : escape.length();
    return "\\x{" + escape.substring(2, end) + "}" + escape.substring(end);
  }

  private static String outsideBrackets(String token) {
    return switch (token) {
      case "\\w" -> "[" + WORD + "]";
      case "\\W" -> "[^" + WORD + "]";
      case "\\s" -> "[" + SPACE + "]";
      case "\\S" -> "[^" + SPACE + "]";
      case "\\Z" -> "\\z";
      default -> token;
    };
  }
}
