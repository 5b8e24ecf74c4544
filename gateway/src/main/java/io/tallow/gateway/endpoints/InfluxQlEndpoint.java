package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.HttpServer;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.routing.ChangeDelivery;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.EarlyTicket;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend.Access;
import io.tallow.wire.Author;
import io.tallow.wire.Token;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The statements of InfluxQL that Telegraf and loaders send before they write. */
public final class InfluxQlEndpoint {
  private static final Pattern STATEMENT =
      Pattern.compile(
          "(?i)\\s*(?:SHOW\\s+DATABASES|(?<verb>CREATE|DROP)\\s+DATABASE\\s+"
              + "(?:\"(?<quoted>(?:[^\"\\\\]|\\\\.)++)\"|(?<plain>\\w+))(?<copies>\\s+WITH\\s+REPLICATION\\s+1)?)\\s*;?\\s*");

  private final Router router;

  public InfluxQlEndpoint(Router router) {
    this.router = router;
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(Endpoint.of("POST", "/query", call -> run(call, true)));
    endpoints.add(Endpoint.of("GET", "/query", call -> run(call, false)));
  }

  private CompletableFuture<Response> run(HttpCall call, boolean posted) {
    Matcher statement = STATEMENT.matcher(statementOf(call));
    boolean drops = statement.matches() && "DROP".equalsIgnoreCase(statement.group("verb"));
    if (!statement.matches() || (drops && statement.group("copies") != null)) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "/query takes only SHOW DATABASES, CREATE DATABASE and DROP DATABASE; send SQL to /sql");
    }
    if (statement.group("verb") == null) {
      return Deadline.after(router.loop(), Router.PATIENCE)
          .bound(router.mirror().confirmed(), "no coordinator answered in time")
          .thenApply(catalog -> databases(catalog, call));
    }
    // Following a link must change nothing, but InfluxDB's loaders create by GET.
    if (!posted && (drops || isFromBrowser(call))) {
      throw new TallowException(ErrorCode.FORBIDDEN, "send this statement with POST");
    }
    String quoted = statement.group("quoted");
    String name = quoted == null ? statement.group("plain") : quoted.replaceAll("\\\\(.)", "$1");
    Response done = result(Map.of("statement_id", 0));
    if (!drops
        && router.mirror().current().databases().containsKey(name)
        && call.principal().may(name, Access.WRITE)
        && !call.principal().may(name, Access.OWN)) {
      return completedFuture(done);
    }
    call.principal().require(name, Access.OWN);
    SchemaChange change =
        drops
            ? new SchemaChange.DropDatabase(name, true)
            : new SchemaChange.CreateDatabase(name, Database.Options.DEFAULT, true);
    return new ChangeDelivery(router, call.job()::check)
        .run(
            change,
            null,
            Token.ALL_DATABASES,
            Author.of(call.principal().token().name(), statement.group()),
            new EarlyTicket(router))
        .thenApply(_ -> done);
  }

  private static Response databases(Catalog catalog, HttpCall call) {
    List<List<String>> names =
        catalog.databases().keySet().stream()
            .filter(name ->
                call.principal().may(name, Access.READ) || call.principal().may(name, Access.WRITE))
            .sorted()
            .map(List::of)
            .toList();
    var series = Map.of("name", "databases", "columns", List.of("name"), "values", names);
    return result(Map.of("statement_id", 0, "series", List.of(series)));
  }

  private static boolean isFromBrowser(HttpCall call) {
    String accepted = call.header("Accept");
    return call.header("Sec-Fetch-Site") != null
        || (accepted != null && accepted.matches(".*(text/html|image/).*"));
  }

  private static Response result(Map<String, ?> ofStatement) {
    return Response.json(200, Map.of("results", List.of(ofStatement)));
  }

  private static String statementOf(HttpCall call) {
    List<String> inForm =
        HttpServer.parametersOf(new QueryStringDecoder(call.text(), false)).get("q");
    return inForm == null ? call.required("q") : inForm.getFirst();
  }
}
