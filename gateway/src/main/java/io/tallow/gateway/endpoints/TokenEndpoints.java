package io.tallow.gateway.endpoints;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.query.OtherGateways;
import io.tallow.gateway.routing.ChangeDelivery;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Secrets;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Author;
import io.tallow.wire.CoordinatorRequest.Changed;
import io.tallow.wire.CoordinatorRequest.Ticket;
import io.tallow.wire.Token;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes, lists and drops tokens. A secret is shown once, and only its hash leaves the gateway. */
public final class TokenEndpoints {
  private record Listed(String name, @Nullable String database, Token.Right right) {}

  private final Router router;

  public TokenEndpoints(Router router) {
    this.router = router;
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(Endpoint.of("GET", "/admin/tokens", this::list));
    endpoints.add(Endpoint.of("POST", "/admin/tokens/create", this::create));
    endpoints.add(Endpoint.of("POST", "/admin/tokens/drop", this::drop));
  }

  private CompletableFuture<Response> list(HttpCall call) {
    call.principal().requireClusterAdmin();
    return router
        .mirror()
        .confirmed()
        .thenApply(catalog -> Response.json(200, Map.of("tokens", listed(catalog))));
  }

  private static List<Listed> listed(Catalog catalog) {
    return catalog.tokensByHash().values().stream()
        .map(token ->
            new Listed(
                token.name(), catalog.databaseNames().get(token.databaseId()), token.right()))
        .sorted(Comparator.comparing(Listed::name))
        .toList();
  }

  private CompletableFuture<Response> create(HttpCall call) {
    call.principal().requireClusterAdmin();
    String name = call.required("name");
    // A forgotten parameter must not widen a token to all databases.
    String database = call.required("db");
    String secret = Secrets.create();
    Token.Right right = rightOf(call);
    Author author =
        authorOf(
            call,
            "create token %s for %s with the right %s"
                .formatted(name, database, call.required("right")));
    return apply(
            call,
            ticket ->
                new AdminRequest.CreateToken(
                    name,
                    database.equals("*") ? null : database,
                    right,
                    Secrets.hash(secret),
                    author,
                    ticket))
        .thenApply(_ ->
            Response.json(200, Map.of("name", name, "token", secret))
                .with("Cache-Control", "no-store"));
  }

  private static Author authorOf(HttpCall call, String action) {
    return Author.of(call.principal().token().name(), action);
  }

  private static Token.Right rightOf(HttpCall call) {
    return switch (call.required("right")) {
      case "read" -> Token.Right.READ;
      case "write" -> Token.Right.WRITE;
      case "admin" -> Token.Right.ADMIN;
      default ->
          throw new TallowException(ErrorCode.INVALID_VALUE, "right must be read, write or admin");
    };
  }

  private CompletableFuture<Response> drop(HttpCall call) {
    call.principal().requireClusterAdmin();
    String name = call.required("name");
    return router
        .mirror()
        .confirmed()
        .thenCompose(catalog -> {
          if (listed(catalog).stream().anyMatch(token -> token.name().equals(name))) {
            return apply(
                    call,
                    ticket ->
                        new AdminRequest.DropToken(
                            name, authorOf(call, "drop token " + name), ticket))
                .thenCompose(without -> confirmEverywhere(name, without))
                .thenApply(_ -> Response.json(200, Map.of()));
          }
          // This may repeat a drop that some gateway has still not confirmed.
          return confirmEverywhere(name, catalog)
              .thenApply(_ -> {
                throw new TallowException(ErrorCode.UNKNOWN_OBJECT, "there is no token " + name);
              });
        });
  }

  /** Gateways check tokens against their own copy of the catalog, which may lag for any time. */
  private CompletableFuture<?> confirmEverywhere(String token, Catalog without) {

    return new OtherGateways(router, router.self().name())
        .behind(without.index())
        .thenAccept(gateways -> {
          if (!gateways.isEmpty()) {
            throw new TallowException(
                ErrorCode.UNAVAILABLE,
                "the token %s is dropped, but may still work at %s, which did not confirm; repeat the drop once each answers or has been stopped and removed"
                    .formatted(token, String.join(", ", gateways)));
          }
        });
  }

  private CompletableFuture<Catalog> apply(
      HttpCall call, Function<Ticket, AdminRequest<Changed>> request) {
    return new ChangeDelivery(router, call.job()::check)
        .command(request)
        .thenCompose(changed -> router.mirror().reach(changed.index()));
  }
}
