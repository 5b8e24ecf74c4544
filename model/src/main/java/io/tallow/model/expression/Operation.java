package io.tallow.model.expression;

import static io.tallow.model.expression.Operation.Family.ARITHMETIC;
import static io.tallow.model.expression.Operation.Family.ARRAYS;
import static io.tallow.model.expression.Operation.Family.CHOICE;
import static io.tallow.model.expression.Operation.Family.COLUMNS;
import static io.tallow.model.expression.Operation.Family.COMPARISON;
import static io.tallow.model.expression.Operation.Family.CONVERSION;
import static io.tallow.model.expression.Operation.Family.DATES;
import static io.tallow.model.expression.Operation.Family.NUMBERS;
import static io.tallow.model.expression.Operation.Family.TEXTS;

import io.tallow.model.version.Since;

/**
 * What a call does. Unless noted, it is PostgreSQL's function of that name, its operands share one
 * type, and a null operand gives null. A zone is always the last operand, as a constant id.
 */
public enum Operation {
  /** Any number of operands, with three-valued logic. */
  AND(CHOICE),
  OR(CHOICE),
  NOT(COLUMNS),
  IS_NULL(CHOICE),
  /** Pairs of condition and result, then the result when no condition holds. */
  CASE(CHOICE),
  COALESCE(CHOICE),
  /** Null for a {@link NullMark}, and else its operand. */
  @Since(5)
  UNMARK(CHOICE),
  /** A value, and a constant that says how it is shown. It gives the value. */
  LABEL(CHOICE),
  /**
   * A value, then pairs of a constant and the constant to give for it. Without a match, null. In an
   * array each element is looked up, and stays without a match.
   */
  LOOKUP(CHOICE),

  EQUAL(COMPARISON),
  NOT_EQUAL(COMPARISON),
  LESS(COMPARISON),
  LESS_OR_EQUAL(COMPARISON),
  GREATER(COMPARISON),
  GREATER_OR_EQUAL(COMPARISON),
  /** A value, then constants that are not null. */
  IN(COLUMNS),
  /** These two skip nulls. */
  GREATEST(CHOICE),
  LEAST(CHOICE),

  /** Times count as integers here. An interval is multiplied or divided by a number. */
  ADD(ARITHMETIC),
  SUBTRACT(ARITHMETIC),
  MULTIPLY(ARITHMETIC),
  DIVIDE(ARITHMETIC),
  MODULO(ARITHMETIC),
  NEGATE(ARITHMETIC),
  ABS(ARITHMETIC),

  FLOOR(ARITHMETIC),
  CEIL(ARITHMETIC),
  /** A double goes half to even, a numeric half away from zero. */
  ROUND(ARITHMETIC),
  /** A number and its decimal places; half away from zero. */
  ROUND_DECIMAL(ARITHMETIC),
  /** A numeric may be followed by its decimal places. */
  TRUNC(ARITHMETIC),
  SIGN(ARITHMETIC),
  SQRT(ARITHMETIC),
  CBRT(COLUMNS),
  EXP(ARITHMETIC),
  LN(ARITHMETIC),
  LOG10(ARITHMETIC),
  POWER(ARITHMETIC),
  SIN(COLUMNS),
  COS(COLUMNS),
  TAN(COLUMNS),
  ASIN(COLUMNS),
  ACOS(COLUMNS),
  ATAN(COLUMNS),
  ATAN2(COLUMNS),
  @Since(5)
  SIND(COLUMNS),
  @Since(5)
  COSD(COLUMNS),
  @Since(5)
  TAND(COLUMNS),
  @Since(5)
  COTD(COLUMNS),
  @Since(5)
  ASIND(COLUMNS),
  @Since(5)
  ACOSD(COLUMNS),
  /** A number from 0 up to 1 that is a hash of its operands, which may be null. */
  @Since(5)
  RANDOM(COLUMNS),
  SINH(COLUMNS),
  COSH(COLUMNS),
  TANH(COLUMNS),
  DEGREES(COLUMNS),
  RADIANS(COLUMNS),
  BIT_AND(COLUMNS),
  BIT_OR(COLUMNS),
  BIT_XOR(COLUMNS),
  SHIFT_LEFT(COLUMNS),
  SHIFT_RIGHT(COLUMNS),
  WIDTH_BUCKET(ARITHMETIC),

  LOG(NUMBERS),
  DIV(NUMBERS),
  GCD(NUMBERS),
  LCM(NUMBERS),
  FACTORIAL(NUMBERS),
  SCALE(NUMBERS),
  TRIM_SCALE(NUMBERS),
  /** A numeric, a precision and a scale. */
  FIT_NUMERIC(NUMBERS),
  /**
   * The count, sum and sum of squares of numerics, then whether of a sample, and whether a root.
   */
  NUMERIC_VARIANCE(NUMBERS),
  /** A number and a pattern of to_char. */
  FORMAT_NUMBER(NUMBERS),
  /** A packed {@link QuantileSketch} and a fraction. */
  SKETCH_PERCENTILE(NUMBERS),
  /** Doubles that {@link Percentiles} has packed, a fraction, and 1 if it is continuous. */
  @Since(5)
  EXACT_PERCENTILE(NUMBERS),

