package io.tallow.gateway.query;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIMESTAMP;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.query.ClusterTraffic.Moment;
import io.tallow.gateway.query.ClusterTraffic.Rates;
import io.tallow.gateway.query.RollupStates.RollupState;
import io.tallow.gateway.query.TableSizes.TableSize;
import io.tallow.gateway.query.TimeLimits.Limits;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ErrorCode;
import io.tallow.model.ListingFilter;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SystemTable;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.GatewayRequest.Queries;
import io.tallow.wire.GatewayRequest.Query;
import io.tallow.wire.Reports;
import io.tallow.wire.Reports.DroppedTable;
import io.tallow.wire.Reports.Failover;
import io.tallow.wire.Reports.Lock;
import io.tallow.wire.Reports.Node;
import io.tallow.wire.Reports.Procedure;
import io.tallow.wire.Reports.Region;
import io.tallow.wire.Reports.RegionCount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lays the cluster's reports out as the tables of the {@code system} schema. */
final class SystemTables {
  record Field<R>(String name, ValueType type, Function<R, @Nullable Object> value) {}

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
          new Field<>("doubt", TEXT, Node::doubt),
          new Field<>("rack", TEXT, Node::rack));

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

  private static final List<Field<RegionCount>> REGION_COUNTS =
      List.of(
          new Field<>("node", TEXT, RegionCount::node),
          new Field<>("state", TEXT, RegionCount::state),
          new Field<>("regions", BIGINT, RegionCount::regions));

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

  /** Without a query, it stands for whatever runs on a gateway that did not answer. */
  private record Running(@Nullable String gateway, @Nullable Query query) {}

  private static final List<Field<Running>> QUERIES =
      List.of(
          ofQuery("id", BIGINT, Query::id),
          ofQuery("database", TEXT, Query::database),
          ofQuery("statement", TEXT, Query::statement),
          ofQuery("seconds", DOUBLE, query -> query.ageNanos() / 1e9),
          new Field<>("state", TEXT, row -> stateOf(row.query())),
          new Field<>("gateway", TEXT, Running::gateway),
          ofQuery("token", TEXT, Query::token),
          ofQuery("nodes", TEXT, query -> String.join(",", query.nodes())),
          ofQuery("memory_bytes", BIGINT, Query::memoryBytes));

  private static final List<Field<TableSize>> TABLES =
      List.of(
          new Field<>("database", TEXT, TableSize::database),
          new Field<>("table_name", TEXT, TableSize::table),
          new Field<>("regions", BIGINT, TableSize::regions),
          new Field<>("bytes", BIGINT, TableSize::bytes),
          new Field<>("unflushed_bytes", BIGINT, TableSize::unflushedBytes),
          new Field<>("series", BIGINT, TableSize::series),
          new Field<>("auto_create", BOOLEAN, TableSize::autoCreate));

  private static final List<Field<Limits>> TIME_LIMITS =
      List.of(
          new Field<>("database", TEXT, Limits::database),
          new Field<>("table_name", TEXT, Limits::table),
          new Field<>("closed_before", TIMESTAMP, Limits::closedBefore),
          new Field<>("closed_after", TIMESTAMP, Limits::closedAfter));

  private static final List<Field<RollupState>> ROLLUPS =
      List.of(
          new Field<>("database", TEXT, RollupState::database),
          new Field<>("view_name", TEXT, RollupState::view),
          new Field<>("table_name", TEXT, RollupState::table),
          new Field<>("filled", DOUBLE, RollupState::filled),
          new Field<>("bytes", BIGINT, RollupState::bytes),
          new Field<>("failing_bucket", TIMESTAMP, RollupState::failingBucket),
          new Field<>("error", TEXT, RollupState::error));

  private static final List<Field<DroppedTable>> DROPPED_TABLES =
      List.of(
          new Field<>("database", TEXT, DroppedTable::database),
          new Field<>("table_name", TEXT, DroppedTable::table),
          new Field<>("cause", TEXT, table -> table.truncated() ? "truncate" : "drop"),
          new Field<>("dropped_at", TIMESTAMP, DroppedTable::atNanos),
          new Field<>("kept_until", TIMESTAMP, DroppedTable::untilNanos),
          new Field<>("regions", BIGINT, DroppedTable::regions),
          new Field<>("bytes", BIGINT, DroppedTable::bytes));

  private static final List<Field<Reports.Archive>> ARCHIVE =
      List.of(
          new Field<>("folder", TEXT, Reports.Archive::folder),
          new Field<>("history", TEXT, Reports.Archive::history),
          new Field<>("keep_seconds", BIGINT, archive -> archive.keepMillis() / 1000),
          new Field<>("recoverable_from", TIMESTAMP, archive -> timeOf(archive.fromMillis())),
          new Field<>("recoverable_to", TIMESTAMP, archive -> timeOf(archive.toMillis())),
          new Field<>("lag", DOUBLE, archive -> archive.lagMillis() / 1000.0),
          new Field<>(
              "other_claims",
              TEXT,
              archive ->
                  archive.otherClaims().isEmpty() ? null : String.join(",", archive.otherClaims())),
          new Field<>("activity", TEXT, Reports.Archive::activity),
          new Field<>("error", TEXT, Reports.Archive::error),
          new Field<>(
              "last_gap_from",
              TIMESTAMP,
              archive -> gapOf(archive, gap -> timeOf(gap.fromMillis()))),
          new Field<>(
              "last_gap_to", TIMESTAMP, archive -> gapOf(archive, gap -> timeOf(gap.toMillis()))),
          new Field<>("last_gap_cause", TEXT, archive -> gapOf(archive, ArchiveState.Gap::cause)));
  private static final List<Field<Moment>> TRAFFIC =
      List.of(
          new Field<>("time", TIMESTAMP, Moment::nanos),
          new Field<>("kind", TEXT, Moment::kind),
          new Field<>("requests_per_second", DOUBLE, m -> m.rates().requests()),
          new Field<>("errors_per_second", DOUBLE, m -> m.rates().errors()),
          new Field<>("samples_per_second", DOUBLE, m -> m.rates().samples()),
          new Field<>("p50_ms", DOUBLE, m -> m.rates().tally().percentileMillis(0.5)),
          new Field<>("p99_ms", DOUBLE, m -> m.rates().tally().percentileMillis(0.99)),
          new Field<>("gateways", BIGINT, Moment::gateways),
          new Field<>("gateways_missing", BIGINT, Moment::missing));

  private record Tenant(String database, Rates writes, Rates queries, @Nullable Long missing) {}

  private static final List<Field<Tenant>> TENANTS =
      List.of(
          new Field<>("database", TEXT, Tenant::database),
          new Field<>("samples_per_second", DOUBLE, t -> t.writes().samples()),
          new Field<>("writes_per_second", DOUBLE, t -> t.writes().requests()),
          new Field<>("queries_per_second", DOUBLE, t -> t.queries().requests()),
          new Field<>("errors_per_second", DOUBLE, t -> t.writes().errors() + t.queries().errors()),
          new Field<>("write_p99_ms", DOUBLE, t -> t.writes().tally().percentileMillis(0.99)),
          new Field<>("query_p99_ms", DOUBLE, t -> t.queries().tally().percentileMillis(0.99)),
          new Field<>("gateways_missing", BIGINT, Tenant::missing));

  private final Router router;
  private final VisibleReports reports;
  private final Principal principal;
  private final Statements statements;

  SystemTables(Router router, Principal principal, Statements statements) {
    this.router = router;
    this.principal = principal;
    this.statements = statements;
    reports = new VisibleReports(router, principal);
  }

  /** {@code confirmation} has a region confirm a table's version. */
  CompletableFuture<SystemTable> read(
      String name, ListingFilter filter, Function<TableSchema, CompletableFuture<?>> confirmation) {
    return switch (name) {
      case "nodes" -> reports.nodes().thenApply(rows -> tabulate(NODES, rows));
      case "regions" -> reports.regions(filter).thenApply(rows -> tabulate(REGIONS, rows));
      case "region_counts" ->
          reports.regionCounts().thenApply(rows -> tabulate(REGION_COUNTS, rows));
      case "dropped_tables" ->
          reports.droppedTables().thenApply(rows -> tabulate(DROPPED_TABLES, rows));
      case "procedures" ->
          reports.procedures().thenApply(all -> tabulate(PROCEDURES, all.procedures()));
      case "locks" -> reports.procedures(0).thenApply(all -> tabulate(LOCKS, all.locks()));
      case "archive" ->
          reports.archive().thenApply(rows -> tabulate(archiveFields(reports.sees(null)), rows));
      case "alerts" -> new AlarmReports(router, principal).read();
      case "changes" -> new SessionReports(router, principal).changes();
      case "session_locks" -> new SessionReports(router, principal).locks();
      case "queries" ->
          statements.list(principal).thenApply(all -> tabulate(QUERIES, running(all)));
      case "failovers" ->
          reports
              .failovers()
              .thenApply(all -> tabulate(failoverFields(all.nowMillis()), all.failovers()));
      case "tables" ->
          new TableSizes(router, principal, filter)
              .read()
              .thenApply(rows -> tabulate(TABLES, rows));
      case "time_limits" ->
          new TimeLimits(router, principal, filter, confirmation)
              .read()
              .thenApply(rows -> tabulate(TIME_LIMITS, rows));
      case "rollups" ->
          new RollupStates(router, principal).read().thenApply(rows -> tabulate(ROLLUPS, rows));
      case "traffic" ->
          statements.traffic(principal, false).thenApply(all -> tabulate(TRAFFIC, all.moments()));
      case "tenants" ->
          statements.traffic(principal, true).thenApply(all -> tabulate(TENANTS, tenants(all)));
      default ->
          failedFuture(
              new TallowException(
                  ErrorCode.UNKNOWN_TABLE,
                  "system."
                      + name
                      + " does not exist; there are nodes, regions, region_counts,"
                      + " tables, time_limits, alerts, procedures, locks,"
                      + " session_locks, changes, rollups, dropped_tables, archive, failovers, queries, traffic and tenants"));
    };
  }

  private static List<Field<Failover>> failoverFields(long nowMillis) {
    return List.of(
        new Field<>("lease", BIGINT, Failover::lease),
        new Field<>("node", TEXT, Failover::node),
        new Field<>("host", TEXT, Failover::host),
        new Field<>("cause", TEXT, Failover::cause),
        new Field<>("regions", BIGINT, Failover::regions),
        new Field<>("started_at", TIMESTAMP, f -> timeOf(f.startedAtMillis())),
        new Field<>("finished_at", TIMESTAMP, f -> timeOf(f.finishedAtMillis())),
        new Field<>("silent_ms", BIGINT, Failover::silentMillis),
        new Field<>("recovery_ms", BIGINT, f -> f.recoveryMillis(nowMillis)),
        new Field<>("silence_known", BOOLEAN, Failover::silenceKnown));
  }

  private static Field<Running> ofQuery(
      String name, ValueType type, Function<Query, @Nullable Object> value) {
    return new Field<>(name, type, row -> row.query() == null ? null : value.apply(row.query()));
  }

  private static String stateOf(@Nullable Query query) {
    return query == null ? "unknown" : query.working() ? "running" : "sending";
  }

  /** The oldest first. */
  private static List<Running> running(OtherGateways.Answers<Queries> answers) {
    List<Running> rows = new ArrayList<>();
    answers.given().stream()
        .flatMap(answer -> answer.queries().stream())
        .sorted(Comparator.comparingLong(Query::ageNanos).reversed())
        .forEach(query -> rows.add(new Running(query.gateway(), query)));
    answers.silent().forEach(gateway -> rows.add(new Running(gateway, null)));
    if (answers.asked() == null) {
      rows.add(new Running(null, null));
    }
    return rows;
  }

  private List<Tenant> tenants(ClusterTraffic traffic) {
    return TableSizes.readableDatabases(router, principal).stream()
        .map(view -> view.database())
        .map(database ->
            new Tenant(
                database.name(),
                traffic.of(database.id(), Latencies.Kind.WRITE),
                traffic.of(database.id(), Latencies.Kind.QUERY),
                traffic.missing()))
        .toList();
  }

  static <R> SystemTable tabulate(List<Field<R>> fields, List<R> reports) {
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

  /** A hand-over stops every tenant's requests, so all see that column. */
  private static List<Field<Reports.Archive>> archiveFields(boolean seesCluster) {
    return Stream.concat(
            ARCHIVE.stream()
                .map(field ->
                    seesCluster
                        ? field
                        : new Field<Reports.Archive>(field.name(), field.type(), _ -> null)),
            Stream.of(new Field<>("hand_over", TEXT, SystemTables::handOverOf)))
        .toList();
  }

  private static @Nullable String handOverOf(Reports.Archive archive) {
    ArchiveState.HandOver handOver = archive.handOver();
    if (handOver == null) {
      return null;
    }
    return handOver.phase() == ArchiveState.Phase.COMPLETE ? "complete" : "under_way";
  }

  private static @Nullable Long timeOf(long millis) {
    return millis == 0 ? null : TimeUnit.MILLISECONDS.toNanos(millis);
  }

  private static @Nullable Object gapOf(
      Reports.Archive archive, Function<ArchiveState.Gap, @Nullable Object> part) {
    ArchiveState.Gap gap = archive.lastGap();
    return gap == null ? null : part.apply(gap);
  }
}
