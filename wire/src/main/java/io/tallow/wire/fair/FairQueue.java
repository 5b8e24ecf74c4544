package io.tallow.wire.fair;

import static java.util.Objects.requireNonNullElse;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides who gets a thread next. It refuses nobody, since work is admitted before it gets here. It
 * is thread-safe.
 *
 * <ul>
 *   <li>The tenant that has lately used least goes first, and none holds more than is left free.
 *   <li>With equal shares, the largest of many tenants would catch up long after the others. So its
 *       share grows with its part of the waiting turns, up to that of all the others together.
 *   <li>A tenant's requests are ranked by what each has used, and the ranks share its turns evenly.
 *       So a small request never waits for a large one to end, and large ones are not starved.
 *   <li>Within a rank the oldest request goes first, so that some finish when not all can.
 *   <li>But once small requests have waited long, the newest begins first. The oldest would be
 *       given up by its client before it ends, and so would each one after it.
 * </ul>
 */
final class FairQueue {
  /** Requests that have used less are all small. Each rank above spans a factor of four. */
  static final long SMALL_NANOS = Duration.ofMillis(1).toNanos();

  private static final long LONG_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  private static final Duration SWEEP_PERIOD = Duration.ofMillis(50);

  private static final Comparator<Turn> OLDEST_FIRST =
      Comparator.<Turn>comparingLong(turn -> turn.job.arrival()).thenComparingLong(t -> t.number);

  /** One use of the resource. */
  final class Turn {
    final Job job;
    final Consumer<Turn> use;
    private final Tenant tenant;
    private final Rank rank;
    private final long number = turns++;

    private int amount = 1;

    private Turn(Job job, Consumer<Turn> use) {
      this.job = job;
      this.use = use;
      this.tenant = count(job);
      this.rank = tenant.ranks.computeIfAbsent(rankOf(job), _ -> new Rank(tenant.floor));
    }

    /** Gives the resource back, with what the turn has cost. Call it once. */
    void end(long cost) {
      synchronized (FairQueue.this) {
        free += amount;
        tenant.held -= amount;
        tenant.used += Math.max(1, (long) (cost / weightOf(tenant)));
        rank.used += Math.max(1, cost);
        uncount(job, tenant);
      }
    }
  }

  /** One that was idle starts level with whoever was served last, and so saves nothing up. */
  private static final class Tenant {
    final TreeMap<Integer, Rank> ranks = new TreeMap<>();
    long used;
    long floor;
    long held;
    int turns;

    /** How many of those turns are only expected. */
    int expected;

    Tenant(long used) {
      this.used = used;
    }

    @Nullable Rank nextRank() {
      Rank least = null;
      for (Rank rank : ranks.values()) {
        if (!rank.waiting.isEmpty() && (least == null || rank.used < least.used)) {
          least = rank;
        }
      }
      return least;
    }
  }

  private static final class Rank {
    final NavigableSet<Turn> waiting = new TreeSet<>(OLDEST_FIRST);
    long used;

    Rank(long used) {
      this.used = used;
    }
  }

  private final Loop loop;

  private final Runnable dispatch;
  private final Map<String, Tenant> tenants = new HashMap<>();

  /** What tenants without a turn have used, until the others catch up or nobody has a turn. */
  private final Map<String, Long> debts = new HashMap<>();

  private final Set<Tenant> contenders = new LinkedHashSet<>();
  private final Queue<Turn> unwinding = new ArrayDeque<>();
  private long free;
  private long floor;
  private long unended;
  private long turns;
  private boolean sweeping;

  /**
   * Makes a queue.
   *
   * @param dispatch polls this queue. It is run on the loop now and then, while turns wait.
   */
  FairQueue(Loop loop, long capacity, Runnable dispatch) {
    this.loop = loop;
    this.free = capacity;

    this.dispatch = dispatch;
  }

  synchronized void add(Job job, Consumer<Turn> use) {
    Turn turn = new Turn(job, use);
    turn.rank.used = Math.max(turn.rank.used, turn.tenant.floor);
    turn.rank.waiting.add(turn);
    contenders.add(turn.tenant);
  }

