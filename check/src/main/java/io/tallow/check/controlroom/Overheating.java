package io.tallow.check.controlroom;

import io.tallow.check.controlroom.AlarmDesk.Notice;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Gateways;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Lets one turbine after another overheat, and says what an alert must make of that. Every second
 * turbine cools down again once its alarm has been raised. The others stay hot.
 */
public final class Overheating implements AutoCloseable {
  public static final String DATABASE = "alarms";
  private static final Duration PACE = Duration.ofMillis(200);
  private static final int FARMS = 12;
  private static final int ORPHAN = Integer.MAX_VALUE;

  private final Gateways gateways;
  private final AlarmDesk desk;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** By turbine: when its hot row was acknowledged, and when its cool row was first sent. */
  private final Map<Integer, Long> heatedAt = new ConcurrentHashMap<>();

  private final Map<Integer, Long> cooledAt = new ConcurrentHashMap<>();
  private final Set<String> failures = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Integer> pacer;
  private volatile boolean stopped;

  public Overheating(Gateways gateways, AlarmDesk desk, int periodSeconds) throws IOException {
    this.gateways = gateways;
    this.desk = desk;
    gateways.executeDespiteCancels(null, "CREATE DATABASE " + DATABASE);
    gateways.executeDespiteCancels(
        DATABASE,
        "CREATE TABLE turbines (farm TEXT, turbine TEXT, time TIMESTAMPTZ, oil BIGINT, PRIMARY KEY (farm, turbine, time)) WITH (regions = 6)");
    gateways.executeDespiteCancels(
        DATABASE,
        "CREATE ALERT overheated EVERY '%d seconds' KEY (turbine) AS SELECT turbine, last(oil, time) AS oil FROM turbines GROUP BY farm, turbine HAVING last(oil, time) > 80"
            .formatted(periodSeconds));
    pacer = CompletableFuture.supplyAsync(this::run, threads);
  }

  private int run() {
    int turbine = 0;
    while (!stopped) {
      int next = turbine++;
      inBackground(next, 90, () -> heatedAt.put(next, RunClock.now()));
      for (int raised : firstRaised().keySet()) {
        if (raised % 2 == 0 && cooledAt.putIfAbsent(raised, RunClock.now()) == null) {
          inBackground(raised, 20, () -> {});
        }
      }
      LockSupport.parkNanos(PACE.toNanos());
    }
    return turbine;
  }

  private void inBackground(int turbine, int oil, Runnable acknowledged) {
    String line =
        "turbines,farm=f%d,turbine=%d oil=%di %d"
            .formatted(turbine % FARMS, turbine, oil, RunClock.now() * 1000);
    threads.execute(() -> {
      try {
        gateways.untilDecided(client -> client.write(DATABASE, line)).orThrow();
        acknowledged.run();
      } catch (IOException refused) {
        failures.add("a write failed: " + refused.getMessage());
      }
    });
  }

  private List<Notice> notices() {
    return desk.notices().stream()
        .filter(notice -> notice.labels().containsKey("turbine"))
        .toList();
  }

  private static int turbineOf(Map<String, String> labels) {
    return Integer.parseInt(labels.getOrDefault("turbine", "-1"));
  }

  private Map<Integer, Long> firstRaised() {
    Map<Integer, Long> first = new HashMap<>();
    notices().stream()
        .filter(Notice::fires)
        .forEach(notice -> first.putIfAbsent(turbineOf(notice.labels()), notice.at()));
    return first;
  }

  /** Gives the Alertmanager an alarm that has no row, and of which no gateway knows. */
  public void plantOrphan() throws IOException {
    cooledAt.put(ORPHAN, RunClock.now());
    desk.plantOrphan("turbine", String.valueOf(ORPHAN));
  }

  /** Waits for the writes that are under way. */
  @Override
  public void close() {
    stopped = true;
    var _ = pacer.join();
    threads.close();
  }

  /** Whether the Alertmanager has exactly the turbines that are hot now. */
  public boolean isSettled() throws IOException {
    Set<Integer> firing =
        desk.firing().stream()
            .map(Overheating::turbineOf)
            .filter(turbine -> turbine >= 0)
            .collect(Collectors.toSet());
    return firing.equals(
        heatedAt.keySet().stream()
            .filter(turbine -> !cooledAt.containsKey(turbine))
            .collect(Collectors.toSet()));
  }

  public int count() {
    return heatedAt.size();
  }

  /** The longest wait for an alarm whose row was acknowledged in this span. */
  public long longestDelay(long from, long until) {
    Map<Integer, Long> raised = firstRaised();
    return heatedAt.entrySet().stream()
        .filter(hot -> hot.getValue() >= from && hot.getValue() < until)
        .mapToLong(hot -> raised.getOrDefault(hot.getKey(), RunClock.now()) - hot.getValue())
        .max()
        .orElse(0);
  }

  public void judge(Consumer<String> unmet) {
    failures.forEach(unmet);
    Set<Integer> raised = firstRaised().keySet();
    heatedAt.keySet().stream()
        .filter(turbine -> !raised.contains(turbine))
        .findFirst()
        .ifPresent(turbine -> unmet.accept("turbine " + turbine + " raised no alarm"));
    notices().stream()
        .filter(notice ->
            !notice.fires()
                && notice.at() < cooledAt.getOrDefault(turbineOf(notice.labels()), Long.MAX_VALUE))
        .findFirst()
        .ifPresent(notice ->
            unmet.accept(
                "%s was resolved at %s, while it was hot"
                    .formatted(notice.labels(), RunClock.format(notice.at()))));
  }
}
