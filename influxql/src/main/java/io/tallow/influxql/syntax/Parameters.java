package io.tallow.influxql.syntax;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.syntax.Errors;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.NullNode;

/** Reads the JSON object that gives values to {@code $name}. */
final class Parameters {
  private static final long BYTES_PER_NODE = 128;
  private static final long BYTES_PER_CHARACTER = 6;

  private final JsonNode all;
  private final Map<String, Expr> bound = new HashMap<>();

  private Parameters(JsonNode all) {
    this.all = all;
  }

  static Parameters parse(@Nullable String json) {
    if (json == null) {
      return new Parameters(NullNode.getInstance());
    }
    long nodes = json.chars().filter(each -> each == ',' || each == '[' || each == '{').count();
    Scratch.charge(BYTES_PER_NODE * nodes + BYTES_PER_CHARACTER * json.length());
    JsonNode all;
    try {
      all = JsonMapper.shared().readTree(json);
    } catch (JacksonException malformed) {
      throw Errors.invalid("params is not JSON: " + malformed.getOriginalMessage());
    }
    if (!all.isObject() && !all.isNull()) {
      throw Errors.invalid("params must be a JSON object");
    }
    return new Parameters(all);
  }

  /** Null if there is none. As in InfluxDB, a parameter that is not used may have any value. */
  @Nullable Expr get(String name) {
    JsonNode value = all.get(name);
    return value == null ? null : bound.computeIfAbsent(name, _ -> of(name, value));
  }

  private static Expr of(String name, JsonNode value) {
    if (!value.isObject() || value.size() != 1) {
      return literal(name, value);
    }
    var typed = value.properties().iterator().next();
    JsonNode inner = typed.getValue();
    return switch (typed.getKey()) {
      case String kind when kind.matches("ident(ifier)?") && inner.isString() ->
          new Expr.Ref(inner.asString(), Type.ANY);
      case String kind when kind.equals("regex") && inner.isString() ->
          new Expr.Regex(inner.asString());
      case "duration" ->
          new Expr.Duration(
              Durations.parse(inner.isString() ? inner.asString() : inner + "ns")
                  .orElseThrow(() -> unfit(name)));
      case String kind when kind.matches("float|number") && isFinite(inner) ->
          new Expr.Literal(Constant.of(inner.asDouble()));
      case "string", "int", "integer", "boolean" -> literal(name, inner);
      default -> throw unfit(name);
    };
  }

  private static Expr literal(String name, JsonNode value) {
    if (value.isString()) {
      return new Expr.Literal(Constant.of(value.asString()));
    }
    if (value.isBoolean()) {
      return new Expr.Literal(value.asBoolean() ? Constant.TRUE : Constant.FALSE);
    }
    if (value.isIntegralNumber() && value.canConvertToLong()) {
      return new Expr.Literal(Constant.of(ValueType.BIGINT, value.asLong()));
    }
    if (!isFinite(value) || value.isIntegralNumber()) {
      throw unfit(name);
    }
    return new Expr.Literal(Constant.of(value.asDouble()));
  }

  private static boolean isFinite(JsonNode value) {
    return value.isNumber() && Double.isFinite(value.numberValue().doubleValue());
  }

  private static TallowException unfit(String name) {
    return Errors.invalid("unable to bind parameter " + name);
  }
}
