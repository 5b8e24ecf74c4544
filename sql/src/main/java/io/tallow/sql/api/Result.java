package io.tallow.sql.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a statement. If a later page fails, the client must be told that the rows it has
 * are incomplete.
 *
 * @param command PostgreSQL's command tag, such as "INSERT 0 2"; a query's is "SELECT", uncounted,
 *     and an empty statement's is empty
 * @param columns empty when the statement returns no rows
 * @param rest to be read only if the first page is not the last
 * @param notice something that a person should know about the outcome
 */
public record Result(
    String command, List<ResultColumn> columns, Page first, Pages rest, @Nullable String notice) {
  public static final String SELECT = "SELECT";

  private static final Page NOTHING = new Page(List.of(), 0, true);
  private static final Pages NO_MORE = () -> CompletableFuture.completedFuture(NOTHING);

  public Result(String command, List<ResultColumn> columns, Page first, Pages rest) {
    this(command, columns, first, rest, null);
  }

  public static Result done(String command) {
    return done(command, null);
  }

  public static Result done(String command, @Nullable String notice) {
    return new Result(command, List.of(), NOTHING, NO_MORE, notice);
  }

  public Result with(@Nullable String remark) {
    return new Result(command, columns, first, rest, remark);
  }

  public static Result of(SystemTable table) {
    return new Result(SELECT, table.columns(), table.toPage(), NO_MORE);
  }
}
