package io.tallow.storage.upkeep;

import io.tallow.model.Rollup;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Services;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.fair.Background;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Compacts one region at a time, as the node's budget allows. It does not wait for a gap between
 * flushes, since a node with many regions has none. A region is looked at soon after it has
 * changed, and then ever more seldom while nothing is due. A slow {@link RollupStep} goes on beside
 * the others, and holds up only its own database's views.
 */
final class Compactor {
  private static final int FLUSH_AGES_PER_LOOK = 3;
  private static final long LONGEST_REST_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int LOOKS_PER_TTL = 16;

  /** A look sends a few messages, and thousands of regions can be due together. */
  private static final int LOOKS_AT_ONCE = 32;

  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** About the most processor time that a byte of output takes. The rest of the time is waiting. */
  private static final long NANOS_PER_BYTE = 200;

  /** About what the messages and syncs of the smallest compaction take, on all nodes together. */
  private static final long NANOS_PER_COMMIT = 1_000_000;

  private final Services services;
  private final Function<Region, Rewriter> rewriters;
  private final Map<Region, Look> looks = new HashMap<>();
  private final Map<Region, Long> retentionChangedAt = new HashMap<>();
  private final NavigableSet<Look> soonestFirst =
      new TreeSet<>(Comparator.comparingLong(Look::due).thenComparingLong(Look::number));
  private final Set<Long> databasesInSlowSteps = new HashSet<>();
  private long lookCount;
  private boolean isRunning;
  private boolean isStopped;

  private record Look(Region region, long due, long restNanos, long number, Retention retention) {}

  /** What a user sets to say how long a region's rows and buckets are kept. */
  private record Retention(long ttlNanos, long undropWindowNanos, List<Rollup> views) {
    static Retention of(Region region) {
      return new Retention(
          region.schema().ttlNanos(),
          region.spec().undropWindowNanos(),
          region.schema().allRollups());
    }
  }

  Compactor(Services services, Function<Region, Rewriter> rewriters) {
    this.services = services;
    this.rewriters = rewriters;
  }

  void stop() {
    isStopped = true;
  }

  /** Has a region looked at soon. Returns true if it was not known yet. */
  boolean wake(Region region) {
    Look planned = looks.get(region);
    if (planned != null && !planned.retention.equals(Retention.of(region))) {
      retentionChangedAt.put(region, services.loop().nanoTime());
      plan(region, 0);
    } else if (region.store().hasOtherRollups(region.schema())) {
      plan(region, 0);
    } else if (planned == null || planned.restNanos > shortestRest(region)) {
      plan(region, shortestRest(region));
    }
    return planned == null;
  }

  /** Freeing expired rows takes several rewrites, each of which makes the next one due. */
  void lookAtOnce(Region region) {
    var _ = wake(region);
    plan(region, 0);
    services.loop().execute(this::startNext);
  }

  void forget(Region region) {
    cancelLook(region);
    retentionChangedAt.remove(region);
  }

  private void cancelLook(Region region) {
    Look planned = looks.remove(region);
    if (planned != null) {
      soonestFirst.remove(planned);
    }
  }

  /**
   * Rests start short after a change of retention, since an operator may be waiting for room. One
   * look would come too early: the leader must first confirm that no backup needs the rows.
   */
  private long shortestRest(Region region) {
    long usual = services.config().flushAge().toNanos() / FLUSH_AGES_PER_LOOK;
    Long changedAt = retentionChangedAt.get(region);
    return changedAt == null
        ? usual
        : Math.min(usual, FIRST_REST_NANOS + (services.loop().nanoTime() - changedAt) / 2);
  }

  private void plan(Region region, long restNanos) {
    cancelLook(region);
    if (region.state() == RegionState.SERVING) {
      long rest = (long) (restNanos * Housekeeper.jitter(services.loop()));
      Look look =
          new Look(
              region,
              services.loop().nanoTime() + rest,
              restNanos,
              lookCount++,
              Retention.of(region));
      looks.put(region, look);
      soonestFirst.add(look);
    }
  }

  void startNext() {
    for (int done = 0; !isRunning && !isStopped && isOneDue(); done++) {
      if (done == LOOKS_AT_ONCE) {
        isRunning = true;
        goOnAfter(PAUSE);
      } else {
        look(soonestFirst.first());
      }
    }
  }

  private boolean isOneDue() {
    return !soonestFirst.isEmpty() && soonestFirst.first().due <= services.loop().nanoTime();
  }

  private void look(Look look) {
    Region region = look.region;
    Rewriter rewriter = rewriters.apply(region);
    long database = region.schema().databaseId();
    if (region.state() != RegionState.SERVING || rewriter.isBusy()) {
      plan(region, shortestRest(region));
      return;
    }
    long ttl = region.schema().ttlNanos();
    long longest = Math.min(LONGEST_REST_NANOS, ttl == 0 ? Long.MAX_VALUE : ttl / LOOKS_PER_TTL);
    plan(region, Math.max(shortestRest(region), Math.min(2 * look.restNanos, longest)));
    region.folder().collectGarbage(region.store().retainedObjects());
    long began = services.loop().nanoTime();
    long bytesBefore = region.folder().writtenBytes();
    boolean[] wasSlow = {false};
    boolean withViews = !databasesInSlowSteps.contains(database);
    CompletableFuture<Boolean> compaction =
        rewriter.compactUnlessHeld(
            withViews,
            () -> {
              wasSlow[0] = true;
              databasesInSlowSteps.add(database);
              goOnAfter(PAUSE);
            });
    if (!compaction.isDone()) {
      isRunning = true;
      compaction.thenAccept(committed -> {
        // One merge often makes the next one due.
        plan(region, committed ? 0 : shortestRest(region));
        if (withViews) {
          awaitBuckets(region, database);
        }
        if (wasSlow[0]) {
          return;
        }
        long bytes = region.folder().writtenBytes() - bytesBefore;
        long computed =
            Math.min(services.loop().nanoTime() - began, NANOS_PER_COMMIT + bytes * NANOS_PER_BYTE);
        Background kind =
            committed && region.folder().hasFreedRoom() ? Background.EXPIRY : Background.COMPACTION;
        goOnAfter(PAUSE.plus(services.background().restAfter(kind, computed)));
      });
    }
  }

  /** An interrupted step may go on computing, and is then still its database's one slow step. */
  private void awaitBuckets(Region region, long database) {
    databasesInSlowSteps.remove(database);
    if (region.state() == RegionState.SERVING && !region.store().bucketsComputed().isDone()) {
      databasesInSlowSteps.add(database);
      region
          .store()
          .bucketsComputed()
          .thenRunAsync(
              () -> {
                databasesInSlowSteps.remove(database);
                plan(region, 0);
              },
              services.loop());
    }
  }

  private void goOnAfter(Duration pause) {
    services
        .loop()
        .schedule(
            pause,
            () -> {
              isRunning = false;
              startNext();
            });
  }
}
