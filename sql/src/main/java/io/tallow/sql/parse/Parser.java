package io.tallow.sql.parse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.statement.select.Select;

/** Parses statements, remembering the trees of recent outlines. Safe for many threads. */
public final class Parser {
  private static final int LONGEST_CACHED_OUTLINE = 8192;
  private static final int CACHED_CHARACTERS = 100_000;

  /** JSqlParser's tree takes hundreds of bytes for each token. */
  private static final int MOST_QUERY_TOKENS = 50_000;

  private final SqlLimits limits;
  private final Cache<String, Select> trees =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHED_CHARACTERS)
          .weigher((String outline, Object _) -> outline.length())
          .build();

  public Parser(SqlLimits limits) {
    this.limits = limits;
  }

  /** The statements between semicolons. Text that holds none gives one empty statement. */
  public List<Statement> parse(String sql) {
    if (sql.length() > limits.statementLength()) {
      throw Errors.pastLimit(
          "the statement is longer than " + limits.statementLength() + " characters");
    }
    List<Token> tokens = Lexer.tokens(sql);
    List<Statement> statements = new ArrayList<>(1);
    int start = 0;
    for (int end = 0; end <= tokens.size(); end++) {
      if (end == tokens.size() || tokens.get(end).is(";")) {
        if (end > start) {
          statements.add(statement(new Tokens(tokens.subList(start, end))));
        }
        start = end + 1;
      }
    }
    return statements.isEmpty() ? List.of(new SessionCommand.Empty()) : statements;
  }

  private Statement statement(Tokens tokens) {
    Token first = tokens.peek(0);
    Statement statement =
        switch (first.isName() || first.is("(") ? first.text() : "") {
          case "select", "with", "(" -> query(tokens);
          case "insert" -> new InsertParser(tokens, this::expression).parse();
          case "explain" -> explain(tokens);
          case "create", "alter", "drop", "truncate" -> new DefinitionParser(tokens).parse();
          default -> new CommandParser(tokens).parse();
        };
    tokens.expectEnd();
    return statement;
  }

  private Statement explain(Tokens tokens) {
    tokens.take();
    boolean analyze = tokens.accept("analyze") || tokens.accept("(", "analyze", ")");
    tokens.accept("verbose");
    if (!tokens.peek(0).is("select") && !tokens.peek(0).is("with")) {
      throw Errors.unsupported("EXPLAIN of anything but SELECT, or with options but ANALYZE,");
    }
    return new Statement.Explain(query(tokens), analyze);
  }

  /** Parses a lone expression as {@code SELECT (expression)}. */
  private Syntax expression(List<Token> written) {
    List<Token> select = new ArrayList<>(written);
    int start = written.getFirst().start();
    select.addAll(
        0,
        List.of(
            new Token(Token.Kind.WORD, "select", start), new Token(Token.Kind.SYMBOL, "(", start)));
    select.add(new Token(Token.Kind.SYMBOL, ")", written.getLast().start()));
    return query(new Tokens(select)).items().getFirst().value();
  }

  private Query query(Tokens tokens) {
    if (tokens.remaining() > MOST_QUERY_TOKENS) {
      throw Errors.pastLimit(
          "a query has more than "
              + MOST_QUERY_TOKENS
              + " words, literals and symbols; pass a long list as = ANY('{a,b,...}')");
    }
    refuseCatalogTables(tokens);
    Template template = new Template(tokens, limits.nesting());
    String outline = template.outline();
    var tree = trees.getIfPresent(outline);
    if (tree == null) {
      tree = parseOutline(template, outline);
      if (outline.length() <= LONGEST_CACHED_OUTLINE) {
        trees.put(outline, tree);
      }
    }
    return new QueryReader(template).read(tree);
  }

  /** Tools' catalog queries use much else that is unsupported, but this is the cause to name. */
  private static void refuseCatalogTables(Tokens tokens) {
    for (int i = 0; i < tokens.remaining(); i++) {
      if (tokens.peek(i).is("pg_catalog") && tokens.peek(i - 1).is("from")) {
        throw Errors.noCatalog();
      }
    }
  }

  private static Select parseOutline(Template template, String outline) {
    CCJSqlParser parser = CCJSqlParserUtil.newParser(outline);
    try {
      if (parser.Statement() instanceof Select select) {
        return select;
      }
      throw Errors.syntax("syntax error: expected SELECT");
    } catch (ParseException | IllegalArgumentException | ClassCastException failure) {
      var found = parser.getToken(1);
      // Blaming the first word means that it gave up while looking ahead, so name where it got to.
      if (found.beginColumn == 1) {
        while (found.next != null) {
          found = found.next;
        }
      }
      throw found.kind == CCJSqlParserConstants.EOF
          ? Errors.syntax("syntax error at end of input")
          : template.tokenAt(found.beginColumn - 1).unexpected();
    } catch (StackOverflowError tooDeep) {
      throw Errors.pastLimit("the statement is nested too deeply");
    }
  }
}
