package io.tallow.gateway.alerts;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.alerts.Orphans.Orphan;
import io.tallow.gateway.catalog.AlertCatalog;
import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.query.Backends;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Alert;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.SqlEngine;
import io.tallow.wire.AlertRequest;
import io.tallow.wire.AlertRequest.AlarmState;
import io.tallow.wire.AlertRequest.AlertState;
import io.tallow.wire.AlertRequest.AlertStates;
import io.tallow.wire.AlertRequest.Evaluating;
import io.tallow.wire.AlertRequest.Objections;
import io.tallow.wire.Metric;
import io.tallow.wire.Request;
import io.tallow.wire.Token;
import io.tallow.wire.runtime.Volume;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps this gateway running its share of the catalog's alerts, and answers for them. */
public final class Alerts {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** An Alertmanager that is away should show before there is an alarm for it. */
  private static final int TICKS_PER_PROBE = 10;

  /** By name, so that an alert which is dropped and made again keeps its evaluators. */
  private record Name(long databaseId, String alert) {}

  private record Candidacy(Alert alert, Rota.@Nullable Place place) {}

  private final Router router;
  private final SqlEngine engine;
  private final Backends backends;
  private final MemoryBudget memory;
  private final Notifier notifier;
  private final Rota rota;
  private final Trials trials;
  private final Evaluation.Counts counts = new Evaluation.Counts();
  private final Map<Name, Evaluation> evaluations = new LinkedHashMap<>();
  private final Map<Long, History> histories = new LinkedHashMap<>();

  /** The alerts that are not paused. */
  private Map<Name, Candidacy> active = Map.of();

  /** The databases whose alerts wait, since a restore has yet to show their tables. */
  private Set<Long> beingRestored = Set.of();

  private AlertCatalog seen;
  private boolean ticking;
  private long ticks;

  public Alerts(
      Router router,
      SqlEngine engine,
      Backends backends,
      MemoryBudget memory,
      Volume volume,
      List<Alertmanager> alertmanagers,
      String clusterId) {
    this.router = router;
    this.engine = engine;
    this.backends = backends;
    this.memory = memory;
    notifier = new Notifier(router.loop(), alertmanagers, clusterId);
    router
        .loop()
        .execute(() ->
            alertmanagers.forEach(
                each -> new Orphans(router.loop(), each, this::clusters, this::adopt).start()));
    rota = new Rota(router, notifier.hasTargets());
    trials = new Trials(router, volume);
    seen = router.mirror().current().alerts();
    router.serveEvaluators(this::answer);
    router.mirror().onChange(this::catalogChanged);
  }

  @SuppressWarnings("ReferenceEquality") // The catalog keeps the object while nothing changes.
  private void catalogChanged() {
    Catalog catalog = router.mirror().current();
    if (catalog.alerts() == seen && beingRestored.stream().allMatch(catalog::isBeingRestored)) {
      return;
    }
    boolean hasSameGateways = catalog.alerts().evaluators().equals(seen.evaluators());
    seen = catalog.alerts();
    if (!hasSameGateways) {
      rota.setGateways(seen.evaluators());
    }
    Map<Name, Candidacy> next = new LinkedHashMap<>();
    for (Alert alert : seen.byId().values()) {
      String database = catalog.databaseNames().get(alert.databaseId());
      if (!alert.paused() && database != null) {
        var name = new Name(alert.databaseId(), alert.name());
        Candidacy old = active.get(name);
        next.put(
            name,
            hasSameGateways && old != null && old.alert().equals(alert)
                ? old
                : new Candidacy(alert, rota.placeIn(database, alert.name())));
      }
    }
    active = next;
    beingRestored =
        next.keySet().stream()
            .map(Name::databaseId)
            .filter(catalog::isBeingRestored)
            .collect(Collectors.toSet());
    assign();
    if (!active.isEmpty()) {
      keepTicking();
    }
  }

  private void assign() {
    evaluations.forEach((name, evaluation) -> {
      if (!active.containsKey(name)) {
        evaluation.retire();
      }
    });
    active.forEach((name, candidacy) -> {
      Evaluation running = evaluations.get(name);
      if (candidacy.place() != null
          && !beingRestored.contains(name.databaseId())
          && rota.isOnDuty(candidacy.place())) {
        evaluations.computeIfAbsent(name, this::start).follow(candidacy.alert(), candidacy.place());
      } else if (running != null) {
        running.standDown();
      }
    });
  }

  private Evaluation start(Name name) {
    return new Evaluation(
        historyOf(name.databaseId()), notifier, trials, memory, counts, name.alert());
  }

  private History historyOf(long databaseId) {
    return histories.computeIfAbsent(
        databaseId,
        id -> {
          Catalog catalog = router.mirror().current();
          String database = requireNonNull(catalog.databaseNames().get(id));
          return new History(
              new AlertSql(router, engine, backends, catalog.database(database).database()),
              memory);
        });
  }

  private void keepTicking() {
    if (!ticking) {
      ticking = true;
      router.loop().execute(this::tick);
    }
  }

  private void tick() {
    ticking = !active.isEmpty() || !evaluations.isEmpty() || !histories.isEmpty();
    if (!ticking) {
      return;
    }
    router.loop().scheduleOnTick(TICK, this::tick);
    if (ticks++ % TICKS_PER_PROBE == 0 && !evaluations.isEmpty()) {
      notifier.probe();
    }
    rota.poll(active.values().stream().map(Candidacy::place).filter(Objects::nonNull).toList());
    assign();
    evaluations.values().removeIf(evaluation -> !evaluation.tick());
    histories.forEach((id, history) -> {
      if (!router.mirror().current().databaseNames().containsKey(id)) {
        history.close();
      }
      history.readIfDue();
    });
    Set<Long> inUse =
        evaluations.keySet().stream().map(Name::databaseId).collect(Collectors.toSet());
    histories
        .entrySet()
        .removeIf(each -> !inUse.contains(each.getKey()) && each.getValue().isIdle());
  }

