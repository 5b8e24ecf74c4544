package io.tallow.sql.parse;

import io.tallow.model.Excerpts;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One lexical unit.
 *
 * @param text without quotes or escapes; a word is in lower case
 * @param start its offset in the statement
 */
record Token(Kind kind, String text, int start) {
  private static final TypeName BOOLEAN = TypeName.of("bool");
  private static final int MOST_PARAMETERS = 65_535;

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

  boolean isWordIn(Set<String> words) {
    return kind == Kind.WORD && words.contains(text);
  }

  /** Whether this is a symbol such as {@code <=} or {@code ~}, and not punctuation. */
  boolean isOperator() {
    return kind == Kind.SYMBOL && Lexer.isOperatorCharacter(text.charAt(0)) && !text.equals("=>");
  }

  boolean isName() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  Name toName() {
    return new Name(text, kind == Kind.QUOTED_NAME);
  }

  /** The value that this token stands for by itself, if it does. */
  @Nullable Syntax toLiteral() {
    return switch (kind) {
      case STRING -> new Syntax.Untyped(text);
      case NUMBER -> new Syntax.Numeral(text);
      case PARAMETER -> parameter();
      case WORD ->
          switch (text) {
            case "null" -> Syntax.Untyped.NULL;
            case "true", "false" -> new Syntax.Cast(new Syntax.Untyped(text), BOOLEAN);
            default -> null;
          };
      case QUOTED_NAME, SYMBOL, END -> null;
    };
  }

  private Syntax parameter() {
    int number = text.length() > 5 ? 0 : Integer.parseInt(text);
    if (number < 1 || number > MOST_PARAMETERS) {
      throw Errors.syntax("parameters run from $1 to $" + MOST_PARAMETERS);
    }
    return new Syntax.Parameter(number - 1);
  }

  String inCapitals() {
    return text.toUpperCase(Locale.ROOT);
  }

  TallowException unexpected() {
    String shown = Excerpts.of(text, 60);
    // Users of InfluxQL and PromQL write durations so.
    boolean duration = kind == Kind.NUMBER && text.matches("\\d+(ms|[smhdw])");
    String hint = duration ? "; write a duration as in INTERVAL '1 hour'" : "";
    return Errors.syntax(
        kind == Kind.END
            ? "syntax error at end of input"
            : "syntax error at or near \"" + shown + "\" (character " + (start + 1) + ")" + hint);
  }
}
