package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TEXT_ARRAY;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The functions on text. */
final class TextSignatures {
  private static final Constant SPACE = Constant.of(" ");
  private static final Constant EMPTY = Constant.of("");

  private TextSignatures() {}

  static void define(Overloads all) {
    for (Operation operation :
        List.of(
            Operation.LOWER,
            Operation.UPPER,
            Operation.INITCAP,
            Operation.REVERSE,
            Operation.MD5,
            Operation.QUOTE_IDENT,
            Operation.QUOTE_LITERAL)) {
      all.define(operation, TEXT, TEXT);
    }
    all.define("length char_length character_length", Operation.LENGTH, INTEGER, TEXT);
    all.define(Operation.OCTET_LENGTH, INTEGER, TEXT);
    all.define(Operation.PARSE_IDENT, TEXT_ARRAY, TEXT);
    all.define(Operation.ASCII, INTEGER, TEXT);
    all.define(Operation.CHR, TEXT, BIGINT);
    all.define(Operation.TO_HEX, TEXT, BIGINT);
    all.define(Operation.TO_HEX, TEXT, INTEGER);
    for (Operation operation : List.of(Operation.LEFT, Operation.RIGHT, Operation.REPEAT)) {
      all.define(operation, TEXT, TEXT, BIGINT);
    }
    all.define("substring substr", Operation.SUBSTRING, TEXT, TEXT, BIGINT);
    all.define("substring substr", Operation.SUBSTRING, TEXT, TEXT, BIGINT, BIGINT);
    all.define("overlay", TextSignatures::overlay, TEXT, TEXT, INTEGER);
    all.define("overlay", TextSignatures::overlay, TEXT, TEXT, INTEGER, INTEGER);
    all.define(Operation.REPLACE, TEXT, TEXT, TEXT, TEXT);
    all.define(Operation.TRANSLATE, TEXT, TEXT, TEXT, TEXT);
    all.define(Operation.SPLIT_PART, TEXT, TEXT, TEXT, BIGINT);
    all.define(Operation.STRPOS, INTEGER, TEXT, TEXT);
    all.define("position", (values, _) -> position(List.copyOf(values.reversed())), TEXT, TEXT);
    all.define(
        "starts_with ^@",
        (values, _) -> Calls.test(Operation.EQUAL, position(values), Constant.of(INTEGER, 1)),
        TEXT,
        TEXT);
    all.define("btrim", TextSignatures::trim, TEXT);
    all.define("btrim", TextSignatures::trim, TEXT, TEXT);
    withOptional(all, Operation.LTRIM, TEXT, SPACE, TEXT);
    withOptional(all, Operation.RTRIM, TEXT, SPACE, TEXT);
    withOptional(all, Operation.LPAD, TEXT, SPACE, TEXT, BIGINT);
    withOptional(all, Operation.RPAD, TEXT, SPACE, TEXT, BIGINT);
    withOptional(all, Operation.STRING_TO_ARRAY, TEXT_ARRAY, Constant.nullOf(TEXT), TEXT, TEXT);

    all.define("substring", Operation.REGEXP_SUBSTRING, TEXT, TEXT, TEXT);
    all.define("substring", TextSignatures::substringSimilar, TEXT, TEXT, TEXT);
    withOptional(all, Operation.REGEXP_REPLACE, TEXT, EMPTY, TEXT, TEXT, TEXT);
    withOptional(all, Operation.REGEXP_SPLIT_TO_ARRAY, TEXT_ARRAY, EMPTY, TEXT, TEXT);
    withOptional(all, Operation.REGEXP_MATCH, TEXT_ARRAY, EMPTY, TEXT, TEXT);
  }

  /** Defines a function with and without a last argument of text. */
  private static void withOptional(
      Overloads all,
      Operation operation,
      ValueType result,
      Constant absent,
      ValueType... required) {
    all.define(
        operation.name().toLowerCase(Locale.ROOT),
        (values, _) ->
            Calls.call(
                operation, result, Stream.concat(values.stream(), Stream.of(absent)).toList()),
        required);
    all.define(
        operation,
        result,
        Stream.concat(Stream.of(required), Stream.of(TEXT)).toArray(ValueType[]::new));
  }

  private static Expression position(List<Expression> values) {
    return Calls.call(Operation.STRPOS, INTEGER, values);
  }

  private static Expression trim(List<Expression> values, Context context) {
    Expression characters = values.size() == 2 ? values.getLast() : SPACE;
    Expression start = Calls.call(Operation.LTRIM, TEXT, values.getFirst(), characters);
    return Calls.call(Operation.RTRIM, TEXT, start, characters);
  }

  private static Expression overlay(List<Expression> values, Context context) {
    Expression text = values.get(0);
    Expression from = values.get(2);
    Expression length =
        values.size() == 4 ? values.get(3) : Calls.call(Operation.LENGTH, INTEGER, values.get(1));
    Expression kept = Calls.call(Operation.SUBTRACT, INTEGER, from, Calls.integer(1));
    Expression head = Calls.call(Operation.SUBSTRING, TEXT, text, Calls.integer(1), kept);
    Expression tail =
        Calls.call(
            Operation.SUBSTRING, TEXT, text, Calls.call(Operation.ADD, INTEGER, from, length));
    return Calls.call(
        Operation.CONCATENATE,
        TEXT,
        Calls.call(Operation.CONCATENATE, TEXT, head, values.get(1)),
        tail);
  }

  /** Defined so that its quoted arguments are not taken for a position and a length. */
  private static Expression substringSimilar(List<Expression> values, Context context) {
    throw Errors.unsupported("substring() with a pattern of SIMILAR TO");
  }
}
