package io.tallow.sql.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The outcome of a statement. If a later page fails, the client must be told that the rows it has
 * are incomplete.
 *
 * @param command PostgreSQL's command tag, such as "INSERT 0 2"; a query's is "SELECT", uncounted,
 *     and an empty statement's is empty
 * @param columns empty when the statement returns no rows
 * @param rest to be read only if the first page is not the last
 */
public record Result(String command, List<ResultColumn> columns, Page first, Pages rest) {
  public static final String SELECT = "SELECT";

  private static final Page NOTHING = new Page(List.of(), 0, true);
  private static final Pages NO_MORE = () -> CompletableFuture.completedFuture(NOTHING);

  public static Result done(String command) {
    return new Result(command, List.of(), NOTHING, NO_MORE);
  }

  public static Result of(SystemTable table) {
    return new Result(SELECT, table.columns(), table.toPage(), NO_MORE);
  }
}
