package io.tallow.model.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.tallow.model.memory.Scratch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that take apart what a regular expression matches. */
final class RegexFunctions {
  private final Regex regex = new Regex();

  RowFunction of(Operation operation) {
    return switch (operation) {
      case REGEXP_SUBSTRING -> this::substring;
      case REGEXP_MATCH -> this::groups;
      case REGEXP_SPLIT_TO_ARRAY -> this::split;
      case REGEXP_REPLACE -> this::replace;
      case SIMILAR_TO_ESCAPE -> row -> ofSimilarTo(row.text(0), row.text(1));
      default -> throw new IllegalArgumentException(operation.name());
    };
  }

  private Matcher matcher(Row row, String flags, String known) {
    if (!flags.chars().allMatch(flag -> known.indexOf(flag) >= 0)) {
      throw Failures.unsupported("\"" + Failures.shortened(flags) + "\" as a pattern's options");
    }
    String wanted = (flags.contains("i") ? "(?i)" : "") + row.text(1);
    // PostgreSQL takes the longest match, unless a quantifier asks for less.
    boolean reluctant = Stream.of("*?", "+?", "??", "}?").anyMatch(wanted::contains);
    return regex.matcher(wanted, reluctant ? 0 : Pattern.LONGEST_MATCH, row.text(0));
  }

  private @Nullable String substring(Row row) {
    Matcher match = matcher(row, "", "");
    return match.find() ? match.group(Math.min(1, match.groupCount())) : null;
  }

  private @Nullable Object groups(Row row) {
    Matcher match = matcher(row, row.text(2), "i");
    if (!match.find()) {
      return null;
    }
    List<@Nullable Object> groups = new ArrayList<>();
    for (int group = Math.min(1, match.groupCount()); group <= match.groupCount(); group++) {
      groups.add(match.group(group));
    }
    return groups;
  }

  /** After an empty match the search moves on by one char, which may be half of a character. */
  private static boolean findWhole(Matcher match, String text) {
    if (!match.find()) {
      return false;
    }
    int at = match.start();
    boolean cuts =
        at > 0
            && at < text.length()
            && Character.isSurrogatePair(text.charAt(at - 1), text.charAt(at));
    return !cuts || match.find(at + 1);
  }

  /** An empty match does not split at either end, nor right after another match. */
  private List<String> split(Row row) {
    String text = row.text(0);
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (Matcher match = matcher(row, row.text(2), "i"); findWhole(match, text); ) {
      Scratch.check();
      if (match.end() > start && match.start() < text.length()) {
        Scratch.chargeText((long) match.start() - start);
        parts.add(text.substring(start, match.start()));
        start = match.end();
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  private String replace(Row row) {
    Matcher match = matcher(row, row.text(3), "ig");
    boolean everyMatch = row.text(3).contains("g");
    StringBuilder result = new StringBuilder();
    int copied = 0;
    for (boolean more = true; more && findWhole(match, row.text(0)); more = everyMatch) {
      Scratch.work(1L + row.text(2).length());
      expand(row.text(0), row.text(2), match, result.append(row.text(0), copied, match.start()));
      copied = match.end();
    }
    return result.append(row.text(0), copied, row.text(0).length()).toString();
  }

  /** \1 to \9 stand for groups, and \& for the whole match. */
  private static void expand(String text, String replacement, Matcher match, StringBuilder result) {
    for (int at = 0; at < replacement.length(); at++) {
      boolean escapes = replacement.charAt(at) == '\\' && at + 1 < replacement.length();
      int group = escapes ? "&123456789".indexOf(replacement.charAt(at + 1)) : -1;
      if (group < 0) {
        result.append(replacement.charAt(at));
      } else if (group <= match.groupCount() && match.start(group) >= 0) {
        result.append(text, match.start(group), match.end(group));
      }
      at += group >= 0 || replacement.startsWith("\\\\", at) ? 1 : 0;
      TextLimits.checkValue(result.length());
    }
  }

  private static String ofSimilarTo(String pattern, String escape) {
    if (escape.codePoints().count() > 1) {
      throw Failures.invalidArgument("an escape string must be empty or one character");
    }
    StringBuilder regex = new StringBuilder("^(?:");
    boolean escaped = false;
    int brackets = 0;
    for (int code : pattern.codePoints().toArray()) {
      String character = Character.toString(code);
      if (escaped) {
        regex.append('\\').append(character);
      } else if (!character.equals(escape)) {
        brackets += code == '[' ? 1 : code == ']' && brackets > 0 ? -1 : 0;
        regex.append(
            switch (brackets > 0 && code != '\\' ? "" : character) {
              case "%" -> ".*";
              case "_" -> ".";
              case "(" -> "(?:";
              case "\\", ".", "^", "$" -> "\\" + character;
              default -> character;
            });
      }
      escaped = !escaped && character.equals(escape);
    }
    return regex.append(")$").toString();
  }
}
