package io.tallow.sql.syntax;

import io.tallow.sql.syntax.Syntax.Operator;
import java.util.ArrayList;
import java.util.List;

/** Spells out comparisons of rows, such as {@code (a, b) > (1, 2)}, field by field. */
public final class RowComparisons {
  private static final int MOST_ORDERED_FIELDS = 32;

  private RowComparisons() {}

  public static Syntax compare(String symbol, Syntax left, Syntax right) {
    if (!(left instanceof Syntax.Row(List<Syntax> lefts))
        || !(right instanceof Syntax.Row(List<Syntax> rights))) {
      return Operator.of(symbol, left, right);
    }
    if (lefts.size() != rights.size() || lefts.isEmpty()) {
      throw Errors.syntax("unequal number of entries in row expressions");
    }
    if (List.of("<", "<=", ">", ">=").contains(symbol)) {
      return ordered(symbol, lefts, rights);
    }
    List<Syntax> fields = new ArrayList<>();
    for (Syntax field : lefts) {
      fields.add(Operator.of(symbol, field, rights.get(fields.size())));
    }
    return new Operator(symbol.equals("=") ? "and" : "or", fields);
  }

  /** The first fields that differ decide. */
  private static Syntax ordered(String symbol, List<Syntax> lefts, List<Syntax> rights) {
    if (lefts.size() > MOST_ORDERED_FIELDS) {
      throw Errors.pastLimit("rows of more than " + MOST_ORDERED_FIELDS + " fields are compared");
    }
    Syntax rest = Operator.of(symbol, lefts.getLast(), rights.getLast());
    for (int i = lefts.size() - 2; i >= 0; i--) {
      rest =
          Operator.of(
              "or",
              Operator.of(symbol.substring(0, 1), lefts.get(i), rights.get(i)),
              Operator.of("and", Operator.of("=", lefts.get(i), rights.get(i)), rest));
    }
    return rest;
  }

  public static Syntax in(Syntax value, List<Syntax> candidates) {
    if (value instanceof Syntax.Row) {
      return new Operator("or", candidates.stream().map(row -> compare("=", value, row)).toList());
    }
    List<Syntax> operands = new ArrayList<>(candidates);
    operands.addFirst(value);
    return new Operator("in", operands);
  }

  /** A row is null if all its fields are, and not null if none is. */
  public static Syntax isNull(Syntax value, boolean negated) {
    if (value instanceof Syntax.Row(List<Syntax> fields) && !fields.isEmpty()) {
      return new Operator(
          "and", fields.stream().map(field -> isNullItself(field, negated)).toList());
    }
    return isNullItself(value, negated);
  }

  private static Syntax isNullItself(Syntax value, boolean negated) {
    Syntax test = Operator.of("is null", value);
    return negated ? Operator.of("not", test) : test;
  }
}
