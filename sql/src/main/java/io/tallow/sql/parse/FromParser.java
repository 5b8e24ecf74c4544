package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.From.JoinKind;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import java.util.List;
import java.util.Set;

/** Parses FROM: tables, subqueries, functions and their joins. */
final class FromParser {
  private static final Set<String> OUTER_JOINS = Keywords.words("left right full");
  private static final Set<String> JOINS = Keywords.words("join inner left right full");

  private final Tokens tokens;
  private final QueryParser queries;

  FromParser(Tokens tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  From parse() {
    From from = joined();
    while (tokens.accept(",")) {
      from = From.Join.cross(from, joined());
    }
    return from;
  }

  private From joined() {
    From from = item();
    while (atJoin()) {
      from = tokens.accept("cross", "join") ? From.Join.cross(from, item()) : join(from);
    }
    return from;
  }

  private boolean atJoin() {
    Token next = tokens.peek(0);
    return next.isWordIn(JOINS)
        || next.is("cross")
        || next.is("natural")
        || (next.is("asof") && tokens.peek(1).isWordIn(JOINS));
  }

  private From join(From left) {
    boolean natural = tokens.accept("natural");
    boolean asOf = !natural && tokens.accept("asof");
    JoinKind kind = JoinKind.INNER;
    if (tokens.peek(0).isWordIn(OUTER_JOINS)) {
      kind = JoinKind.valueOf(tokens.take().inCapitals());
      tokens.accept("outer");
    } else {
      tokens.accept("inner");
    }
    tokens.expect("join");
    if (natural) {
      return new From.Join(kind, false, left, item(), null, List.of(), true);
    }
    // As in a JOIN b JOIN c ON ... ON ..., where the inner join takes the first condition.
    From right = joined();
    if (tokens.accept("using")) {
      List<Name> columns = tokens.inParentheses(tokens::identifier);
      return new From.Join(kind, asOf, left, right, null, columns, false);
    }
    tokens.expect("on");
    return new From.Join(kind, asOf, left, right, queries.expressions().parse(), List.of(), false);
  }

  private From item() {
    queries.countPart();
    boolean lateral = tokens.accept("lateral");
    From item = tokens.peek(0).is("(") ? parenthesized(lateral) : tableOrFunction(lateral);
    if (atAlias()) {
      tokens.accept("as");
      item = new From.Aliased(item, tokens.name(), tokens.namesInParentheses());
    }
    if (tokens.accept("tablesample")) {
      throw Errors.unsupported("TABLESAMPLE");
    }
    return item;
  }

  private boolean atAlias() {
    return tokens.peek(0).is("as") || (Keywords.canBeBareAlias(tokens.peek(0)) && !atJoin());
  }

  private From parenthesized(boolean lateral) {
    if (lateral || queries.isQueryAt(1)) {
      return new From.Subquery(queries.subquery(), lateral);
    }
    tokens.expect("(");
    From inner = joined();
    if (!(inner instanceof From.Join)) {
      throw tokens.peek(0).unexpected();
    }
    tokens.expect(")");
    return inner;
  }

  private From tableOrFunction(boolean lateral) {
    int from = tokens.position();
    // No table inherits from another, so ONLY always holds.
    boolean only = tokens.accept("only");
    if (!Keywords.canBeName(tokens.peek(0))) {
      throw tokens.peek(0).unexpected();
    }
    List<Name> name = tokens.separatedBy(".", tokens::name);
    if (only || !(lateral || tokens.peek(0).is("("))) {
      return queries.table(name, from, atAlias());
    }
    if (!(new CallParser(tokens, queries.expressions(), queries).parse(name)
            instanceof Syntax.Call call)
        || call.hasAggregateClause()) {
      throw Errors.syntax("only a plain function can be called in FROM");
    }
    return new From.Function(call, tokens.accept("with", "ordinality"));
  }
}
