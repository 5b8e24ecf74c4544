package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.procedures.CorrectRows;
import io.tallow.coordinator.procedures.Task;
import io.tallow.model.ErrorCode;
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
    CatalogLimits.checkCount(
        "characters in an idempotency key",
        request.idempotencyKey().length(),
        CatalogLimits.NAME_LENGTH);
    Tenancies.requireSame(workspace.state().catalog(), database, request.databaseId());
    // Scoped by tenant, so that none can see or pre-empt another's outcome.
    String key =
        "rows %d %d:%s%s"
            .formatted(request.databaseId(), database.length(), database, request.idempotencyKey());
    Long known = workspace.ledger().idOf(key);
    if (known != null && !isVoid(known)) {
      return outcome(known, true);
    }
    CorrectionOrder order = request.order();
    return order == null
        ? workspace.answer(() -> new CoordinatorRequest.Corrected(false, false, 0))
        : outcome(submit(CorrectRows.of(order, key), database, request.author()), false);
  }

  /** It left no trace, and failed for a reason that passes. */
  private boolean isVoid(long id) {
    Result result = workspace.ledger().result(id);
    return result != null
        && result.failure() != null
        && ErrorCode.valueOf(result.failure().code()).isTemporary();
  }

  private long submit(Submission<Task> submission, String tenant, @Nullable Author author) {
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
