package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.BlockTries;
import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.procedures.EnsureTable;
import io.tallow.coordinator.procedures.HandOverSite;
import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.procedures.Senders;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.procedure.Executor;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Lock;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Result;
import io.tallow.procedure.Submission;
import io.tallow.wire.Author;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.CoordinatorRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns schema changes into procedures, and their results into replies. */
final class SchemaRequests {
  /** Just within a gateway's patience, so that its client learns what the change waits for. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  private final Workspace workspace;
  private final Executor<Task, Change> executor;
  private final Tickets tickets;
  private final LockManager lockManager;

  /** Unfinished procedures for writes, by what they add, so that equal requests share one. */
  private final Map<SchemaChange.EnsureTable, Long> ensuring = new HashMap<>();

  SchemaRequests(Workspace workspace, LockManager lockManager, Tickets tickets) {
    this.lockManager = lockManager;
    this.workspace = workspace;
    executor = workspace.executor();
    this.tickets = tickets;
  }

  CompletableFuture<CoordinatorRequest.Changed> change(CoordinatorRequest.ChangeSchema request) {
    SchemaChange change = request.change();
    CatalogLimits.checkName("database", change.database());
    Tenancies.requireSame(workspace.state().catalog(), change.database(), request.databaseId());
    if (change instanceof SchemaChange.EnsureTable ensure) {
      return ensure(ensure, request.author());
    }
    var key =
        new ProcedureKey(
            workspace, change.database(), request.databaseId(), request.idempotencyKey());
    boolean isClientsKey = isClientsKey(request);
    Long known = isClientsKey ? key.clientsSchemaChange() : key.schemaChange();
    boolean isNew = known == null || startsAfresh(change, key, known);
    long id = known == null || isNew ? submitInTurn(request, key) : known;
    if (isClientsKey && change instanceof SchemaChange.Block block && block.sender() != null) {
      noteTry(id, block.sender(), isNew);
    }
    return outcome(id, isClientsKey);
  }

  private static boolean isClientsKey(CoordinatorRequest.ChangeSchema request) {
    return request.isClientsKey() || request.hintedClientsKey();
  }

  /** A repeat must harm nothing in a new database, and confirm no rows that it lacks. */
  private static boolean startsAfresh(SchemaChange change, ProcedureKey key, long known) {
    if (!isWithinDatabase(change) || !key.isInherited(known)) {
      return false;
    }
    if (runsInNewDatabase(change, key)) {
      return true;
    }
    if (change instanceof SchemaChange.Block) {
      throw Tenancies.repeatAfterDrop();
    }
    return false;
  }

  private static boolean runsInNewDatabase(SchemaChange change, ProcedureKey key) {
    return isWithinDatabase(change) && (!key.outlivesDrops() || onlyCreates(change));
  }

  private void noteTry(long id, SchemaChange.Block.Sender sender, boolean isFirst) {
    BlockTries tries = workspace.context().blockTries();
    if (isFirst) {
      tries.begin(id, sender);
      executor.whenFinished(id, _ -> tries.end(id));
    } else {
      tries.repeat(id, sender);
    }
  }

  /** A change that is late may harm rows that were written since its client gave up (S18). */
  private long submitInTurn(CoordinatorRequest.ChangeSchema request, ProcedureKey key) {
    SchemaChange change = request.change();
    CoordinatorRequest.Ticket ticket = request.anyTicket();
    if (ticket == null) {
      return submit(change, key.ofSchemaChange(), request.author());
    }
    List<Lock> locks = SchemaChanges.submission(change, workspace.state()).locks();
    if (change.onlyAdds()) {
      key.requireNotRestored(runsInNewDatabase(change, key));
    } else {
      key.requireUnspent();
      tickets.requireInTurn(ticket, locks);
    }
    long id = submit(change, key.ofSchemaChange(), request.author());
    tickets.note(ticket, locks);
    if (!change.onlyAdds() && isClientsKey(request)) {
      key.spend();
    }
    return id;
  }

  private static boolean onlyCreates(SchemaChange change) {
    return change instanceof SchemaChange.CreateTable
        || change instanceof SchemaChange.Refusal
        || (change instanceof SchemaChange.CreateView view && !view.orReplace())
        || (change instanceof SchemaChange.CreateAlert alert && !alert.orReplace());
  }

