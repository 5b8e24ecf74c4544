package io.tallow.influxql.syntax;

import io.tallow.influxql.syntax.Token.Kind;
import io.tallow.model.Excerpts;
import io.tallow.model.TallowException;
import io.tallow.model.draft.Checks;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a text into tokens, one ahead of the parser. Only the parser knows whether a slash divides
 * or begins a regular expression.
 */
final class Lexer {
  private static final List<String> PAIRS = List.of("=~", "!~", "!=", "<>", "<=", ">=", "::");
  private static final int LONGEST_SHOWN = 60;

  /** As many as one body can bring. Each use of a parameter is planned and sent on anew. */
  private static final int MOST_CHARACTERS_BOUND = 4 << 20;

  private final String text;
  private final Parameters parameters;
  private int position;
  private int endOfTaken;
  private long charactersBound;
  private @Nullable Token ahead;

  Lexer(String text, Parameters parameters) {
    this.text = text;
    this.parameters = parameters;
  }

  Token peek() {
    if (ahead == null) {
      ahead = scan();
      boolean isName = ahead.kind() == Kind.WORD || ahead.kind() == Kind.NAME;
      if (isName && ahead.text().length() > Checks.NAME_LENGTH) {
        throw Errors.pastLimit("a name is longer than " + Checks.NAME_LENGTH + " characters");
      }
    }
    return ahead;
  }

  Token next() {
    Token token = peek();
    ahead = null;
    endOfTaken = position;
    return token;
  }

  boolean accept(String wordOrSymbol) {
    boolean found = peek().is(wordOrSymbol);
    if (found) {
      next();
    }
    return found;
  }

  void expect(String wordOrSymbol) {
    if (!accept(wordOrSymbol)) {
      throw unexpected(wordOrSymbol);
    }
  }

  /** The text from a position to the end of the last token taken. */
  String textFrom(int start) {
    return text.substring(start, endOfTaken);
  }

  /** Takes a regular expression if one comes next. */
  Expr.@Nullable Regex regex() {
    if (peek().value() instanceof Expr.Regex bound) {
      next();
      return bound;
    }
    if (!peek().is("/")) {
      return null;
    }
    int start = next().start();
    StringBuilder source = new StringBuilder();
    for (char next; (next = inQuotes(start, "regular expression")) != '/'; ) {
      source.append(next == '\\' && at(position) == '/' ? text.charAt(position++) : next);
    }
    return new Expr.Regex(source.toString());
  }

  TallowException unexpected(String expected) {
    Token token = peek();
    String found = token.kind() == Kind.END ? "EOF" : token.text();
    return errorAt(
        token.start(), "found " + Excerpts.start(found, LONGEST_SHOWN) + ", expected " + expected);
  }

  private TallowException errorAt(int offset, String message) {
    long line = 1 + text.chars().limit(offset).filter(each -> each == '\n').count();
    int column = offset - text.lastIndexOf('\n', offset - 1);
    return Errors.syntax(message + " at line " + line + ", char " + column);
  }

  private Token scan() {
    skipBlanks();
    int start = position;
    if (start == text.length()) {
      return new Token(Kind.END, "", null, start);
    }
    char first = text.charAt(start);
    if (isDigit(first) || (first == '.' && isDigit(at(start + 1)))) {
      return value(number(), start);
    }
    if (isOfWord(first)) {
      String word = word();
      return new Token(Kind.WORD, word, null, start);
    }
    return switch (first) {
      case '"' -> new Token(Kind.NAME, quoted(), null, start);
      case '\'' -> value(new Expr.Literal(Constant.of(quoted())), start);
      case '$' -> parameter(start);
      default -> symbol(start);
    };
  }

  private Token symbol(int start) {
    for (String pair : PAIRS) {
      if (text.startsWith(pair, start)) {
        position += 2;
        return new Token(Kind.SYMBOL, pair.equals("<>") ? "!=" : pair, null, start);
      }
    }
    position = text.offsetByCodePoints(start, 1);
    return new Token(Kind.SYMBOL, text.substring(start, position), null, start);
  }

