package io.tallow.engine;

import io.tallow.engine.object.Corrections;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.Run;
import io.tallow.engine.object.StoredObject;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses runs to merge. Only neighbours merge, since their order decides which write wins, and
 * only runs of similar size, so a sample is rewritten about once each time its run grows fourfold.
 *
 * @param mostRuns how many runs one rewrite may read
 * @param heldRuns how many of the oldest runs must stay as they are, for a correction or because
 *     they are remote
 * @param masksMustGo whether masks take too much memory to wait for further ones
 */
record CompactionPolicy(
    KeyRange range,
    Manifest manifest,
    TableSchema schema,
    long nowNanos,
    int mostRuns,
    int heldRuns,
    boolean masksMustGo) {
  /** Rows this recent are meant to be served from memory. */
  static final long HOT_NANOS = TimeUnit.MINUTES.toNanos(65);

  private static final int FAN_IN = 4;
  private static final long MOST_WEIGHT = 512 << 20;

  /** Keeps the run that holds the start of the last hour from dragging much else into the cache. */
  private static final long HOT_SPAN_NANOS = TimeUnit.MINUTES.toNanos(50);

  private static final long LEAST_COLD_SPAN_NANOS = TimeUnit.DAYS.toNanos(1);

  /** Past this many runs, small neighbours merge whatever their sizes. */
  private static final int CROWDED_RUNS = 24;

  /** A digest pays once last values would be read from so many objects, or so many rows each. */
  private static final int DIGEST_OBJECTS = 16;

  private static final int DIGEST_ROWS_PER_SERIES = 2048;

  /** Corrections often come in a row, and one rewrite then serves them all. */
  private static final long MASK_REST_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MOST_MASKS_ON_OBJECT = 64;

  /**
   * The region's flushes and corrections wait for a rewrite, so masked objects go a few at a time.
   */
  private static final long MOST_MASKED_WEIGHT = 16 << 20;

  /** About one object, so that each step gives room back before the next needs any. */
  private static final long MOST_TRIMMED_WEIGHT = 4 << 20;

  @Nullable RewritePlan plan(boolean full) {
    List<Run> runs = manifest.runs();
    if (runs.size() == heldRuns) {
      return null;
    }
    if (full) {
      return planOf(RewritePlan.Kind.COMPACTION, startOfFullMerge(runs), runs.size());
    }
    long oldestLive = schema.oldestLiveTime(nowNanos);
    if (manifest.objects().stream().anyMatch(object -> object.extent().maxTime() < oldestLive)) {
      // Any rewrite drops the objects that have expired whole.
      return planOf(RewritePlan.Kind.COMPACTION, 0, 0);
    }
    // It comes before the merges, which full disks refuse.
    RewritePlan trimming =
        rewriting(
            object ->
                isStale(object.extent().minTime()) && ExpiredRoom.isMuchOf(object, oldestLive),
            MOST_TRIMMED_WEIGHT);
    if (trimming != null) {
      return trimming;
    }
    RewritePlan merge = newestMerge(runs);
    // Each small correction adds a mask and a run, so that some merge is always due. Whichever of
    // the two has reached its limit goes first.
    boolean areRunsCrowded = merge != null && merge.end() - merge.start() >= CROWDED_RUNS;
    RewritePlan unmasking =
        areRunsCrowded
            ? null
            : rewriting(
                merge == null ? this::isDueForMasks : this::hasTooManyMasks, MOST_MASKED_WEIGHT);
    if (unmasking != null || merge != null) {
      return unmasking != null ? unmasking : merge;
    }
    int digested = manifest.digestedRuns();
    return isDigestDue(runs.subList(digested, runs.size()))
        ? planOf(
            RewritePlan.Kind.DIGEST,
            digested,
            digested + Math.min(runs.size() - digested, mostRuns))
        : null;
  }

  private @Nullable RewritePlan newestMerge(List<Run> runs) {
    for (int end = runs.size(); end > heldRuns; end--) {
      int start = startOfMerge(runs, end);
      if (start < end) {
        return planOf(RewritePlan.Kind.COMPACTION, start, end);
      }
    }
    return null;
  }

  private boolean hasTooManyMasks(StoredObject object) {
    return manifest.corrections().of(object).size() >= (masksMustGo ? 1 : MOST_MASKS_ON_OBJECT);
  }

  private boolean isDueForMasks(StoredObject object) {
    List<Corrections.Applied> masks = manifest.corrections().of(object);
    return hasTooManyMasks(object)
        || (!masks.isEmpty() && Math.abs(nowNanos - masks.getLast().atNanos()) >= MASK_REST_NANOS);
  }

  /** Writes some objects of one run again, which frees what is masked or expired in them. */
  private @Nullable RewritePlan rewriting(Predicate<StoredObject> isDue, long enoughWeight) {
    int run = manifest.runs().size() - 1;
    while (run >= heldRuns && manifest.runs().get(run).objects().stream().noneMatch(isDue)) {
      run--;
    }
    if (run < heldRuns) {
      return null;
    }
    Set<StoredObject> spared = new LinkedHashSet<>();
    long weight = 0;
    for (StoredObject object : manifest.runs().get(run).objects()) {
      if (weight < enoughWeight && isDue.test(object)) {
        weight += object.summary().weight();
      } else {
        spared.add(object);
      }
    }
    return new RewritePlan(
        RewritePlan.Kind.COMPACTION,
        range,
        manifest,
        run,
        run + 1,
        List.of(),
        schema,
        nowNanos,
        spared);
  }

  /** The region cannot flush meanwhile, so even this has an end. */
  private int startOfFullMerge(List<Run> runs) {
    int start = runs.size() - 1;
    long total = runs.getLast().weight();
    while (start > heldRuns
        && runs.size() - start < mostRuns
        && total + runs.get(start - 1).weight() <= 2 * MOST_WEIGHT) {
      total += runs.get(--start).weight();
    }
    return start;
  }

  /** Returns the start of the longest stretch up to {@code end} that is worth rewriting, or end. */
  private int startOfMerge(List<Run> runs, int end) {
    Run last = runs.get(end - 1);
    int best = isStale(last.minTime()) ? end - 1 : end;
    int fanIn = Math.min(FAN_IN, mostRuns);
    long total = 0;
    long largest = 0;
    for (int start = end - 1; start >= Math.max(heldRuns, end - mostRuns); start--) {
      long weight = runs.get(start).weight();
      total += weight;
      largest = Math.max(largest, weight);
      if (total > MOST_WEIGHT
          || last.lastFlush() - runs.get(start).firstFlush() > longestSpan(last)) {
        break;
      }
      boolean isBalanced = end - start >= fanIn && total >= largest * fanIn * 3 / 4;
      best = isBalanced || end - start >= CROWDED_RUNS ? start : best;
    }
    return best;
  }

  /** A run spans no more than its age, so a query of recent rows reads few older ones. */
  private long longestSpan(Run last) {
    long age = nowNanos - last.lastFlush();
    long span = age <= HOT_NANOS ? HOT_SPAN_NANOS : Math.max(LEAST_COLD_SPAN_NANOS, age);
    // Short runs expire whole, at no cost.
    return schema.ttlNanos() == 0 ? span : Math.min(span, schema.ttlNanos() / 4);
  }

  /** Tells whether rows of a time expired long ago, or under an earlier TTL. */
  private boolean isStale(long time) {
    double expiredFor = (double) schema.oldestLiveTime(nowNanos) - time;
    return expiredFor > schema.ttlNanos() / 2.0 || time < schema.expiredBefore();
  }

  /** Recent rows are left out of the count, since they are in memory and soon rewritten. */
  private boolean isDigestDue(List<Run> undigested) {
    List<StoredObject> cold =
        Run.objectsOf(undigested).stream()
            .filter(object -> object.extent().maxTime() < nowNanos - HOT_NANOS)
            .toList();
    long rows = cold.stream().mapToLong(object -> object.extent().rowCount()).sum();
    long series = cold.stream().mapToLong(object -> object.extent().seriesCount()).sum();
    return (cold.size() > DIGEST_OBJECTS || rows > series * DIGEST_ROWS_PER_SERIES)
        && Manifest.costOf(cold) > FAN_IN * Manifest.costOf(manifest.digest());
  }

  private RewritePlan planOf(RewritePlan.Kind kind, int start, int end) {
    return new RewritePlan(kind, range, manifest, start, end, List.of(), schema, nowNanos);
  }
}
