package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A cursor over one statement's tokens. */
final class Tokens {
  private static final Token END = new Token(Token.Kind.END, "", 0);

  private final List<Token> tokens;
  private final String text;
  private final int end;
  private int position;

  /** The statement ends at an offset of the text. */
  Tokens(List<Token> tokens, String text, int end) {
    this.text = text;
    this.end = end;
    this.tokens = tokens;
  }

  /** The token at a distance from the cursor; 0 is the next one and -1 the last one taken. */
  Token peek(int distance) {
    int index = position + distance;
    return index >= 0 && index < tokens.size() ? tokens.get(index) : END;
  }

  Token take() {
    Token token = peek(0);
    position++;
    return token;
  }

  /** The rest of the statement, as it was written. */
  String rest() {
    return text(position, tokens.size()).strip();
  }

  /** The text from one position up to another. */
  String text(int from, int to) {
    return text.substring(offsetOf(from), offsetOf(to));
  }

  private int offsetOf(int index) {
    return index < tokens.size() ? tokens.get(index).start() : end;
  }

  boolean atEnd() {
    return position >= tokens.size();
  }

  int remaining() {
    return tokens.size() - position;
  }

  int position() {
    return position;
  }

  void rewind(int earlierPosition) {
    position = earlierPosition;
  }

  /** Takes the keywords or symbols if all of them come next. */
  boolean accept(String... sequence) {
    for (int i = 0; i < sequence.length; i++) {
      if (!peek(i).is(sequence[i])) {
        return false;
      }
    }
    position += sequence.length;
    return true;
  }

  void expect(String... sequence) {
    for (String wanted : sequence) {
      if (!accept(wanted)) {
        throw peek(0).unexpected();
      }
    }
  }

  void expectEnd() {
    if (!atEnd()) {
      throw peek(0).unexpected();
    }
  }

  Name name() {
    if (!peek(0).isName()) {
      throw peek(0).unexpected();
    }
    return take().toName();
  }

  /** A name where a keyword could stand too. */
  Name identifier() {
    if (!Keywords.canBeName(peek(0))) {
      throw peek(0).unexpected();
    }
    return name();
  }

  /** A list of names if a parenthesis comes next, and else none. */
  List<Name> namesInParentheses() {
    return peek(0).is("(") ? inParentheses(this::name) : List.of();
  }

  /** The token after the parenthesis that closes the one at this distance. */
  Token afterParentheses(int distance) {
    int next = distance;
    int depth = 0;
    do {
      Token token = peek(next++);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    } while (depth > 0 && next < remaining());
    return peek(next);
  }

  TableName tableName() {
    return TableName.of(separatedBy(".", this::name));
  }

  /** A word, string or number, as its text. */
  String value() {
    String sign = accept("-") ? "-" : "";
    Token token = take();
    if (token.kind() == Token.Kind.SYMBOL || token.kind() == Token.Kind.END) {
      throw token.unexpected();
    }
    return sign + token.text();
  }

  <T> List<T> separatedBy(String separator, Supplier<T> element) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(element.get());
    } while (accept(separator));
    return elements;
  }

  <T> List<T> inParentheses(Supplier<T> element) {
    expect("(");
    List<T> elements = separatedBy(",", element);
    expect(")");
    return elements;
  }

  /** Takes a word, and refuses any other word in its place as a form that is not supported. */
  void refuseUnless(String wanted, String context) {
    Token next = peek(0);
    if (!accept(wanted)) {
      throw next.kind() == Token.Kind.WORD
          ? Errors.unsupported(context + next.inCapitals())
          : next.unexpected();
    }
  }

  /** Takes CASCADE or RESTRICT, and says whether it was the first. */
  boolean cascade() {
    return !accept("restrict") && accept("cascade");
  }
}
