package io.tallow.gateway.endpoints;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Argument;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;

/** The body of a request to {@code /sql}: a statement, or a JSON object with it and its values. */
record SqlRequest(String statement, List<Argument> arguments) {
  /** As in PostgreSQL's protocol. */
  private static final int MOST_ARGUMENTS = 65_535;

  private static final JsonFactory JSON =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** No statement starts with a brace. */
  static SqlRequest of(String body) {
    if (!body.stripLeading().startsWith("{")) {
      return new SqlRequest(body, List.of());
    }
    try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), body)) {
      return read(json);
    } catch (JacksonException malformed) {
      throw invalid("the body is not valid JSON: " + malformed.getOriginalMessage());
    }
  }

  private static SqlRequest read(JsonParser json) {
    String statement = null;
    var arguments = new ArrayList<Argument>();
    json.nextToken();
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      JsonToken value = json.nextToken();
      if (name.equals("sql") && value == JsonToken.VALUE_STRING) {
        statement = text(json);
      } else if (name.equals("params") && value == JsonToken.START_ARRAY) {
        while (json.nextToken() != JsonToken.END_ARRAY) {
          if (arguments.size() == MOST_ARGUMENTS) {
            throw invalid("a statement takes at most " + MOST_ARGUMENTS + " parameters");
          }
          arguments.add(argument(json));
        }
      } else {
        throw wrongShape();
      }
    }
    if (statement == null || json.nextToken() != null) {
      throw wrongShape();
    }
    return new SqlRequest(statement, arguments);
  }

  /** A string takes its type from the statement, as a quoted literal does. */
  private static Argument argument(JsonParser json) {
    return switch (json.currentToken()) {
      case VALUE_NULL -> new Argument(null, null);
      case VALUE_TRUE, VALUE_FALSE -> new Argument(ValueType.BOOLEAN, text(json));
      case VALUE_NUMBER_INT -> {
        boolean isHuge = json.getNumberType() == JsonParser.NumberType.BIG_INTEGER;
        yield new Argument(isHuge ? ValueType.NUMERIC : ValueType.BIGINT, text(json));
      }
      case VALUE_NUMBER_FLOAT -> new Argument(ValueType.DOUBLE, text(json));
      case START_ARRAY -> new Argument(null, arrayLiteral(json));
      default -> new Argument(null, text(json));
    };
  }

  private static String arrayLiteral(JsonParser json) {
    var elements = new StringJoiner(",", "{", "}");
    while (json.nextToken() != JsonToken.END_ARRAY) {
      elements.add(
          json.currentToken() == JsonToken.VALUE_NULL
              ? "NULL"
              : '"' + text(json).replace("\\", "\\\\").replace("\"", "\\\"") + '"');
    }
    return elements.toString();
  }

  private static String text(JsonParser json) {
    if (!json.currentToken().isScalarValue()) {
      throw invalid("a parameter is a string, a number, true, false, null, or a list of those");
    }
    String text = json.getString();
    // JSON's escapes can spell what UTF-8 cannot store.
    if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw invalid("a string holds half of a surrogate pair");
    }
    return text;
  }

  private static TallowException wrongShape() {
    return invalid("a JSON body must be {\"sql\": \"...\", \"params\": [...]}");
  }

  private static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_VALUE, message);
  }
}
