package io.tallow.sql.parse;

import static java.util.Objects.requireNonNullElseGet;

import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.QueryText;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses statements. Safe for many threads. */
public final class Parser {

  /** Queries are bound on a thread that serves other clients too. */
  private static final int MOST_QUERY_TOKENS = 50_000;

  private final SqlLimits limits;

  public Parser(SqlLimits limits) {
    this.limits = limits;
  }

  /** The statements between semicolons. Text that holds none gives one empty statement. */
  public List<Statement> parse(String sql) {
    return statements(sql, tokens(sql));
  }

  /** The same, and a query that is all of the text knows which pieces of it are its literals. */
  public List<Statement> parse(QueryText text) {
    List<Token> tokens = tokens(text.sql());
    List<Statement> statements = statements(text.sql(), tokens);
    if (statements.size() > 1 || !(statements.getFirst() instanceof Query query)) {
      return statements;
    }
    @Nullable String[] literals = new String[text.pieces().size()];
    for (Token token : tokens) {
      int piece = text.pieceAt(token.start());
      if (piece >= 0 && token.text().equals(text.pieces().get(piece))) {
        literals[piece] = token.text();
      }
    }
    return List.of(query.writtenAs(new Query.Written(text, Arrays.asList(literals))));
  }

  private List<Token> tokens(String sql) {
    if (sql.length() > limits.statementLength()) {
      throw Errors.pastLimit(
          "the statement is longer than " + limits.statementLength() + " characters");
    }
    List<Token> tokens = Lexer.tokens(sql);
    checkNesting(tokens);
    return tokens;
  }

  private static List<Statement> statements(String sql, List<Token> tokens) {
    List<Statement> statements = new ArrayList<>(1);
    int start = 0;
    for (int end = 0; end <= tokens.size(); end++) {
      if (end == tokens.size() || tokens.get(end).is(";")) {
        if (end > start) {
          int offset = end == tokens.size() ? sql.length() : tokens.get(end).start();
          statements.add(statement(new Tokens(tokens.subList(start, end), sql, offset)));
        }
        start = end + 1;
      }
    }
    return statements.isEmpty() ? List.of(new SessionCommand.Empty()) : statements;
  }

  /** Done first, since looking ahead recurses too. */
  private void checkNesting(List<Token> tokens) {
    int brackets = 0;
    int cases = 0;
    boolean isName = false;
    for (Token token : tokens) {
      if (token.is("(") || token.is("[")) {
        brackets++;
      } else if (token.is(")") || token.is("]")) {
        brackets = Math.max(0, brackets - 1);
      } else if (!isName && token.is("case")) {
        cases++;
      } else if (!isName && token.is("end")) {
        cases = Math.max(0, cases - 1);
      }
      if (brackets + cases > limits.nesting()) {
        throw Errors.pastLimit(
            "the statement is nested more than " + limits.nesting() + " levels deep");
      }
      isName = token.is("as") || token.is(".");
    }
  }

  private static Statement statement(Tokens tokens) {
    Token first = tokens.peek(0);
    Statement statement =
        switch (first.kind() == Token.Kind.WORD || first.is("(") ? first.text() : "") {
          case "update", "delete" -> new UpdateParser(tokens, queryParser(tokens)).parse();
          case "with" ->
              UpdateParser.followsWith(tokens)
                  ? new UpdateParser(tokens, queryParser(tokens)).parse()
                  : queryParser(tokens).statement();
          case "select", "values", "table", "(" -> queryParser(tokens).statement();

          case "insert" -> new InsertParser(tokens).parse();
          case "copy" -> new CopyParser(tokens).parse();
          case "declare", "fetch", "move", "close" -> new CursorParser(tokens).parse();
          case "explain" -> explain(tokens);
          case "create", "alter", "drop", "truncate", "undrop", "purge", "comment", "refresh" ->
              requireNonNullElseGet(
                  new MaterializedViewParser(tokens).parse(), new DefinitionParser(tokens)::parse);
          default -> new CommandParser(tokens).parse();
        };
    tokens.expectEnd();
    return statement;
  }

  private static Statement explain(Tokens tokens) {
    tokens.take();
    boolean analyze = tokens.accept("analyze") || tokens.accept("(", "analyze", ")");
    // The plan is always shown in full.
    tokens.accept("verbose");
    if (!new QueryParser(tokens).atQuery()) {
      throw Errors.unsupported("EXPLAIN of anything but SELECT, or with options but ANALYZE,");
    }
    return new Statement.Explain(query(tokens), analyze);
  }

  /** A query that runs to the end of the statement, or to a closing parenthesis. */
  static Query query(Tokens tokens) {
    return queryParser(tokens).query();
  }

  private static QueryParser queryParser(Tokens tokens) {
    if (tokens.remaining() > MOST_QUERY_TOKENS) {
      throw Errors.pastLimit(
          "a query has more than "
              + MOST_QUERY_TOKENS
              + " words, literals and symbols; pass a long list as = ANY('{a,b,...}')");
    }
    return new QueryParser(tokens);
  }
}
