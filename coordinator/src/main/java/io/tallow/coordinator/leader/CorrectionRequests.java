package io.tallow.coordinator.leader;

import static java.util.function.Predicate.not;

import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.procedures.CorrectRows;
import io.tallow.coordinator.procedures.HandOverSite;
import io.tallow.coordinator.procedures.Senders;
import io.tallow.coordinator.procedures.Task;
import io.tallow.model.ErrorCode;
import io.tallow.model.StatementTry;
import io.tallow.model.TallowException;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Result;
import io.tallow.procedure.Submission;
import io.tallow.wire.Author;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CorrectionOrder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns deletes and updates into procedures, and their results into replies. */
record CorrectionRequests(Workspace workspace, LockManager locks) {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

  CompletableFuture<CoordinatorRequest.Corrected> correct(CoordinatorRequest.CorrectRows request) {
    String database = request.database();
    CatalogLimits.checkName("database", database);
    Tenancies.requireSame(workspace.state().catalog(), database, request.databaseId());
    var key = new ProcedureKey(workspace, database, request.databaseId(), request.idempotencyKey());
    Long known = key.correction();
    if (known != null) {
      if (request.isClientsKey() && key.isInherited(known)) {
        throw Tenancies.repeatAfterDrop();
      }
      return outcome(known, true);
    }
    if (request.isClientsKey()) {
      CompletableFuture<CoordinatorRequest.Corrected> earlier = byAnotherPath(key);
      if (earlier != null) {
        return earlier;
      }
      key.requireUnspent();
    }
    CorrectionOrder order = request.order();
    if (order == null) {
      return workspace.answer(() -> new CoordinatorRequest.Corrected(false, false, 0));
    }
    long id = submit(CorrectRows.of(order, key.ofCorrection()), database, request.author());
    if (request.isClientsKey()) {
      key.spend();
    }
    return outcome(id, false);
  }

  /** The outcome of a try that ran as a block, in pieces or as a plain write, if there was one. */
  private @Nullable CompletableFuture<CoordinatorRequest.Corrected> byAnotherPath(
      ProcedureKey key) {
    Long block = key.clientsSchemaChange();
    if (block != null && !key.isInherited(block)) {
      return Completion.await(workspace, block, LONGEST_WAIT)
          .thenApply(result ->
              result
                  .filter(not(Senders::wasNotAwaited))
                  .map(CorrectionRequests::ofBlock)
                  .orElse(new CoordinatorRequest.Corrected(true, false, 0)));
    }
    if (block != null && key.outlivesDrops()) {
      throw Tenancies.repeatAfterDrop();
    }
    StatementTry load = StatementTries.earlier(key);
    return load == null
        ? null
        : workspace
            .answer(() -> load)
            .thenApply(first -> new CoordinatorRequest.Corrected(true, true, first.insertedRows()));
  }

  private static CoordinatorRequest.Corrected ofBlock(Result result) {
    SchemaRequests.requireSuccess(result);
    if (result.count() == 0) {
      throw new TallowException(
          ErrorCode.OUTCOME_UNKNOWN,
          "an earlier try under this Idempotency-Key took effect, but its count was not kept");
    }
    return new CoordinatorRequest.Corrected(true, true, result.count() - 1);
  }

  private long submit(Submission<Task> submission, String tenant, @Nullable Author author) {
    HandOverSite.requireNone(workspace.state());
    Tenancies.requireNoDrop(workspace.ledger(), tenant);
    long bytes = submission.firstStep().bytes();
    if (!workspace.executor().hasRoomFor(tenant)
        || !workspace
            .context()
            .room()
            .takesProcedure(workspace.ledger().charges(), tenant, bytes, false)) {
      throw new TallowException(
          ErrorCode.OVERLOADED, "too many changes are queued or have lately run; try again later");
    }
    long id = locks.submitFor(author, () -> workspace.executor().submitAnew(submission));
    new ChangeRecorder(workspace).procedure(author, submission, id);
    return id;
  }

  private CompletableFuture<CoordinatorRequest.Corrected> outcome(long id, boolean wasKnown) {
    return Completion.await(workspace, id, LONGEST_WAIT)
        .thenApply(result -> {
          Failure failure = result.map(Result::failure).orElse(null);
          if (failure != null) {
            throw new TallowException(ErrorCode.valueOf(failure.code()), failure.message());
          }
          return new CoordinatorRequest.Corrected(
              wasKnown, result.isPresent(), result.map(Result::count).orElse(0L));
        });
  }
}
