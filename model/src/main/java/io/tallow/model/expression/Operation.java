package io.tallow.model.expression;

/** What a call does. Unless noted, operands share one type, and a null operand gives null. */
public enum Operation {
  /** Any number of operands, with three-valued logic. */
  AND,
  OR,
  NOT,
  IS_NULL,
  /** Pairs of condition and result, then the result when no condition holds. */
  CASE,
  COALESCE,

  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL,
  /** A value, then constants that are not null. */
  IN,
  /** These two skip nulls. */
  GREATEST,
  LEAST,

  /** Times and intervals count as integers here. */
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  MODULO,
  NEGATE,
  ABS,

  FLOOR,
  CEIL,
  /** Half to even. */
  ROUND,
  /** A double and a number of decimal places; half away from zero. */
  ROUND_DECIMAL,
  TRUNC,
  SIGN,
  SQRT,
  CBRT,
  EXP,
  LN,
  LOG10,
  POWER,
  SIN,
  COS,
  TAN,
  ASIN,
  ACOS,
  ATAN,
  ATAN2,
  DEGREES,
  RADIANS,

  CONCATENATE,
  LOWER,
  UPPER,
  LENGTH,
  /** Text, a position from 1, and optionally a length. */
  SUBSTRING,
  LEFT,
  RIGHT,
  REPLACE,
  SPLIT_PART,
  STRPOS,
  /** Text and the characters to remove. */
  LTRIM,
  RTRIM,
  /** Text, a pattern and an escape character. */
  LIKE,
  /** Text and a regular expression. */
  MATCHES,

  /** A time and a constant zone name: the wall-clock reading there, held as if it were UTC. */
  TO_LOCAL,
  /** The reverse of {@link #TO_LOCAL}. */
  FROM_LOCAL,
  /** A time and a number of months. */
  ADD_MONTHS,
  /** A time and a constant width in months, counted from January 2000. */
  MONTH_BUCKET,
  /** A time and a constant field name. The field "epoch" also takes an interval. */
  EXTRACT,

  /** To the call's type. Casts between text and time take a constant zone name as well. */
  CAST
}
