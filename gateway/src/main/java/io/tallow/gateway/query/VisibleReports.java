package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Deadline;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ListingFilter;
import io.tallow.sql.api.Backend.Access;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Reports;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The coordinator's reports, cut down to what one client may see. A tenant sees only its own. */
public record VisibleReports(Router router, Principal principal) {
  private static final int FINISHED_SHOWN = 2000;

  public CompletableFuture<List<Reports.Node>> nodes() {
    return principal.mayEverywhere(Access.READ)
        ? router.ask(new AdminRequest.ListNodes(), Router.PATIENCE).thenApply(Reports.Nodes::nodes)
        : completedFuture(List.of());
  }

  /** Empty unless the archive runs. A tenant hears of it only during a hand-over. */
  CompletableFuture<List<Reports.Archive>> archive() {
    return router
        .ask(new AdminRequest.ListNodes(true), Router.PATIENCE)
        .thenApply(all ->
            Stream.ofNullable(all.archive())
                .filter(archive -> sees(null) || archive.handOver() != null)
                .toList());
  }

  public CompletableFuture<Reports.Failovers> failovers() {
    return sees(null)
        ? router.ask(new AdminRequest.ListFailovers(), Router.PATIENCE)
        : completedFuture(new Reports.Failovers(List.of(), 0));
  }

  public CompletableFuture<List<Reports.Region>> regions(ListingFilter filter) {
    return list(new AdminRequest.ListRegions(principal.ownDatabase(), false, filter))
        .thenApply(all -> all.regions().stream().filter(r -> sees(r.database())).toList());
  }

  CompletableFuture<List<Reports.RegionCount>> regionCounts() {
    String database = principal.ownDatabase();
    return sees(database)
        ? list(new AdminRequest.ListRegions(database, true)).thenApply(Reports.Regions::counted)
        : completedFuture(List.of());
  }

  public CompletableFuture<Reports.Procedures> procedures() {
    return procedures(FINISHED_SHOWN);
  }

  public CompletableFuture<Reports.Procedures> procedures(int finishedLimit) {
    return procedures(finishedLimit, null, 0);
  }

  public CompletableFuture<Reports.Procedures> procedures(
      int finishedLimit, @Nullable String matching, long after) {
    return list(new AdminRequest.ListProcedures(
            principal.ownDatabase(), finishedLimit, matching, after))
        .thenApply(this::visible);
  }

  private <R> CompletableFuture<R> list(AdminRequest<R> request) {
    Deadline deadline = Deadline.after(router.loop(), Router.PATIENCE);
    CompletableFuture<R> listed = router.askForListing(principal.tenant(null), request);
    if (principal.ownDatabase() == null) {
      return listed;
    }
    // It was asked for by name. If that is another tenant's by now, this token is gone.
    return listed.thenCompose(report ->
        deadline
            .bound(router.mirror().confirmed(), "no coordinator answered in time")
            .thenApply(_ -> {
              principal.requireValid();
              return report;
            }));
  }

  private Reports.Procedures visible(Reports.Procedures all) {
    List<Reports.Procedure> procedures =
        all.procedures().stream().filter(procedure -> sees(procedure.database())).toList();
    Set<Long> ids = procedures.stream().map(Reports.Procedure::id).collect(Collectors.toSet());
    return new Reports.Procedures(
        procedures,
        all.locks().stream()
            .filter(lock -> sees(null) || ids.contains(lock.procedureId()))
            .toList(),
        all.holds().stream().filter(hold -> sees(hold.database())).toList(),
        all.nowMillis());
  }

  /** What belongs to no database belongs to the cluster. */
  public boolean sees(@Nullable String database) {
    return database == null
        ? principal.mayEverywhere(Access.READ)
        : principal.may(database, Access.READ);
  }

  CompletableFuture<List<Reports.DroppedTable>> droppedTables() {
    return list(new AdminRequest.ListDroppedTables(principal.ownDatabase()))
        .thenApply(all ->
            all.tables().stream()
                .filter(table -> principal.may(table.database(), Access.READ))
                .toList());
  }
}
