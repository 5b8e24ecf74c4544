package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;

/**
 * Who asks for a change.
 *
 * @param token the name of the client's token
 * @param statements those that the history of changes should show, which may be none
 * @param lockHolder the id under which the client's connection holds locks, or 0 (S21)
 * @param forAllDatabases whether the text may tell of other databases than the one it changes
 */
@Since(5)
public record Author(
    String token, List<String> statements, long lockHolder, boolean forAllDatabases) {
  private static final int LONGEST_STATEMENT = 8192;
  private static final int LONGEST_TOGETHER = 65_536;

  /** Cuts long statements short. */
  public static Author of(String token, List<String> statements, long lockHolder) {
    int longest = Math.min(LONGEST_STATEMENT, LONGEST_TOGETHER / Math.max(1, statements.size()));
    return new Author(
        token,
        statements.stream().map(text -> cut(text.strip(), longest)).toList(),
        lockHolder,
        false);
  }

  public Author withRightsToAllDatabases() {
    return new Author(token, statements, lockHolder, true);
  }

  public static Author of(String token, String statement) {
    return of(token, List.of(statement), 0);
  }

  private static String cut(String text, int longest) {
    return text.length() <= longest
        ? text
        : text.substring(0, text.offsetByCodePoints(longest - 1, 1)) + "...";
  }
}
