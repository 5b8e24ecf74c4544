package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.query.SystemTables.Field;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.SessionLock;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.SystemTable;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.LockHolder;
import io.tallow.wire.RecordedChange;
import io.tallow.wire.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables about what clients have changed and which locks they hold. */
record SessionReports(Router router, Principal principal) {
  private record Changed(RecordedChange change, @Nullable String statement, boolean isRunning) {
    String state() {
      return isRunning ? "running" : change.error() == null ? "succeeded" : "failed";
    }
  }

  private static final List<Field<Changed>> CHANGES =
      List.of(
          new Field<>("time", ValueType.TIMESTAMP, row -> row.change().atNanos()),
          new Field<>("database", ValueType.TEXT, row -> row.change().database()),
          new Field<>("token", ValueType.TEXT, row -> row.change().token()),
          new Field<>("statement", ValueType.TEXT, Changed::statement),
          new Field<>("type", ValueType.TEXT, row -> row.change().type()),
          new Field<>("target", ValueType.TEXT, row -> row.change().target()),
          new Field<>("state", ValueType.TEXT, Changed::state),
          new Field<>("error", ValueType.TEXT, row -> row.change().error()),
          new Field<>(
              "procedure_id",
              ValueType.BIGINT,
              row -> row.change().procedureId() == 0 ? null : row.change().procedureId()));

  private record Locked(
      LockHolder holder, @Nullable String database, SessionLock lock, boolean granted) {}

  private static final List<Field<Locked>> LOCKS =
      List.of(
          new Field<>("database", ValueType.TEXT, Locked::database),
          new Field<>("name", ValueType.TEXT, row -> row.lock().name()),
          new Field<>(
              "mode", ValueType.TEXT, row -> row.lock().exclusive() ? "exclusive" : "shared"),
          new Field<>("granted", ValueType.BOOLEAN, Locked::granted),
          new Field<>("connection", ValueType.BIGINT, row -> row.holder().id()),
          new Field<>("gateway", ValueType.TEXT, row -> row.holder().gateway()),
          new Field<>("token", ValueType.TEXT, row -> row.holder().token()));

  /** A block has a row for each of its statements. */
  CompletableFuture<SystemTable> changes() {
    return ask(AdminRequest.ListChanges::new, new RecordedChange.Listing(List.of(), List.of()))
        .thenApply(listing -> {
          boolean isTenant = principal.token().databaseId() != Token.ALL_DATABASES;
          Set<Long> running = Set.copyOf(listing.running());
          List<Changed> rows = new ArrayList<>();
          for (RecordedChange change : listing.changes()) {
            boolean isRunning = running.contains(change.procedureId());
            List<String> statements =
                change.withheld() && isTenant ? List.of() : change.statements();
            statements.forEach(text -> rows.add(new Changed(change, text, isRunning)));
            if (statements.isEmpty()) {
              rows.add(new Changed(change, null, isRunning));
            }
          }
          return SystemTables.tabulate(CHANGES, rows);
        });
  }

  CompletableFuture<SystemTable> locks() {
    return ask(AdminRequest.ListSessionLocks::new, new LockHolder.Listing(List.of(), List.of()))
        .thenApply(listing ->
            SystemTables.tabulate(
                LOCKS,
                Stream.concat(rowsOf(listing.holding(), true), rowsOf(listing.waiting(), false))
                    .toList()));
  }

  private Stream<Locked> rowsOf(List<LockHolder> holders, boolean granted) {
    Map<Long, String> names = router.mirror().current().databaseNames();
    return holders.stream()
        .flatMap(holder ->
            holder.locks().stream()
                .map(lock -> new Locked(holder, names.get(lock.databaseId()), lock, granted)));
  }

  /** It asks by the id of the token's database, which no later database of that name has. */
  private <R> CompletableFuture<R> ask(LongFunction<AdminRequest<R>> request, R nothing) {
    return new VisibleReports(router, principal).sees(principal.ownDatabase())
        ? router.askForListing(
            principal.tenant(null), request.apply(principal.token().databaseId()))
        : completedFuture(nothing);
  }
}
