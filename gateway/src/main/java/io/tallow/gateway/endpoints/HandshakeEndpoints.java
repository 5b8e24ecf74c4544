package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.HttpServer;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend.Access;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What InfluxDB's clients call before they write. */
public final class HandshakeEndpoints {
  /** The InfluxDB release whose write API this is. Some clients choose their paths by it. */
  private static final String API_VERSION = "1.8.10";

  private static final Pattern CREATE_DATABASE =
      Pattern.compile(
          "(?i)\\s*CREATE\\s+DATABASE\\s+(?:\"((?:[^\"\\\\]|\\\\.)++)\"|(\\w+))\\s*;?\\s*");

  private final Router router;
  private final BooleanSupplier healthy;

  public HandshakeEndpoints(Router router, BooleanSupplier healthy) {
    this.router = router;
    this.healthy = healthy;
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(
        Endpoint.open("/ping", () -> Response.noContent().with("X-Influxdb-Version", API_VERSION)));
    endpoints.add(Endpoint.open("/health", this::health));
    endpoints.add(Endpoint.of("POST", "/query", this::createDatabase));
  }

  private Response health() {
    return healthy.getAsBoolean()
        ? Response.json(200, Map.of("name", "tallow", "status", "pass"))
        : Response.json(503, Map.of("name", "tallow", "status", "fail")).with("Retry-After", "1");
  }

  /** The one statement of InfluxQL that is understood, because Telegraf opens with it. */
  private CompletableFuture<Response> createDatabase(HttpCall call) {
    Matcher statement = CREATE_DATABASE.matcher(statementOf(call));
    if (!statement.matches()) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED, "/query takes only CREATE DATABASE; send SQL to /sql");
    }
    String quoted = statement.group(1);
    String name = quoted == null ? statement.group(2) : quoted.replaceAll("\\\\(.)", "$1");
    Response done = Response.json(200, Map.of("results", List.of(Map.of("statement_id", 0))));
    boolean exists = router.mirror().current().databases().containsKey(name);
    if (exists
        && call.principal().may(name, Access.WRITE)
        && !call.principal().may(name, Access.OWN)) {
      return completedFuture(done);
    }
    call.principal().require(name, Access.OWN);
    var change = new SchemaChange.CreateDatabase(name, Database.Options.DEFAULT, true);
    return router.changeSchema(change, router.randomKey(), Router.PATIENCE).thenApply(_ -> done);
  }

  private static String statementOf(HttpCall call) {
    List<String> inForm =
        HttpServer.parametersOf(new QueryStringDecoder(call.text(), false)).get("q");
    return inForm == null ? call.required("q") : inForm.getFirst();
  }
}
