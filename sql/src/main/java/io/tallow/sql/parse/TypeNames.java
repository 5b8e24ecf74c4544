package io.tallow.sql.parse;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the spellings of types, for columns, casts and typed literals. */
final class TypeNames {
  private TypeNames() {}

  static TypeName expect(Tokens tokens) {
    Token first = tokens.peek(0);
    TypeName type = accept(tokens);
    if (type == null) {
      throw first.isName() ? Errors.unsupported("type " + first.toName()) : first.unexpected();
    }
    return type;
  }

  /** Takes a type if one comes next. */
  static @Nullable TypeName accept(Tokens tokens) {
    TypeName type = tokens.peek(0).isName() ? byFirstWord(tokens.peek(0).text()) : null;
    if (type == null) {
      return null;
    }
    tokens.take();
    switch (type.type()) {
      case DOUBLE -> tokens.accept("precision");
      case TEXT -> tokens.accept("varying");
      case UNSIGNED -> tokens.accept("bigint");
      case BIGINT -> type = tokens.accept("unsigned") ? plain("uint8", ValueType.UNSIGNED) : type;
      case BOOLEAN, TIMESTAMP, INTERVAL -> {}
    }
    if (tokens.peek(0).is("(") && tokens.peek(1).text().matches("\\d{1,9}")) {
      List<String> modifiers = tokens.inParentheses(tokens::value);
      if (type.name().equals("numeric")) {
        String scale = modifiers.size() > 1 ? modifiers.get(1) : "0";
        if (!scale.matches("-?\\d{1,3}")) {
          throw Errors.invalid("invalid scale for type numeric: " + scale);
        }
        type = new TypeName(type.name(), type.type(), Integer.valueOf(scale));
      }
    }
    if (type.name().equals("timestamp") && !tokens.accept("without", "time", "zone")) {
      type = tokens.accept("with", "time", "zone") ? plain("timestamptz", type.type()) : type;
    }
    return type;
  }

  private static @Nullable TypeName byFirstWord(String word) {
    return switch (word) {
      case "double", "float8", "float" -> plain("float8", ValueType.DOUBLE);
      case "real", "float4" -> plain("float4", ValueType.DOUBLE);
      case "numeric", "decimal" -> plain("numeric", ValueType.DOUBLE);
      case "bigint", "int8" -> plain("int8", ValueType.BIGINT);
      case "integer", "int", "int4" -> plain("int4", ValueType.BIGINT);
      case "smallint", "int2" -> plain("int2", ValueType.BIGINT);
      case "unsigned", "uint8", "uint64", "ubigint" -> plain("uint8", ValueType.UNSIGNED);
      case "boolean", "bool" -> plain("bool", ValueType.BOOLEAN);
      case "text" -> plain("text", ValueType.TEXT);
      case "varchar", "character" -> plain("varchar", ValueType.TEXT);
      case "timestamp", "timestamptz", "date" -> plain(word, ValueType.TIMESTAMP);
      case "interval" -> plain(word, ValueType.INTERVAL);
      default -> null;
    };
  }

  private static TypeName plain(String name, ValueType type) {
    return new TypeName(name, type, null);
  }
}
