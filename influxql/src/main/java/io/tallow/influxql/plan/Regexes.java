package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Matches Go's regular expressions with SQL's operator, and so within its limits. */
final class Regexes {
  private static final String SPECIAL = "\\.+*?()|[]{}^$";

  /** SQL's classes take in all of Unicode, and Go's only ASCII. */
  private static final Map<String, String> CLASSES =
      Map.of(
          "\\w", "0-9A-Za-z_",
          "[:word:]", "0-9A-Za-z_",
          "\\W", "[:^word:]",
          "\\s", "\\t\\n\\f\\r ",
          "\\S", "\\x{0}-\\x{8}\\x{b}\\x{e}-\\x{1f}!-\\x{10ffff}",
          "[:space:]", "\\t-\\r ",
          "[:alpha:]", "A-Za-z",
          "[:alnum:]", "0-9A-Za-z",
          "[:upper:]", "A-Z",
          "[:lower:]", "a-z");

  /** Stands around a class's members, so that none of them begins or ends a range. */
  private static final String EMPTY_CLASS = "\\P{Any}";

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?s)\\\\Q.*?(?:\\\\E|\\z)|\\\\x\\p{XDigit}{2}|\\\\.|\\[:\\^?[a-z]{1,6}:]|\\[\\^?+]?+|.");

  private Regexes() {}

  /** The values that a pattern such as {@code ^(t1|t2)$} lists, or null for any other pattern. */
  static @Nullable List<Constant> listedBy(Expr.Regex regex) {
    String source = regex.source();
    Costs.looks(source.length());
    if (!source.startsWith("^") || !source.endsWith("$")) {
      return null;
    }
    boolean hasChoices = source.startsWith("^(") && source.endsWith(")$");
    int end = source.length() - (hasChoices ? 2 : 1);
    List<Constant> values = new ArrayList<>();
    StringBuilder value = new StringBuilder();
    for (int at = hasChoices ? 2 : 1; at < end; at++) {
      char next = source.charAt(at);
      if (next == '|' && hasChoices) {
        Costs.parts(2 + value.length() / 16);
        values.add(Constant.of(value.toString()));
        value.setLength(0);
      } else if (next == '\\' && at + 1 < end && isPunctuation(source.charAt(at + 1))) {
        value.append(source.charAt(++at));
      } else if (SPECIAL.indexOf(next) < 0) {
        value.append(next);
      } else {
        return null;
      }
    }
    values.add(Constant.of(value.toString()));
    return values;
  }

  private static boolean isPunctuation(char character) {
    return character < 128 && !Character.isLetterOrDigit(character);
  }

  /** Null for a null text. A bad pattern is refused now, even if no row would reach it. */
  static Expression matches(Expression text, Expr.Regex regex) {
    List<Constant> listed = listedBy(regex);
    if (listed != null) {
      return Expressions.in(text, listed);
    }
    Constant pattern = Constant.of(inSql(regex.source()));
    var _ = Evaluator.fold(Expressions.test(Operation.MATCHES, Constant.of(""), pattern));
    return Expressions.test(Operation.MATCHES, text, pattern);
  }

  /** The names that match, in their order. */
  static List<String> among(Collection<String> names, Expr.Regex regex) {
    Costs.looks(names.size());
    String[] all = names.toArray(String[]::new);
    Expression test = matches(new Expression.Column(0, ValueType.TEXT), regex);
    Rows rows = Rows.of(all.length, List.of(new Vector.Texts(all, all.length)));
    return Arrays.stream(Evaluator.select(test, rows)).mapToObj(row -> all[row]).toList();
  }

  private static String inSql(String source) {
    // In SQL a dot matches a newline too.
    StringBuilder result = new StringBuilder("(?-s)");
    boolean inBrackets = false;
    for (Matcher tokens = TOKEN.matcher(source); tokens.find(); ) {
      String token = tokens.group();
      String members = CLASSES.get(token);
      if (token.length() == 4 && token.startsWith("\\x")) {
        result.append("\\x{").append(token, 2, 4).append('}');
      } else if (inBrackets) {
        boolean touchesHyphen =
            source.startsWith("-", tokens.start() - 1) || source.startsWith("-", tokens.end());
        String fence = touchesHyphen ? EMPTY_CLASS : "";
        result.append(members == null ? token : fence + members + fence);
        inBrackets = !token.equals("]") && !token.equals("[]") && !token.equals("[^]");
      } else {
        result.append(members != null && token.startsWith("\\") ? "[" + members + "]" : token);
        inBrackets = token.startsWith("[") && !token.startsWith("[:");
      }
    }
    return result.toString();
  }
}