  CONCATENATE(COLUMNS),
  LOWER(COLUMNS),
  UPPER(COLUMNS),
  LENGTH(COLUMNS),
  /** Text, a position from 1, and optionally a length. */
  SUBSTRING(COLUMNS),
  LEFT(COLUMNS),
  RIGHT(COLUMNS),
  REPLACE(COLUMNS),
  SPLIT_PART(COLUMNS),
  STRPOS(COLUMNS),
  /** Text and the characters to remove. */
  LTRIM(COLUMNS),
  RTRIM(COLUMNS),
  /** Text, a pattern and an escape character. */
  LIKE(COLUMNS),
  /** Text and a regular expression. */
  MATCHES(COLUMNS),

  LPAD(TEXTS),
  RPAD(TEXTS),
  REPEAT(TEXTS),
  /** A text, and the length past which it is refused. */
  @Since(5)
  FIT_TEXT(TEXTS),
  REVERSE(TEXTS),
  INITCAP(TEXTS),
  TRANSLATE(TEXTS),
  ASCII(TEXTS),
  CHR(TEXTS),
  OCTET_LENGTH(TEXTS),
  MD5(TEXTS),
  @Since(5)
  HASH_TEXT(TEXTS),
  TO_HEX(TEXTS),
  QUOTE_LITERAL(TEXTS),
  QUOTE_IDENT(TEXTS),
  /** As QUOTE_IDENT, but null is an error. The name of its code and its message may follow. */
  FORMAT_IDENT(TEXTS),
  PARSE_IDENT(TEXTS),
  /** Text and a regular expression: what its first group matches, or all of it. */
  REGEXP_SUBSTRING(TEXTS),
  REGEXP_REPLACE(TEXTS),
  REGEXP_MATCH(TEXTS),
  REGEXP_SPLIT_TO_ARRAY(TEXTS),
  /** A pattern of SIMILAR TO and its escape character, as a regular expression. */
  SIMILAR_TO_ESCAPE(TEXTS),

  /** A time and a zone: the wall-clock reading there. */
  TO_LOCAL(COLUMNS),
  /** The reverse of {@link #TO_LOCAL}. A reading that repeats gives the later time. */
  FROM_LOCAL(COLUMNS),
  /** A reading and a zone: the first time at which the clock showed it or anything later. */
  FIRST_AT_LOCAL(COLUMNS),
  /** A reading, a constant width in months, and the constant month since 1970 to count from. */
  MONTH_BUCKET(COLUMNS),
  /** A reading, time of day or date, and a constant field. Seconds come as nanoseconds. */
  EXTRACT(COLUMNS),
  /** Nanoseconds, the constant power of ten to divide by, and a numeric's fewest decimals. */
  FROM_NANOS(CONVERSION),

  /** A time, an interval and a zone. */
  SHIFT(DATES),
  /** The nanoseconds between two times, or else the two times, as days and the rest. */
  DIFFERENCE(DATES),
  /** A time or a reading, and the name of a zone that is not constant. */
  AT_ZONE(DATES),
  /** A date and a number of days, or two dates. */
  ADD_DAYS(DATES),
  DAYS_BETWEEN(DATES),
  AGE(DATES),
  JUSTIFY_DAYS(DATES),
  JUSTIFY_HOURS(DATES),
  JUSTIFY_INTERVAL(DATES),
  MAKE_DATE(DATES),
  MAKE_TIME(DATES),
  MAKE_INTERVAL(DATES),
  /** An interval and a field. */
  INTERVAL_FIELD(DATES),
  TRUNCATE_INTERVAL(DATES),
  /** A time, time of day or interval, and how many decimals its seconds keep. */
  ROUND_SECONDS(DATES),
  /** A time, reading or interval, a pattern of to_char and a zone. */
  FORMAT_TIME(DATES),
  /** Text, a pattern of to_timestamp and a zone. */
  PARSE_TIME(DATES),

  /** Its operands, nulls too, as an array. */
  ARRAY(ARRAYS),
  /** An array and an index from 1. */
  ELEMENT(ARRAYS),
  /** An array, a first and a last index. */
  SLICE(ARRAYS),
  CARDINALITY(ARRAYS),
  ARRAY_CAT(ARRAYS),
  ARRAY_POSITION(ARRAYS),
  ARRAY_REMOVE(ARRAYS),
  /** Whether the first array has every element of the second, or any. */
  CONTAINS(ARRAYS),
  OVERLAPS(ARRAYS),
  /**
   * A value, an array and the constant name of a comparison. With a fourth operand, an array of
   * times is first rounded down to that many nanoseconds. Releases up to 0.5.0 ignore it.
   */
  ANY(ARRAYS),
  /** An array of text, a separator, and what to write for null or null to skip it. */
  ARRAY_TO_STRING(ARRAYS),
  STRING_TO_ARRAY(ARRAYS),

  /**
   * To the call's type, with a zone where text or arrays take part. Like {@link #FROM_LOCAL}, it
   * may take a last operand for {@link Casts#saturates}.
   */
  CAST(CONVERSION);

  /** Says where to find an operation's code. */
  enum Family {
    /** These choose among their operands, whatever the type. */
    CHOICE,
    COLUMNS,
    COMPARISON,
    ARITHMETIC,
    CONVERSION,
    NUMBERS,
    DATES,
    TEXTS,
    ARRAYS
  }

  private final Family family;

  Operation(Family family) {
    this.family = family;
  }

  Family family() {
    return family;
  }

  /** Whether a {@link RowFunction} sees null operands. */
  boolean takesNulls() {
    return switch (this) {
      case ARRAY, ARRAY_CAT, ARRAY_POSITION, ARRAY_REMOVE, ANY, ARRAY_TO_STRING, STRING_TO_ARRAY ->
          true;
      default -> this == FORMAT_IDENT;
    };
  }
}
