package io.tallow.gateway.endpoints;

import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Reports;
import java.util.concurrent.CompletableFuture;

/** Shows the time by which rows expire, and lets an operator vouch for a lone host's clock. */
public record ClockEndpoints(Router router) {
  public void addTo(Endpoints endpoints) {
    endpoints.add(Endpoint.of("GET", "/admin/clock", call -> reply(read(call))));
    endpoints.add(Endpoint.of("POST", "/admin/clock/confirm", call -> reply(confirm(call))));
  }

  private CompletableFuture<Reports.Clock> read(HttpCall call) {
    call.principal().requireClusterAdmin();
    return router
        .ask(new AdminRequest.ListNodes(true), Router.PATIENCE)
        .thenApply(report -> {
          if (report.clock() == null) {
            throw new TallowException(
                ErrorCode.UNAVAILABLE,
                "the leader waits for the clock of a second host, has just started, or runs 0.5.1");
          }
          return report.clock();
        });
  }

  private CompletableFuture<Reports.Clock> confirm(HttpCall call) {
    return read(call)
        .thenCompose(
            seen -> router.ask(new AdminRequest.ConfirmClock(seen.clockNanos()), Router.PATIENCE));
  }

  private static CompletableFuture<Response> reply(CompletableFuture<Reports.Clock> clock) {
    return clock.thenApply(report -> Response.json(200, report));
  }
}
