package io.tallow.gateway.query;

import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Caller;
import io.tallow.wire.GatewayRequest.RefuseQuery;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.CallFailure;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a query that kills storage nodes from following its regions to each new owner.
 *
 * <p>A query is suspect once a node has died while running it, and is cleared when it succeeds. If
 * another node dies on a later try, it is refused for good. Nodes that die together count once,
 * since a host's failure says nothing of its queries. Use it on its loop.
 */
final class Backstop {
  private static final Logger LOG = LoggerFactory.getLogger(Backstop.class);
  private static final Duration PING_LIMIT = Duration.ofSeconds(1);
  private static final long SUSPECT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int MOST_REMEMBERED = 10_000;

  /** {@code dead} turns false if only the connection broke. */
  private record Death(String node, long at, CompletableFuture<Boolean> dead) {}

  private final Router router;
  private final Consumer<RefuseQuery> convict;
  private final SequencedMap<String, Death> suspects = new LinkedHashMap<>();
  private final SequencedMap<String, String> refused = new LinkedHashMap<>();

  Backstop(Router router, Consumer<RefuseQuery> convict) {
    this.router = router;
    this.convict = convict;
  }

  /** Throws if the statement is refused. */
  void check(RunningStatement statement) {
    String reason = refused.isEmpty() ? null : refused.get(statement.origin().hash());
    if (reason != null) {
      throw new TallowException(ErrorCode.LIMIT_EXCEEDED, reason);
    }
  }

  /** Hears that the connection to a node broke while the node had a scan of the statement. */
  void lost(RunningStatement statement, NodeIdentity node, long sentAt) {
    String hash = statement.origin().hash();
    Death first = suspects.get(hash);
    if (statement.origin().text().isEmpty() || (first != null && sentAt - first.at() <= 0)) {
      return;
    }
    var death = new Death(node.name(), router.loop().nanoTime(), isDead(node));
    remember(suspects, hash, death);
    if (first == null || death.at() - first.at() > SUSPECT_NANOS || !first.dead().getNow(true)) {
      return;
    }
    String cause =
        "the query was running on "
            + first.node()
            + " and then on "
            + node.name()
            + " when they died";
    // At once, since the region's next owner may be ready before the death is certain.
    statement.job().stop(new TallowException(ErrorCode.UNAVAILABLE, cause));
    first
        .dead()
        .thenAcceptBoth(
            death.dead(),
            (one, other) -> {
              if (one && other) {
                LOG.error("{}, and is refused from now on: id={}", cause, statement.job().id());
                convict.accept(
                    new RefuseQuery(hash, cause + ", so it is refused until the gateways restart"));
              }
            });
  }

  private CompletableFuture<Boolean> isDead(NodeIdentity node) {
    return router
        .call(node.address(), new StorageRequest.Write(List.of(), Caller.NONE), PING_LIMIT)
        .handle((_, failure) ->
            failure != null && TallowException.unwrap(failure) instanceof CallFailure);
  }

  void ended(RunningStatement statement) {
    if (!suspects.isEmpty() && statement.hasSucceeded()) {
      suspects.remove(statement.origin().hash());
      long now = router.loop().nanoTime();
      while (!suspects.isEmpty() && now - suspects.firstEntry().getValue().at() > SUSPECT_NANOS) {
        suspects.pollFirstEntry();
      }
    }
  }

  void refuse(RefuseQuery refusal, Collection<RunningStatement> running) {
    remember(refused, refusal.hash(), refusal.reason());
    for (RunningStatement statement : running) {
      if (statement.origin().hash().equals(refusal.hash())) {
        statement.job().stop(new TallowException(ErrorCode.LIMIT_EXCEEDED, refusal.reason()));
      }
    }
  }

  private static <V> void remember(SequencedMap<String, V> map, String hash, V value) {
    map.putLast(hash, value);
    if (map.size() > MOST_REMEMBERED) {
      map.pollFirstEntry();
    }
  }
}
