package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Binds json_build_object. It gives a text with a label, since there is no type for JSON. */
record Json(Binder binder) {
  /** No escaped text is spelled so. */
  private static final String FOR_NULL = "\\N";

  private static final Constant NULL = Constant.of("null");

  /** Whether a value is a constant that reads as JSON, or an array of such. */
  static boolean isLiteral(Expression value) {
    return value instanceof Constant constant && isValid(Values.of(constant));
  }

  private static boolean isValid(@Nullable Object value) {
    if (value instanceof List<?> elements) {
      return elements.stream().allMatch(Json::isValid);
    }
    try {
      return value == null
          || (value instanceof String text && !JsonMapper.shared().readTree(text).isMissingNode());
    } catch (JacksonException plainText) {
      return false;
    }
  }

  Expression object(Arguments arguments) {
    if (arguments.count() % 2 != 0) {
      throw Errors.invalid("json_build_object() takes pairs of a name and a value");
    }
    Expression noName =
        Calls.failing(Errors.invalid("null value not allowed for object key"), TEXT);
    List<Expression> members = new ArrayList<>();
    for (int i = 0; i < arguments.count(); i += 2) {
      Expression name =
          Calls.between("", Expressions.orElse(quoted(arguments.get(i)), noName), " : ");
      Expression value = Expressions.orElse(of(arguments.get(i + 1)), NULL);
      members.add(Calls.call(Operation.CONCATENATE, TEXT, name, value));
    }
    Expression all = Calls.call(Operation.ARRAY, ValueType.TEXT_ARRAY, members);
    return Label.JSON.on(Calls.between("{", joined(all, ", ", NULL), "}"));
  }

  private Expression of(Expression value) {
    ValueType type = value.type().element();
    if (Label.of(value) == Label.JSON || type == ValueType.BOOLEAN) {
      return bare(value);
    }
    if (type.isNumber() && Label.ofNames(value) == null) {
      return Calls.replaceAll(bare(value), Constant.of("(-?Infinity|NaN)"), "\"\\1\"");
    }
    Expression text = value.type().isArray() ? eachQuoted(value) : quoted(value);
    return type.isTimestamp()
        ? Calls.replaceAll(replace(text, " ", "T"), Constant.of("([+-]\\d\\d)\""), "\\1:00\"")
        : text;
  }

  private Expression bare(Expression value) {
    if (!value.type().isArray()) {
      return binder.convert(value, TEXT);
    }
    Expression texts = binder.convert(value, ValueType.TEXT_ARRAY);
    return Calls.between("[", joined(texts, ",", NULL), "]");
  }

  private Expression quoted(Expression value) {
    Expression text = replace(replace(binder.convert(value, TEXT), "\\", "\\\\"), "\"", "\\\"");
    return Calls.between("\"", withoutControls(text), "\"");
  }

  /** An array's text escapes just what JSON does. With twice the escapes, its elements keep one. */
  private Expression eachQuoted(Expression array) {
    Expression text =
        binder.convert(Label.strip(binder.convert(array, ValueType.TEXT_ARRAY)), TEXT);
    Expression escaped =
        binder.convert(
            Calls.replaceAll(text, Constant.of("(\\\\.)"), "\\\\\\\\\\1"), ValueType.TEXT_ARRAY);
    // A last null, which goes again, tells no elements from one that is empty.
    Expression ended = new ArrayFunctions(binder).concatenate(escaped, Constant.nullOf(TEXT));
    Expression list = Calls.between("[\"", joined(ended, "\",\"", Constant.of(FOR_NULL)), "\"");
    Expression whole =
        Calls.replaceAll(
            replace(list, '"' + FOR_NULL + '"', NULL.asText()), Constant.of(",?null$"), "]");
    return Calls.onlyIf(Expressions.isPresent(array), withoutControls(whole));
  }

  private static Expression withoutControls(Expression text) {
    Expression result = text;
    for (char control = 1; control < ' '; control++) {
      int usual = "\b\t\n\f\r".indexOf(control);
      String escape =
          usual < 0 ? "u%04x".formatted((int) control) : "btnfr".substring(usual, usual + 1);
      result = replace(result, String.valueOf(control), "\\" + escape);
    }
    return result;
  }

  private Expression joined(Expression texts, String separator, Constant forNull) {
    return new ArrayFunctions(binder).join(texts, Constant.of(separator), forNull);
  }

  private static Expression replace(Expression text, String part, String by) {
    return Calls.call(Operation.REPLACE, TEXT, text, Constant.of(part), Constant.of(by));
  }
}
