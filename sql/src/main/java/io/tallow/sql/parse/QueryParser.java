package io.tallow.sql.parse;

import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Body.SetOperator;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import io.tallow.sql.syntax.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the queries of one statement. */
final class QueryParser {

  /** Joins and set operations nest to the left, and every later pass recurses over them. */
  private static final int MOST_PARTS = 256;

  private static final Set<String> AFTER_A_BODY =
      Keywords.words("union intersect except order limit offset fetch for");

  private static final Set<String> CHANGES = Keywords.words("insert update delete merge");

  /** A table's name, between two positions of the tokens. ONLY or TABLE before it is included. */
  record Mention(TableName name, int from, int to, boolean aliased) {}

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final Map<String, Integer> tableMentions = new HashMap<>();
  private final List<Mention> storedTables = new ArrayList<>();
  private final List<String> queriesInSight = new ArrayList<>();
  private int parts;
  private int depth;

  /** Whether the outermost query is a subquery, as in an UPDATE or a DELETE. */
  private boolean isInParentheses;

  private boolean mayLock;

  QueryParser(Tokens tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, this);
  }

  ExpressionParser expressions() {
    return expressions;
  }

  /** Whether a query comes next, and not an expression or a join that begins with one. */
  boolean atQuery() {
    return isQueryAt(0);
  }

  boolean isQueryAt(int distance) {
    Token first = tokens.peek(distance);
    if (!first.is("(")) {
      return first.is("select")
          || first.is("with")
          || (first.is("values") && tokens.peek(distance + 1).is("("))
          || (first.is("table") && Keywords.canBeName(tokens.peek(distance + 1)));
    }
    if (!isQueryAt(distance + 1)) {
      return false;
    }
    Token after = tokens.afterParentheses(distance);
    return after.is(")") || after.kind() == Token.Kind.END || after.isWordIn(AFTER_A_BODY);
  }

  /** A query that is a whole statement, and so may lock its rows. */
  Statement statement() {
    mayLock = true;
    Query query = query();
    if (!tokens.accept("for")) {
      return query;
    }
    boolean exclusive = !tokens.accept("share") && !tokens.accept("key", "share");
    if (exclusive) {
      tokens.accept("no", "key");
      tokens.expect("update");
    }
    // There is only one table to name.
    if (tokens.accept("of")) {
      tokens.tableName();
    }
    if (tokens.accept("skip", "locked")) {
      throw Errors.unsupported("SKIP LOCKED");
    }
    return new Statement.LockingQuery(query, exclusive, !tokens.accept("nowait"));
  }

  Query subquery() {
    tokens.expect("(");
    Query query = query();
    tokens.expect(")");
    return query;
  }

  Query query() {
    if (depth++ == 0) {
      isInParentheses = tokens.peek(-1).is("(");
    }
    int outerQueries = queriesInSight.size();
    List<Query.With> with = tokens.accept("with") ? with() : List.of();
    Body body = unions();
    List<Query.Order> orderBy = orderBy();
    Syntax offset = offset();
    Syntax limit = tokens.accept("limit") ? limit() : tokens.accept("fetch") ? fetch() : null;
    boolean withTies = tokens.peek(-1).is("ties") && tokens.peek(-2).is("with");
    offset = offset == null ? offset() : offset;
    if (withTies && orderBy.isEmpty()) {
      throw Errors.syntax("WITH TIES cannot be specified without ORDER BY clause");
    }
    if (!(mayLock && depth == 1) && tokens.accept("for")) {
      throw Errors.unsupported("FOR " + tokens.peek(0).inCapitals() + " inside another statement");
    }
    depth--;
    queriesInSight.subList(outerQueries, queriesInSight.size()).clear();
    return with.isEmpty() && orderBy.isEmpty() && limit == null && offset == null
        ? Query.of(body)
        : new Query(
            with.stream().map(this::counted).toList(), body, orderBy, limit, withTies, offset);
  }

  /** An ORDER BY clause, or nothing. */
  List<Query.Order> orderBy() {
    return tokens.accept("order", "by") ? tokens.separatedBy(",", this::order) : List.of();
  }

  /** Counts a table, a SELECT or a VALUES list. */
  void countPart() {
    if (++parts > MOST_PARTS) {
      throw Errors.pastLimit("a statement has more than " + MOST_PARTS + " SELECTs and tables");
    }
  }

  List<Query.With> with() {
    boolean recursive = !tokens.peek(1).is("as") && tokens.accept("recursive");
    Set<String> names = new HashSet<>();
    Map<String, Integer> atStart = recursive ? Map.copyOf(tableMentions) : Map.of();
    return tokens.separatedBy(
        ",",
        () -> {
          Name name = tokens.identifier();
          if (!names.add(name.text())) {
            throw Errors.syntax("WITH query name " + name + " specified more than once");
          }
          List<Name> columns = tokens.namesInParentheses();
          tokens.expect("as");
          // A hint for the planner, which changes no answer.
          var _ = tokens.accept("materialized") || tokens.accept("not", "materialized");
          int before = mentions(name);
          if (recursive) {
            queriesInSight.add(name.text());
          }
          Query query = subquery();
          queriesInSight.add(name.text());
          int after = mentions(name);
          boolean isNamedEarlier = recursive && before > atStart.getOrDefault(name.text(), 0);
          return new Query.With(
              name, columns, query, recursive && after > before, isNamedEarlier, after);
        });
  }

  /** Until its scope ends, {@code uses} holds the mentions that came before that. */
  Query.With counted(Query.With with) {
    int uses = mentions(with.name()) - with.uses();
    return new Query.With(
        with.name(), with.columns(), with.query(), with.recursive(), with.isNamedEarlier(), uses);
  }

  private int mentions(Name table) {
    return tableMentions.getOrDefault(table.text(), 0);
  }

  /** Takes the names of a name that has just been read, from that position on. */
  From table(List<Name> names, int from, boolean aliased) {
    TableName name = TableName.of(names);
    boolean qualified = names.size() > 1;
    if (!qualified) {
      tableMentions.merge(name.name().text(), 1, Integer::sum);
    }
    if (qualified || !queriesInSight.contains(name.name().text())) {
      storedTables.add(new Mention(name, from, tokens.position(), aliased));
    }
    return new From.Table(name, qualified);
  }

  /** The names read so far that are not those of WITH queries. */
  List<Mention> storedTables() {
    return storedTables;
  }

  private Body unions() {
    Body body = intersections();
    while (tokens.peek(0).is("union") || tokens.peek(0).is("except")) {
      SetOperator operator = SetOperator.valueOf(tokens.take().inCapitals());
      body = new Body.SetOperation(operator, keepsDuplicates(), body, intersections());
    }
    return body;
  }

  private Body intersections() {
    Body body = simpleBody();
    while (tokens.accept("intersect")) {
      body = new Body.SetOperation(SetOperator.INTERSECT, keepsDuplicates(), body, simpleBody());
    }
    return body;
  }

  private boolean keepsDuplicates() {
    return !tokens.accept("distinct") && tokens.accept("all");
  }

  private Body simpleBody() {
    if (tokens.peek(0).is("(")) {
      Query inner = subquery();
      // Without clauses of its own, an ORDER BY outside the parentheses sees its tables.
      boolean bare =
          inner.with().isEmpty()
              && inner.orderBy().isEmpty()
              && inner.limit() == null
              && inner.offset() == null;
      return bare ? inner.body() : inner;
    }
    countPart();
    if (tokens.accept("values")) {
      return new Body.Values(
          tokens.separatedBy(",", () -> tokens.inParentheses(expressions::parse)));
    }
    if (tokens.accept("table")) {
      int from = tokens.position() - 1;
      return Body.Select.of(
          new Syntax.Star(null), table(tokens.separatedBy(".", tokens::name), from, false));
    }
    if (tokens.peek(0).isWordIn(CHANGES)) {
      throw Errors.unsupported(tokens.peek(0).inCapitals() + " inside a query, or after WITH,");
    }
    tokens.expect("select");
    return select();
  }

  private Body select() {
    List<Syntax> distinctOn =
        tokens.accept("distinct", "on") ? tokens.inParentheses(expressions::parse) : List.of();
    boolean distinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
    // EXISTS needs no columns. A result without any is surely a slip.
    boolean noColumns = (depth > 1 || isInParentheses) && !distinct && tokens.peek(0).is("from");
    List<Body.Item> items = noColumns ? List.of() : tokens.separatedBy(",", this::item);
    if (tokens.accept("into")) {
      throw Errors.unsupported("SELECT INTO");
    }
    From from = tokens.accept("from") ? new FromParser(tokens, this).parse() : null;
    Syntax where = tokens.accept("where") ? expressions.parse() : null;
    List<List<Syntax>> groupingSets =
        tokens.accept("group", "by") ? new GroupByParser(tokens, expressions).parse() : List.of();
    Syntax having = tokens.accept("having") ? expressions.parse() : null;
    Map<String, Window.Spelled> windows =
        tokens.accept("window")
            ? new WindowParser(tokens, expressions, this).definitions()
            : Map.of();
    return new Body.Select(distinct, distinctOn, items, from, where, groupingSets, having, windows);
  }

  Body.Item item() {
    if (tokens.accept("*")) {
      return new Body.Item(new Syntax.Star(null), null);
    }
    Syntax value = expressions.parse();
    boolean named =
        !(value instanceof Syntax.Star)
            && (tokens.accept("as") || Keywords.canBeBareAlias(tokens.peek(0)));
    return new Body.Item(value, named ? tokens.name() : null);
  }

  private Query.Order order() {
    Syntax value = expressions.parse();
    boolean descending = tokens.accept("desc") || tokens.accept("using", ">");
    var _ = descending || tokens.accept("asc") || tokens.accept("using", "<");
    boolean nullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    return new Query.Order(value, descending, nullsFirst);
  }

  private @Nullable Syntax offset() {
    if (!tokens.accept("offset")) {
      return null;
    }
    Syntax count = expressions.parse();
    var _ = acceptRows();
    return count;
  }

  private @Nullable Syntax limit() {
    Syntax count = tokens.accept("all") ? null : expressions.parse();
    if (tokens.peek(0).is(",")) {
      throw Errors.syntax("LIMIT #,# syntax is not supported: use LIMIT and OFFSET");
    }
    return count;
  }

  private Syntax fetch() {
    if (!tokens.accept("first")) {
      tokens.expect("next");
    }
    Syntax count = new Syntax.Numeral("1");
    if (!acceptRows()) {
      count = expressions.parse(Precedence.SIGN);
      if (!acceptRows()) {
        throw tokens.peek(0).unexpected();
      }
    }
    if (!tokens.accept("with", "ties")) {
      tokens.expect("only");
    }
    return count;
  }

  private boolean acceptRows() {
    return tokens.accept("row") || tokens.accept("rows");
  }
}
