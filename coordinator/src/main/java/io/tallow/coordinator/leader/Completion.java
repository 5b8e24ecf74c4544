package io.tallow.coordinator.leader;

import io.tallow.procedure.Result;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Waits for a procedure on a client's behalf. */
final class Completion {
  private Completion() {}

  /** Yields the committed result, or nothing at the time limit. */
  static CompletableFuture<Optional<Result>> await(Workspace workspace, long id, Duration limit) {
    CompletableFuture<Optional<Result>> outcome = workspace.promise();
    Consumer<Result> listener = result -> outcome.complete(Optional.of(result));
    Loop.Timer expiry =
        workspace
            .term()
            .schedule(
                limit,
                () -> {
                  workspace.executor().stopListening(id, listener);
                  outcome.complete(Optional.empty());
                });
    outcome.whenComplete((_, _) -> expiry.cancel());
    workspace.executor().whenFinished(id, listener);
    return outcome;
  }
}
