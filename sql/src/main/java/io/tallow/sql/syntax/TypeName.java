package io.tallow.sql.syntax;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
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

  /** A name for a type that is no array. */
  public static TypeName of(ValueType type) {
    return of(
        switch (type) {
          case DOUBLE -> "float8";
          case REAL -> "float4";
          case BIGINT, OID -> "int8";
          case INTEGER -> "int4";
          case SMALLINT -> "int2";
          case UNSIGNED -> "uint8";
          case BOOLEAN -> "bool";
          case TIME -> "time";
          case TIMESTAMP -> "timestamptz";
          case LOCAL_TIMESTAMP -> "timestamp";
          default -> type.sqlName();
        });
  }

  /** The type that a column was declared with. */
  public static TypeName of(Column column) {
    ValueType type = ValueType.shownFor(column);
    Declaration declared = column.declaration();
    if (declared.length() == 0) {
      return of(type);
    }
    return type == ValueType.NUMERIC
        ? new TypeName("numeric", List.of(declared.length(), declared.scale()), null, false)
        : new TypeName("varchar", List.of(declared.length()), null, false);
  }

  /** The same type without its brackets. */
  public TypeName element() {
    return new TypeName(name, modifiers, fields, false);
  }

  public ValueType type() {
    ValueType type =
        switch (name) {
          case "float8" -> ValueType.DOUBLE;
          case "float4" -> ValueType.REAL;
          case "numeric" -> ValueType.NUMERIC;
          case "int8" -> ValueType.BIGINT;
          case "int4" -> ValueType.INTEGER;
          case "int2" -> ValueType.SMALLINT;
          case "uint8" -> ValueType.UNSIGNED;
          case "bool" -> ValueType.BOOLEAN;
          case "oid" -> ValueType.OID;
          case "uuid" -> ValueType.UUID;
          case "text", "varchar", "bpchar", "char", "name", "sql_identifier" -> ValueType.TEXT;
          case "timestamptz" -> ValueType.TIMESTAMP;
          case "timestamp" -> ValueType.LOCAL_TIMESTAMP;
          case "date" -> ValueType.DATE;
          case "time" -> ValueType.TIME;
          case "interval" -> ValueType.INTERVAL;
          default -> throw Errors.unsupported("type \"" + name + "\"");
        };
    return array ? type.array() : type;
  }

  /** The type of a column that is declared so. */
  public ValueType stored() {
    if (name.equals("bpchar") || name.equals("char")) {
      throw Errors.unsupported("a column of type CHAR, whose values are padded,");
    }
    return switch (type()) {
      case BOOLEAN,
          UNSIGNED,
          TEXT,
          SMALLINT,
          INTEGER,
          BIGINT,
          DATE,
          TIME,
          INTERVAL,
          NUMERIC,
          UUID ->
          type();
      case REAL, DOUBLE -> ValueType.DOUBLE;
      case TIMESTAMP, LOCAL_TIMESTAMP -> ValueType.TIMESTAMP;
      default -> throw Errors.unsupported("a column of type " + name + (array ? "[]" : ""));
    };
  }
}
