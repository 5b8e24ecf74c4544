package io.tallow.sql.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The outcome of a statement. If a later page fails, the client must be told that the rows it has
 * are incomplete.
 *
 * @param command PostgreSQL's command tag, such as "INSERT 0 2"; a query's is "SELECT", uncounted
 * @param columns empty when the statement returns no rows
 * @param rest to be read only if the first page is not the last
 */
public record Result(String command, List<ResultColumn> columns, Page first, Pages rest) {
  private static final Page NOTHING = new Page(List.of(), 0, true);

  public static Result done(String command) {
    return new Result(
        command, List.of(), NOTHING, () -> CompletableFuture.completedFuture(NOTHING));
  }
}
