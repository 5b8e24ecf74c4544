package io.tallow.gateway.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CallFailure;
import io.tallow.wire.GatewayRequest.RefuseQuery;
import io.tallow.wire.Metric;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a query that kills storage nodes from following its regions to each new owner.
 *
 * <p>A query is suspect once a node has died while running it, and is cleared when it succeeds. If
 * another node dies on a later try, it is {@linkplain Bans banned}, and after a ban one death is
 * enough. Nodes that die together count once, since a host's failure says nothing of its queries.
 * Nor is a query blamed if the last node's whole host went with it, or if it came to both nodes
 * when they had already stopped answering. Use it on its loop.
 */
final class PoisonQueryGuard {
  private static final Logger LOG = LoggerFactory.getLogger(PoisonQueryGuard.class);
  private static final Duration PING_LIMIT = Duration.ofSeconds(1);
  private static final Duration PING_PAUSE = Duration.ofMillis(10);
  private static final Duration SLOW_LISTING = Duration.ofSeconds(10);
  private static final int PINGS = 4;
  private static final long SUSPECT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int MOST_REMEMBERED = 10_000;

  /** Queries that come this close together cannot be told apart. */
  private static final long TOGETHER_NANOS = Duration.ofMillis(200).toNanos();

  /**
   * One loss of a query's scan.
   *
   * @param cameLate whether the node was already silent when the scan was sent
   * @param dead turns false if only the connection broke
   */
  private record Death(
      NodeIdentity node, long at, boolean cameLate, CompletableFuture<Boolean> dead) {}

  private final Router router;
  private final Consumer<RefuseQuery> convict;
  private final SequencedMap<String, Death> suspects = new LinkedHashMap<>();
  private final Bans bans;

  /** The fingerprints of recent statements that succeeded. Newer ones overwrite older ones. */
  private final int[] succeeded = new int[1 << 16];

  /** By a node's boot id: when the first scan was sent since one last ended there without loss. */
  private final Map<Long, Long> unansweredSince = new HashMap<>();

  /** The nodes as listed after an earlier loss, in case the leader is slow when it matters. */
  private @Nullable List<Reports.Node> listedEarlier;

  private long nextListingAt = Long.MIN_VALUE;

  PoisonQueryGuard(Router router, Consumer<RefuseQuery> convict) {
    this.router = router;
    this.convict = convict;
    this.bans = new Bans(router.loop());
  }

  /** Throws if the statement is refused. */
  void check(RunningStatement statement) {
    TallowException refusal = bans.refusalOf(statement.origin());
    if (refusal != null) {
      throw refusal;
    }
  }

  void sent(NodeIdentity node, long at) {
    unansweredSince.putIfAbsent(node.bootId(), at);
  }

  void answered(NodeIdentity node) {
    unansweredSince.remove(node.bootId());
  }

  /** Hears that the connection to a node broke while the node had a scan of the statement. */
  void lost(RunningStatement statement, NodeIdentity node, long sentAt) {
    String hash = statement.origin().hash();
    Death first = suspects.get(hash);
    if (statement.origin().text().isEmpty() || (first != null && sentAt - first.at() <= 0)) {
      return;
    }
    boolean cameLate =
        sentAt - unansweredSince.getOrDefault(node.bootId(), sentAt) > TOGETHER_NANOS;
    var death = new Death(node, router.loop().nanoTime(), cameLate, isDead(node, PINGS));
    suspects.putLast(hash, death);
    if (death.at() >= nextListingAt) {
      nextListingAt = death.at() + SLOW_LISTING.toNanos();
      listNodes(SLOW_LISTING).thenAccept(nodes -> listedEarlier = nodes);
    }
    if (suspects.size() > MOST_REMEMBERED) {
      suspects.pollFirstEntry();
    }
    if (bans.knows(hash)) {
      accuse(
          statement,
          node,
          "the query was running on " + node.name() + " when it died, as on others before",
          death.dead());
    } else if (first != null
        && !first.node().equals(node)
        && death.at() - first.at() <= SUSPECT_NANOS
        && first.dead().getNow(true)
        && !(first.cameLate() && cameLate)
        && !useExcuse(statement.origin())) {
      accuse(
          statement,
          node,
          "the query was running on %s and then on %s when they died"
              .formatted(first.node().name(), node.name()),
          first.dead().thenCombine(death.dead(), Boolean::logicalAnd));
    }
  }

  /** Two nodes can die under a dashboard's query by chance, so an earlier success excuses one. */
  private boolean useExcuse(Origin origin) {
    int print = fingerprint(origin);
    int slot = Math.floorMod(print, succeeded.length);
    boolean hasSucceeded = succeeded[slot] == print;
    if (hasSucceeded) {
      succeeded[slot] = ~print;
    }
    return hasSucceeded;
  }

