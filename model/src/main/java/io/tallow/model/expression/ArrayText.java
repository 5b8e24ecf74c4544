package io.tallow.model.expression;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text for an array of one dimension, such as {@code {a,"b c",NULL}}. */
public final class ArrayText {
  private static final Pattern NEEDS_QUOTES = Pattern.compile("(?i)[{},\"\\\\\\s]|\\A(null)?\\z");

  private ArrayText() {}

  public static String format(List<?> elements, Function<Object, String> spelling) {
    StringJoiner text = new StringJoiner(",", "{", "}");
    for (Object element : elements) {
      String plain = element == null ? "NULL" : spelling.apply(element);
      text.add(
          element != null && NEEDS_QUOTES.matcher(plain).find()
              ? '"' + plain.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
              : plain);
    }
    return text.toString();
  }

  /** The text of each element. */
  public static List<@Nullable String> split(String written) {
    String text = written.strip();
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw malformed();
    }
    List<@Nullable String> elements = new ArrayList<>();
    String inside = text.substring(1, text.length() - 1);
    for (int at = 0; at <= inside.length() && !inside.isBlank(); ) {
      at = readElement(inside, skipSpaces(inside, at), elements) + 1;
    }
    return elements;
  }

  /** Returns the position of the comma after the element, or the end. */
  private static int readElement(String text, int start, List<@Nullable String> elements) {
    boolean quoted = text.startsWith("\"", start);
    boolean escaped = false;
    StringBuilder element = new StringBuilder();
    int kept = 0;
    int at = quoted ? start + 1 : start;
    for (; at < text.length() && text.charAt(at) != (quoted ? '"' : ','); at++) {
      char character = text.charAt(at);
      if (character == '{' && !quoted) {
        throw Failures.unsupported("an array of several dimensions");
      }
      if ((!quoted && "}\"".indexOf(character) >= 0)
          || (character == '\\' && ++at == text.length())) {
        throw malformed();
      }
      escaped |= character == '\\';
      element.append(text.charAt(at));
      kept = quoted || !Character.isWhitespace(character) ? element.length() : kept;
    }
    int end = quoted ? skipSpaces(text, at + 1) : at;
    if ((end != text.length() && !text.startsWith(",", end)) || (kept == 0 && !quoted)) {
      throw malformed();
    }
    String value = element.substring(0, kept);
    elements.add(!quoted && !escaped && value.equalsIgnoreCase("null") ? null : value);
    return end;
  }

  private static int skipSpaces(String text, int from) {
    int at = from;
    while (at < text.length() && Character.isWhitespace(text.charAt(at))) {
      at++;
    }
    return at;
  }

  private static TallowException malformed() {
    return new TallowException(ErrorCode.INVALID_TEXT, "malformed array literal");
  }
}
