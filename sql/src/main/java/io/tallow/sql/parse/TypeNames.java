package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the spellings of types, for columns, casts and typed literals. */
final class TypeNames {
  private static final Set<String> INTERVAL_UNITS =
      Keywords.words("year month day hour minute second");

  private static final Set<String> INTERVAL_RANGES =
      Set.of(
          "year to month",
          "day to hour",
          "day to minute",
          "day to second",
          "hour to minute",
          "hour to second",
          "minute to second");

  private static final Set<String> WITHOUT_MODIFIERS =
      Keywords.words("float8 float4 int8 int4 int2 uint8 bool text date");

  private static final Set<String> SCHEMAS = Keywords.words("pg_catalog information_schema");
  private static final int BITS_IN_REAL = 24;
  private static final int BITS_IN_DOUBLE = 53;

  private TypeNames() {}

  static TypeName expect(Tokens tokens) {
    if (!Keywords.canBeName(tokens.peek(0))) {
      throw tokens.peek(0).unexpected();
    }
    TypeName type = withFields(tokens, plain(tokens));
    boolean array = tokens.accept("array");
    while (tokens.accept("[")) {
      // PostgreSQL takes a size here as a comment.
      if (tokens.peek(0).kind() == Token.Kind.NUMBER) {
        tokens.take();
      }
      tokens.expect("]");
      array = true;
    }
    return checked(new TypeName(type.name(), type.modifiers(), type.fields(), array));
  }

  /** Takes a literal such as {@code INTERVAL '5' MINUTE}, if one comes next. */
  static @Nullable Syntax acceptLiteral(Tokens tokens) {
    int start = tokens.position();
    TypeName type = plain(tokens);
    if (tokens.peek(0).kind() != Token.Kind.STRING) {
      tokens.rewind(start);
      return null;
    }
    Syntax text = new Syntax.Untyped(tokens.take().text());
    // Only in a literal does CHAR alone mean any length.
    boolean anyLength = type.name().equals("bpchar") && !tokens.peek(-2).is(")");
    return new Syntax.Cast(
        text, anyLength ? TypeName.of("bpchar") : checked(withFields(tokens, type)));
  }

  private static TypeName plain(Tokens tokens) {
    if (tokens.peek(1).is(".")
        && tokens.peek(2).isName()
        && SCHEMAS.contains(tokens.peek(0).text())) {
      tokens.name();
      tokens.expect(".");
    }
    Token first = tokens.take();
    String name = first.kind() == Token.Kind.WORD ? shortName(first.text(), tokens) : first.text();
    List<Integer> modifiers = modifiers(tokens);
    if (name.equals("timestamp") || name.equals("time")) {
      boolean zoned =
          !tokens.accept("without", "time", "zone") && tokens.accept("with", "time", "zone");
      name = zoned ? name + "tz" : name;
    } else if (name.equals("bpchar") && !first.is("bpchar") && modifiers.isEmpty()) {
      modifiers = List.of(1);
    }
    return new TypeName(name, modifiers, null, false);
  }

  private static String shortName(String word, Tokens tokens) {
    return switch (word) {
      case "double" -> {
        tokens.accept("precision");
        yield "float8";
      }
      case "unsigned", "uint8", "uint64", "ubigint" -> {
        tokens.accept("bigint");
        yield "uint8";
      }
      case "real" -> "float4";
      case "decimal", "dec" -> "numeric";
      case "bigint", "int8" -> tokens.accept("unsigned") ? "uint8" : "int8";
      case "integer", "int", "int4" -> tokens.accept("unsigned") ? "uint8" : "int4";
      case "smallint", "int2" -> tokens.accept("unsigned") ? "uint8" : "int2";
      case "boolean" -> "bool";
      case "character", "char", "nchar" -> tokens.accept("varying") ? "varchar" : "bpchar";
      case "bit" -> tokens.accept("varying") ? "varbit" : "bit";
      default -> word;
    };
  }

  /** Takes nothing unless the parentheses hold only whole numbers, since they may be a call's. */
  private static List<Integer> modifiers(Tokens tokens) {
    int start = tokens.position();
    if (!tokens.accept("(")) {
      return List.of();
    }
    List<Integer> modifiers = new ArrayList<>(2);
    do {
      int sign = tokens.accept("-") ? -1 : 1;
      Token number = tokens.take();
      if (number.kind() != Token.Kind.NUMBER || !number.text().matches("\\d{1,9}")) {
        tokens.rewind(start);
        return List.of();
      }
      modifiers.add(sign * Integer.parseInt(number.text()));
    } while (tokens.accept(","));
    if (!tokens.accept(")")) {
      tokens.rewind(start);
      return List.of();
    }
    return modifiers;
  }

  private static TypeName withFields(Tokens tokens, TypeName type) {
    if (!type.name().equals("interval")
        || !type.modifiers().isEmpty()
        || !tokens.peek(0).isWordIn(INTERVAL_UNITS)) {
      return type;
    }
    String fields = tokens.take().text();
    if (tokens.accept("to")) {
      Token last = tokens.take();
      fields += " to " + last.text();
      if (!INTERVAL_RANGES.contains(fields)) {
        throw last.unexpected();
      }
    }
    List<Integer> precision = fields.endsWith("second") ? modifiers(tokens) : List.of();
    return new TypeName(type.name(), precision, fields, false);
  }

  private static TypeName checked(TypeName type) {
    List<Integer> modifiers = type.modifiers();
    if (modifiers.size() > (type.name().equals("numeric") ? 2 : 1)
        || (!modifiers.isEmpty() && WITHOUT_MODIFIERS.contains(type.name()))) {
      throw Errors.syntax("invalid type modifier for type \"" + type.name() + "\"");
    }
    if (!type.name().equals("float")) {
      return type;
    }
    int bits = modifiers.isEmpty() ? BITS_IN_DOUBLE : modifiers.getFirst();
    if (bits < 1 || bits > BITS_IN_DOUBLE) {
      throw Errors.invalid("precision for type float must be from 1 to 53 bits");
    }
    return new TypeName(bits <= BITS_IN_REAL ? "float4" : "float8", List.of(), null, type.array());
  }
}
