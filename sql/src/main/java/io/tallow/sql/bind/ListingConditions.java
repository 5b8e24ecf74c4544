package io.tallow.sql.bind;

import io.tallow.model.ListingFilter;
import io.tallow.model.ListingFilter.Term;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Argument;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the simple conditions that a WHERE puts on a system table. Such a table's rows are fetched
 * before its WHERE can be bound, so this reads the syntax. What it does not understand, it leaves
 * out.
 *
 * @param inJoin whether a column must name its table to be known as that table's
 */
record ListingConditions(
    @Nullable Syntax where, boolean inJoin, @Nullable Name alias, List<Argument> arguments) {
  static final ListingConditions NONE = new ListingConditions(null, false, null, List.of());

  /** The leader compares each with every table or node. */
  private static final int MOST_VALUES = 256;

  private static final int LONGEST_VALUE = 256;
  private static final Pattern SHORTEST_NUMBER = Pattern.compile("[1-9][0-9]{0,17}");
  private static final Set<String> TABLES = Set.of("regions", "tables", "time_limits");
  private static final Set<String> TEXT_COLUMNS = Set.of("database", "table_name", "node", "state");
  private static final String NUMBER_COLUMN = "region_id";

  ListingConditions forJoin() {
    return new ListingConditions(where, true, null, arguments);
  }

  ListingConditions forAlias(Name name) {
    return new ListingConditions(where, inJoin, name, arguments);
  }

  ListingFilter on(TableName table) {
    if (where == null || !table.isIn("system") || !TABLES.contains(table.name().text())) {
      return ListingFilter.ALL;
    }
    List<Term> terms = new ArrayList<>();
    collect(where, alias == null ? table.name() : alias, terms);
    return new ListingFilter(terms);
  }

  private void collect(Syntax condition, Name table, List<Term> terms) {
    if (condition instanceof Syntax.Operator(String symbol, var operands) && symbol.equals("and")) {
      operands.forEach(operand -> collect(operand, table, terms));
      return;
    }
    Term term = termOf(condition, table);
    int taken = terms.stream().mapToInt(each -> each.values().size()).sum();
    if (term != null && taken + term.values().size() <= MOST_VALUES) {
      terms.add(term);
    }
  }

  private @Nullable Term termOf(Syntax condition, Name table) {
    if (!(condition instanceof Syntax.Operator(String symbol, var operands))) {
      return null;
    }
    return switch (symbol) {
      case "in" -> oneOf(operands, table);
      case "=" -> equality(operands, table);
      case "<>", "!=" -> opposite(equality(operands, table));
      case "not" -> opposite(termOf(operands.getFirst(), table));
      case "or" -> anyOf(operands, table);
      default -> null;
    };
  }

  private @Nullable Term equality(List<Syntax> sides, Name table) {
    return oneOf(sides.getFirst() instanceof Syntax.ColumnName ? sides : sides.reversed(), table);
  }

  /** The operands are a column and its values. */
  private @Nullable Term oneOf(List<Syntax> operands, Name table) {
    if (!(operands.getFirst() instanceof Syntax.ColumnName(var of, Name column))
        || (of == null
            ? inJoin
            : of.qualifier() != null || !of.name().text().equals(table.text()))) {
      return null;
    }
    Set<String> values = new LinkedHashSet<>();
    for (Syntax operand : operands.subList(1, operands.size())) {
      String value = valueOf(column.text(), operand);
      if (value == null || value.length() > LONGEST_VALUE) {
        return null;
      }
      values.add(value);
    }
    return new Term(column.text(), List.copyOf(values), false);
  }

  private @Nullable Term anyOf(List<Syntax> choices, Name table) {
    String column = null;
    Set<String> values = new LinkedHashSet<>();
    for (Syntax choice : choices) {
      Term term = termOf(choice, table);
      if (term == null || term.negated() || (column != null && !column.equals(term.column()))) {
        return null;
      }
      column = term.column();
      values.addAll(term.values());
    }
    return column == null ? null : new Term(column, List.copyOf(values), false);
  }

  private static @Nullable Term opposite(@Nullable Term term) {
    return term == null ? null : new Term(term.column(), term.values(), !term.negated());
  }

  private @Nullable String valueOf(String column, Syntax value) {
    if (column.equals(NUMBER_COLUMN)) {
      String digits =
          value instanceof Syntax.Numeral(String given) ? given : textOf(value, ValueType.BIGINT);
      return digits != null && SHORTEST_NUMBER.matcher(digits).matches() ? digits : null;
    }
    return TEXT_COLUMNS.contains(column) ? textOf(value, ValueType.TEXT) : null;
  }

  private @Nullable String textOf(Syntax value, ValueType type) {
    if (value instanceof Syntax.Parameter(int index) && index < arguments.size()) {
      Argument argument = arguments.get(index);
      return argument.type() == null || argument.type() == type ? argument.text() : null;
    }
    return value instanceof Syntax.Untyped literal ? literal.text() : null;
  }
}
