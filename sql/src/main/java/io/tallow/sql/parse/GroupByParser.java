package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;

/** Parses GROUP BY into the grouping sets that it stands for. */
final class GroupByParser {
  private static final int MOST_SETS = 256;

  /** In all the sets together. */
  private static final int MOST_KEYS = 65_536;

  private static final List<List<Syntax>> THE_EMPTY_SET = List.of(List.of());

  private final Tokens tokens;
  private final ExpressionParser expressions;

  GroupByParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  List<List<Syntax>> parse() {
    if (!tokens.accept("all") && tokens.accept("distinct")) {
      throw Errors.unsupported("GROUP BY DISTINCT");
    }
    List<List<Syntax>> sets = element();
    while (tokens.accept(",")) {
      sets = product(sets, element());
    }
    return sets;
  }

  private List<List<Syntax>> element() {
    if (tokens.accept("(", ")")) {
      return THE_EMPTY_SET;
    }
    if (tokens.accept("grouping", "sets")) {
      List<List<Syntax>> sets = new ArrayList<>();
      tokens.expect("(");
      do {
        sets.addAll(element());
        checkSize(sets);
      } while (tokens.accept(","));
      tokens.expect(")");
      return sets;
    }
    boolean rollup = tokens.peek(0).is("rollup");
    if (!(rollup || tokens.peek(0).is("cube")) || !tokens.peek(1).is("(")) {
      return List.of(keys());
    }
    tokens.take();
    List<List<Syntax>> sets = THE_EMPTY_SET;
    for (List<Syntax> keys : tokens.inParentheses(this::keys)) {
      List<List<Syntax>> longer = product(rollup ? sets.subList(0, 1) : sets, List.of(keys));
      longer.addAll(sets);
      checkSize(longer);
      sets = longer;
    }
    return sets;
  }

  /** One key, or several in parentheses that come and go together. */
  private List<Syntax> keys() {
    Syntax key = expressions.parse();
    return key instanceof Syntax.Row(List<Syntax> keys) ? keys : List.of(key);
  }

  private static List<List<Syntax>> product(List<List<Syntax>> lefts, List<List<Syntax>> rights) {
    List<List<Syntax>> sets = new ArrayList<>();
    for (List<Syntax> left : lefts) {
      for (List<Syntax> right : rights) {
        List<Syntax> both = new ArrayList<>(left);
        both.addAll(right);
        sets.add(both);
        checkSize(sets);
      }
    }
    return sets;
  }

  private static void checkSize(List<List<Syntax>> sets) {
    if (sets.size() > MOST_SETS || sets.stream().mapToInt(List::size).sum() > MOST_KEYS) {
      throw Errors.pastLimit("GROUP BY has more than " + MOST_SETS + " sets, or too many keys");
    }
  }
}
