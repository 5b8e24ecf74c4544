package io.tallow.sql.parse;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Which words cannot be names. They are fewer than PostgreSQL's, since line protocol makes columns
 * called "user", "table" or "default".
 */
public final class Keywords {
  private static final Set<String> RESERVED =
      words(
          "select distinct on from where group having order limit offset fetch only as and or not"
              + " in is null true false case when then else end like ilike between asc desc with"
              + " all array both leading trailing join inner cross natural full left right union"
              + " intersect except window lateral returning collate similar tablesample symmetric"
              + " into isnull notnull");

  /** Names in most places, but after a value or a table they go on with the statement. */
  private static final Set<String> NOT_ALIASES =
      words("for using to over filter within overlaps outer without precision varying");

  private static final Set<String> BARE_FUNCTIONS =
      words(
          "current_timestamp localtimestamp current_date current_time localtime current_user"
              + " current_role session_user current_schema current_catalog");

  private static final Set<String> OTHERS =
      words("default primary constraint unique check foreign column table");

  private Keywords() {}

  /** A name as it must be written to be read back the same. */
  public static String quote(String name) {
    boolean plain =
        name.matches("[a-z_][a-z0-9_]*")
            && Stream.of(RESERVED, NOT_ALIASES, BARE_FUNCTIONS, OTHERS)
                .noneMatch(words -> words.contains(name));
    return plain ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  public static List<String> reserved() {
    return RESERVED.stream().sorted().toList();
  }

  static boolean isBareFunction(Token token) {
    return token.isWordIn(BARE_FUNCTIONS);
  }

  static boolean canBeName(Token token) {
    return token.isName() && !token.isWordIn(RESERVED);
  }

  /** Whether this can be an alias without AS before it. */
  static boolean canBeBareAlias(Token token) {
    return canBeName(token) && !token.isWordIn(NOT_ALIASES);
  }

  static Set<String> words(String spaced) {
    return Set.of(spaced.split(" "));
  }
}
