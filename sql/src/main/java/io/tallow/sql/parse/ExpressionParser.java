package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.RowComparisons;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.Syntax.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses operators by precedence. {@link OperandParser} reads what stands between them. */
final class ExpressionParser {
  private static final Set<String> QUANTIFIERS = Keywords.words("any some all");

  private final Tokens tokens;
  private final QueryParser queries;
  private final OperandParser operands;

  /** How many expressions are open. */
  private int depth;

  /** The height of the tallest tree in the open expression, which {@code a + b + ...} raises. */
  private int height;

  ExpressionParser(Tokens tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.operands = new OperandParser(tokens, this, queries);
  }

  Syntax parse() {
    return parse(Precedence.NONE);
  }

  List<Syntax> list() {
    return tokens.separatedBy(",", this::parse);
  }

  /** Takes operators for as long as they bind more tightly than the one on the left. */
  Syntax parse(Precedence left) {
    int heightOutside = height;
    height = 0;
    checkDepth(++depth);
    Syntax value = prefixed();
    Precedence next = Precedence.ofNext(tokens);
    while (next.compareTo(left) > 0) {
      checkDepth(++height);
      value = continued(value, next);
      next = Precedence.ofNext(tokens);
    }
    checkDepth(++height);
    height = Math.max(height, heightOutside);
    depth--;
    return value;
  }

  private Syntax prefixed() {
    if (tokens.accept("not")) {
      return not(true, parse(Precedence.NOT));
    }
    if (tokens.accept("-")) {
      Syntax value = parse(Precedence.SIGN);
      return value instanceof Syntax.Numeral(String digits)
          ? new Syntax.Numeral(digits.startsWith("-") ? digits.substring(1) : "-" + digits)
          : Operator.of("-", value);
    }
    if (tokens.accept("+")) {
      return Operator.of("+", parse(Precedence.SIGN));
    }
    if (Precedence.ofNext(tokens) == Precedence.OTHER && !tokens.peek(0).is("overlaps")) {
      return Operator.of(symbol(), parse(Precedence.OTHER));
    }
    return operands.parse();
  }

  private Syntax continued(Syntax left, Precedence level) {
    return switch (level) {
      case OR -> connective("or", left, level);
      case AND -> connective("and", left, level);
      case IS -> test(left);
      case MATCH -> match(left);
      case ZONE -> {
        tokens.expect("at", "time", "zone");
        yield Syntax.Call.of("timezone", List.of(parse(level), left));
      }
      case COLLATE -> {
        tokens.expect("collate");
        tokens.accept("pg_catalog", ".");
        Name collation = tokens.name();
        yield new Syntax.Collate(left, collation);
      }
      case CAST -> {
        tokens.expect("::");
        yield new Syntax.Cast(left, TypeNames.expect(tokens));
      }
      default -> binary(left, level);
    };
  }

  /** A run of ANDs or ORs is one flat operator, since it may be thousands long. */
  private Syntax connective(String word, Syntax first, Precedence level) {
    List<Syntax> conditions = new ArrayList<>();
    conditions.add(first);
    while (tokens.accept(word)) {
      conditions.add(parse(level));
    }
    return new Operator(word, conditions);
  }

  private Syntax binary(Syntax left, Precedence level) {
    String symbol = symbol();
    if (atQuantifier()) {
      return quantified(symbol, left);
    }
    Syntax right = parse(level);
    if (level != Precedence.COMPARISON) {
      return Operator.of(symbol, left, right);
    }
    refuseChain(level);
    return RowComparisons.compare(symbol, left, right);
  }

  private String symbol() {
    if (!tokens.accept("operator", "(")) {
      return tokens.take().text();
    }
    tokens.accept("pg_catalog", ".");
    Token symbol = tokens.take();
    if (!symbol.isOperator()) {
      throw symbol.unexpected();
    }
    tokens.expect(")");
    return symbol.text();
  }

  private boolean atQuantifier() {
    return tokens.peek(0).isWordIn(QUANTIFIERS) && tokens.peek(1).is("(");
  }

  private Syntax quantified(String symbol, Syntax value) {
    boolean all = tokens.take().is("all");
    tokens.expect("(");
    Syntax candidates = queries.atQuery() ? new Syntax.Subquery(queries.query()) : parse();
    tokens.expect(")");
    return new Syntax.Quantified(symbol, value, all, candidates);
  }

  private Syntax test(Syntax value) {
    Token first = tokens.take();
    if (!first.is("is")) {
      return RowComparisons.isNull(value, first.is("notnull"));
    }
    boolean negated = tokens.accept("not");
    if (tokens.accept("distinct", "from")) {
      Syntax other = parse(Precedence.IS);
      refuseChain(Precedence.IS);
      return not(negated, RowComparisons.compare("is distinct from", value, other));
    }
    Token word = tokens.take();
    return switch (word.kind() == Token.Kind.WORD ? word.text() : "") {
      case "null" -> RowComparisons.isNull(value, negated);
      // The inner NOT asks for a boolean, and keeps a null.
      case "unknown" -> not(negated, Operator.of("is null", not(true, value)));
      case "true", "false" -> not(negated, Operator.of("is true", not(word.is("false"), value)));
      default -> throw word.unexpected();
    };
  }

  private Syntax match(Syntax value) {
    boolean negated = tokens.accept("not");
    String word = tokens.take().text();
    if (word.equals("in")) {
      return not(negated, in(value));
    }
    Syntax match = word.equals("between") ? between(value) : pattern(word, value, negated);
    refuseChain(Precedence.MATCH);
    return not(negated, match);
  }

  private Syntax in(Syntax value) {
    tokens.expect("(");
    Syntax in =
        queries.atQuery()
            ? new Syntax.Quantified("=", value, false, new Syntax.Subquery(queries.query()))
            : RowComparisons.in(value, list());
    tokens.expect(")");
    return in;
  }

  private Syntax between(Syntax value) {
    boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
    Syntax low = parse(Precedence.MATCH);
    tokens.expect("and");
    Syntax high = parse(Precedence.MATCH);
    return symmetric
        ? Operator.of("or", between(value, low, high), between(value, high, low))
        : between(value, low, high);
  }

  private static Syntax between(Syntax value, Syntax low, Syntax high) {
    return Operator.of(
        "and", RowComparisons.compare(">=", value, low), RowComparisons.compare("<=", value, high));
  }

  private Syntax pattern(String word, Syntax value, boolean negated) {
    if (word.equals("similar")) {
      tokens.expect("to");
    } else if (atQuantifier()) {
      // NOT LIKE ANY is the opposite of LIKE ALL.
      var each = (Syntax.Quantified) quantified(word, value);
      return new Syntax.Quantified(word, value, each.all() != negated, each.candidates());
    }
    Syntax pattern = parse(Precedence.MATCH);
    Syntax escape = tokens.accept("escape") ? parse(Precedence.MATCH) : new Syntax.Untyped("\\");
    return Operator.of(word.equals("similar") ? "similar to" : word, value, pattern, escape);
  }

  /** {@code a < b < c} means nothing. */
  private void refuseChain(Precedence level) {
    if (Precedence.ofNext(tokens) == level) {
      throw tokens.peek(0).unexpected();
    }
  }

  private static Syntax not(boolean negated, Syntax condition) {
    return negated ? Operator.of("not", condition) : condition;
  }

  /** Counts a level that an operand has added, such as a subscript. */
  void grow() {
    checkDepth(++height);
  }

  private static void checkDepth(int level) {
    if (level > Syntax.DEEPEST) {
      throw Errors.pastLimit("an expression is more than " + Syntax.DEEPEST + " operators deep");
    }
  }
}
