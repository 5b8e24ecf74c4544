package io.tallow.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written. */
public sealed interface Syntax {
  /** The deepest tree that is accepted. It keeps recursion and encoded plans within bounds. */
  int DEEPEST = 200;

  record ColumnName(@Nullable Name table, Name column) implements Syntax {}

  /** {@code *} or {@code table.*}. */
  record Star(@Nullable Name table) implements Syntax {}

  record Numeral(String digits) implements Syntax {}

  /** A quoted string, or NULL. Its type comes from where it is used. */
  record Untyped(@Nullable String text) implements Syntax {
    public static final Untyped NULL = new Untyped(null);
  }

  /** {@code $1} has index 0. */
  record Parameter(int index) implements Syntax {}

  record Cast(Syntax value, TypeName type) implements Syntax {}

  record Array(List<Syntax> elements) implements Syntax {}

  /** An operator by its symbol or its words in lower case, such as "+" or "is null". */
  record Operator(String symbol, List<Syntax> operands) implements Syntax {
    public static Operator of(String symbol, Syntax... operands) {
      return new Operator(symbol, List.of(operands));
    }
  }

  /**
   * A function or an aggregate.
   *
   * @param withinGroup the order of an ordered-set aggregate
   */
  record Call(
      String name,
      List<Syntax> arguments,
      boolean distinct,
      @Nullable Syntax filter,
      Query.@Nullable Order withinGroup)
      implements Syntax {
    public static Call of(String name, List<Syntax> arguments) {
      return new Call(name, arguments, false, null, null);
    }

    public Syntax argument(int index) {
      return arguments.get(index);
    }
  }
}
