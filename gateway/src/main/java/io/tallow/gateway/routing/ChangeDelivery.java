package io.tallow.gateway.routing;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Author;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.ChangeSchema;
import io.tallow.wire.CoordinatorRequest.TakeTicket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a client's change to the leader, under a ticket that the client has outlived (S18).
 *
 * @param requireClient throws if the client no longer waits
 */
public record ChangeDelivery(Router router, Deadline deadline, Runnable requireClient) {
  /** A client without a key could not learn the outcome of its block by sending it again. */
  private static final Duration LONGEST_WAIT_FOR_A_BLOCK = Duration.ofSeconds(60);

  private static final Duration PAUSE = Duration.ofMillis(50);

  public ChangeDelivery(Router router, Runnable requireClient) {
    this(router, Deadline.after(router.loop(), Router.PATIENCE), requireClient);
  }

  /**
   * Gives a catalog that shows the change.
   *
   * @param databaseId the only database that the client may reach, or 0
   */
  public CompletableFuture<Catalog> run(
      SchemaChange change,
      @Nullable String clientsKey,
      long databaseId,
      Author author,
      EarlyTicket early) {
    CompletableFuture<CoordinatorRequest.Ticket> taken = early.useFor(change);
    String key = clientsKey == null ? router.randomKey() : clientsKey;
    if (clientsKey == null
        && (change instanceof SchemaChange.Block || change instanceof SchemaChange.StageTable)) {
      return sendUntil(
          Deadline.after(router.loop(), LONGEST_WAIT_FOR_A_BLOCK),
          ticket -> new ChangeSchema(change, key, databaseId, ticket, false, author));
    }
    return sendInTurn(
        taken,
        ticket -> new ChangeSchema(change, key, databaseId, ticket, clientsKey != null, author));
  }

  /**
   * Sends an operator's request. If it is overtaken, it gets no second ticket: an earlier copy may
   * have run, and been undone since.
   */
  public <R> CompletableFuture<R> command(
      Function<CoordinatorRequest.Ticket, AdminRequest<R>> request) {
    return takeTicket()
        .thenApply(request)
        .thenCompose(sent -> checkClient().thenCompose(_ -> router.ask(sent, deadline.remaining())))
        .exceptionallyCompose(failure ->
            failedFuture(
                TallowException.of(failure).code() == ErrorCode.OVERTAKEN
                    ? new TallowException(
                        ErrorCode.UNAVAILABLE,
                        "the request was delayed on its way, and may have had no effect")
                    : failure));
  }

  private CompletableFuture<Catalog> sendUntil(
      Deadline last, Function<CoordinatorRequest.Ticket, ChangeSchema> request) {
    requireClient.run();
    return new ChangeDelivery(router, requireClient)
        .sendInTurn(null, request)
        .exceptionallyCompose(failure ->
            TallowException.of(failure).code() == ErrorCode.UNAVAILABLE && !last.hasPassed()
                ? router.loop().sleep(PAUSE).thenCompose(_ -> sendUntil(last, request))
                : failedFuture(failure));
  }

  private CompletableFuture<Catalog> sendInTurn(
      @Nullable CompletableFuture<CoordinatorRequest.Ticket> taken,
      Function<CoordinatorRequest.Ticket, ChangeSchema> request) {
    return (taken != null ? taken : takeTicket())
        .thenApply(request)
        .thenCompose(this::send)
        .exceptionallyCompose(failure ->
            TallowException.of(failure).code() == ErrorCode.OVERTAKEN && !deadline.hasPassed()
                ? sendInTurn(null, request)
                : failedFuture(failure));
  }

  private CompletableFuture<CoordinatorRequest.Ticket> takeTicket() {
    return router.ask(new TakeTicket(), deadline.remaining());
  }

  private CompletableFuture<Catalog> send(ChangeSchema request) {
    return checkClient().thenCompose(_ -> router.changeSchema(request, deadline.remaining()));
  }

  /** The client's hang-up may be unread until the next poll. */
  private CompletableFuture<Void> checkClient() {
    return CompletableFuture.runAsync(requireClient, router.loop()::afterPoll);
  }
}
