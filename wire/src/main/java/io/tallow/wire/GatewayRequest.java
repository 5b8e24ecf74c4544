package io.tallow.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What gateways ask of each other about their clients' statements. */
public sealed interface GatewayRequest<R> extends Request<R> {
  /** Lists the statements of one database's tokens, or with {@link Token#ALL_DATABASES} all. */
  record ListQueries(long databaseId) implements GatewayRequest<Queries> {}

  record Queries(List<Query> queries) {}

  /**
   * A statement that is running, or whose result is being read.
   *
   * @param statement its beginning
   * @param nodes the storage nodes that it waits for
   */
  record Query(
      long id,
      @Nullable String database,
      String statement,
      long ageNanos,
      boolean working,
      String gateway,
      String token,
      List<String> nodes,
      long memoryBytes) {}

  /**
   * Stops a statement, if {@link ListQueries} of that database shows it.
   *
   * @param tokenId if not null, only a statement of this token is stopped
   */
  record CancelQuery(long id, long databaseId, @Nullable Long tokenId)
      implements GatewayRequest<Cancelled> {}

  record Cancelled(boolean found) {}

  /** Says that the statement with this hash kills storage nodes, and must not run again. */
  record RefuseQuery(String hash, String reason) implements GatewayRequest<Done> {}
}
