package io.tallow.sql.parse;

import io.tallow.model.TallowException;
import io.tallow.sql.parse.Token.Kind;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;

/** Cuts text into tokens by PostgreSQL's rules. */
final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final int LONGEST_NUMBER = 400;

  private final String sql;
  private int position;

  private Lexer(String sql) {
    this.sql = sql;
  }

  static List<Token> tokens(String sql) {
    Lexer lexer = new Lexer(sql);
    List<Token> tokens = new ArrayList<>(64);
    while (lexer.skipSpaceAndComments()) {
      tokens.add(lexer.next());
    }
    return tokens;
  }

  /** Cuts text at its semicolons. A bad token is left for the parser to refuse. */
  static Script split(String sql) {
    Lexer lexer = new Lexer(sql);
    List<String> complete = new ArrayList<>();
    int start = -1;
    while (lexer.position < sql.length()) {
      int tokenStart = lexer.position;
      boolean ends = false;
      try {
        if (!lexer.skipSpaceAndComments()) {
          break;
        }
        tokenStart = lexer.position;
        ends = lexer.next().is(";");
      } catch (TallowException _) {
        // The lexer stands behind the bad token, which is the end if that is never closed.
      }
      if (ends && start >= 0) {
        complete.add(sql.substring(start, tokenStart));
      }
      start = ends ? -1 : start < 0 ? tokenStart : start;
    }
    return new Script(complete, start < 0 ? "" : sql.substring(start));
  }

  private Token next() {
    int start = position;
    char first = at(start);
    if (first == '\'') {
      return new Token(Kind.STRING, quoted('\'', false), start);
    }
    if ((first == 'e' || first == 'E') && at(start + 1) == '\'') {
      position++;
      return new Token(Kind.STRING, quoted('\'', true), start);
    }
    if (first == '"') {
      String name = quoted('"', false);
      if (name.isEmpty()) {
        throw Errors.syntax("zero-length delimited identifier at character " + (start + 1));
      }
      return new Token(Kind.QUOTED_NAME, name, start);
    }
    if (isDigit(first) || (first == '.' && isDigit(at(start + 1)))) {
      return number();
    }
    if (first == '$') {
      return parameterOrDollarQuoted();
    }
    if (startsWord(first)) {
      skipWhile(c -> startsWord(c) || isDigit(c) || c == '$');
      return new Token(Kind.WORD, sql.substring(start, position).toLowerCase(Locale.ROOT), start);
    }
    return symbol();
  }

  private Token number() {
    int start = position;
    skipWhile(Lexer::isDigit);
    if (at(position) == '.') {
      position++;
      skipWhile(Lexer::isDigit);
    }
    int exponent = at(position + 1) == '+' || at(position + 1) == '-' ? position + 2 : position + 1;
    if (Character.toLowerCase(at(position)) == 'e' && isDigit(at(exponent))) {
      position = exponent;
      skipWhile(Lexer::isDigit);
    }
    if (startsWord(at(position)) || position - start > LONGEST_NUMBER) {
      skipWhile(Lexer::startsWord);
      throw new Token(Kind.NUMBER, sql.substring(start, position), start).unexpected();
    }
    return new Token(Kind.NUMBER, sql.substring(start, position), start);
  }

  private Token parameterOrDollarQuoted() {
    int start = position++;
    if (isDigit(at(position))) {
      skipWhile(Lexer::isDigit);
      return new Token(Kind.PARAMETER, sql.substring(start + 1, position), start);
    }
    skipWhile(c -> startsWord(c) || isDigit(c));
    int end =
        at(position) == '$' ? sql.indexOf(sql.substring(start, position + 1), position + 1) : -1;
    if (end < 0) {
      position = at(position) == '$' ? sql.length() : position;
      throw Errors.syntax("unterminated dollar-quoted string at character " + (start + 1));
    }
    String text = sql.substring(position + 1, end);
    position = end + position + 1 - start;
    return new Token(Kind.STRING, text, start);
  }

  private Token symbol() {
    int start = position++;
    if (sql.startsWith("::", start) || sql.startsWith(":=", start)) {
      position++;
    } else if (isOperatorCharacter(at(start))) {
      skipWhile(c ->
          isOperatorCharacter(c)
              && !sql.startsWith("/*", position)
              && !sql.startsWith("--", position));
      // No operator ends in a sign, so that a<-1 compares with minus one.
      while (position > start + 1 && (at(position - 1) == '+' || at(position - 1) == '-')) {
        position--;
      }
    }
    return new Token(Kind.SYMBOL, sql.substring(start, position), start);
  }

  private String quoted(char quote, boolean withEscapes) {
    int start = position++;
    StringBuilder text = new StringBuilder();
    boolean numericEscape = false;
    while (position < sql.length()) {
      char character = sql.charAt(position++);
      if (character == quote) {
        if (at(position) != quote) {
          if (quote == '\'' && skipToContinuation()) {
            continue;
          }
          if (numericEscape) {
            throw Errors.unsupported("a numeric escape in an E'' string");
          }
          return text.toString();
        }
        position++;
      }
      if (withEscapes && character == '\\') {
        numericEscape |= isDigit(at(position)) || "xuU".indexOf(at(position)) >= 0;
        character = escaped(at(position++));
      }
      text.append(character);
    }
    String what = quote == '"' ? "identifier" : "string";
    throw Errors.syntax("unterminated quoted " + what + " at character " + (start + 1));
  }

  /** Two strings with only spaces and a line break between them are one. */
  private boolean skipToContinuation() {
    int end = position;
    boolean lineBreak = false;
    for (; isSpace(at(end)); end++) {
      lineBreak |= at(end) == '\n' || at(end) == '\r';
    }
    boolean continues = lineBreak && at(end) == '\'';
    position = continues ? end + 1 : position;
    return continues;
  }

  private static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private static char escaped(char character) {
    int named = "bfnrt".indexOf(character);
    return named < 0 ? character : "\b\f\n\r\t".charAt(named);
  }

  /** Returns whether a token follows. */
  private boolean skipSpaceAndComments() {
    while (true) {
      skipWhile(Lexer::isSpace);
      if (sql.startsWith("--", position)) {
        skipWhile(c -> c != '\n' && c != '\r');
      } else if (sql.startsWith("/*", position)) {
        skipBlockComment();
      } else {
        return position < sql.length();
      }
    }
  }

  private void skipBlockComment() {
    int depth = 0;
    do {
      if (position >= sql.length()) {
        throw Errors.syntax("unterminated /* comment");
      }
      int change = sql.startsWith("/*", position) ? 1 : sql.startsWith("*/", position) ? -1 : 0;
      depth += change;
      position += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private void skipWhile(IntPredicate wanted) {
    while (position < sql.length() && wanted.test(sql.charAt(position))) {
      position++;
    }
  }

  private char at(int index) {
    return index < sql.length() ? sql.charAt(index) : '\0';
  }

  static boolean isOperatorCharacter(int character) {
    return OPERATOR_CHARACTERS.indexOf(character) >= 0;
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  private static boolean startsWord(int character) {
    return character == '_' || character >= 0x80 || Character.isLetter(character);
  }
}
