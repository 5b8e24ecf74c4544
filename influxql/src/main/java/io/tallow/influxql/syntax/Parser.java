package io.tallow.influxql.syntax;

import io.tallow.influxql.syntax.Statement.Field;
import io.tallow.influxql.syntax.Statement.Fill;
import io.tallow.influxql.syntax.Statement.Listing;
import io.tallow.influxql.syntax.Statement.Measurements;
import io.tallow.influxql.syntax.Statement.Select;
import io.tallow.influxql.syntax.Statement.Slice;
import io.tallow.influxql.syntax.Statement.Source;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses a request's statements. One that Tallow does not run is refused here, before any runs. */
public final class Parser {
  private static final int MOST_SOURCES = 256;

  private final Lexer tokens;
  private final ExpressionParser expressions;
  private int sources;

  private Parser(Lexer tokens, SqlLimits limits) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, limits.nesting());
  }

  /** The parameters are a JSON object. */
  public static List<Statement> parse(String text, @Nullable String parameters, SqlLimits limits) {
    if (text.length() > limits.statementLength()) {
      throw Errors.pastLimit("it is longer than " + limits.statementLength() + " characters");
    }
    return new Parser(new Lexer(text, Parameters.parse(parameters)), limits).statements();
  }

  private List<Statement> statements() {
    List<Statement> statements = new ArrayList<>(1);
    while (tokens.peek().kind() != Token.Kind.END) {
      if (!tokens.accept(";")) {
        sources = 0;
        statements.add(statement());
        if (tokens.peek().kind() != Token.Kind.END) {
          tokens.expect(";");
        }
      }
    }
    return statements;
  }

  private Statement statement() {
    if (tokens.accept("SELECT")) {
      return select();
    }
    if (tokens.accept("SHOW")) {
      return show();
    }
    Token verb = tokens.peek();
    if (!Refusals.beginsStatement(verb)) {
      throw tokens.unexpected("SELECT, SHOW, CREATE DATABASE, DROP DATABASE");
    }
    tokens.next();
    if (!(verb.is("CREATE") || verb.is("DROP")) || !tokens.accept("DATABASE")) {
      throw Refusals.of(verb.text(), tokens.peek());
    }
    String name = expressions.name();
    if (verb.is("CREATE") && tokens.accept("WITH")) {
      // InfluxDB's loaders send this one option, which asks for no more than the default.
      if (!tokens.accept("REPLICATION")
          || count() != 1
          || tokens.peek().kind() == Token.Kind.WORD) {
        throw Refusals.of("CREATE DATABASE ... WITH");
      }
    }
    return new Statement.ChangeDatabase(name, verb.is("DROP"), tokens.textFrom(verb.start()));
  }

  private Select select() {
    List<Field> fields =
        expressions.list(() ->
            new Field(expressions.expression(), tokens.accept("AS") ? expressions.name() : null));
    if (tokens.accept("INTO")) {
      throw Refusals.of("SELECT ... INTO");
    }
    tokens.expect("FROM");
    List<Source> from = expressions.list(this::source);
    Expr condition = condition();
    List<Expr> dimensions = List.of();
    if (tokens.accept("GROUP")) {
      tokens.expect("BY");
      dimensions = expressions.list(expressions::expression);
    }
    return new Select(
        fields,
        from,
        condition,
        dimensions,
        fill(),
        order(),
        slice("LIMIT", "OFFSET"),
        slice("SLIMIT", "SOFFSET"),
        zone());
  }

  private Source source() {
    if (!tokens.accept("(")) {
      return measurements();
    }
    return expressions.nested(() -> {
      tokens.expect("SELECT");
      return select();
    });
  }

  /** {@code name}, {@code policy.name}, {@code database.policy.name} or {@code database..name}. */
  private Measurements measurements() {
    if (++sources > MOST_SOURCES) {
      throw Errors.pastLimit("a statement has more than " + MOST_SOURCES + " items in FROM");
    }
    Expr first = expressions.nameOrRegex();
    if (!(first instanceof Expr.Ref(String outer, _)) || !tokens.accept(".")) {
      return new Measurements(null, null, first);
    }
    if (tokens.accept(".")) {
      return new Measurements(outer, null, expressions.nameOrRegex());
    }
    Expr second = expressions.nameOrRegex();
    return second instanceof Expr.Ref(String inner, _) && tokens.accept(".")
        ? new Measurements(outer, inner, expressions.nameOrRegex())
        : new Measurements(null, outer, second);
  }

  private @Nullable Expr condition() {
    return tokens.accept("WHERE") ? expressions.expression() : null;
  }

  private Fill fill() {
    if (!tokens.accept("fill")) {
      return Fill.NULL;
    }
    tokens.expect("(");
    return switch (expressions.nested(expressions::expression)) {
      case Expr.Literal(Constant number) when number.type().isNumber() ->
          new Fill(Fill.Kind.NUMBER, number);
      case Expr.Ref(String word, _) when Fill.WORDS.contains(word.toLowerCase(Locale.ROOT)) ->
          new Fill(Fill.Kind.valueOf(word.toUpperCase(Locale.ROOT)), null);
      default -> throw Errors.syntax("fill() takes a number, null, none, previous or linear");
    };
  }

  private @Nullable Boolean order() {
    if (!tokens.accept("ORDER")) {
      return null;
    }
    tokens.expect("BY");
    boolean isBare = tokens.peek().is("ASC") || tokens.peek().is("DESC");
    if (!isBare && !expressions.name().equalsIgnoreCase("time")) {
      throw Errors.syntax("only ORDER BY time supported at this time");
    }
    return !tokens.accept("ASC") && tokens.accept("DESC");
  }

  private Slice slice(String limit, String offset) {
    long most = tokens.accept(limit) ? count() : 0;
    long skipped = tokens.accept(offset) ? count() : 0;
    // The same object is quicker to compare, when a kept plan is looked up.
    return most == 0 && skipped == 0 ? Slice.ALL : new Slice(most, skipped);
  }

  private long count() {
    if (!(tokens.peek().value() instanceof Expr.Literal(Constant count))
        || count.type() != ValueType.BIGINT
        || count.asLong() < 0) {
      throw tokens.unexpected("integer");
    }
    tokens.next();
    return count.asLong();
  }

  private ZoneId zone() {
    if (!tokens.accept("tz")) {
      return ZoneOffset.UTC;
    }
    tokens.expect("(");
    if (!(expressions.nested(expressions::expression) instanceof Expr.Literal(Constant name))
        || name.type() != ValueType.TEXT) {
      throw Errors.syntax("expected string argument in tz()");
    }
    return name.asText().isEmpty() ? ZoneOffset.UTC : Timestamps.zone(name.asText()).normalized();
  }

  private Statement show() {
    if (tokens.accept("DATABASES")) {
      return new Statement.ShowDatabases();
    }
    Listing listing = listing();
    if (tokens.peek().is("CARDINALITY") || tokens.peek().is("EXACT")) {
      throw Refusals.of("SHOW ... CARDINALITY");
    }
    String database = tokens.accept("ON") ? expressions.name() : null;
    if (listing == Listing.RETENTION_POLICIES) {
      return new Statement.Show(listing, database, List.of(), List.of(), false, null, Slice.ALL);
    }
    List<Measurements> from = List.of();
    if (listing == Listing.MEASUREMENTS && tokens.accept("WITH")) {
      tokens.expect("MEASUREMENT");
      if (!tokens.accept("=~")) {
        tokens.expect("=");
      }
      from = List.of(measurements());
    } else if (listing != Listing.MEASUREMENTS && tokens.accept("FROM")) {
      from = expressions.list(this::measurements);
    }
    List<Expr> keys = List.of();
    boolean negated = false;
    if (listing == Listing.TAG_VALUES) {
      tokens.expect("WITH");
      tokens.expect("KEY");
      negated = tokens.peek().is("!=") || tokens.peek().is("!~");
      keys = keys();
    }
    Expr condition = listing == Listing.FIELD_KEYS ? null : condition();
    // InfluxDB takes an order, and a slice of the tag keys' series, and ignores both.
    var _ = order();
    Slice rows = slice("LIMIT", "OFFSET");
    if (listing == Listing.TAG_KEYS) {
      var _ = slice("SLIMIT", "SOFFSET");
    }
    return new Statement.Show(listing, database, from, keys, negated, condition, rows);
  }

  private Listing listing() {
    if (tokens.accept("MEASUREMENTS")) {
      return Listing.MEASUREMENTS;
    }
    if (tokens.accept("SERIES")) {
      return Listing.SERIES;
    }
    if (tokens.accept("RETENTION")) {
      tokens.expect("POLICIES");
      return Listing.RETENTION_POLICIES;
    }
    boolean ofTags = tokens.accept("TAG");
    if (ofTags && tokens.accept("VALUES")) {
      return Listing.TAG_VALUES;
    }
    if (!ofTags && !tokens.accept("FIELD") && !tokens.peek().is("MEASUREMENT")) {
      throw Refusals.of("SHOW", tokens.peek());
    }
    if (tokens.peek().is("KEY") || tokens.peek().is("MEASUREMENT")) {
      throw Refusals.of("SHOW ... CARDINALITY");
    }
    tokens.expect("KEYS");
    return ofTags ? Listing.TAG_KEYS : Listing.FIELD_KEYS;
  }

  private List<Expr> keys() {
    if (tokens.accept("=~") || tokens.accept("!~")) {
      return List.of(expressions.regex());
    }
    if (tokens.accept("=") || tokens.accept("!=")) {
      return List.of(key());
    }
    if (!tokens.accept("IN")) {
      throw tokens.unexpected("IN, =, =~");
    }
    tokens.expect("(");
    return expressions.nested(() -> expressions.list(this::key));
  }

  private Expr key() {
    return new Expr.Ref(expressions.name(), Type.TAG);
  }
}
