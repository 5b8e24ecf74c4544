package io.tallow.gateway.routing;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Paces the heavy queries of a tenant that would otherwise fill the cluster's cores.
 *
 * <p>Equal turns do not protect the others then, since each hop of their requests waits for a core.
 * So such queries are spaced out by what their shape has cost before. The pace quickens for as long
 * as other tenants' requests take their usual time. The tenant's own small queries are not held
 * back.
 *
 * <p>Two rules keep a tenant from being paced in vain. The pace starts from the heavy queries that
 * were carried before, which also raise its floor. And at that floor, what small requests take
 * between two heavy queries becomes their usual time, since no pace could do better. See
 * journal/pacing-heavy-queries.md. Use it on the loop.
 */
public final class HeavyQueries {
  /** On all nodes together. A last-hour query of a farm takes about a tenth of this. */
  private static final long HEAVY_NANOS = Duration.ofMillis(10).toNanos();

  /** Fewer at once are what a control room or one analyst asks. */
  private static final int GREEDY_AT_ONCE = 3;

  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /** The pace outlasts a lull, such as while the tenant's clients wait at other gateways. */
  private static final long PACED_FOR = 5 * SECOND;

  /** After a fault the largest tenant catches up last, and would pass for a greedy one. */
  private static final long CATCHING_UP_FOR = 15 * SECOND;

  private static final long KEPT_FOR = 600 * SECOND;

  private static final double LEAST_CORES = 0.1;
  private static final double MOST_CORES = 1000;

  /** With less, the queries that wait would keep their tenant greedy. */
  private static final double ROOM_FOR_CARRIED = 2;

  /** In cores. Two queries at once make no tenant greedy, and yet can use many. */
  private static final double HIGHEST_FLOOR = 0.5;

  private static final double TOLERATED_SLOWDOWN = 1.25;
  private static final double GROWTH_A_SECOND = 1.5;

  private static final int SECONDS_FOR_LASTING_CHANGE = 3;
  private static final int MOST_SHAPES = 256;
  private static final int CHARACTERS_OF_SHAPE = 2000;

  private final Loop loop;

  /** Those that have had a heavy query lately. */
  private final Map<String, Tenant> tenants = new HashMap<>();

  private final RecentCost allCost = new RecentCost();
  private double allowedCores = LEAST_CORES;

  /** When a small request last took over a second, with no greedy tenant to blame. */
  private long troubleAt;

  private long secondStart;
  private final Mean live = new Mean();
  private final Mean liveBetweenHeavy = new Mean();
  private double usualLiveNanos;
  private int secondsInVain;
  private long heavyNanosThisSecond;

  /** What heavy queries took while no tenant was greedy. */
  private double carriedCores;

  /** The heavy queries that do not wait for their turn. */
  private int atWork;

  HeavyQueries(Loop loop) {
    this.loop = loop;
    secondStart = loop.nanoTime();
    troubleAt = secondStart - CATCHING_UP_FOR;
  }

  public Query begin(Job job, String text) {
    return new Query(job, text);
  }

  /** Notes how long a small write or query took, with its wait at the door. */
  void noteLive(String tenantName, long nanos, boolean beganBesideHeavy) {
    long now = loop.nanoTime();
    if (now - secondStart >= SECOND) {
      endSecond(now);
    }
    for (Tenant tenant : tenants.values()) {
      if (tenant.heavyAtOnce > 0 && !tenant.name.equals(tenantName)) {
        tenant.othersSeenAt = now;
      }
    }
    if (nanos > SECOND && tenants.values().stream().noneMatch(Tenant::isGreedy)) {
      troubleAt = now;
    }
    live.add(nanos);
    if (!beganBesideHeavy) {
      liveBetweenHeavy.add(nanos);
    }
  }

  boolean isAnyAtWork() {
    return atWork > 0;
  }

  long pacedTenants() {
    return tenants.values().stream().filter(Tenant::isPaced).count();
  }

