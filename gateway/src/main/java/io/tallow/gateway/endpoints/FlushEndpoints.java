package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend.Access;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Flushes or compacts a table or a whole database, and answers once that is committed. */
public final class FlushEndpoints {
  private static final Duration LIMIT = Duration.ofMinutes(10);

  /**
   * An owner starts every flush that it is asked for. Thousands at once starve its other work, and
   * their commits time out.
   */
  private static final int TABLES_AT_ONCE = 32;

  /** A flush holds these until its last region is done, even if its client has left. */
  private static final long BYTES_PER_TABLE = 2048;

  private static final long BYTES_PER_REGION = 512;

  private final Router router;

  public FlushEndpoints(Router router) {
    this.router = router;
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(Endpoint.of("POST", "/admin/flush", call -> handle(call, false)));
    endpoints.add(Endpoint.of("POST", "/admin/compact", call -> handle(call, true)));
  }

  private CompletableFuture<Response> handle(HttpCall call, boolean compact) {
    String database = call.required("db");
    call.principal().require(database, Access.ADMIN);
    return flush(
            call.job(),
            database,
            call.parameter("table"),
            compact,
            Deadline.after(router.loop(), LIMIT))
        .thenApply(regions -> Response.json(200, Map.of("regions", regions)));
  }

  private CompletableFuture<Integer> flush(
      Job job, String database, @Nullable String table, boolean compact, Deadline deadline) {
    return router
        .mirror()
        .confirmed()
        .thenCompose(catalog -> {
          Collection<TableView> tables = select(catalog.database(database), table);
          job.memory().charge(tables.stream().mapToLong(FlushEndpoints::bytesToFlush).sum());
          Iterator<Long> waiting =
              tables.stream().map(view -> view.schema().id()).toList().iterator();
          List<CompletableFuture<Integer>> flushes = new ArrayList<>();
          while (waiting.hasNext() && flushes.size() < TABLES_AT_ONCE) {
            var regions = new CompletableFuture<Integer>();
            flushes.add(regions);
            flushInTurn(waiting, compact, deadline, 0, regions);
          }
          return CompletableFuture.allOf(flushes.toArray(CompletableFuture[]::new))
              .thenApply(_ -> flushes.stream().mapToInt(CompletableFuture::join).sum());
        });
  }

  /**
   * Takes tables until none is left or one fails. So a few unavailable ones hold back no others.
   */
  private void flushInTurn(
      Iterator<Long> waiting,
      boolean compact,
      Deadline deadline,
      int flushed,
      CompletableFuture<Integer> regions) {
    if (!waiting.hasNext()) {
      regions.complete(flushed);
      return;
    }
    completedFuture(waiting.next())
        .thenCompose(id -> flushTable(id, compact, deadline))
        .whenCompleteAsync(
            (more, failure) -> {
              if (failure == null) {
                flushInTurn(waiting, compact, deadline, flushed + more, regions);
              } else {
                regions.completeExceptionally(failure);
              }
            },
            router.loop());
  }

  private static long bytesToFlush(TableView table) {
    return BYTES_PER_TABLE + BYTES_PER_REGION * table.routes().size();
  }

  /** Follows a table by its id through changes. One that is dropped meanwhile has no regions. */
  private CompletableFuture<Integer> flushTable(long id, boolean compact, Deadline deadline) {
    TableView view = router.mirror().table(id);
    if (view == null) {
      return completedFuture(0);
    }
    return router
        .flush(view.schema(), view.routes(), compact, deadline.remaining())
        .thenCompose(done ->
            done
                ? completedFuture(view.routes().size())
                : router.mirror().confirmed().thenCompose(_ -> flushTable(id, compact, deadline)));
  }

  private static Collection<TableView> select(DatabaseView database, @Nullable String table) {
    if (table == null) {
      return database.tables().values();
    }
    TableView view = database.tables().get(table);
    if (view == null) {
      throw new TallowException(ErrorCode.UNKNOWN_TABLE, "table not found: " + table);
    }
    return List.of(view);
  }
}
