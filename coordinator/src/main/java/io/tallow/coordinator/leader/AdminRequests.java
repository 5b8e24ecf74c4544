package io.tallow.coordinator.leader;

import io.tallow.coordinator.archive.PointSearch;
import io.tallow.coordinator.balance.Balancer;
import io.tallow.coordinator.procedures.ArchiveCalls;
import io.tallow.coordinator.procedures.Backup;
import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.procedures.HandOverSite;
import io.tallow.coordinator.procedures.Restore;
import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Executor;
import io.tallow.procedure.Hold;
import io.tallow.procedure.Lock;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Result;
import io.tallow.procedure.Status;
import io.tallow.procedure.Submission;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.Ticket;
import io.tallow.wire.Done;
import io.tallow.wire.Operation;
import io.tallow.wire.Reports;
import io.tallow.wire.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers operators. */
final class AdminRequests {
  private static final int LONGEST_WAIT_MILLIS = 60_000;
  private static final int MOST_UNFINISHED = 100_000;
  private static final int MOST_HOLDS = 100;

  private final Workspace workspace;
  private final Reporter reporter;
  private final Balancer balancer;
  private final Membership membership;
  private final LockManager locks;
  private final Tickets tickets;
  private final Executor<Task, Change> executor;
  private final Catalog catalog;

  AdminRequests(
      Workspace workspace,
      Reporter reporter,
      Balancer balancer,
      Membership membership,
      LockManager locks,
      Tickets tickets) {
    this.tickets = tickets;
    this.locks = locks;
    this.membership = membership;
    this.balancer = balancer;
    this.workspace = workspace;
    this.reporter = reporter;
    executor = workspace.executor();
    catalog = workspace.state().catalog();
  }

  CompletableFuture<?> handle(AdminRequest<?> request) {
    return switch (request) {
      case AdminRequest.ListNodes r ->
          report(r.gatewaysOnly() ? reporter.gateways() : reporter.nodes());
      case AdminRequest.RaiseVersion r -> workspace.version().raise(r.to());
      case AdminRequest.ListRegions r -> new RegionListings(workspace).answer(r);
      case AdminRequest.ListProcedures r ->
          report(ProcedureListings.bounded(reporter.procedures(r)));
      case AdminRequest.ListDroppedTables r -> report(reporter.droppedTables(r.database()));
      case AdminRequest.ListBackups r ->
          new ArchiveCalls(workspace.context()).inTime(r.folder(), listBackups(r.folder()));
      case AdminRequest.FindCheckpoint r ->
          new ArchiveCalls(workspace.context()).describe(r.folder(), r.wish());
      case AdminRequest.ConfirmClock r -> report(workspace.clock().confirm(r.clockNanos()));
      case AdminRequest.ListFailovers _ -> report(reporter.failovers());
      case AdminRequest.StartOperation r -> start(r.operation(), r.idempotencyKey());
      case AdminRequest.AwaitProcedure r -> await(r.id(), r.waitMillis());
      case AdminRequest.CancelProcedure r -> cancel(r.id());
      case AdminRequest.SuspendProcedure r -> suspend(r.id(), r.suspended(), r.anyTicket());
      case AdminRequest.HoldStep r ->
          hold(new Hold(r.step(), r.database()), r.held(), r.anyTicket());
      case AdminRequest.CreateToken r -> createToken(r);
      case AdminRequest.DropToken r -> dropToken(r);
      case AdminRequest.ListChanges r -> report(new ChangeRecorder(workspace).list(r.databaseId()));
      case AdminRequest.ListSessionLocks r -> report(locks.list(r.databaseId()));
    };
  }

  private CompletableFuture<Reports.Backups> listBackups(String folder) {
    var archive = new PointSearch(new ArchiveFolder(workspace.term().environment().loop(), folder));
    return Backup.list(workspace.context(), folder)
        .thenCompose(backups ->
            backups.isEmpty()
                ? archive.list().thenApply(histories -> new Reports.Backups(backups, histories))
                : CompletableFuture.completedFuture(new Reports.Backups(backups, List.of())));
  }

  /** What was read from the working state is sent only once that state has committed. */
  private <R> CompletableFuture<R> report(R report) {
    return workspace.answer(() -> report);
  }

  private CompletableFuture<Reports.Procedure> start(Operation operation, String key) {
    CatalogLimits.checkCount(
        "characters in an idempotency key", key.length(), CatalogLimits.NAME_LENGTH);
    if (workspace.ledger().unfinished().size() >= MOST_UNFINISHED) {
      throw new TallowException(ErrorCode.OVERLOADED, "too many procedures are unfinished");
    }
    if (operation instanceof Operation.MoveRegion move && workspace.config().autoBalance()) {
      balancer.rest(move.regionId());
    }
    if (operation instanceof Operation.ForceSeal seal) {
      membership.revokeIfDead(seal.lease());
    }
    Submission<Task> submission = Operations.submission(operation).withKey("operation:" + key);
    if (submission.firstStep() instanceof Restore
        && workspace.ledger().idOf("operation:" + key) == null) {
      HandOverSite.requireNone(workspace.state());
    }
    long id = executor.submit(submission);
    new DoomedRestores(workspace).check(id);

    return report(reporter.procedure(id));
  }

