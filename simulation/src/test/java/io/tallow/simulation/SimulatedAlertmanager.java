package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.alerts.Alertmanager;
import io.tallow.gateway.alerts.Alerts;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.SqlEngine;
import io.tallow.sql.api.SqlLimits;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Keeps alarms as Alertmanager does: by their labels, until their latest end has passed. */
final class SimulatedAlertmanager {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration DELAY = Duration.ofMillis(2);

  record Alarm(
      Map<String, String> labels,
      Map<String, String> annotations,
      long startsAt,
      long endsAt,
      String sender,
      JsonNode listed) {}

  private final Map<Machine, Runnable> stops = new LinkedHashMap<>();
  private final World world;
  private final Map<Map<String, String>, Alarm> alarms = new LinkedHashMap<>();
  private final List<Consumer<Alarm>> watchers = new ArrayList<>();

  /** The gateways whose requests fail. */
  final Set<Machine> refused = new HashSet<>();

  /** The gateways that start without an Alertmanager from now on. */
  final Set<Machine> unset = new HashSet<>();

  /** The gateways whose next request times out, and arrives with {@link #deliverLateRequests}. */
  final Set<Machine> delayed = new HashSet<>();

  /** The id of the cluster that sends to it. */
  String cluster = "simulated";

  /** How far its clock is ahead of the true time. */
  Duration skew = Duration.ZERO;

  /** A request with more notices than this arrives, but only after its sender has given up. */
  int mostNoticesInTime = Integer.MAX_VALUE;

  /** What gateways that start from now on have for their alarms, and for their alerts' queries. */
  long memoryBytes = 128 << 20;

  long queryMemoryBytes = 1 << 30;

  private final List<Runnable> late = new ArrayList<>();

  SimulatedAlertmanager(World world) {
    this.world = world;
  }

  /** Has a gateway that is only a router run alerts too. */
  void serve(Machine gateway, Router router) {
    var alerts =
        new Alerts(
            router,
            new SqlEngine(SqlLimits.DEFAULT),
            TextClient.newBackends(world, router, queryMemoryBytes),
            new MemoryBudget("alarms", memoryBytes, ErrorCode.LIMIT_EXCEEDED),
            gateway.volume(),
            unset.contains(gateway) ? List.of() : List.of(seenFrom(gateway)),
            cluster);
    Runnable end = () -> world.schedule(Duration.ZERO, gateway::kill);
    stops.put(gateway, () -> router.loop().execute(() -> alerts.prepareToStop().thenRun(end)));
  }

  /** Stops a gateway as SIGTERM does. */
  void stopInOrder(Machine gateway) {
    stops.get(gateway).run();
  }

  Alertmanager seenFrom(Machine gateway) {
    return new Alertmanager() {
      @Override
      public CompletableFuture<Instant> post(byte[] alerts) {
        if (delayed.remove(gateway)) {
          late.add(() ->
              JSON.readTree(alerts).forEach(alarm -> take(alarm, gateway.address().toString())));
          return CompletableFuture.failedFuture(new IOException("request timed out"));
        }
        return answer(
                gateway,
                () -> {
                  JsonNode notices = JSON.readTree(alerts);
                  notices.forEach(alarm -> take(alarm, gateway.address().toString()));
                  return notices.size();
                })
            .thenCompose(count -> count <= mostNoticesInTime ? completedFuture(date()) : timeOut());
      }

      @Override
      public <T> CompletableFuture<T> list(BiFunction<InputStream, Instant, T> reader) {
        return answer(gateway, () -> reader.apply(new ByteArrayInputStream(listing()), date()));
      }
    };
  }

  private <T> CompletableFuture<T> answer(Machine gateway, Supplier<T> work) {
    var reply = new CompletableFuture<T>();
    world.schedule(
        DELAY,
        () -> {
          if (refused.contains(gateway)) {
            reply.completeExceptionally(new IOException("Connection refused"));
          } else {
            reply.complete(work.get());
          }
        });
    return reply;
  }

  private CompletableFuture<Instant> timeOut() {
    var reply = new CompletableFuture<Instant>();
    world.schedule(
        Duration.ofSeconds(3), () -> reply.completeExceptionally(new IOException("timed out")));
    return reply;
  }

  private byte[] listing() {
    return JSON.writeValueAsBytes(
        alarms.values().stream().filter(this::fires).map(Alarm::listed).toList());
  }

  private void take(JsonNode json, String sender) {
    var alarm =
        new Alarm(
            texts(json.get("labels")),
            texts(json.get("annotations")),
            nanosOf(json.get("startsAt")),
            nanosOf(json.get("endsAt")),
            sender,
            json.asObject().put("updatedAt", Instant.EPOCH.plusNanos(now()).toString()));
    if (alarm.endsAt() < alarm.startsAt()) {
      throw new AssertionError("Alertmanager refuses an end before the start: " + json);
    }
    alarms.merge(alarm.labels(), alarm, this::merge);
    watchers.forEach(watcher -> watcher.accept(alarm));
  }

  /** The rule of version 0.25. Only an end that has passed on its own clock shortens an alarm. */
  private Alarm merge(Alarm old, Alarm next) {
    if (!isWithin(next.startsAt(), old) && !isWithin(next.endsAt(), old)) {
      return next;
    }
    long start = Math.min(old.startsAt(), next.startsAt());
    long end = fires(old) && !fires(next) ? next.endsAt() : Math.max(old.endsAt(), next.endsAt());
    JsonNode listed =
        next.listed()
            .deepCopy()
            .asObject()
            .put("startsAt", Instant.EPOCH.plusNanos(start).toString());
    return new Alarm(next.labels(), next.annotations(), start, end, next.sender(), listed);
  }

  private static boolean isWithin(long time, Alarm alarm) {
    return time > alarm.startsAt() && time < alarm.endsAt();
  }

  private static long nanosOf(JsonNode time) {
    return TimeUnit.MILLISECONDS.toNanos(Instant.parse(time.asString()).toEpochMilli());
  }

  private Instant date() {
    return Instant.ofEpochSecond(TimeUnit.NANOSECONDS.toSeconds(now()));
  }

  long now() {
    return world.wallNanos() + skew.toNanos();
  }

  private static Map<String, String> texts(JsonNode object) {
    Map<String, String> texts = new TreeMap<>();
    object.properties().forEach(each -> texts.put(each.getKey(), each.getValue().asString()));
    return texts;
  }

  /** Takes a copy of an alarm from a cluster that is not simulated here. */
  void hear(Alarm alarm, String from) {
    var copy = alarm.listed().deepCopy().asObject();
    copy.withObjectProperty("labels").put("tallow_cluster", from);
    take(copy, from);
  }

  void watch(Consumer<Alarm> watcher) {
    watchers.add(watcher);
  }

  boolean fires(Alarm alarm) {
    return alarm.endsAt() > now();
  }

  List<Alarm> firing(String alert) {
    return alarms.values().stream()
        .filter(alarm -> fires(alarm) && alarm.labels().get("alertname").equals(alert))
        .toList();
  }

  /** One label of each of an alert's firing alarms, in order. */
  List<String> firing(String alert, String label) {
    return firing(alert).stream().map(alarm -> alarm.labels().get(label)).sorted().toList();
  }

  void deliverLateRequests() {
    late.forEach(Runnable::run);
    late.clear();
  }

  void restart() {
    alarms.clear();
  }
}
