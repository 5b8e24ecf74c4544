package io.tallow.sql.parse;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.tallow.model.TableSchema;
import io.tallow.model.View;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a view's query as text that means today what it meant when it was written. Where a table
 * has changed since, a subquery with its old name and columns takes its place.
 */
public final class ViewText {
  private final List<Token> tokens;
  private final Function<String, @Nullable TableSchema> tables;
  private final String database;

  private ViewText(String text, String database, Function<String, @Nullable TableSchema> tables) {
    this.database = database;
    this.tokens = Lexer.tokens(text);
    this.tables = tables;
  }

  /** {@code tables} finds those of the view's database by their present names. */
  public static String of(
      View view, String database, Function<String, @Nullable TableSchema> tables) {
    var text = new ViewText(view.query(), database, tables);
    return text.rewrite(view, text::standIn);
  }

  /**
   * The query with each table under its exact name, and without its database's. That text needs no
   * coordinator to settle a name's case, and suits a copy of the database under another name.
   */
  public static String withExactNames(View view) {
    return new ViewText(view.query(), "", _ -> null)
        .rewrite(
            view,
            (mention, source) ->
                mention.qualifier() == null && mention.name().text().equals(source.table())
                    ? null
                    : "public." + Keywords.quote(source.table()));
  }

  /** The tables and views that a query from {@link #withExactNames} reads. */
  public static Stream<String> tablesIn(String query) {
    return parsed(Lexer.tokens(query), query).storedTables().stream()
        .map(mention -> mention.name().name().text());
  }

  private static QueryParser parsed(List<Token> tokens, String query) {
    QueryParser parser = new QueryParser(new Tokens(tokens, query, query.length()));
    var _ = parser.query();
    return parser;
  }

  /** {@code standIns} gives what takes a table's place, or null to leave its name. */
  private String rewrite(View view, BiFunction<TableName, View.Source, @Nullable String> standIns) {
    QueryParser parser = parsed(tokens, view.query());
    StringBuilder text = new StringBuilder(view.query());
    for (QueryParser.Mention mention : parser.storedTables().reversed()) {
      View.Source source = view.source(mention.name().spelling());
      String standIn = source == null ? null : standIns.apply(mention.name(), source);
      if (standIn != null) {
        Token first = tokens.get(mention.from());
        text.replace(
            first.start(),
            mention.to() < tokens.size() ? tokens.get(mention.to()).start() : view.query().length(),
            (first.is("table") ? "SELECT * FROM " : "")
                + standIn
                + (mention.aliased()
                    ? " "
                    : " " + Keywords.quote(mention.name().name().text()) + " "));
      }
    }
    return text.toString().strip();
  }

  /** Null while the name will do. */
  private @Nullable String standIn(TableName mention, View.Source source) {
    Name written = mention.name();
    TableSchema table = tables.apply(source.table());
    if (table == null) {
      return null;
    }
    List<View.Input> present = View.inputsOf(table, _ -> true);
    boolean found =
        written.text().equals(table.name())
            || (written.find(List.of(table), TableSchema::name) != null
                && tables.apply(written.text()) == null);
    // A database that was restored under another name has views that name the original.
    if (found
        && (mention.qualifier() == null || mention.isIn(database))
        && seesNoChange(source.columns(), present)) {
      return null;
    }
    Map<Integer, String> names =
        present.stream().collect(toMap(View.Input::id, each -> Keywords.quote(each.name())));
    return source.columns().stream()
        .map(old -> {
          // A column that is gone was not used, but keeps its place for lists of aliases.
          String value = names.getOrDefault(old.id(), "NULL");
          String name = Keywords.quote(old.name());
          return value.equals(name) ? name : value + " AS " + name;
        })
        .collect(joining(", ", "(SELECT ", " FROM public." + Keywords.quote(table.name()) + ")"));
  }

  /**
   * Whether columns were at most added at the end, and nothing in the query could stand for one.
   */
  private boolean seesNoChange(List<View.Input> old, List<View.Input> present) {
    if (present.size() < old.size()
        || IntStream.range(0, old.size())
            .anyMatch(i ->
                old.get(i).id() != present.get(i).id()
                    || !old.get(i).name().equals(present.get(i).name()))) {
      return false;
    }
    Set<String> added =
        present.stream()
            .skip(old.size())
            .map(each -> each.name().toLowerCase(Locale.ROOT))
            .collect(toSet());
    return added.isEmpty()
        || IntStream.range(0, tokens.size())
            .noneMatch(i ->
                takesEveryColumn(i)
                    || added.contains(tokens.get(i).text().toLowerCase(Locale.ROOT)));
  }

  /** A product counts too, which costs only a longer text. */
  private boolean takesEveryColumn(int position) {
    Token token = tokens.get(position);
    return token.is("natural")
        || token.is("table")
        || (token.is("*") && !tokens.get(position - 1).is("("));
  }
}
