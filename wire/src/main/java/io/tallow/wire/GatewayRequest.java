package io.tallow.wire;

import io.tallow.model.version.Since;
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

  /** Passes on a PostgreSQL driver's cancel. The session's secret key is its only authority. */
  @Since(4)
  record CancelSession(long key) implements GatewayRequest<Newcomers> {}

  /** The gateways that have lately greeted the one that answers. They need the cancel too. */
  @Since(4)
  record Newcomers(List<Address> addresses) {}

  /** Makes a new gateway known before the leader has named it, which it may never get to. */
  @Since(4)
  record Greet(Address from) implements GatewayRequest<Done> {}

  /** Is answered once the gateway's catalog shows all changes up to this Raft index. */
  @Since(5)
  record ReachCatalog(long index) implements GatewayRequest<Done> {}

  /**
   * The leader's question whether a correction's client is still unanswered (S20).
   *
   * @param toCommit whether a yes lets it take effect
   * @param isRepeat whether the last answer was that the gateway is still checking
   */
  @Since(5)
  record IsAwaited(
      long statement, boolean toCommit, @Since(value = 5, hint = true) boolean isRepeat)
      implements GatewayRequest<Awaited> {}

  /**
   * The gateway's answer.
   *
   * @param isChecking whether to ask again, since the statement is still reading its subqueries. A
   *     leader that ignores it rolls back.
   */
  @Since(5)
  record Awaited(boolean byClient, @Since(value = 5, hint = true) boolean isChecking) {}

  record Cancelled(boolean found) {}

  /** Says that the statement with this hash kills storage nodes, and must not run again. */
  record RefuseQuery(String hash, String reason) implements GatewayRequest<Done> {}

  /**
   * Reads the counts of one database's recent requests, or with {@link Token#ALL_DATABASES} of all.
   *
   * @param byDatabase the last minute for each database, in place of each interval for all together
   */
  record ListTraffic(long databaseId, boolean byDatabase) implements GatewayRequest<Traffic> {}

  /** The loads cover this many whole intervals. One without requests is left out. */
  record Traffic(int intervals, List<Load> loads) {}

  /**
   * Requests of one kind.
   *
   * @param group a database's id, or how many intervals ago
   * @param histogram how many took how long
   */
  record Load(long group, String kind, long errors, long samples, int[] histogram) {}
}
