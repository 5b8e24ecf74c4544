package io.tallow.influxql.syntax;

/** An operator between two values. AND and OR are {@link Expr.Junction}s. */
public enum Operator {
  EQUAL("=", 1),
  NOT_EQUAL("!=", 1),
  LESS("<", 1),
  LESS_OR_EQUAL("<=", 1),
  GREATER(">", 1),
  GREATER_OR_EQUAL(">=", 1),
  MATCHES("=~", 1),
  NOT_MATCHES("!~", 1),
  ADD("+", 2),
  SUBTRACT("-", 2),
  BIT_OR("|", 2),
  BIT_XOR("^", 2),
  MULTIPLY("*", 3),
  DIVIDE("/", 3),
  MODULO("%", 3),
  BIT_AND("&", 3);

  private final String symbol;
  private final int precedence;

  Operator(String symbol, int precedence) {
    this.symbol = symbol;
    this.precedence = precedence;
  }

  public String symbol() {
    return symbol;
  }

  int precedence() {
    return precedence;
  }

  public boolean compares() {
    return precedence == EQUAL.precedence;
  }

  /** The comparison that says the same of swapped operands. */
  public Operator flipped() {
    return switch (this) {
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
      default -> this;
    };
  }
}
