package io.tallow.sql.syntax;

import io.tallow.model.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression as written. */
public sealed interface Syntax {

  /** The deepest tree that is accepted. It keeps recursion and encoded plans within bounds. */
  int DEEPEST = 200;

  /** The keyword DEFAULT in place of a value. */
  static Syntax useDefault() {
    return Call.of("default", List.of());
  }

  record ColumnName(@Nullable TableName table, Name column) implements Syntax {}

  /** {@code *} or {@code table.*}. */
  record Star(@Nullable TableName table) implements Syntax {}

  /** A number, with its sign, point and exponent as they were written. */
  record Numeral(String digits) implements Syntax {}

  /** A quoted string, or NULL. Its type comes from where it is used. */
  record Untyped(@Nullable String text) implements Syntax {
    public static final Untyped NULL = new Untyped(null);
  }

  /** {@code $1} has index 0. */
  record Parameter(int index) implements Syntax {}

  /** Also a typed literal, such as {@code DATE '2026-01-01'}. */
  record Cast(Syntax value, TypeName type) implements Syntax {}

  record Array(List<Syntax> elements) implements Syntax {}

  record Subscript(Syntax array, Syntax index) implements Syntax {}

  record Slice(Syntax array, @Nullable Syntax first, @Nullable Syntax last) implements Syntax {}

  /** {@code (a, b)}. Comparisons of two rows have already been spelled out. */
  record Row(List<Syntax> values) implements Syntax {}

  /** {@code (row).field}. */
  record Field(Syntax row, Name field) implements Syntax {}

  record Collate(Syntax value, Name collation) implements Syntax {}

  /** An operator by its symbol or its words in lower case, such as "+" or "is null". */
  record Operator(String symbol, List<Syntax> operands) implements Syntax {
    public static Operator of(String symbol, Syntax... operands) {
      return new Operator(symbol, List.of(operands));
    }

    /** BETWEEN is parsed into two comparisons, which share the one operand that was written. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isBetween() {
      return symbol.equals("and")
          && operands.getFirst() instanceof Operator low
          && operands.getLast() instanceof Operator high
          && low.symbol.equals(">=")
          && high.symbol.equals("<=")
          && low.operands.getFirst() == high.operands.getFirst();
    }
  }

  /**
   * {@code value symbol ANY (candidates)} or ALL. {@code IN (SELECT ...)} is {@code = ANY}.
   *
   * @param candidates an array or a {@link Subquery}
   */
  record Quantified(String symbol, Syntax value, boolean all, Syntax candidates) implements Syntax {

    /** The test of one candidate. */
    public Operator against(Syntax candidate) {
      return symbol.endsWith("like")
          ? Operator.of(symbol, value, candidate, new Untyped("\\"))
          : Operator.of(symbol, value, candidate);
    }
  }

  /** A query in parentheses, which stands for its one value. */
  record Subquery(Query query) implements Syntax {}

  record Exists(Query query) implements Syntax {}

  /** {@code ARRAY(SELECT ...)}. */
  record ArrayOfQuery(Query query) implements Syntax {}

  /**
   * A function or an aggregate.
   *
   * @param orderBy the order inside an aggregate's parentheses
   * @param withinGroup the order of an ordered-set aggregate
   */
  record Call(
      String name,
      List<Syntax> arguments,
      boolean distinct,
      List<Query.Order> orderBy,
      @Nullable Syntax filter,
      Query.@Nullable Order withinGroup)
      implements Syntax {

    public static Call of(String name, List<Syntax> arguments) {
      return new Call(name, arguments, false, List.of(), null, null);
    }

    public Syntax argument(int index) {
      return arguments.get(index);
    }

    /** Whether it has a clause that only an aggregate may have. */
    public boolean hasAggregateClause() {
      return distinct || !orderBy.isEmpty() || filter != null || withinGroup != null;
    }
  }

  /** {@code name => value}, among the arguments of a call. */
  record NamedArgument(String name, Syntax value) implements Syntax {}

  /** A value that is already bound. The binder uses it to build syntax of its own. */
  record Bound(Expression value) implements Syntax {}

  /** A call with OVER. */
  record Windowed(Call call, boolean ignoreNulls, Window window) implements Syntax {}
}
