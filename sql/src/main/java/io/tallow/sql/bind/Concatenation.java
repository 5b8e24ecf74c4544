package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TEXT_ARRAY;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Binds concat, concat_ws and format, which take any number of values of any type. */
record Concatenation(Arguments arguments) {
  private static final Constant EMPTY = Constant.of("");
  private static final Pattern FORMAT_PART =
      Pattern.compile(
          "\\G(?:(?<text>[^%]++)|%(?<percent>%)|%(?:(?<position>[1-9]\\d{0,3})\\$)?(?<kind>[sIL]))");

  Expression bind() {
    String name = arguments.expect(1, Syntax.DEEPEST / 2).call().name();
    boolean separated = name.equals("concat_ws");
    List<Expression> parts =
        name.equals("format")
            ? formatted(arguments.text(0, "%s".repeat(arguments.count() - 1)))
            : IntStream.range(
                    separated ? 1 : 0,
                    arguments.expect(separated ? 2 : 1, Integer.MAX_VALUE).count())
                .mapToObj(this::text)
                .toList();
    return new ArrayFunctions(arguments.binder())
        .join(
            Calls.call(Operation.ARRAY, TEXT_ARRAY, parts),
            separated ? arguments.get(0, TEXT) : EMPTY,
            Constant.nullOf(TEXT));
  }

  private List<Expression> formatted(String format) {
    List<Expression> parts = new ArrayList<>();
    int index = 0;
    int end = 0;
    for (Matcher part = FORMAT_PART.matcher(format); part.find(); end = part.end()) {
      if (part.group("kind") == null) {
        parts.add(Constant.of(Objects.requireNonNullElse(part.group("text"), "%")));
        continue;
      }
      index = part.group("position") == null ? index + 1 : Integer.parseInt(part.group("position"));
      if (index >= arguments.count()) {
        throw Errors.invalid("too few arguments for format()");
      }
      parts.add(quoted(part.group("kind"), text(index)));
    }
    if (end < format.length()) {
      throw Errors.unsupported("a specifier of format() other than %s, %I, %L and %1$s");
    }
    return parts;
  }

  private static Expression quoted(String kind, Expression text) {
    return switch (kind) {
      case "L" ->
          Operators.orElse(Calls.call(Operation.QUOTE_LITERAL, TEXT, text), Constant.of("NULL"));
      case "I" -> Calls.call(Operation.FORMAT_IDENT, TEXT, text);
      default -> text;
    };
  }

  private Expression text(int index) {
    Expression value = arguments.get(index);
    Expression text = arguments.binder().convert(value, TEXT);
    return value.type() == BOOLEAN
        ? Calls.call(Operation.LEFT, TEXT, text, Calls.integer(1))
        : text;
  }
}
