package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;

/** Spells out the array of {@code = ANY(...)} as a list. Arrays exist nowhere else. */
final class ArrayValues {
  private ArrayValues() {}

  static List<Syntax> elements(Binder binder, Syntax array, ValueType comparedWith) {
    if (array instanceof Syntax.Array listed) {
      return listed.elements();
    }
    if (array instanceof Syntax.Cast cast && cast.type().array()) {
      return elements(binder, cast.value(), cast.type().type()).stream()
          .<Syntax>map(element -> new Syntax.Cast(element, cast.type().element()))
          .toList();
    }
    if (array instanceof Syntax.Parameter parameter) {
      binder.context().noteParameter(parameter.index(), comparedWith, true);
    } else if (!(array instanceof Syntax.Untyped)) {
      throw Errors.unsupported("ANY or ALL over anything but ARRAY[...], a string or a parameter");
    }
    String text = binder.textOf(array);
    return text == null ? List.of(Syntax.Untyped.NULL) : parse(text.strip());
  }

  /** Reads PostgreSQL's text form, such as {@code {a,"b c",NULL}}. */
  private static List<Syntax> parse(String text) {
    if (!text.startsWith("{") || !text.endsWith("}")) {
      throw malformed();
    }
    List<Syntax> elements = new ArrayList<>();
    int end = text.length() - 1;
    if (text.substring(1, end).isBlank()) {
      return elements;
    }
    StringBuilder element = new StringBuilder();
    boolean inQuotes = false;
    boolean wasQuoted = false;
    for (int i = 1; i <= end; i++) {
      char character = text.charAt(i);
      if (i == end || (character == ',' && !inQuotes)) {
        String value = wasQuoted ? element.toString() : element.toString().strip();
        if (inQuotes || (value.isEmpty() && !wasQuoted)) {
          throw malformed();
        }
        elements.add(
            new Syntax.Untyped(!wasQuoted && value.equalsIgnoreCase("null") ? null : value));
        element.setLength(0);
        wasQuoted = false;
      } else if (character == '\\' && i + 1 < end) {
        element.append(text.charAt(++i));
      } else if (character == '"') {
        inQuotes = !inQuotes;
        wasQuoted = true;
      } else if (!inQuotes && (character == '{' || character == '}')) {
        throw malformed();
      } else if (inQuotes || character != ' ' || !(element.isEmpty() || wasQuoted)) {
        element.append(character);
      }
    }
    return elements;
  }

  private static TallowException malformed() {
    return new TallowException(ErrorCode.INVALID_TEXT, "malformed array literal");
  }
}