  private void endSecond(long now) {
    double mean = live.take();
    double meanBetweenHeavy = liveBetweenHeavy.take();
    if (tenants.values().stream().noneMatch(Tenant::isGreedy)) {
      carriedCores += ((double) heavyNanosThisSecond / (now - secondStart) - carriedCores) / 8;
    }
    double firstCores = Math.max(LEAST_CORES, ROOM_FOR_CARRIED * carriedCores);
    double leastCores = Math.min(HIGHEST_FLOOR, firstCores);
    boolean wasSlowest = allowedCores <= leastCores;
    if (pacedTenants() == 0) {
      allowedCores = firstCores;
      secondsInVain = 0;
      // A second of trouble must not pass for the usual, but a lasting change does.
      usualLiveNanos +=
          usualLiveNanos == 0 ? mean : (Math.min(mean, 2 * usualLiveNanos) - usualLiveNanos) / 8;
    } else if (mean > TOLERATED_SLOWDOWN * usualLiveNanos) {
      allowedCores = Math.max(leastCores, allowedCores / 2);
    } else if (tenants.values().stream().anyMatch(tenant -> tenant.line.hasWaiters())) {
      allowedCores = Math.min(MOST_CORES, allowedCores * GROWTH_A_SECOND);
    }
    if (pacedTenants() > 0 && meanBetweenHeavy > 0) {
      noteBetweenHeavy(meanBetweenHeavy, wasSlowest);
    }
    tenants.values().removeIf(each -> each.heavyAtOnce == 0 && now - each.heavyAt > KEPT_FOR);
    secondStart = now;
    heavyNanosThisSecond = 0;
  }

  /** At a quicker pace, other gateways' heavy queries could pass for a lasting change. */
  private void noteBetweenHeavy(double mean, boolean wasSlowest) {
    boolean isInVain = wasSlowest && mean > TOLERATED_SLOWDOWN * usualLiveNanos;
    secondsInVain = isInVain ? secondsInVain + 1 : 0;
    if (secondsInVain >= SECONDS_FOR_LASTING_CHANGE) {
      usualLiveNanos = mean;
    } else if (TOLERATED_SLOWDOWN * mean < usualLiveNanos) {
      usualLiveNanos += (mean - usualLiveNanos) / 4;
    }
  }

  /** Texts that differ only in their numbers and quoted values have one shape. */
  static int shapeOf(String text) {
    int hash = 0;
    boolean quoted = false;
    boolean inName = false;
    for (int at = 0; at < Math.min(text.length(), CHARACTERS_OF_SHAPE); at++) {
      char next = text.charAt(at);
      quoted ^= next == '\'';
      inName = Character.isLetter(next) || next == '_' || (inName && Character.isDigit(next));
      hash = quoted || (!inName && Character.isDigit(next)) ? hash : 31 * hash + next;
    }
    return hash;
  }

  /** One query, from its first scan until it has an answer. */
  public final class Query {
    private final Job job;
    private final String text;

    /** Set once it counts as heavy. */
    private @Nullable Tenant heavyOf;

    private boolean hasScanned;
    private boolean hadTurn;
    private boolean isWide;
    private long countedNanos;

    private Query(Job job, String text) {
      this.job = job;
      this.text = text;
    }

    /** What its next scan must wait for, or null. That fails with OVERLOADED after a long wait. */
    public @Nullable CompletableFuture<?> beforeScan(boolean isWideScan) {
      isWide |= isWideScan;
      if (!hasScanned) {
        hasScanned = true;
        return awaitTurn();
      }
      long newCost = count();
      if (heavyOf == null || hadTurn || !heavyOf.isPaced()) {
        return null;
      }
      // It began before its cost was known. Refusing it now would waste its work, so it rests.
      return loop.sleep(gapAfter(newCost * heavyOf.heavyAtOnce));
    }

    /** Call it once. */
    public void end(boolean isAnswered) {
      count();
      Tenant tenant = tenants.get(job.tenant());
      if (heavyOf != null) {
        heavyOf.heavyAtOnce--;
        atWork--;
      }
      // A query that was cut short may have been dearer.
      if (tenant != null && isAnswered && (heavyOf != null || isWide)) {
        tenant.learn(shapeOf(text), countedNanos);
      }
    }

