package io.tallow.gateway.console;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ColumnRole;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.draft.StagedName;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Backend.Access;
import io.tallow.wire.runtime.Loop;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Serves the console's files, which hold no data and need no token, and its view of the catalog.
 */
public final class ConsoleEndpoints {
  private static final String CHART_LIBRARY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final List<String> OWN_FILES =
      List.of(
          "alerts.js",
          "api.js",
          "archive.js",
          "chart.js",
          "cluster.js",
          "console.css",
          "databases.js",
          "dom.js",
          "drafts.js",
          "editor.js",
          "failovers.js",
          "feeds.js",
          "format.js",
          "icon.svg",
          "lines.js",
          "links.js",
          "listing.js",
          "main.js",
          "procedures.js",
          "queries.js",
          "rights.js",
          "saving.js",
          "session.js",
          "statement.js",
          "status.js",
          "tables.js",
          "tenants.js",
          "traffic.js");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");
  private static final String POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final Duration CONFIRM_LIMIT = Duration.ofSeconds(1);

  private record Listing(
      List<String> databases, List<ListedTable> tables, boolean confirmed, String reads) {}

  private record ListedTable(
      String name,
      long version,
      int regions,
      boolean materialized,
      long ttlMillis,
      List<ListedColumn> columns) {}

  private record ListedColumn(String name, String type, ColumnRole role) {}

  private final CatalogMirror mirror;
  private final Loop loop;

  public ConsoleEndpoints(Router router) {
    mirror = router.mirror();
    loop = router.loop();
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(file("/", "index.html"));
    endpoints.add(file("/console/uplot.js", CHART_LIBRARY + "uPlot.iife.min.js"));
    endpoints.add(file("/console/uplot.css", CHART_LIBRARY + "uPlot.min.css"));
    OWN_FILES.forEach(name -> endpoints.add(file("/console/" + name, name)));
    endpoints.add(Endpoint.of("GET", "/admin/catalog", this::catalog));
  }

  /** Queries go on while the coordinators are away, so the last known catalog is still of use. */
  private CompletableFuture<Response> catalog(HttpCall call) {
    return Deadline.after(loop, CONFIRM_LIMIT)
        .bound(mirror.confirmed(), "no coordinator answered in time")
        .handleAsync(
            (_, failure) -> {
              if (failure != null && !mirror.isLoaded()) {
                throw TallowException.of(failure);
              }
              return Response.json(200, list(mirror.current(), failure == null, call));
            },
            call.turns());
  }

  private static Endpoint file(String path, String resource) {
    String type = requireNonNull(TYPES.get(resource.substring(resource.lastIndexOf('.') + 1)));
    Map<String, String> headers =
        Map.of(
            "Content-Type", type, "Content-Security-Policy", POLICY, "Cache-Control", "no-cache");
    // Read once, since anyone may ask for it, as often as they like.
    ByteBuffer content = read(resource);
    return Endpoint.open(path, () -> new Response(200, headers, content.duplicate(), null));
  }

  private static ByteBuffer read(String resource) {
    try (InputStream content = ConsoleEndpoints.class.getResourceAsStream(resource)) {
      return ByteBuffer.wrap(requireNonNull(content, resource).readAllBytes());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Lists the databases that the client may read, and the tables of the one that it names. */
  private static Listing list(Catalog catalog, boolean confirmed, HttpCall call) {
    List<String> readable =
        catalog.databases().keySet().stream()
            .filter(name -> call.principal().may(name, Access.READ))
            .sorted()
            .toList();
    String chosen = call.parameter("db");
    if (chosen == null || !readable.contains(chosen)) {
      return new Listing(readable, List.of(), confirmed, reads(call.principal()));
    }
    var tables = catalog.database(chosen).tables().values();
    Map<String, Long> ttlsOfViews = new HashMap<>();
    tables.forEach(table ->
        table.schema().allRollups().forEach(view -> ttlsOfViews.put(view.name(), view.ttlNanos())));
    return new Listing(
        readable,
        tables.stream()
            .filter(table -> !StagedName.is(table.schema().name()))
            .map(table -> listed(table, ttlsOfViews))
            .sorted(Comparator.comparing(ListedTable::name))
            .toList(),
        confirmed,
        reads(call.principal()));
  }

  /** Lists leave out what a token may not read, so an empty one says nothing without this. */
  private static String reads(Principal principal) {
    if (principal.mayEverywhere(Access.READ)) {
      return "all";
    }
    String own = principal.ownDatabase();
    return own != null && principal.may(own, Access.READ) ? "own" : "nothing";
  }

  private static ListedTable listed(TableView table, Map<String, Long> ttlsOfViews) {
    TableSchema schema = table.schema();
    View view = schema.view();
    return new ListedTable(
        schema.name(),
        schema.version(),
        table.routes().size(),
        ttlsOfViews.containsKey(schema.name()),
        TimeUnit.NANOSECONDS.toMillis(ttlsOfViews.getOrDefault(schema.name(), schema.ttlNanos())),
        view != null
            ? view.outputs().stream()
                .map(column -> new ListedColumn(column.name(), column.type(), ColumnRole.FIELD))
                .toList()
            : schema.visibleColumns().stream()
                .map(column ->
                    new ListedColumn(
                        column.name(), ValueType.shownFor(column).sqlName(), column.role()))
                .toList());
  }
}