  private static int fingerprint(Origin origin) {
    return 31 * origin.tenant().hashCode() + origin.text().hashCode();
  }

  private void accuse(
      RunningStatement statement,
      NodeIdentity last,
      String cause,
      CompletableFuture<Boolean> dead) {
    // At once, since the region's next owner may be ready before the death is certain.
    statement.job().stop(new TallowException(ErrorCode.UNAVAILABLE, cause));
    dead.thenCompose(died -> died ? diedAlone(last) : completedFuture(false))
        .thenAccept(guilty -> {
          if (guilty) {
            LOG.error(
                "{}, and is refused for a while: id={} statement={}",
                cause,
                statement.job().id(),
                SlowQueryLog.quoted(statement.origin().beginning()));
            convict.accept(new RefuseQuery(statement.origin().hash(), cause));
          }
        });
  }

  /**
   * Without a timely list, the host must answer both at once, before it could have restarted, and
   * later, when it would have followed the node.
   */
  private CompletableFuture<Boolean> diedAlone(NodeIdentity node) {
    List<Reports.Node> earlier = listedEarlier;
    CompletableFuture<Boolean> atOnce =
        earlier == null ? completedFuture(false) : diedAlone(node, earlier);
    return listNodes(PING_LIMIT)
        .thenCompose(nodes -> diedAlone(node, nodes))
        .exceptionallyCompose(_ ->
            atOnce.thenCompose(alone ->
                alone ? hostLives(node, requireNonNull(earlier)) : completedFuture(false)));
  }

  /** The answer may come so late that the whole host is back, and the node then is too. */
  private CompletableFuture<Boolean> diedAlone(NodeIdentity node, List<Reports.Node> nodes) {
    return hostLives(node, nodes)
        .thenCompose(lives -> lives ? isDead(node, 1) : completedFuture(false));
  }

  private CompletableFuture<List<Reports.Node>> listNodes(Duration limit) {
    return router.ask(new AdminRequest.ListNodes(), limit).thenApply(all -> all.nodes());
  }

  /**
   * Whether a node of another role answers on the same host, or there is none. No query can kill
   * those.
   */
  private CompletableFuture<Boolean> hostLives(NodeIdentity node, List<Reports.Node> nodes) {
    return nodes.stream()
        .filter(other -> other.host().equals(node.host()) && other.role() != Role.STORAGE)
        .map(other -> answersAndHasNotDied(other))
        .reduce((one, other) -> one.thenCombine(other, Boolean::logicalOr))
        .orElse(completedFuture(true));
  }

  /** One that is in doubt may have died too, and have started again sooner. */
  private CompletableFuture<Boolean> answersAndHasNotDied(Reports.Node node) {
    return node.doubt() != null
        ? completedFuture(false)
        : router
            .call(node.address(), new PeerRequest.Ping(), PING_LIMIT)
            .handle((_, failure) -> failure == null);
  }

  /** Only a refused port shows a death, and a process that is ending may close that last. */
  private CompletableFuture<Boolean> isDead(NodeIdentity node, int tries) {
    return router
        .call(node.address(), new StorageRequest.Write(List.of()), PING_LIMIT)
        .thenApply(_ -> false)
        .exceptionallyCompose(failure -> {
          if (!(TallowException.unwrap(failure) instanceof CallFailure call)) {
            return completedFuture(false);
          }
          boolean refused = call.kind() == CallFailure.Kind.REFUSED;
          return refused || tries == 1
              ? completedFuture(refused)
              : router.loop().sleep(PING_PAUSE).thenCompose(_ -> isDead(node, tries - 1));
        });
  }

  void ended(RunningStatement statement) {
    if (statement.hasSucceeded()) {
      bans.succeeded(statement.origin());
      int print = fingerprint(statement.origin());
      succeeded[Math.floorMod(print, succeeded.length)] = print;
    }
    if (!suspects.isEmpty() && statement.hasSucceeded()) {
      suspects.remove(statement.origin().hash());
      long now = router.loop().nanoTime();
      while (!suspects.isEmpty() && now - suspects.firstEntry().getValue().at() > SUSPECT_NANOS) {
        suspects.pollFirstEntry();
      }
    }
  }

  void refuse(RefuseQuery refusal, Collection<RunningStatement> running) {
    bans.add(refusal.hash(), refusal.reason());
    for (RunningStatement statement : running) {
      TallowException banned = bans.refusalOf(statement.origin());
      if (banned != null) {
        statement.interrupt(banned);
      }
    }
  }

  Metric metric() {
    return bans.metric();
  }
}