  private static boolean isWithinDatabase(SchemaChange change) {
    return !(change instanceof SchemaChange.CreateDatabase
        || change instanceof SchemaChange.DropDatabase);
  }

  private CompletableFuture<CoordinatorRequest.Changed> ensure(
      SchemaChange.EnsureTable request, @Nullable Author author) {
    Catalog catalog = workspace.state().catalog();
    long databaseId = catalog.database(request.database()).id();
    Table table = catalog.findTable(databaseId, request.table());
    List<ColumnDefinition> missing =
        table == null ? request.columns() : EnsureTable.missing(table.schema(), request.columns());
    if (table != null && missing.isEmpty()) {
      return workspace.answer(() -> changed(0));
    }
    var need = new SchemaChange.EnsureTable(request.database(), request.table(), missing);
    Long id = ensuring.get(need);
    if (id == null) {
      // Collectors go on writing to a full database, and each failed procedure leaves a result.
      workspace
          .context()
          .room()
          .require(
              databaseId,
              missing.stream().mapToLong(column -> CatalogBytes.ofName(column.name())).sum());
      id = submit(request, null, author);
      ensuring.put(need, id);
      executor.whenFinished(id, _ -> ensuring.remove(need));
    }
    return outcome(id, false);
  }

  private long submit(SchemaChange change, @Nullable String key, @Nullable Author author) {
    HandOverSite.requireNone(workspace.state());
    Submission<Task> submission = SchemaChanges.submission(change, workspace.state()).withKey(key);
    String tenant = change.database();
    if (isWithinDatabase(change)) {
      Tenancies.requireNoDrop(workspace.ledger(), tenant);
    }
    if (!executor.hasRoomFor(tenant)
        || !workspace
            .context()
            .room()
            .takesProcedure(
                workspace.ledger().charges(),
                tenant,
                submission.firstStep().bytes(),
                frees(change))) {
      throw new TallowException(
          ErrorCode.OVERLOADED,
          "too many schema changes are queued or have lately run; try again later");
    }
    long id = lockManager.submitFor(author, () -> executor.submitAnew(submission));
    new ChangeRecorder(workspace).procedure(author, submission, id);
    return id;
  }

  private static boolean frees(SchemaChange change) {
    return change instanceof SchemaChange.DropDatabase
        || change instanceof SchemaChange.DropTable
        || change instanceof SchemaChange.DropView
        || change instanceof SchemaChange.PurgeTable
        || change instanceof SchemaChange.DropAlert
        || (change instanceof SchemaChange.Block block
            && block.changes().stream().allMatch(SchemaRequests::frees));
  }

  private CompletableFuture<CoordinatorRequest.Changed> outcome(long id, boolean isClientsKey) {
    return Completion.await(workspace, id, LONGEST_WAIT)
        .thenApply(result -> {
          if (result.isEmpty()) {
            throw unfinished(id);
          }
          if (isClientsKey && Senders.wasNotAwaited(result.get())) {
            // On this code the gateway sends it again, if its client still waits.
            throw new TallowException(
                ErrorCode.OVERTAKEN,
                "the transaction was rolled back between two tries; send it again");
          }
          requireSuccess(result.get());
          return changed(id);
        });
  }

  /** Every repeat under its key gets this outcome, so a failure must not ask to be repeated. */
  static void requireSuccess(Result result) {
    Failure failure = result.failure();
    if (failure != null) {
      ErrorCode code = ErrorCode.valueOf(failure.code());
      throw new TallowException(code.isTemporary() ? ErrorCode.CONFLICT : code, failure.message());
    }
  }

  private TallowException unfinished(long id) {
    Procedure<Task> procedure = workspace.ledger().find(id);
    String reason = procedure == null ? null : executor.progress(procedure).waitingFor();
    return new TallowException(
        ErrorCode.UNAVAILABLE,
        "the schema change goes on as procedure %d, which waits for %s"
            .formatted(id, reason == null ? "the coordinators' log" : reason));
  }

  private CoordinatorRequest.Changed changed(long id) {
    return new CoordinatorRequest.Changed(id, workspace.committed().cluster().index());
  }
}