    private @Nullable CompletableFuture<?> awaitTurn() {
      Tenant tenant = tenants.get(job.tenant());
      if (tenant == null) {
        return null;
      }
      long expected = tenant.costs.getOrDefault(shapeOf(text), isWide ? tenant.usualHeavyNanos : 0);
      // Its dashboards go on, though they read the whole tenant, if they are cheap beside the rest.
      if (expected < Math.max(HEAVY_NANOS, tenant.usualHeavyNanos / 4)) {
        return null;
      }
      becomeHeavy(tenant);
      if (!tenant.isPaced()) {
        return null;
      }
      hadTurn = true;
      long askedAt = loop.nanoTime();
      atWork--;
      return tenant
          .line
          .enter(job, Window.Kind.WIDE_QUERY, 1, Door.LONGEST_WAIT.minusNanos(job.heldUpNanos()))
          .whenComplete((_, _) -> atWork++)
          .thenAccept(place -> {
            job.heldUp(loop.nanoTime() - askedAt);
            loop.schedule(gapAfter(expected), place::release);
          });
    }

    /** Returns its cost since the last count. */
    private long count() {
      long cost = job.usedNanos() + job.usedElsewhereNanos();
      long more = cost - countedNanos;
      countedNanos = cost;
      allCost.add(more);
      if (cost > HEAVY_NANOS) {
        Tenant tenant = tenants.computeIfAbsent(job.tenant(), Tenant::new);
        tenant.heavyCost.add(more);
        heavyNanosThisSecond += more;
        becomeHeavy(tenant);
      }
      return more;
    }

    private void becomeHeavy(Tenant tenant) {
      if (heavyOf == null) {
        tenant.heavyAtOnce++;
        atWork++;
      }
      heavyOf = tenant;
      tenant.noteHeavy();
    }

    private Duration gapAfter(long cost) {
      return Duration.ofNanos(Math.min(SECOND, (long) ((double) cost / allowedCores)));
    }
  }

  private final class Tenant {
    final String name;
    final Window line = new Window(loop, 1, "this database has too many heavy queries at once");
    final LinkedHashMap<Integer, Long> costs = new LinkedHashMap<>();
    final RecentCost heavyCost = new RecentCost();
    long usualHeavyNanos = HEAVY_NANOS;
    int heavyAtOnce;
    long heavyAt = loop.nanoTime();
    long greedyAt = heavyAt - PACED_FOR;
    long othersSeenAt = heavyAt - PACED_FOR;

    Tenant(String name) {
      this.name = name;
    }

    /** After a fault every tenant's queries are dear, so none has half of all the cost. */
    void noteHeavy() {
      heavyAt = loop.nanoTime();
      if (heavyAtOnce >= GREEDY_AT_ONCE && (isPaced() || 2 * heavyCost.get() > allCost.get())) {
        greedyAt = heavyAt;
      }
    }

    /** A tenant that has the cluster to itself harms nobody else. */
    boolean isPaced() {
      long now = loop.nanoTime();
      return isGreedy() && now - othersSeenAt < PACED_FOR && now - troubleAt >= CATCHING_UP_FOR;
    }

    boolean isGreedy() {
      return loop.nanoTime() - greedyAt < PACED_FOR;
    }

    /** A shape's first query often fills caches, so the estimate falls faster than it rises. */
    void learn(int shape, long cost) {
      long before = costs.getOrDefault(shape, cost);
      costs.putLast(shape, cost < before ? (before + 7 * cost) / 8 : (before + cost) / 2);
      if (costs.size() > MOST_SHAPES) {
        costs.pollFirstEntry();
      }
      usualHeavyNanos += cost > HEAVY_NANOS ? (cost - usualHeavyNanos) / 8 : 0;
    }
  }

  private static final class Mean {
    private long sum;
    private long count;

    void add(long nanos) {
      sum += nanos;
      count++;
    }

    /** Gives 0 if nothing was added, and starts again. */
    double take() {
      double mean = (double) sum / Math.max(1, count);
      sum = 0;
      count = 0;
      return mean;
    }
  }

  /** A sum whose terms fade within about a second. */
  private final class RecentCost {
    private double nanos;
    private long at;

    void add(long more) {
      nanos = get() + (double) more;
      at = loop.nanoTime();
    }

    double get() {
      return nanos == 0 ? 0 : nanos * Math.exp((double) (at - loop.nanoTime()) / SECOND);
    }
  }
}
