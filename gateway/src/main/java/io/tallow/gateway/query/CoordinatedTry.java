package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.StatementTry;
import io.tallow.model.TallowException;
import io.tallow.sql.api.KeyedTry;
import io.tallow.wire.CoordinatorRequest.NoteTry;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A try whose key the coordinators keep. */
final class CoordinatedTry implements KeyedTry {

  /** What a reply can wait beyond the gateway's patience. */
  private static final Duration BRIEF_WAIT = Duration.ofMillis(400);

  private final Router router;
  private final RunningStatement statement;
  private final String database;
  private final String key;
  private final StatementTry begun;
  private boolean asked;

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
        .undecidedIfCancelled(statement.await(askForKey()))
        .thenApply(holder -> Optional.of(holder).filter(other -> !other.equals(begun)));
  }

  private CompletableFuture<StatementTry> askForKey() {

    asked = true;
    return router.ask(noteOf(begun), Router.PATIENCE);
  }

  @Override
  public CompletableFuture<?> succeed(String commandTag) {
    Deadline patience = statement.patience();
    // A statement that has outlasted its patience is a long one, and its client still waits.
    Duration limit = patience.hasPassed() ? Router.PATIENCE : patience.remaining().plus(BRIEF_WAIT);
    return end(StatementTry.Phase.SUCCEEDED, commandTag, limit)
        .exceptionallyCompose(failure ->
            failedFuture(
                new TallowException(
                    ErrorCode.UNAVAILABLE,
                    "the rows are stored, but their Idempotency-Key does not say so yet; send the statement again under it ("
                        + TallowException.of(failure).getMessage()
                        + ")")));
  }

  @Override
  public CompletableFuture<?> fail(StatementTry.Phase phase, String outcome) {
    return asked ? end(phase, outcome, BRIEF_WAIT).handle((_, _) -> this) : completedFuture(this);
  }

  private CompletableFuture<?> end(StatementTry.Phase phase, String outcome, Duration limit) {
    return Deadline.after(router.loop(), limit)
        .bound(
            router.report(noteOf(begun.ended(phase, outcome))), "no coordinator answered in time");
  }

  private NoteTry noteOf(StatementTry attempt) {
    return new NoteTry(database, key, attempt, statement.origin().token().databaseId());
  }
}
