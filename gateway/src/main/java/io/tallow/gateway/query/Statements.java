package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Session;
import io.tallow.wire.Done;
import io.tallow.wire.GatewayRequest;
import io.tallow.wire.GatewayRequest.CancelQuery;
import io.tallow.wire.GatewayRequest.CancelSession;
import io.tallow.wire.GatewayRequest.Cancelled;
import io.tallow.wire.GatewayRequest.ListQueries;
import io.tallow.wire.GatewayRequest.ListTraffic;
import io.tallow.wire.GatewayRequest.Queries;
import io.tallow.wire.GatewayRequest.Query;
import io.tallow.wire.GatewayRequest.RefuseQuery;
import io.tallow.wire.GatewayRequest.Traffic;
import io.tallow.wire.Metric;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Request;
import io.tallow.wire.Token;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The statements that run on this gateway, and the way to those of others. Use it on its loop. */
public final class Statements {
  /** An id is six digits for the gateway and nine for the statement, which a double can hold. */
  private static final long IDS_PER_GATEWAY = 1_000_000_000;

  private final Router router;
  private final String name;
  private final Latencies latencies;
  private final SlowQueryLog slowLog;
  private final OtherGateways others;
  private final PoisonQueryGuard poisonGuard;
  private final Map<Long, RunningStatement> running = new LinkedHashMap<>();
  private final IdleResults idleResults;
  private final SessionKeys sessionKeys = new SessionKeys(this::passOnCancel);
  private final long firstId;
  private long count;

  public Statements(Router router, Latencies latencies, Duration slow) {
    NodeIdentity self = router.self();
    this.router = router;
    this.name = self.name();
    this.latencies = latencies;
    this.slowLog = new SlowQueryLog(router.loop(), slow);
    this.others = new OtherGateways(router, name);
    this.poisonGuard = new PoisonQueryGuard(router, this::refuseEverywhere);
    this.firstId = (100_000 + Math.floorMod(self.bootId(), 900_000)) * IDS_PER_GATEWAY;
    this.idleResults = new IdleResults(router.loop(), running.values());
    router.serveGateways(this::answer);
    router.mirror().onChange(this::stopThoseOfDroppedTokens);
  }

  private void stopThoseOfDroppedTokens() {
    for (RunningStatement statement : List.copyOf(running.values())) {
      try {
        statement.origin().principal().requireValid();
      } catch (TallowException dropped) {
        if (statement.isCancellable()) {
          statement.interrupt(dropped);
        }
      }
    }
  }

  IdleResults idleResults() {
    return idleResults;
  }

  public SessionKeys sessionKeys() {
    return sessionKeys;
  }

  private CompletableFuture<?> passOnCancel(long key) {
    return others.tell(new CancelSession(key));
  }

  public Metric refusals() {
    return poisonGuard.metric();
  }

  long nextId() {
    return firstId + count++ % IDS_PER_GATEWAY;
  }

  PoisonQueryGuard poisonGuard() {
    return poisonGuard;
  }

  void add(RunningStatement statement) {
    running.put(statement.job().id(), statement);
  }

  void remove(RunningStatement statement) {
    if (running.remove(statement.job().id()) != null) {
      latencies.ended(statement);
      slowLog.ended(statement);
      poisonGuard.ended(statement);
    }
  }

  /** Lists what the client may see on all gateways. */
  CompletableFuture<OtherGateways.Answers<Queries>> list(Principal principal) {
    Token token = principal.token();
    if (token.right() == Token.Right.WRITE) {
      return completedFuture(OtherGateways.Answers.none());
    }
    var request = new ListQueries(token.databaseId());
    return others.ask(request).thenApply(answers -> answers.with(list(request)));
  }

  /** Adds up the recent requests that the client may see, over all gateways. */
  CompletableFuture<ClusterTraffic> traffic(Principal principal, boolean byDatabase) {
    Token token = principal.token();
    RecentTraffic own = latencies.recent();
    long now = own.currentNumber();
    if (token.right() == Token.Right.WRITE) {
      return completedFuture(new ClusterTraffic(OtherGateways.Answers.none(), now));
    }
    var request = new ListTraffic(token.databaseId(), byDatabase);
    Traffic here = own.read(request);
    return others.ask(request).thenApply(answers -> new ClusterTraffic(answers.with(here), now));
  }

  /** An administrator may stop any query that it sees, and another token only its own. */
  CompletableFuture<Boolean> cancel(Principal principal, long id) {
    Token token = principal.token();
    var request =
        new CancelQuery(
            id, token.databaseId(), token.right() == Token.Right.ADMIN ? null : token.id());
    return running.containsKey(id)
        ? completedFuture(cancel(request).found())
        : others
            .ask(request)
            .thenApply(answers -> answers.given().stream().anyMatch(Cancelled::found));
  }

  private CompletableFuture<?> answer(Request<?> request) {
    return switch ((GatewayRequest<?>) request) {
      case ListQueries list -> completedFuture(list(list));
      case ListTraffic traffic -> completedFuture(latencies.recent().read(traffic));
      case CancelQuery cancel -> completedFuture(cancel(cancel));
      case CancelSession cancel -> {
        sessionKeys.cancelHere(cancel.key());
        yield completedFuture(new GatewayRequest.Newcomers(router.namedGateways().newcomers()));
      }
      case GatewayRequest.Greet greeting ->
          completedFuture(router.namedGateways().welcome(greeting.from()));
      case GatewayRequest.ReachCatalog(long index) ->
          router.mirror().reach(index).thenApply(_ -> Done.DONE);
      case GatewayRequest.IsAwaited _ ->
          throw new IllegalArgumentException("the router answers this");
      case RefuseQuery refusal -> completedFuture(refuse(refusal));
    };
  }

  private Queries list(ListQueries request) {
    return new Queries(
        running.values().stream()
            .filter(statement -> statement.origin().isVisibleTo(request.databaseId()))
            .filter(statement -> !statement.job().isStopped())
            .map(this::describe)
            .toList());
  }

  private Query describe(RunningStatement statement) {
    Origin origin = statement.origin();
    Job job = statement.job();
    return new Query(
        job.id(),
        origin.database(),
        origin.beginning(),
        router.loop().nanoTime() - job.arrival(),
        statement.isWorking(),
        name,
        origin.token().name(),
        statement.nodes().stream().distinct().sorted().toList(),
        job.memory().held());
  }

  private Cancelled cancel(CancelQuery request) {
    RunningStatement statement = running.get(request.id());
    if (statement == null
        || !statement.isCancellable()
        || !statement.origin().isVisibleTo(request.databaseId())
        || (request.tokenId() != null && request.tokenId() != statement.origin().token().id())) {
      return new Cancelled(false);
    }
    statement.interrupt(Session.cancelled());
    return new Cancelled(true);
  }

  private void refuseEverywhere(RefuseQuery refusal) {
    refuse(refusal);
    others.ask(refusal);
  }

  private Done refuse(RefuseQuery refusal) {
    poisonGuard.refuse(refusal, running.values());
    return Done.DONE;
  }
}
