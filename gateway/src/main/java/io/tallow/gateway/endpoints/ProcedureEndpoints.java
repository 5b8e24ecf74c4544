package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.query.VisibleReports;
import io.tallow.gateway.routing.ChangeDelivery;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend.Access;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest.Ticket;
import io.tallow.wire.Operation;
import io.tallow.wire.Reports.Procedure;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts operators' procedures, and shows, cancels and suspends any procedure. */
public final class ProcedureEndpoints {
  private static final long DEFAULT_WAIT_SECONDS = 30;
  private static final long MAX_WAIT_SECONDS = 3600;
  private static final long POLL_MILLIS = 500;
  private static final long DEFAULT_FINISHED = 100;
  private static final int MAX_FINISHED = 10_000;
  private static final Set<String> UNFINISHED = Set.of("queued", "running");

  private final Router router;
  private final IdempotencyKeys keys;
  private final BackupOperations backups;

  public ProcedureEndpoints(Router router, IdempotencyKeys keys) {
    this.router = router;
    this.keys = keys;
    backups = new BackupOperations(router);
  }

  public void addTo(Endpoints endpoints) {
    List.of(
            operation(
                "/admin/regions/move",
                c -> new Operation.MoveRegion(c.number("region"), c.parameter("node"))),
            operation("/admin/regions/split", c -> new Operation.SplitRegion(c.number("region"))),
            operation("/admin/nodes/drain", c -> new Operation.Drain(c.required("node"))),
            operation("/admin/nodes/undrain", c -> new Operation.Undrain(c.required("node"))),
            operation("/admin/nodes/remove", c -> new Operation.RemoveNode(c.required("node"))),
            operation("/admin/backup", backups::backup),
            laterOperation("/admin/restore", backups::restore, backups::keyTextOfRestore),
            Endpoint.of("GET", "/admin/backups", this::listBackups),
            laterOperation("/admin/archive/start", backups::startArchive),
            laterOperation("/admin/archive/stop", _ -> backups.stopArchive()),
            laterOperation("/admin/archive/hand-over", backups::handOver),
            laterOperation("/admin/archive/forget", backups::forgetHistory),
            operation("/admin/logs/force-seal", c -> new Operation.ForceSeal(c.number("lease"))),
            command(
                "/admin/procedures/suspend",
                (c, ticket) -> new AdminRequest.SuspendProcedure(c.number("id"), true, ticket)),
            command(
                "/admin/procedures/resume",
                (c, ticket) -> new AdminRequest.SuspendProcedure(c.number("id"), false, ticket)),
            command(
                "/admin/steps/hold",
                (c, ticket) ->
                    new AdminRequest.HoldStep(c.required("step"), c.parameter("db"), true, ticket)),
            command(
                "/admin/steps/release",
                (c, ticket) ->
                    new AdminRequest.HoldStep(
                        c.required("step"), c.parameter("db"), false, ticket)),
            Endpoint.of("POST", "/admin/procedures/cancel", this::cancel),
            Endpoint.of("GET", "/admin/procedures", this::list),
            Endpoint.of("GET", "/admin/procedures/show", this::show))
        .forEach(endpoints::add);
  }

  private <R> Endpoint command(
      String path, BiFunction<HttpCall, @Nullable Ticket, AdminRequest<R>> request) {
    return Endpoint.of(
        "POST",
        path,
        call -> {
          call.principal().requireClusterAdmin();
          return new ChangeDelivery(router, call.job()::check)
              .command(ticket -> request.apply(call, ticket))
              .thenApply(reply -> Response.json(200, reply));
        });
  }

  private Endpoint operation(String path, Function<HttpCall, Operation> operation) {
    return laterOperation(path, call -> CompletableFuture.completedFuture(operation.apply(call)));
  }

  private Endpoint laterOperation(
      String path, Function<HttpCall, CompletableFuture<Operation>> operation) {
    return laterOperation(path, operation, (_, wanted) -> wanted.keyText());
  }

  private Endpoint laterOperation(
      String path,
      Function<HttpCall, CompletableFuture<Operation>> operation,
      BiFunction<HttpCall, Operation, String> keyText) {
    return Endpoint.of(
        "POST",
        path,
        call -> {
          call.principal().requireClusterAdmin();
          Deadline deadline = deadlineOf(call, DEFAULT_WAIT_SECONDS);
          return operation
              .apply(call)
              .thenCompose(wanted -> {
                String key =
                    Objects.requireNonNullElse(
                        keys.of(call, keyText.apply(call, wanted)), router.randomKey());
                return ask(new AdminRequest.StartOperation(wanted, key));
              })
              .thenCompose(started -> follow(call, started, deadline))
              .thenApply(procedure -> Response.json(statusOf(procedure), procedure));
        });
  }

  private CompletableFuture<Response> listBackups(HttpCall call) {
    call.principal().requireClusterAdmin();
    return backups.list(call.required("folder")).thenApply(all -> Response.json(200, all));
  }

  private static int statusOf(Procedure procedure) {
    return UNFINISHED.contains(procedure.state())
        ? 202
        : procedure.state().equals("succeeded") ? 200 : 400;
  }

  private CompletableFuture<Response> list(HttpCall call) {
    int finished = Math.clamp(call.number("finished", DEFAULT_FINISHED), 0, MAX_FINISHED);
    return new VisibleReports(router, call.principal())
        .procedures(finished, call.parameter("matching"), call.number("after", 0))
        .thenApply(procedures -> Response.json(200, procedures));
  }

  private CompletableFuture<Response> show(HttpCall call) {
    Deadline deadline = deadlineOf(call, 0);
    return find(call)
        .thenCompose(procedure -> follow(call, procedure, deadline))
        .thenApply(procedure -> Response.json(200, procedure));
  }

  private CompletableFuture<Response> cancel(HttpCall call) {
    return find(call)
        .thenCompose(procedure -> {
          String database = procedure.database();
          if (database == null) {
            call.principal().requireClusterAdmin();
          } else {
            call.principal().require(database, Access.ADMIN);
          }
          return ask(new AdminRequest.CancelProcedure(procedure.id()));
        })
        .thenApply(procedure -> Response.json(200, procedure));
  }

  private CompletableFuture<Procedure> find(HttpCall call) {
    long id = call.number("id");
    return ask(new AdminRequest.AwaitProcedure(id, 0))
        .thenApply(procedure -> {
          if (!new VisibleReports(router, call.principal()).sees(procedure.database())) {
            throw new TallowException(ErrorCode.UNKNOWN_OBJECT, "there is no procedure " + id);
          }
          return procedure;
        });
  }

  private Deadline deadlineOf(HttpCall call, long fallbackSeconds) {
    long seconds = Math.min(call.number("wait", fallbackSeconds), MAX_WAIT_SECONDS);
    return Deadline.after(router.loop(), Duration.ofSeconds(seconds));
  }

  /** Gives the procedure once it has finished, or as it stands when nobody waits any longer. */
  private CompletableFuture<Procedure> follow(
      HttpCall call, Procedure procedure, Deadline deadline) {
    if (!UNFINISHED.contains(procedure.state()) || deadline.hasPassed() || call.hasEnded()) {
      return completedFuture(procedure);
    }
    int millis = Math.clamp(deadline.remaining().toMillis(), 1, (int) POLL_MILLIS);
    return ask(new AdminRequest.AwaitProcedure(procedure.id(), millis))
        .thenCompose(latest -> follow(call, latest, deadline));
  }

  private <R> CompletableFuture<R> ask(AdminRequest<R> request) {
    return router.ask(request, Router.PATIENCE);
  }
}
