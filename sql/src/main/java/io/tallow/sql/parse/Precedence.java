package io.tallow.sql.parse;

import java.util.Set;

/** How tightly PostgreSQL's operators bind, loosest first. */
enum Precedence {
  NONE,
  OR,
  AND,
  NOT,
  IS,
  COMPARISON,
  /** BETWEEN, IN, LIKE and their kin. */
  MATCH,
  /** Any operator without a level of its own, such as || or ~. */
  OTHER,
  SUM,
  PRODUCT,
  POWER,
  ZONE,
  COLLATE,
  SIGN,
  CAST;

  private static final Set<String> MATCH_WORDS = Keywords.words("between in like ilike similar");

  /** That of the infix or postfix operator that comes next; NONE if none does. */
  static Precedence ofNext(Tokens tokens) {
    Token next = tokens.peek(0);
    if (next.kind() == Token.Kind.SYMBOL) {
      return switch (next.text()) {
        case "=", "<>", "!=", "<", "<=", ">", ">=" -> COMPARISON;
        case "+", "-" -> SUM;
        case "*", "/", "%" -> PRODUCT;
        case "^" -> POWER;
        case "::" -> CAST;
        default -> next.isOperator() ? OTHER : NONE;
      };
    }
    if (next.kind() != Token.Kind.WORD) {
      return NONE;
    }
    return switch (next.text()) {
      case "or" -> OR;
      case "and" -> AND;
      case "is", "isnull", "notnull" -> IS;
      case "not" -> tokens.peek(1).isWordIn(MATCH_WORDS) ? MATCH : NONE;
      case "overlaps" -> OTHER;
      case "operator" -> tokens.peek(1).is("(") ? OTHER : NONE;
      case "at" -> tokens.peek(1).is("time") ? ZONE : NONE;
      case "collate" -> COLLATE;
      default -> MATCH_WORDS.contains(next.text()) ? MATCH : NONE;
    };
  }
}
