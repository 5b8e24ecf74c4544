package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.engine.minutes.Measure;
import io.tallow.engine.object.CacheRoom;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.WholeSeriesSteps;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs plans over snapshots, with the last values that all scans share. */
public final class Scanner {
  /** The rest is for a stripe's pages, a chunk's texts, a row that is larger, and the answer. */
  private static final int SIEVES_IN_MEMORY = 16;

  /** With the tags of its series. */
  private static final long BYTES_PER_SAMPLE = 128;

  /** Each value of a tag filter is hashed and sorted before any row is read. */
  private static final int MOST_TAG_VALUES_ON_CALLER = 256;

  private final int parallelism;

  private final LatestIndex latest;

  public Scanner(int parallelism, CacheRoom room, long lastValueBytes) {
    latest = new LatestIndex(room, lastValueBytes);

    this.parallelism = parallelism;
  }

  public static int[] fieldsOf(ScanPlan plan) {
    return new ScanColumns(plan).fields;
  }

  public static boolean canUseMinutes(ScanPlan plan) {
    return plan.output() instanceof ScanPlan.Groups && new ScanColumns(plan).measures() != null;
  }

  int parallelism() {
    return parallelism;
  }

  /** Returns an allotment for part of a scan, whose memory the caller closes. */
  Allotment withOwnAccount(Allotment scan) {
    return new Allotment(
        scan.turns(),
        scan.memory().openPart(),
        scan.nanoClock(),
        scan.pieceBytes(),
        scan.sieveBytes(),
        null);
  }

  /** What the objects take is known only as they are read, so the quick way is always tried. */
  public CompletableFuture<ScanResult> scan(
      ScanPlan plan, List<RegionView> views, Allotment allotment) {
    Reservation memory = allotment.memory();
    long before = memory.held();
    int tagValues = 0;
    for (ScanPlan.TagFilter filter : plan.tagFilters()) {
      tagValues += filter.values().size();
    }
    return completedFuture(plan)
        .thenComposeAsync(
            _ -> attempt(plan, views, allotment),
            tagValues > MOST_TAG_VALUES_ON_CALLER ? allotment.turns() : Runnable::run)
        .exceptionallyCompose(failure -> {
          long answerBytes = memory.held() - before;
          boolean isAnswerTooLarge = !Scan.isPaged(plan) && answerBytes > memory.largest() / 2;
          if (isAnswerTooLarge || !memory.forgive(failure)) {
            return failedFuture(failure);
          }
          memory.release(answerBytes);
          return completedFuture(allotment.withSieve(memory.largest() / SIEVES_IN_MEMORY))
              .thenComposeAsync(sieving -> attempt(plan, views, sieving), allotment.turns());
        });
  }

  private CompletableFuture<ScanResult> attempt(
      ScanPlan plan, List<RegionView> views, Allotment allotment) {
    return completedFuture(plan)
        .thenCompose(_ -> {
          if (plan.output() instanceof ScanPlan.WholeSeries) {
            return WholeSeriesSteps.prepare(plan, each -> lookUp(each, views, allotment))
                .thenCompose(steps -> {
                  WholeSeriesScan later = new WholeSeriesScan(plan, steps, allotment);
                  return scanOnce(WholeSeriesSteps.firstOf(plan), views, allotment, later)
                      .thenCompose(later::finish);
                });
          }
          return WideningScan.run(
              plan, views, allotment, each -> scanOnce(each, views, allotment, null));
        });
  }

  /** A scan of whose answer only a sample for each group is kept. */
  private CompletableFuture<ScanResult> lookUp(
      ScanPlan plan, List<RegionView> views, Allotment allotment) {
    Reservation memory = allotment.memory();
    long before = memory.held();
    return scanOnce(plan, views, allotment, null)
        .thenApply(result -> {
          memory.release(Math.max(0, memory.held() - before - result.size() * BYTES_PER_SAMPLE));
          return result;
        });
  }

  private CompletableFuture<ScanResult> scanOnce(
      ScanPlan plan, List<RegionView> views, Allotment allotment, @Nullable WholeSeriesScan later) {
    if (plan.table().rollup() != null) {
      return new RollupScan(plan, this, allotment, scansOf(allotment, later)).run(views);
    }
    ScanColumns columns = new ScanColumns(plan);
    List<Measure> measures = columns.measures();
    return measures == null
        ? scanStored(columns, views, allotment, later)
        : new MinuteScan(columns, measures, allotment, this, later).run(views);
  }

  Function<ScanPlan, Scan> scansOf(Allotment allotment, @Nullable WholeSeriesScan later) {
    return plan -> new Scan(new ScanColumns(plan), allotment, parallelism, latest).feeding(later);
  }

  /** Reads rows and stored rollups, but no minute totals in memory. */
  CompletableFuture<ScanResult> scanStored(
      ScanPlan plan, List<RegionView> views, Allotment allotment, @Nullable WholeSeriesScan later) {
    return scanStored(new ScanColumns(plan), views, allotment, later);
  }

  private CompletableFuture<ScanResult> scanStored(
      ScanColumns columns,
      List<RegionView> views,
      Allotment allotment,
      @Nullable WholeSeriesScan later) {
    ScanPlan plan = columns.plan;
    Function<ScanPlan, Scan> scans = scansOf(allotment, later);
    Scan scan = new Scan(columns, allotment, parallelism, latest).feeding(later);
    RollupShortcut shortcut = scan.mayUseRollups(views) ? RollupShortcut.of(plan, views) : null;
    if (shortcut != null && later == null) {
      return shortcut.run(views, allotment, this);
    }
    if (shortcut != null && !shortcut.isOfMinutes()) {
      // A view gives all groups at once. Where those do not fit, rows give a few series at a time.
      Allotment trial = withOwnAccount(allotment);
      return shortcut
          .run(views, trial, this)
          .handle((groups, failure) -> {
            trial.memory().close();
            if (failure != null) {
              return scan.run(views);
            }
            allotment.memory().charge(groups.weight() * Long.BYTES * Collector.COPIES);
            return completedFuture(groups);
          })
          .thenCompose(answer -> answer);
    }
    return scan.usesLastValues() && SeriesAhead.areLikely(plan, views)
        ? new SeriesAhead(plan).run(views, allotment.memory(), scans)
        : scan.run(views);
  }
}
