package io.tallow.sql.syntax;

import io.tallow.model.expression.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as written.
 *
 * @param name PostgreSQL's short name for it, such as float8
 * @param modifiers the numbers in its parentheses
 * @param fields an interval's qualifier, such as "day" or "hour to second"
 */
public record TypeName(
    String name, List<Integer> modifiers, @Nullable String fields, boolean array) {

  public static TypeName of(String name) {
    return new TypeName(name, List.of(), null, false);
  }

  /** The same type without its brackets. */
  public TypeName element() {
    return new TypeName(name, modifiers, fields, false);
  }

  public ValueType type() {
    return switch (name) {
      case "float8", "float4", "numeric" -> ValueType.DOUBLE;
      case "int8", "int4", "int2" -> ValueType.BIGINT;
      case "uint8" -> ValueType.UNSIGNED;
      case "bool" -> ValueType.BOOLEAN;
      case "text", "varchar" -> ValueType.TEXT;
      case "timestamp", "timestamptz", "date" -> ValueType.TIMESTAMP;
      case "interval" -> ValueType.INTERVAL;
      default -> throw Errors.unsupported("type \"" + name + "\"");
    };
  }
}
