package io.tallow.influxql.syntax;

import org.jspecify.annotations.Nullable;

/**
 * One token.
 *
 * @param text a name without its quotes, or else the token as it was written
 * @param value given for a VALUE
 */
record Token(Kind kind, String text, @Nullable Expr value, int start) {
  enum Kind {
    /** A keyword, or a name without quotes. */
    WORD,
    /** A name that is never a keyword. */
    NAME,
    SYMBOL,
    VALUE,
    END
  }

  boolean is(String wordOrSymbol) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equalsIgnoreCase(wordOrSymbol);
  }
}
