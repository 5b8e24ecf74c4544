package io.tallow.engine.scan;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One pass over a rollup. It computes the stale buckets, and scans them together with the stored
 * ones. Usually those are the last few. If they are too many to hold, as while a new rollup is
 * being filled, it takes a stretch of time after the other.
 */
final class RollupScan {
  private static final int FEWEST_ROWS_FOR_PAGE = 4096;

  private final ScanPlan plan;
  private final Scanner scanner;
  private final Allotment allotment;
  private final Function<ScanPlan, Scan> scans;
  private final int[] columnIds;
  private final boolean isPaged;
  private final long mostRows;
  private final Deque<Stretch> left = new ArrayDeque<>();

  /**
   * A part of the plan's keys and times, with its stale buckets.
   *
   * @param isCut whether it is small enough to be read
   */
  private record Stretch(StaleBuckets stale, long minTime, long maxTime, boolean isCut) {
    List<Stretch> halves() {
      List<StaleBuckets> two = stale.halves();
      long cut = two.getFirst().times().last();
      return List.of(
          new Stretch(two.getFirst(), minTime, cut, false),
          new Stretch(two.getLast(), cut + 1, maxTime, false));
    }
  }

  RollupScan(ScanPlan plan, Scanner scanner, Allotment allotment, Function<ScanPlan, Scan> scans) {
    this.plan = plan;
    this.scanner = scanner;
    this.allotment = allotment;
    this.scans = scans;
    columnIds = Arrays.stream(Scanner.fieldsOf(plan)).map(FieldKind::columnId).toArray();
    long pageRows =
        Scan.isPaged(plan) && plan.output() instanceof ScanPlan.RawRows rows
            ? Math.min(rows.limit(), rows.pageRows())
            : Integer.MAX_VALUE;
    isPaged = pageRows < Integer.MAX_VALUE;
    mostRows =
        Math.min(
            StaleBuckets.mostRows(columnIds.length, allotment),
            Math.max(FEWEST_ROWS_FOR_PAGE, pageRows));
  }

  CompletableFuture<ScanResult> run(List<RegionView> views) {
    return CompletableFuture.supplyAsync(
            () -> Scratch.during(allotment.memory(), () -> staleIn(views)), allotment.turns())
        .thenCompose(all -> {
          if (all.stream().mapToDouble(StaleBuckets::size).sum() <= (double) mostRows) {
            return read(all, scans.apply(plan));
          }
          all.forEach(stale -> left.add(new Stretch(stale, plan.minTime(), plan.maxTime(), false)));
          return readInTurn(ScanResults.ofNoRows(plan), allotment.memory().held());
        });
  }

  private List<StaleBuckets> staleIn(List<RegionView> views) {
    List<StaleBuckets> all = new ArrayList<>();
    for (RegionView view : views) {
      KeyRange keys = view.keysOf(plan);
      if (keys != null) {
        StoredRollup rollup =
            StaleBuckets.rollupOf(view, requireNonNull(plan.table().rollup()), plan, keys);
        TimeSet wanted = rollup.bucketsStoredWithin(plan.minTime(), plan.maxTime());
        all.add(
            new StaleBuckets(
                view, rollup, keys, rollup.stale().within(wanted.first(), wanted.last())));
      }
    }
    return all;
  }

  private CompletableFuture<ScanResult> read(List<StaleBuckets> all, Scan scan) {
    Reservation memory = allotment.memory();
    long before = memory.held();
    List<RegionView> views = new ArrayList<>();
    CompletableFuture<?> computed = completedFuture(views);
    for (StaleBuckets stale : all) {
      computed =
          computed
              .thenCompose(_ -> stale.compute(plan, columnIds, scanner, allotment))
              .thenAccept(rows -> views.add(stale.viewWith(List.of(rows))));
    }
    return computed.thenCompose(_ -> {
      long rowBytes = memory.held() - before;
      return scan.run(views).whenComplete((_, _) -> memory.release(rowBytes));
    });
  }

  private CompletableFuture<ScanResult> readInTurn(ScanResult earlier, long heldBefore) {
    Reservation memory = allotment.memory();
    return takeNext()
        .thenCompose(next ->
            read(
                List.of(next.stale),
                scans.apply(plan.within(next.minTime, next.maxTime)).overPartsOfSeries()))
        .thenComposeAsync(
            found -> {
              ScanResult all =
                  Scratch.during(memory, () -> ScanResults.merge(plan, List.of(earlier, found)));
              memory.release(memory.held() - heldBefore);
              memory.charge(all.weight() * Long.BYTES * Collector.COPIES);
              if (isPaged && all.size() > 0) {
                return completedFuture(leavingTheRest((ScanResult.Page) all));
              }
              return left.isEmpty() ? completedFuture(all) : readInTurn(all, heldBefore);
            },
            allotment.turns());
  }

  /** Cuts by time while it can, and then by key. */
  private CompletableFuture<Stretch> takeNext() {
    while (!left.getFirst().stale.isOneBucket() && !left.getFirst().stale.fitsIn(mostRows)) {
      left.pop().halves().reversed().forEach(left::push);
    }
    Stretch next = left.pop();
    return next.isCut
        ? completedFuture(next)
        : next.stale
            .cutByKey(mostRows, allotment.turns())
            .thenApply(pieces -> {
              for (StaleBuckets piece : pieces.reversed()) {
                left.push(new Stretch(piece, next.minTime, next.maxTime, true));
              }
              return left.pop();
            });
  }

  private ScanResult leavingTheRest(ScanResult.Page page) {
    List<Resume> unfinished = new ArrayList<>(page.unfinished());
    left.forEach(each ->
        unfinished.add(PageCollector.startOf(plan, each.stale.keys(), each.minTime, each.maxTime)));
    return new ScanResult.Page(page.columns(), page.size(), unfinished, page.statistics());
  }
}
