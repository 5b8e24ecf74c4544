package io.tallow.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ChangeHistory;
import io.tallow.model.Database;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Result;
import io.tallow.procedure.Submission;
import io.tallow.wire.Author;
import io.tallow.wire.RecordedChange;
import io.tallow.wire.Reports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds clients' changes to the {@link ChangeHistory}, in the entry that submits them. */
record ChangeRecorder(Workspace workspace) {
  private static final Duration MOST_AHEAD = Duration.ofMinutes(1);

  /** The last leader may have gone before it had noted a failure. */
  void start() {
    for (RecordedChange change : workspace.state().history().all()) {
      long id = change.procedureId();
      if (change.error() == null && (workspace.ledger().find(id) != null || errorOf(id) != null)) {
        watch(id);
      }
    }
  }

  /** Records a procedure, unless its author names no statement. */
  void procedure(@Nullable Author author, Submission<Task> submission, long id) {
    if (author != null && author.statements().isEmpty()) {
      return;
    }
    String name = requireNonNull(submission.tenant());
    Database database = workspace.state().catalog().findDatabase(name);
    add(
        author,
        database == null ? 0 : database.id(),
        name,
        submission.type(),
        submission.subject(),
        id);
    watch(id);
  }

  void token(@Nullable Author author, String type, String name) {
    add(author, 0, null, type, name, 0);
  }

  private void add(
      @Nullable Author author,
      long databaseId,
      @Nullable String database,
      String type,
      String target,
      long procedureId) {
    Reports.Clock clock = workspace.clock().report();
    long own = workspace.context().wallNanos();
    // Where several hosts outvote this clock, theirs dates the change.
    long now =
        clock == null || own - clock.clockNanos() < MOST_AHEAD.toNanos() ? own : clock.clockNanos();
    long lag = clock == null ? now : Math.max(0, clock.lagNanos());
    workspace.change(
        new Change.ChangeRecorded(
            new RecordedChange(
                now,
                databaseId,
                database,
                author == null ? null : author.token(),
                type,
                ProcedureListings.cut(target),
                author == null ? List.of() : author.statements(),
                procedureId,
                null,
                author != null && author.forAllDatabases()),
            lag));
  }

  private void watch(long procedureId) {
    workspace
        .executor()
        .whenFinished(
            procedureId,
            result -> {
              Failure failure = result.failure();
              if (failure != null) {
                var failed =
                    new Change.RecordedChangeFailed(
                        procedureId, ProcedureListings.cut(failure.message()));
                workspace.term().soon(() -> workspace.change(failed));
              }
            });
  }

  RecordedChange.Listing list(long databaseId) {
    ChangeHistory history = workspace.state().history();
    long oldest = workspace.context().expiryTime() - ChangeHistory.KEPT_FOR.toNanos();
    List<RecordedChange> changes = new ArrayList<>();
    List<Long> running = new ArrayList<>();
    for (RecordedChange change : databaseId == 0 ? history.all() : history.of(databaseId)) {
      String error = errorOf(change.procedureId());
      if (change.atNanos() >= oldest) {
        changes.add(error == null ? change : change.failedWith(ProcedureListings.cut(error)));
      }
      if (workspace.ledger().find(change.procedureId()) != null) {
        running.add(change.procedureId());
      }
    }
    return new RecordedChange.Listing(changes, running);
  }

  private @Nullable String errorOf(long procedureId) {
    Result result = workspace.ledger().result(procedureId);
    Failure failure = result == null ? null : result.failure();
    return failure == null ? null : failure.message();
  }
}