  /** A parameter becomes one token, whatever its value holds. */
  private Token parameter(int start) {
    position++;
    String name = at(position) == '"' ? quoted() : word();
    Expr bound = parameters.get(name);
    charactersBound +=
        switch (bound) {
          case Expr.Ref identifier -> identifier.name().length();
          case Expr.Regex regex -> regex.source().length();
          case Expr.Literal(Constant literal) when literal.type() == ValueType.TEXT ->
              literal.asText().length();
          case null, default -> 0;
        };
    if (charactersBound > MOST_CHARACTERS_BOUND) {
      throw Errors.pastLimit(
          "its parameters, counted at each use, are longer than "
              + MOST_CHARACTERS_BOUND
              + " characters");
    }
    return switch (bound) {
      case null -> throw errorAt(start, "missing parameter: " + name);
      case Expr.Ref identifier -> new Token(Kind.NAME, identifier.name(), null, start);
      case Expr value -> value(value, start);
    };
  }

  private Token value(Expr value, int start) {
    return new Token(Kind.VALUE, text.substring(start, position), value, start);
  }

  private void skipBlanks() {
    while (true) {
      char next = at(position);
      if (next == ' ' || next == '\t' || next == '\n' || next == '\r') {
        position++;
      } else if (next == '-' && at(position + 1) == '-') {
        int end = text.indexOf('\n', position);
        position = end < 0 ? text.length() : end;
      } else if (next == '/' && at(position + 1) == '*') {
        int end = text.indexOf("*/", position + 2);
        if (end < 0) {
          throw errorAt(position, "unterminated comment");
        }
        position = end + 2;
      } else {
        return;
      }
    }
  }

  private String word() {
    int start = position;
    while (isOfWord(at(position))) {
      position++;
    }
    return text.substring(start, position);
  }

  private Expr number() {
    int start = position;
    skipDigits();
    if (at(position) == '.') {
      position++;
      skipDigits();
      double value = Double.parseDouble(text.substring(start, position));
      if (Double.isInfinite(value)) {
        throw errorAt(start, "the number is too large");
      }
      return new Expr.Literal(Constant.of(value));
    }
    int endOfDigits = position;
    while (isOfWord(at(position)) || at(position) == 'µ') {
      position++;
    }
    if (position > endOfDigits) {
      OptionalLong nanos = Durations.parse(text.substring(start, position));
      return new Expr.Duration(nanos.orElseThrow(() -> errorAt(start, "invalid duration")));
    }
    try {
      long value = Long.parseUnsignedLong(text, start, position, 10);
      return new Expr.Literal(
          Constant.of(value < 0 ? ValueType.UNSIGNED : ValueType.BIGINT, value));
    } catch (NumberFormatException _) {
      throw errorAt(start, "the integer is too large");
    }
  }

  private void skipDigits() {
    while (isDigit(at(position))) {
      position++;
    }
  }

  private String quoted() {
    int start = position;
    char quote = text.charAt(position++);
    String what = quote == '"' ? "identifier" : "string";
    StringBuilder result = new StringBuilder();
    for (char next; (next = inQuotes(start, what)) != quote; ) {
      result.append(next == '\\' ? unescaped(inQuotes(start, what)) : next);
    }
    return result.toString();
  }

  private char unescaped(char escape) {
    return switch (escape) {
      case 'n' -> '\n';
      case '\\', '"', '\'' -> escape;
      default -> throw errorAt(position - 2, "bad escape \\" + escape);
    };
  }

  private char inQuotes(int start, String what) {
    if (position == text.length() || text.charAt(position) == '\n') {
      throw errorAt(start, "unterminated " + what);
    }
    return text.charAt(position++);
  }

  private char at(int offset) {
    return offset < text.length() ? text.charAt(offset) : 0;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isOfWord(char character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || character == '_'
        || isDigit(character);
  }
}
