package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.HttpRefusal;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.query.Backends;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.influxql.Databases;
import io.tallow.influxql.InfluxQl;
import io.tallow.influxql.Reply;
import io.tallow.influxql.Request;
import io.tallow.influxql.plan.Scope;
import io.tallow.influxql.syntax.Statement.ChangeDatabase;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Backend.Access;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.run.Draining;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** InfluxDB's {@code /query}. A request is one statement to the door, the limits and cancels. */
public final class InfluxQlEndpoint {
  private static final int MAX_BODY_BYTES = 4 << 20;

  private final InfluxQl influxQl = new InfluxQl(SqlLimits.DEFAULT);
  private final Router router;
  private final SqlEngine engine;
  private final Backends backends;

  public InfluxQlEndpoint(Router router, SqlEngine engine, Backends backends) {
    this.router = router;
    this.engine = engine;
    this.backends = backends;
  }

  public void addTo(Endpoints endpoints) {
    for (String method : List.of("GET", "POST")) {
      endpoints.add(
          new Endpoint(
              method,
              "/query",
              Endpoint.Kind.DATA,
              MAX_BODY_BYTES,
              _ -> {},
              call -> answer(call, method.equals("POST"))));
    }
  }

  private CompletableFuture<Response> answer(HttpCall call, boolean posted) {
    Request request = Request.of(Forms.parametersOf(call), call.header("Accept"));
    Backend backend =
        backends.begin(call.principal(), call.job(), request.database(), request.text());
    call.atEnd(backend::close);
    call.chargeReplyUntil(backend.interruption());
    var databases = new ClientsDatabases(call, backend, posted);
    Session session = Session.ofOneRequest(backend, request.database());
    Reply reply = influxQl.answer(request, engine.reads(session), databases);
    Response.Rest rest =
        () ->
            reply.isEnded()
                ? completedFuture(Optional.empty())
                : reply.next().thenApply(Optional::of);
    return reply
        .next()
        .thenApply(first ->
            new Response(
                200,
                Map.of(
                    "Content-Type",
                    reply.mediaType(),
                    "X-Influxdb-Version",
                    HandshakeEndpoints.API_VERSION),
                first,
                reply.isEnded() ? null : new Interruptible(backend, rest)))
        .exceptionallyCompose(failure ->
            failedFuture(
                databases.hasChanged ? failure : HttpRefusal.safeToRepeat(failure, false)));
  }

  private final class ClientsDatabases implements Databases {
    private final HttpCall call;
    private final Principal principal;
    private final Backend backend;
    private final boolean posted;
    private boolean hasChanged;

    ClientsDatabases(HttpCall call, Backend backend, boolean posted) {
      this.call = call;
      this.principal = call.principal();
      this.backend = backend;
      this.posted = posted;
    }

    @Override
    public CompletableFuture<List<String>> names() {
      return backend
          .refreshCatalog()
          .thenApply(_ ->
              router.mirror().current().databases().keySet().stream()
                  .filter(
                      name -> principal.may(name, Access.READ) || principal.may(name, Access.WRITE))
                  .sorted()
                  .toList());
    }

    @Override
    public void check(ChangeDatabase change) {
      // Following a link must change nothing, but InfluxDB's loaders create by GET.
      if (!posted && (change.drops() || isFromBrowser())) {
        throw new TallowException(ErrorCode.FORBIDDEN, "send this statement with POST");
      }
      if (!isCollectorsHabit(change)) {
        principal.require(change.name(), Access.OWN);
      }
    }

    /** Telegraf creates its database at each start, with a token that may only write to it. */
    private boolean isCollectorsHabit(ChangeDatabase change) {
      return !change.drops()
          && backend.database(change.name()) != null
          && principal.may(change.name(), Access.WRITE)
          && !principal.may(change.name(), Access.OWN);
    }

    private boolean isFromBrowser() {
      String accepted = call.header("Accept");
      return call.header("Sec-Fetch-Site") != null
          || (accepted != null && accepted.matches(".*(text/html|image/).*"));
    }

    @Override
    public CompletableFuture<?> apply(ChangeDatabase change) {
      if (isCollectorsHabit(change)) {
        return completedFuture(change);
      }
      principal.require(change.name(), Access.OWN);
      hasChanged = true;
      return change.drops()
          ? names().thenCompose(names -> drop(change, names))
          : record(
              change,
              new SchemaChange.CreateDatabase(change.name(), Database.Options.DEFAULT, true));
    }

    /** The database goes after its policies, so that a drop which was cut short still shows. */
    private CompletableFuture<?> drop(ChangeDatabase change, List<String> names) {
      // Without the database, names such as "acme/plant" are databases of their own.
      boolean exists = names.contains(change.name());
      Iterator<String> rest =
          Stream.concat(
                  names.stream().filter(name -> exists && Scope.isPolicy(name, change.name())),
                  Stream.of(change.name()))
              .toList()
              .iterator();
      return Draining.until(() ->
          record(change, new SchemaChange.DropDatabase(rest.next(), true))
              .thenApply(_ -> !rest.hasNext()));
    }

    private CompletableFuture<?> record(ChangeDatabase statement, SchemaChange change) {
      backend.recordAs(List.of(statement.text()));
      return backend.changeSchema(change, null);
    }
  }
}
