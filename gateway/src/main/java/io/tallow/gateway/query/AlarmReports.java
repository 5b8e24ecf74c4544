package io.tallow.gateway.query;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.query.SystemTables.Field;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.Alert;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.SystemTable;
import io.tallow.wire.AlertRequest;
import io.tallow.wire.AlertRequest.AlarmState;
import io.tallow.wire.AlertRequest.AlertState;
import io.tallow.wire.CatalogDelta.Evaluator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts {@code system.alerts} together from the gateways that run alerts. It asks no coordinator.
 */
record AlarmReports(Router router, Principal principal) {
  private static final Duration LIMIT = Duration.ofSeconds(1);

  private record Row(
      String database,
      String name,
      @Nullable String key,
      String state,
      @Nullable Long since,
      @Nullable String error,
      @Nullable String details,
      String gateways) {}

  private static final List<Field<Row>> FIELDS =
      List.of(
          new Field<>("database", ValueType.TEXT, Row::database),
          new Field<>("name", ValueType.TEXT, Row::name),
          new Field<>("key", ValueType.TEXT, Row::key),
          new Field<>("state", ValueType.TEXT, Row::state),
          new Field<>("since", ValueType.TIMESTAMP, Row::since),
          new Field<>("error", ValueType.TEXT, Row::error),
          new Field<>("details", ValueType.TEXT, Row::details),
          new Field<>("gateways", ValueType.TEXT, Row::gateways));

  CompletableFuture<SystemTable> read() {
    Catalog catalog = router.mirror().current();
    List<Alert> visible =
        catalog.alerts().byId().values().stream()
            .filter(alert -> principal.may(databaseOf(catalog, alert), Backend.Access.READ))
            .sorted(Comparator.comparingLong(Alert::databaseId).thenComparing(Alert::name))
            .toList();
    var request = new AlertRequest.ListAlarms(principal.token().databaseId(), catalog.index());
    Map<Long, List<AlertState>> reports = new HashMap<>();
    Consumer<AlertState> note =
        state -> reports.computeIfAbsent(state.alertId(), _ -> new ArrayList<>()).add(state);
    List<Evaluator> gateways =
        visible.stream().allMatch(Alert::paused) ? List.of() : catalog.alerts().evaluators();
    return CompletableFuture.allOf(
            gateways.stream()
                .map(gateway ->
                    router
                        .call(gateway.address(), request, LIMIT)
                        .thenAccept(answer -> answer.alerts().forEach(note)))
                .toArray(CompletableFuture[]::new))
        .handle((_, _) -> {
          // One that was dropped or paused meanwhile has rightly no evaluator.
          Map<Long, Alert> now = router.mirror().current().alerts().byId();
          return SystemTables.tabulate(
              FIELDS,
              visible.stream()
                  .filter(
                      alert -> reports.containsKey(alert.id()) || alert.equals(now.get(alert.id())))
                  .flatMap(
                      alert -> rows(catalog, alert, reports.getOrDefault(alert.id(), List.of())))
                  .toList());
        });
  }

  private static String databaseOf(Catalog catalog, Alert alert) {
    return Objects.requireNonNull(catalog.databaseNames().get(alert.databaseId()));
  }

  /** An alarm shows if any evaluator has it. An alert fails if all of them fail. */
  private static Stream<Row> rows(Catalog catalog, Alert alert, List<AlertState> reports) {
    String database = databaseOf(catalog, alert);
    String name = alert.name();
    if (alert.paused()) {
      return Stream.of(new Row(database, name, null, "paused", null, null, null, ""));
    }
    String gateways =
        reports.stream().map(AlertState::gateway).sorted().collect(Collectors.joining(","));
    if (reports.isEmpty()) {
      String error =
          catalog.isBeingRestored(alert.databaseId())
              ? "it starts once its database is restored"
              : "no gateway that runs it has answered";
      return Stream.of(new Row(database, name, null, "failing", null, error, null, gateways));
    }
    AlertState best =
        Collections.min(
            reports,
            Comparator.comparing((AlertState each) -> each.error() != null)
                .thenComparing(each -> each.trouble() != null));
    Map<String, AlarmState> alarms = new TreeMap<>();
    Comparator<AlarmState> graver =
        Comparator.comparing((AlarmState each) -> !each.isFiring())
            .thenComparingLong(AlarmState::since);
    reports.stream()
        .flatMap(report -> report.alarms().stream())
        .forEach(alarm -> alarms.merge(alarm.key(), alarm, BinaryOperator.minBy(graver)));
    return Stream.concat(
        Stream.ofNullable(best.error())
            .map(error ->
                new Row(
                    database, name, null, "failing", best.failingSince(), error, null, gateways)),
        alarms.values().stream()
            .map(alarm ->
                new Row(
                    database,
                    name,
                    alarm.key(),
                    alarm.isFiring() ? "firing" : "pending",
                    alarm.since(),
                    best.trouble(),
                    alarm.details(),
                    gateways)));
  }
}
