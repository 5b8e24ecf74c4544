package io.tallow.gateway.query;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIMESTAMP;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SystemTable;
import io.tallow.wire.GatewayRequest.Query;
import io.tallow.wire.Reports.Lock;
import io.tallow.wire.Reports.Node;
import io.tallow.wire.Reports.Procedure;
import io.tallow.wire.Reports.Region;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lays the coordinator's reports out as the tables of the {@code system} schema. */
final class SystemTables {
  private record Field<R>(String name, ValueType type, Function<R, @Nullable Object> value) {}

  private static final List<Field<Node>> NODES =
      List.of(
          new Field<>("node", TEXT, Node::node),
          new Field<>("role", TEXT, node -> node.role().name().toLowerCase(Locale.ROOT)),
          new Field<>("host", TEXT, Node::host),
          new Field<>("state", TEXT, Node::state),
          new Field<>("is_leader", BOOLEAN, Node::isLeader),
          new Field<>("address", TEXT, node -> node.address().toString()),
          new Field<>("regions", BIGINT, Node::regions),
          new Field<>("lease", BIGINT, Node::lease),
          new Field<>("silent_ms", BIGINT, Node::silentMillis),
          new Field<>("missing_copies", BIGINT, Node::missingCopies),
          new Field<>("health", TEXT, Node::health),
          new Field<>("doubt", TEXT, Node::doubt));

  private static final List<Field<Region>> REGIONS =
      List.of(
          new Field<>("database", TEXT, Region::database),
          new Field<>("table_name", TEXT, Region::table),
          new Field<>("region_id", BIGINT, Region::regionId),
          new Field<>("node", TEXT, Region::node),
          new Field<>("epoch", BIGINT, Region::epoch),
          new Field<>("state", TEXT, Region::state),
          new Field<>("schema_version", BIGINT, Region::schemaVersion),
          new Field<>("change_pending", BOOLEAN, Region::changePending),
          new Field<>("disks", TEXT, region -> String.join(",", region.disks())),
          new Field<>("first_key", BIGINT, region -> region.range().first()),
          new Field<>("last_key", BIGINT, region -> region.range().last()));

  private static final List<Field<Procedure>> PROCEDURES =
      List.of(
          new Field<>("id", BIGINT, Procedure::id),
          new Field<>("type", TEXT, Procedure::type),
          new Field<>("database", TEXT, Procedure::database),
          new Field<>("target", TEXT, Procedure::target),
          new Field<>("state", TEXT, Procedure::state),
          new Field<>("step", TEXT, Procedure::step),
          new Field<>("waiting_for", TEXT, Procedure::waitingFor),
          new Field<>("error", TEXT, Procedure::error),
          new Field<>("parent", BIGINT, p -> p.parent() == 0 ? null : p.parent()),
          new Field<>("submitted_at", TIMESTAMP, SystemTables::submittedAt),
          new Field<>("finished_at", TIMESTAMP, p -> timeOf(p.finishedAtMillis())));

  private static final List<Field<Lock>> LOCKS =
      List.of(
          new Field<>("name", TEXT, Lock::name),
          new Field<>("mode", TEXT, Lock::mode),
          new Field<>("procedure_id", BIGINT, Lock::procedureId),
          new Field<>("granted", BOOLEAN, Lock::granted));

  private static final List<Field<Query>> QUERIES =
      List.of(
          new Field<>("id", BIGINT, Query::id),
          new Field<>("database", TEXT, Query::database),
          new Field<>("statement", TEXT, Query::statement),
          new Field<>("seconds", ValueType.DOUBLE, query -> query.ageNanos() / 1e9),
          new Field<>("state", TEXT, query -> query.working() ? "running" : "sending"),
          new Field<>("gateway", TEXT, Query::gateway),
          new Field<>("token", TEXT, Query::token),
          new Field<>("nodes", TEXT, query -> String.join(",", query.nodes())),
          new Field<>("memory_bytes", BIGINT, Query::memoryBytes));

  private final VisibleReports reports;
  private final Principal principal;
  private final Statements statements;

  SystemTables(Router router, Principal principal, Statements statements) {
    this.principal = principal;
    this.statements = statements;
    reports = new VisibleReports(router, principal);
  }

  CompletableFuture<SystemTable> read(String name) {
    return switch (name) {
      case "nodes" -> reports.nodes().thenApply(rows -> tabulate(NODES, rows));
      case "regions" -> reports.regions().thenApply(rows -> tabulate(REGIONS, rows));
      case "procedures" ->
          reports.procedures().thenApply(all -> tabulate(PROCEDURES, all.procedures()));
      case "locks" -> reports.procedures(0).thenApply(all -> tabulate(LOCKS, all.locks()));
      case "queries" -> statements.list(principal).thenApply(rows -> tabulate(QUERIES, rows));
      default ->
          failedFuture(
              new TallowException(
                  ErrorCode.UNKNOWN_TABLE,
                  "system."
                      + name
                      + " does not exist; there are nodes, regions, procedures, locks and queries"));
    };
  }

  private static <R> SystemTable tabulate(List<Field<R>> fields, List<R> reports) {
    List<List<@Nullable Object>> rows = new ArrayList<>(reports.size());
    for (R report : reports) {
      List<@Nullable Object> row = new ArrayList<>(fields.size());
      fields.forEach(field -> row.add(field.value().apply(report)));
      rows.add(row);
    }
    return new SystemTable(
        fields.stream().map(field -> new ResultColumn(field.name(), field.type())).toList(), rows);
  }

  private static @Nullable Long submittedAt(Procedure procedure) {
    return procedure.steps().isEmpty()
        ? null
        : timeOf(procedure.steps().getFirst().startedAtMillis());
  }

  private static @Nullable Long timeOf(long millis) {
    return millis == 0 ? null : TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
