package io.tallow.sql.parse;

import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which words of a query are grammar, which are refused, and which are only names. */
public final class Keywords {
  private static final Set<String> RESERVED =
      words(
          "select distinct on from where group having order limit offset fetch only as and or not"
              + " in is null true false case when then else end like ilike between asc desc with"
              + " all array both leading trailing");

  private static final Set<String> JOINS = words("join inner cross natural full left right");

  private static final Set<String> REFUSED =
      words(
          "union intersect except window lateral returning collate similar tablesample symmetric");

  private static final Set<String> BARE_FUNCTIONS =
      words(
          "current_timestamp localtimestamp current_date current_user session_user current_schema"
              + " current_catalog");

  private static final Set<String> OTHERS =
      words("into for default primary constraint unique check foreign column table");

  private Keywords() {}

  /** A name as it must be written to be read back the same. */
  public static String quote(String name) {
    boolean plain =
        name.matches("[a-z_][a-z0-9_]*")
            && Stream.of(RESERVED, JOINS, REFUSED, BARE_FUNCTIONS, OTHERS)
                .noneMatch(words -> words.contains(name));
    return plain ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  static boolean isBareFunction(String word) {
    return BARE_FUNCTIONS.contains(word);
  }

  /** Whether the word just taken is part of the grammar here. Most are names elsewhere. */
  static boolean isKeyword(Tokens tokens) {
    Token before = tokens.peek(-2);
    Token after = tokens.peek(0);
    String word = tokens.peek(-1).text();
    return switch (word) {
      case "all" -> !after.is("(") || before.is("select");

      case "by" -> before.is("group") || before.is("order");
      case "nulls" -> after.is("first") || after.is("last");
      case "first", "last", "next" -> before.is("nulls") || before.is("fetch");
      case "row", "rows" ->
          after.is("only") || tokens.peek(-3).is("offset") || tokens.peek(-3).is("first");
      case "at" -> after.is("time") && tokens.peek(1).is("zone");
      case "time" -> before.is("at") && after.is("zone");
      case "zone" -> before.is("time") && tokens.peek(-3).is("at");
      case "filter" -> before.is(")") && after.is("(");
      case "within" -> after.is("group") && tokens.peek(1).is("(");
      case "escape" -> after.kind() == Token.Kind.STRING;
      case "values", "substring", "position", "trim" -> after.is("(");
      default -> RESERVED.contains(word);
    };
  }

  /** The unsupported feature that the word just taken begins, if any. */
  static @Nullable String refusedFeature(Tokens tokens) {
    Token before = tokens.peek(-2);
    Token word = tokens.peek(-1);
    Token after = tokens.peek(0);
    return switch (word.text()) {
      case "over" -> before.is(")") ? "a window function (OVER)" : null;
      case "into" -> before.is("insert") ? "WITH before INSERT" : "SELECT INTO";
      case "for" -> after.is("update") || after.is("share") ? "FOR " + after.inCapitals() : null;

      case "recursive" -> before.is("with") ? "WITH RECURSIVE" : null;
      case "ties" -> before.is("with") ? "WITH TIES" : null;
      case "exists", "rollup", "cube" -> after.is("(") ? word.inCapitals() : null;
      case "grouping" -> after.is("sets") ? "GROUPING SETS" : null;
      case "left", "right" -> after.is("(") ? null : "JOIN";
      default ->
          JOINS.contains(word.text())
              ? "JOIN"
              : REFUSED.contains(word.text()) ? word.inCapitals() : null;
    };
  }

  static Set<String> words(String spaced) {
    return Set.of(spaced.split(" "));
  }
}