  /**
   * Notes that a request waits elsewhere to ask for a turn. Its tenant is not idle meanwhile, so it
   * keeps both its debt and its credit.
   *
   * @return what to run, once, when the request has its turn or has given up
   */
  synchronized Runnable expect(Job job) {
    Tenant tenant = count(job);
    tenant.expected++;
    return () -> {
      synchronized (this) {
        tenant.expected--;
        uncount(job, tenant);
      }
    };
  }

  /** Tenants go in the order of this number. */
  synchronized long usedBy(String name) {
    Tenant tenant = tenants.get(name);
    return tenant == null ? debts.getOrDefault(name, floor) : tenant.used;
  }

  private Tenant count(Job job) {
    Tenant tenant =
        tenants.computeIfAbsent(
            job.tenant(), name -> new Tenant(requireNonNullElse(debts.remove(name), floor)));
    if (tenant.expected == 0) {
      tenant.used = Math.max(tenant.used, floor);
    }
    tenant.turns++;
    unended++;
    return tenant;
  }

  private void uncount(Job job, Tenant tenant) {
    unended--;
    if (--tenant.turns == 0) {
      tenants.remove(job.tenant());
      if (tenants.isEmpty()) {
        debts.clear();
      } else if (tenant.used > floor) {
        debts.put(job.tenant(), tenant.used);
      }
    }
  }

  /**
   * Gives the next turn that there is room for. Those of requests that were just stopped come first
   * and need no room, since they only let go of what they hold.
   */
  synchronized @Nullable Turn poll() {
    if (!unwinding.isEmpty()) {
      return unwinding.remove();
    }
    Turn best = null;
    for (Tenant tenant : contenders) {
      Turn next = best == null || tenant.used < best.tenant.used ? nextOf(tenant) : null;
      best = next != null && fits(next) ? next : best;
    }
    if (best == null) {
      sweepLater();
    } else {
      begin(best);
    }
    return best;
  }

  synchronized boolean hasWaiters() {
    return !contenders.isEmpty();
  }

  private @Nullable Turn nextOf(Tenant tenant) {
    Rank rank = tenant.nextRank();
    if (rank == null) {
      return null;
    }
    Job oldest = rank.waiting.first().job;
    boolean isBehind =
        rank.waiting.size() > 1
            && rankOf(oldest) == 0
            && loop.nanoTime() - oldest.arrival() > LONG_WAIT_NANOS;
    return isBehind ? rank.waiting.last() : rank.waiting.first();
  }

  private boolean fits(Turn turn) {
    long left = free - turn.amount;
    return left >= 0 && (turn.tenant.held == 0 || turn.tenant.held + turn.amount <= left);
  }

  private void begin(Turn turn) {
    Tenant tenant = turn.tenant;
    turn.rank.waiting.remove(turn);
    free -= turn.amount;
    tenant.held += turn.amount;
    if (tenant.used > floor) {
      floor = tenant.used;
      debts.values().removeIf(used -> used <= floor);
    }
    tenant.floor = Math.max(tenant.floor, turn.rank.used);
    if (tenant.nextRank() == null) {
      contenders.remove(tenant);
    }
  }

  private double weightOf(Tenant tenant) {
    return Math.max(1, (tenants.size() - 1.0) * tenant.turns / unended);
  }

  private static int rankOf(Job job) {
    return (Long.SIZE + 1 - Long.numberOfLeadingZeros(job.usedNanos() / SMALL_NANOS)) / 2;
  }

  /** Sees to it that waiting turns are looked at again, also if nobody polls. */
  synchronized void sweepLater() {
    if (!sweeping && !contenders.isEmpty()) {
      sweeping = true;
      loop.execute(() -> loop.schedule(SWEEP_PERIOD, this::sweep));
    }
  }

  private void sweep() {
    synchronized (this) {
      for (Tenant tenant : contenders) {
        tenant.ranks.values().forEach(rank -> rank.waiting.removeIf(this::unwindIfStopped));
      }
      contenders.removeIf(tenant -> tenant.nextRank() == null);
      sweeping = false;
      sweepLater();
    }
    dispatch.run();
  }

  private boolean unwindIfStopped(Turn turn) {
    if (!turn.job.isUnwinding()) {
      return false;
    }
    turn.amount = 0;
    return unwinding.add(turn);
  }
}
