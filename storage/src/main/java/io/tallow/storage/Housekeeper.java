package io.tallow.storage;

import io.tallow.wire.CoordinatorRequest.TrimLog;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Decides when regions flush, compact and warm up, and when the log is trimmed. */
final class Housekeeper {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long CLEAN = Long.MAX_VALUE;
  private static final long NEVER = Long.MAX_VALUE;

  /** The queries that waited for a region need few of its pages, and must get those first. */
  private static final Duration WARM_AFTER = Duration.ofSeconds(3);

  /** So much dead log is trimmed at once. */
  private static final long TRIM_BYTES = 16 << 20;

  /** The shares of the flush age after which each of these is due. */
  private static final double TRIM = 1 / 12.0;

  private static final double COMPACTION = 1 / 3.0;

  private final Services services;
  private final StorageConfig config;
  private final long lease;
  private final Regions regions;
  private final FlushPolicy policy;
  private final Map<Region, Chores> chores = new LinkedHashMap<>();
  private Loop.Timer nextRound;
  private boolean roundRequested;
  private boolean stopped;
  private boolean warming;
  private int rewrites;
  private boolean trimming;
  private LogPosition trimmedBefore = LogPosition.START;
  private long trimDue;

  /** When one region's next chores are due. */
  private final class Chores {
    final Region region;
    final Rewriter rewriter;
    final double patience = jitter();
    long dirtySince = CLEAN;
    long compactionDue = after(COMPACTION);
    long restUntil = Long.MIN_VALUE;
    long warmDue = services.loop().nanoTime() + WARM_AFTER.toNanos();

    Chores(Region region) {
      this.region = region;
      this.rewriter = new Rewriter(services, lease, regions, region);
    }
  }

  Housekeeper(Services services, long lease, Regions regions) {
    this.services = services;
    this.config = services.config();
    this.lease = lease;
    this.regions = regions;
    this.policy = new FlushPolicy(config, regions);
    this.trimDue = services.loop().nanoTime();
    this.nextRound = services.loop().schedule(PERIOD, this::round);
  }

  void stop() {
    stopped = true;
    nextRound.cancel();
  }

  boolean hasRoomFor(Region region) {
    return policy.hasRoomFor(region);
  }

  void grew(Region region, int bytes) {
    policy.grew(bytes);
    if (rewrites < config.parallelRewrites()
        && policy.isUrgent(region)
        && !rewriterOf(region).isBusy()) {
      roundSoon();
    }
  }

  CompletableFuture<Outcome> flushNow(StorageRequest.Flush request) {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (StorageRequest.Target target : request.targets()) {
      Region region = regions.serving(target);
      if (region == null) {
        return CompletableFuture.completedFuture(Outcome.NOT_SERVING);
      }
      Rewriter rewriter = rewriterOf(region);
      all =
          all.thenCompose(
              done -> done ? rewriter.flush() : CompletableFuture.completedFuture(false));
      if (request.compact()) {
        all =
            all.thenCompose(
                done -> done ? rewriter.compact(true) : CompletableFuture.completedFuture(false));
      }
    }
    return all.thenApply(done -> done ? Outcome.DONE : Outcome.BUSY);
  }

  Rewriter rewriterOf(Region region) {
    return chores.computeIfAbsent(region, Chores::new).rewriter;
  }

  /** A round never runs inside an append's completion, when an entry may be half applied. */
  private void roundSoon() {
    if (!roundRequested) {
      roundRequested = true;
      services.loop().execute(this::round);
    }
  }

  private void round() {
    roundRequested = false;
    nextRound.cancel();
    if (stopped) {
      return;
    }
    nextRound = services.loop().schedule(PERIOD, this::round);
    List<Chores> idle = survey();
    long now = services.loop().nanoTime();
    startFlushes(idle, now);
    startCompaction(idle, now);
    warmNext();
    trimLog(now);
  }

  /**
   * Recounts memory, and returns the regions that could start a rewrite, the largest tail first.
   */
  private List<Chores> survey() {
    chores.keySet().removeIf(region -> region.state() == RegionState.CLOSED);
    policy.recount();
    List<Chores> idle = new ArrayList<>();
    for (Region region : regions.all()) {
      if (region.state() == RegionState.SERVING) {
        Chores due = chores.computeIfAbsent(region, Chores::new);
        if (!region.tail().isDirty()) {
          due.dirtySince = CLEAN;
        } else if (due.dirtySince == CLEAN) {
          due.dirtySince = services.loop().nanoTime();
        }
        if (!due.rewriter.isBusy() && services.loop().nanoTime() >= due.restUntil) {
          idle.add(due);
        }
      }
    }
    idle.sort(Comparator.comparingLong(due -> -due.region.tail().bytes()));
    return idle;
  }

  private void startFlushes(List<Chores> idle, long now) {
    for (Chores due : idle) {
      LogTail tail = due.region.tail();
      if (rewrites < config.parallelRewrites()
          && tail.isDirty()
          && policy.isDue(due.region, (now - due.dirtySince) / due.patience)) {
        watch(
            due,
            due.rewriter
                .flush()
                .thenApply(committed -> {
                  if (committed) {
                    due.dirtySince = now;
                  }
                  return committed;
                }));
      }
    }
  }

  /** Compactions run one at a time and only beside no flush, which writes may be waiting for. */
  private void startCompaction(List<Chores> idle, long now) {
    for (Chores due : idle) {
      if (rewrites == 0 && now >= due.compactionDue && !due.rewriter.isBusy()) {
        due.compactionDue = after(COMPACTION);
        due.region.folder().collectGarbage(due.region.store().liveObjects());
        watch(due, due.rewriter.compact(false));
      }
    }
  }

  private void watch(Chores due, CompletableFuture<Boolean> rewrite) {
    rewrites++;
    boolean waits = !rewrite.isDone();
    rewrite.thenAccept(committed -> {
      rewrites--;
      if (!committed) {
        due.restUntil = services.loop().nanoTime() + PERIOD.toNanos();
      }
      if (waits) {
        roundSoon();
      }
    });
  }

  /** One region at a time, so that warming up never competes much with replays and queries. */
  private void warmNext() {
    for (Chores due : chores.values()) {
      if (!warming
          && services.loop().nanoTime() >= due.warmDue
          && due.region.state() == RegionState.SERVING) {
        due.warmDue = NEVER;
        CompletableFuture<?> loaded = due.region.store().warm(services.loop().wallNanos());
        if (!loaded.isDone()) {
          warming = true;
          loaded.whenCompleteAsync(
              (_, _) -> {
                warming = false;
                warmNext();
              },
              services.loop());
        }
      }
    }
  }

  private void trimLog(long now) {
    LogPosition needed = regions.firstNeeded();
    boolean due = now >= trimDue || needed.offset() - trimmedBefore.offset() > TRIM_BYTES;
    if (trimming || !due || needed.entry() <= trimmedBefore.entry()) {
      return;
    }
    trimming = true;
    trimDue = after(TRIM);
    services
        .coordinator()
        .call(new TrimLog(lease, needed.entry()), PERIOD)
        .whenComplete((_, failure) -> {
          trimming = false;
          trimmedBefore = failure == null ? needed : trimmedBefore;
        });
  }

  private long after(double shareOfFlushAge) {
    return services.loop().nanoTime()
        + (long) (config.flushAge().toNanos() * shareOfFlushAge * jitter());
  }

  /** Regions that opened together must not do their chores together. */
  private double jitter() {
    return services.loop().random().nextDouble(0.6, 1.2);
  }
}
