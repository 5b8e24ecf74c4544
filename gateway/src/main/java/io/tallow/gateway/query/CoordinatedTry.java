package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.StatementTry;
import io.tallow.model.TallowException;
import io.tallow.sql.api.KeyedTry;
import io.tallow.wire.CoordinatorRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A try whose key the coordinators keep. */
final class CoordinatedTry implements KeyedTry {
  /**
   * The reply need not wait for the end to be noted, and must come within the gateway's patience.
   */
  private static final Duration BRIEF_WAIT = Duration.ofMillis(400);

  /** An end is sent on after the reply, so that it outlasts an election. */
  private static final Duration LONGEST_REPORT = Duration.ofSeconds(30);

  private final Router router;
  private final RunningStatement statement;
  private final String database;
  private final String key;

  private final StatementTry begun;

  CoordinatedTry(Router router, RunningStatement statement, String database, String key) {
    this.router = router;
    this.statement = statement;
    this.database = database;
    this.key = key;

    begun = StatementTry.begun(router.loop().random().nextLong());
  }

  @Override
  public CompletableFuture<Optional<StatementTry>> begin() {
    return statement
        .await(send(begun, Router.PATIENCE))
        .thenApply(holder -> Optional.of(holder).filter(other -> !other.equals(begun)));
  }

  @Override
  public CompletableFuture<?> end(StatementTry.Phase phase, String outcome) {
    return Deadline.after(router.loop(), BRIEF_WAIT)
        .bound(
            send(begun.ended(phase, outcome), LONGEST_REPORT).copy(),
            "no coordinator answered in time")
        .exceptionally(_ -> begun);
  }

  /** A gateway that has just started does not know the cluster's version until it has heard. */
  private CompletableFuture<StatementTry> send(StatementTry attempt, Duration limit) {
    if (router.isVersionOn(3) || router.mirror().isLoaded()) {
      return sendIfSupported(attempt, limit);
    }
    Deadline deadline = Deadline.after(router.loop(), limit);
    return deadline
        .bound(router.mirror().confirmed(), "no coordinator answered in time")
        .thenCompose(_ -> sendIfSupported(attempt, deadline.remaining()));
  }

  private CompletableFuture<StatementTry> sendIfSupported(StatementTry attempt, Duration limit) {
    return router.isVersionOn(3)
        ? router.ask(new CoordinatorRequest.NoteTry(database, key, attempt), limit)
        : failedFuture(
            new TallowException(
                ErrorCode.NOT_SUPPORTED,
                "this INSERT is not safe to repeat, and its Idempotency-Key needs cluster version 3; send it once, without the key"));
  }
}