  private Set<String> clusters() {
    return Stream.concat(
            Stream.of(notifier.cluster()),
            seen.byId().values().stream()
                .flatMap(alert -> Stream.ofNullable(alert.predecessor()))
                .map(Alert.Predecessor::cluster))
        .collect(Collectors.toSet());
  }

  /** An orphan is left to its alert's evaluators, and resolved if that is paused or gone. */
  private void adopt(List<Orphan> orphans) {
    for (Orphan orphan : orphans) {
      Evaluation running = evaluations.get(nameOf(orphan));
      if (running != null) {
        running.adopt(orphan);
      }
    }
    // A failure's alarm has no run to vouch for its end, and soon expires.
    Predicate<Orphan> hasNoAlert =
        orphan ->
            orphan.subject().cluster().equals(notifier.cluster())
                && !active.containsKey(nameOf(orphan))
                && !orphan.subject().alert().equals(Evaluation.FAILING);
    if (orphans.stream().anyMatch(hasNoAlert)) {
      router
          .mirror()
          .confirmed()
          .thenRun(() -> orphans.stream().filter(hasNoAlert).forEach(this::resolve));
    }
  }

  private @Nullable Name nameOf(Orphan orphan) {
    DatabaseView view = router.mirror().current().databases().get(orphan.subject().database());
    return view == null ? null : new Name(view.database().id(), orphan.subject().alert());
  }

  private void resolve(Orphan orphan) {
    notifier
        .resolve(orphan, router.loop().nanoTime() + Alarms.FRESH_NANOS)
        .thenRun(() -> recordResolved(orphan));
  }

  /** No evaluation is left to do so. A database without a history gets none for this. */
  private void recordResolved(Orphan orphan) {
    Name name = nameOf(orphan);
    String database = orphan.subject().database();
    if (name != null && router.mirror().current().table(database, History.TABLE) != null) {
      long time = router.checkedWallNanos();
      long since = time - orphan.age().toNanos();
      var entry =
          new History.Entry(
              name.alert(), orphan.subject().key(), time, History.State.RESOLVED, since, "{}");
      var _ = historyOf(name.databaseId()).add(entry);
      keepTicking();
    }
  }

  private Objections objectTo(AlertRequest.MayEnd question) {
    Alert theirs = question.alert();
    Catalog catalog = router.mirror().current();
    boolean knowsBetter =
        catalog.index() > question.catalogIndex()
            && !theirs.equals(catalog.alerts().byId().get(theirs.id()));
    Evaluation running = evaluations.get(new Name(theirs.databaseId(), theirs.name()));
    return new Objections(
        router.self().name(),
        knowsBetter || !router.mirror().isLoaded(),
        running == null || knowsBetter
            ? List.of()
            : running.objectToEnding(question.keys(), question.runAgeNanos()));
  }

  private CompletableFuture<?> answer(Request<?> request) {
    return switch ((AlertRequest<?>) request) {
      case AlertRequest.IsEvaluating(AlertRequest.Trial news) -> {
        if (news != null) {
          trials.hear(news);
        }
        yield completedFuture(
            new Evaluating(
                router.self().name(),
                router.isFit() && !notifier.reachesNone(),
                router.mirror().current().index(),
                !notifier.hasTargets()));
      }
      case AlertRequest.MayEnd question -> completedFuture(objectTo(question));
      case AlertRequest.ListAlarms(long databaseId, long catalogIndex) -> {
        Function<Object, AlertStates> list = _ -> new AlertStates(states(databaseId).toList());
        CompletableFuture<?> news = router.mirror().reach(catalogIndex).exceptionally(_ -> null);
        yield news.isDone()
            ? news.thenApply(list)
            : CompletableFuture.anyOf(news, router.loop().sleep(TICK.dividedBy(4))).thenApply(list);
      }
    };
  }

  private Stream<AlertState> states(long databaseId) {
    return evaluations.entrySet().stream()
        .filter(
            each -> databaseId == Token.ALL_DATABASES || databaseId == each.getKey().databaseId())
        .map(each -> each.getValue().state())
        .filter(Objects::nonNull);
  }

  /** Call it on the loop before an orderly stop. Alerts run on until the process ends. */
  public CompletableFuture<?> prepareToStop() {
    return trials.stop();
  }

  public List<Metric> metrics() {
    List<AlertState> all = states(Token.ALL_DATABASES).toList();
    long failing = all.stream().filter(alert -> alert.error() != null).count();
    long alarms = all.stream().mapToLong(alert -> alert.alarms().size()).sum();
    long firing =
        all.stream().flatMap(alert -> alert.alarms().stream()).filter(AlarmState::isFiring).count();
    return Stream.of(
            metrics(
                "tallow_alerts",
                "Alerts that this gateway runs",
                "state",
                "ok",
                all.size() - failing,
                "failing",
                failing),
            metrics(
                "tallow_alarms",
                "The alarms of those alerts",
                "state",
                "pending",
                alarms - firing,
                "firing",
                firing),
            metrics(
                "tallow_alert_runs_total",
                "Runs of alerts",
                "outcome",
                "ok",
                counts.succeeded,
                "error",
                counts.failed),
            notifier.metrics())
        .flatMap(each -> each)
        .toList();
  }

  private static Stream<Metric> metrics(
      String name, String help, String label, String one, long ofOne, String other, long ofOther) {
    return Stream.of(
        new Metric(name, help, Map.of(label, one), (double) ofOne),
        new Metric(name, help, Map.of(label, other), (double) ofOther));
  }
}