  private CompletableFuture<Reports.Procedure> await(long id, int waitMillis) {
    if (workspace.ledger().find(id) == null) {
      return report(reporter.procedure(id));
    }
    Duration limit = Duration.ofMillis(Math.clamp(waitMillis, 0, LONGEST_WAIT_MILLIS));
    return Completion.await(workspace, id, limit).thenCompose(_ -> report(reporter.procedure(id)));
  }

  private CompletableFuture<Reports.Procedure> cancel(long id) {
    Result result = workspace.ledger().result(id);
    if (result != null && result.status() == Status.SUCCEEDED) {
      throw refusal("procedure " + id + " has already succeeded");
    }
    if (workspace.ledger().find(id) != null && !executor.cancel(id)) {
      throw refusal("procedure " + id + " is past its commit point and can only roll forward");
    }
    return report(reporter.procedure(id));
  }

  private CompletableFuture<Reports.Procedure> suspend(
      long id, boolean suspended, @Nullable Ticket ticket) {
    Procedure<Task> procedure = workspace.ledger().find(id);
    if (procedure != null) {
      if (procedure.tenant() == null) {
        throw refusal("only schema changes can be suspended; regions may depend on this one");
      }
      takeTurn(ticket, "procedure/" + id);
      executor.suspend(id, suspended);
    }
    return report(reporter.procedure(id));
  }

  private CompletableFuture<Done> hold(Hold hold, boolean held, @Nullable Ticket ticket) {
    List<Hold> holds = new ArrayList<>(workspace.ledger().holds());
    holds.remove(hold);
    if (held) {
      if (!SchemaChanges.STEPS.contains(hold.step())) {
        throw refusal("no step is named \"" + hold.step() + "\"; use " + SchemaChanges.STEPS);
      }
      CatalogLimits.checkCount("holds", holds.size() + 1L, MOST_HOLDS);
      holds.add(hold);
    }
    takeTurn(ticket, "hold/" + hold.step() + "/" + hold.tenant());
    executor.setHolds(List.copyOf(holds));
    return report(Done.DONE);
  }

  private CompletableFuture<CoordinatorRequest.Changed> createToken(
      AdminRequest.CreateToken request) {
    CatalogLimits.checkName("token", request.name());
    Token existing = findToken(request.name());
    if (existing == null) {
      HandOverSite.requireNone(workspace.state());
      takeTurn(request.anyTicket(), "token/" + request.name());
      CatalogLimits.checkCount("tokens", catalog.tokens().size() + 1L, CatalogLimits.TOKENS);
      String database = request.database();
      long databaseId = database == null ? Token.ALL_DATABASES : catalog.database(database).id();
      long id = workspace.state().nextId();
      var token = new Token(id, request.name(), databaseId, request.right(), request.hash());
      // The cluster's own token may be needed to make room.
      if (database != null) {
        workspace.context().room().require(databaseId, CatalogBytes.of(token));
      }
      workspace.change(new Change.TokenAdded(token));
      new ChangeRecorder(workspace).token(request.author(), "create_token", token.name());
    } else if (!existing.hash().equals(request.hash())) {
      throw new TallowException(
          ErrorCode.DUPLICATE_OBJECT, "token \"" + request.name() + "\" already exists");
    }
    return changed();
  }

  private CompletableFuture<CoordinatorRequest.Changed> dropToken(AdminRequest.DropToken request) {
    Token token = findToken(request.name());
    if (token != null) {
      HandOverSite.requireNone(workspace.state());
    }
    takeTurn(request.anyTicket(), "token/" + request.name());
    if (token != null) {
      workspace.change(new Change.TokenRemoved(token.id()));
      new ChangeRecorder(workspace).token(request.author(), "drop_token", token.name());
    }
    return changed();
  }

  /** Refuses a request that could undo a later one about the same subject (S18). */
  private void takeTurn(@Nullable Ticket ticket, String subject) {
    if (ticket != null) {
      List<Lock> turn = List.of(Lock.exclusive(subject));
      tickets.requireInTurn(ticket, turn);
      tickets.note(ticket, turn);
    }
  }

  private @Nullable Token findToken(String name) {
    return catalog.tokens().stream().filter(t -> t.name().equals(name)).findFirst().orElse(null);
  }

  private CompletableFuture<CoordinatorRequest.Changed> changed() {
    return report(new CoordinatorRequest.Changed(0, workspace.state().index()));
  }

  private static TallowException refusal(String message) {
    return new TallowException(ErrorCode.INVALID_VALUE, message);
  }
}
