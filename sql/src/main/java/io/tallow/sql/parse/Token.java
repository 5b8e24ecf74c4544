package io.tallow.sql.parse;

import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import java.util.Locale;

/**
 * One lexical unit.
 *
 * @param text without quotes or escapes; a word is in lower case
 * @param start its offset in the statement
 */
record Token(Kind kind, String text, int start) {
  enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    NUMBER,
    PARAMETER,
    SYMBOL,
    END
  }

  /** Whether this is the given keyword or symbol. */
  boolean is(String wordOrSymbol) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(wordOrSymbol);
  }

  boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  Name toName() {
    return new Name(text, kind == Kind.QUOTED_NAME);
  }

  String inCapitals() {
    return text.toUpperCase(Locale.ROOT);
  }

  TallowException unexpected() {
    String shown = text.length() > 60 ? text.substring(0, 60) + "..." : text;
    return Errors.syntax(
        kind == Kind.END
            ? "syntax error at end of input"
            : "syntax error at or near \"" + shown + "\" (character " + (start + 1) + ")");
  }
}
