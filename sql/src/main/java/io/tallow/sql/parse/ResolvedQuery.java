package io.tallow.sql.parse;

import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A view's query, in which names can be replaced by their exact spelling in quotes. Such a name
 * means the same under any rule for case, so the view keeps its meaning in other releases.
 */
public final class ResolvedQuery {
  private final String text;
  private final List<Token> tokens;
  private final Query query;

  /** A name holds the very string of its token, which tells equal names apart. */
  private final IdentityHashMap<String, String> exactNames = new IdentityHashMap<>();

  private final Set<String> unsignedNumerals = Collections.newSetFromMap(new IdentityHashMap<>());

  public ResolvedQuery(String text) {
    this.text = text;
    this.tokens = Lexer.tokens(text);
    this.query = Parser.query(new Tokens(tokens, text, text.length()));
  }

  public Query query() {
    return query;
  }

  /** Takes a name from {@link #query}. */
  public void resolve(Name written, String exact) {
    exactNames.put(written.text(), exact);
  }

  /** Takes a numeral from {@link #query}, and gives it a cast. */
  public void makeUnsigned(Syntax.Numeral numeral) {
    unsignedNumerals.add(numeral.digits());
  }

  public String text() {
    StringBuilder resolved = new StringBuilder(text);
    for (Token token : tokens.reversed()) {
      String exact = token.kind() == Token.Kind.WORD ? exactNames.get(token.text()) : null;
      if (exact != null) {
        resolved.replace(token.start(), endOf(token), '"' + exact.replace("\"", "\"\"") + '"');
      } else if (unsignedNumerals.contains(token.text())) {
        resolved.insert(token.start() + token.text().length(), "::uint8");
      }
    }
    return resolved.toString();
  }

  /** A few letters are longer in lower case than as they were written. */
  private int endOf(Token word) {
    int end = Math.min(text.length(), word.start() + word.text().length());
    while (!text.substring(word.start(), end).toLowerCase(Locale.ROOT).equals(word.text())) {
      end--;
    }
    return end;
  }
}
