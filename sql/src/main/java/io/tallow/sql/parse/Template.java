package io.tallow.sql.parse;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * A query with its names, literals and types lifted out and numbered.
 *
 * <p>JSqlParser sees only this outline. So one parse serves every statement of the same shape, its
 * many reserved words stay usable as names, and no other dialect's clause can slip in unnoticed.
 */
final class Template {
  private static final Set<String> SYMBOLS =
      Keywords.words(", . * + - / % ^ = <> != < <= > >= || ~ ~* !~ !~* [ ]");
  private static final Set<String> INTERVAL_UNITS =
      Keywords.words("year month day hour minute second");

  private final Tokens tokens;
  private final int nestingLimit;

  private final StringBuilder outline = new StringBuilder(256);
  private final IntArrayList outlineOffsets = new IntArrayList();
  private final List<Token> outlineTokens = new ArrayList<>();
  private final List<Name> names = new ArrayList<>();
  private final List<Syntax> literals = new ArrayList<>();
  private final List<TypeName> types = new ArrayList<>();

  /** For each open parenthesis or CASE, the word that led to it. */
  private final Deque<String> open = new ArrayDeque<>();

  private int selects;

  Template(Tokens tokens, int nestingLimit) {
    this.tokens = tokens;
    this.nestingLimit = nestingLimit;

    while (!tokens.atEnd()) {
      outlineOffsets.add(outline.length());
      outlineTokens.add(tokens.peek(0));
      add(tokens.take());
      outline.append(' ');
    }
  }

  String outline() {
    return outline.toString();
  }

  /** The user's token at an offset of the outline. */
  Token tokenAt(int offset) {
    int index = outlineOffsets.size() - 1;
    while (index > 0 && outlineOffsets.getInt(index) > offset) {
      index--;
    }
    return outlineTokens.get(index);
  }

  Name name(String placeholder) {
    return names.get(number(placeholder));
  }

  Syntax literal(String placeholder) {
    return literals.get(number(placeholder));
  }

  TypeName type(String placeholder) {
    return types.get(number(placeholder));
  }

  /** JSqlParser lets some keywords pass as names; those are not placeholders. */
  private static int number(String placeholder) {
    boolean numbered = placeholder.startsWith("_") && placeholder.length() > 1;
    for (int i = 1; numbered && i < placeholder.length(); i++) {
      numbered = Character.isDigit(placeholder.charAt(i));
    }
    if (!numbered) {
      throw Errors.syntax(
          placeholder.contains("_")
              ? "syntax error: a comma or an operator is missing"
              : "syntax error at or near \"" + placeholder + "\"");
    }
    return Integer.parseInt(placeholder, 1, placeholder.length(), 10);
  }

  private void add(Token token) {
    switch (token.kind()) {
      case WORD -> addWord(token);
      case QUOTED_NAME -> addName(token.toName());
      case STRING, NUMBER, PARAMETER -> addLiteral(Objects.requireNonNull(token.toLiteral()));
      case SYMBOL -> addSymbol(token);
      case END -> throw token.unexpected();
    }
  }

  private void addSymbol(Token token) {
    switch (token.text()) {
      case "::" -> addType();
      case "(" -> enter(tokens.peek(-2).is("substring") ? "substring" : "", "(");
      case ")" -> {
        if ("cast".equals(open.poll())) {
          throw token.unexpected();
        }
        outline.append(')');
      }
      default -> {
        if (!SYMBOLS.contains(token.text())) {
          throw Errors.syntax("operator " + token.text() + " is not supported");
        }
        outline.append(token.text());
      }
    }
  }

  private void addWord(Token token) {
    String word = token.text();
    if (tokens.peek(-2).is(".") || tokens.peek(-2).is("as")) {
      addName(token.toName());
      return;
    }
    String refused = Keywords.refusedFeature(tokens);
    if (refused != null) {
      throw Errors.unsupported(refused);
    }
    if (addSpecialForm(word) || addTypedLiteral()) {
      return;
    }
    if (Keywords.isKeyword(tokens) || (word.equals("for") && "substring".equals(open.peek()))) {
      addKeyword(word);
    } else {
      addName(token.toName());
    }
  }

  private void addKeyword(String word) {
    switch (word) {
      case "case" -> enter("", "");
      case "end" -> open.poll();
      case "select" -> checkNesting(++selects);
      default -> {}
    }
    outline.append(word);
  }

  /** Rewrites forms that JSqlParser takes only in part, and those that are simply literals. */
  private boolean addSpecialForm(String word) {
    boolean afterIs =
        tokens.peek(-2).is("is") || (tokens.peek(-2).is("not") && tokens.peek(-3).is("is"));
    Syntax literal = tokens.peek(-1).toLiteral();
    if (word.equals("cast") && tokens.accept("(")) {
      enter("cast", "((");
    } else if (word.equals("as") && "cast".equals(open.peek())) {
      outline.append(')');
      addType();
      tokens.expect(")");
      open.pop();
      outline.append(')');
    } else if (word.equals("extract") && tokens.accept("(")) {
      addName(new Name(word, false));
      enter("", "(");
      addLiteral(new Syntax.Untyped(tokens.value()));
      tokens.expect("from");
      outline.append(',');
    } else if (Keywords.isBareFunction(word) && !tokens.peek(0).is("(")) {
      addLiteral(Syntax.Call.of(word, List.of()));
    } else if (literal != null && !afterIs) {
      addLiteral(literal);
    } else {
      return false;
    }
    return true;
  }

  /** Takes the rest of a literal such as {@code INTERVAL '5' MINUTE}, if this word begins one. */
  private boolean addTypedLiteral() {
    int afterWord = tokens.position();
    tokens.rewind(afterWord - 1);
    TypeName type = TypeNames.accept(tokens);
    if (type == null || tokens.peek(0).kind() != Token.Kind.STRING) {
      tokens.rewind(afterWord);
      return false;
    }
    String text = tokens.take().text();
    Token unit = tokens.peek(0);
    if (type.type() == ValueType.INTERVAL
        && unit.kind() == Token.Kind.WORD
        && INTERVAL_UNITS.contains(unit.text())) {
      text += " " + tokens.take().text();
    }
    addLiteral(new Syntax.Cast(new Syntax.Untyped(text), type));
    return true;
  }

  private void addName(Name name) {
    outline.append('_').append(names.size());
    names.add(name);
  }

  private void addLiteral(Syntax literal) {
    outline.append("'_").append(literals.size()).append('\'');
    literals.add(literal);
  }

  private void addType() {
    outline.append("::_").append(types.size());
    types.add(TypeNames.expect(tokens));
    // Arrays exist only inside ANY and ALL, which need just the type of the elements.
    tokens.accept("[", "]");
  }

  private void enter(String reason, String text) {
    open.push(reason);
    checkNesting(open.size());
    outline.append(text);
  }

  private void checkNesting(int depth) {
    if (depth > nestingLimit) {
      throw Errors.pastLimit("the statement is nested more than " + nestingLimit + " levels deep");
    }
  }
}
