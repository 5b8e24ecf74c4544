package io.tallow.engine.scan;

import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.SeriesBatch;
import io.tallow.model.scan.SeriesStep;
import io.tallow.model.scan.WholeSeriesSteps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs a {@link ScanPlan.WholeSeries}. A slice that spans all of the plan's times holds its series
 * whole, so its worker reduces them as it goes. Only series that were cut by time, as in a long
 * history, are gathered until the scan ends.
 */
final class WholeSeriesScan {
  private final ScanPlan plan;
  private final Supplier<WholeSeriesSteps> newSteps;
  private final Allotment allotment;

  /** One for each worker, in the order of their shares. */
  private final List<Reducer> reducers = new ArrayList<>();

  WholeSeriesScan(ScanPlan plan, Supplier<WholeSeriesSteps> newSteps, Allotment allotment) {
    this.newSteps = newSteps;
    this.plan = plan;
    this.allotment = allotment;
  }

  /** Whether the steps only test groups, as HAVING does, which may then come in any order. */
  boolean onlyFilters() {
    var work = (ScanPlan.WholeSeries) plan.output();
    return work.weighing() == null
        && work.gaps() == null
        && work.allSteps().stream().allMatch(SeriesStep.Filter.class::isInstance);
  }

  /** Returns where one more worker sends the first output for whole series. */
  Reducer newReducer() {
    reducers.add(new Reducer());
    return reducers.getLast();
  }

  /** Takes the first output for the series that no reducer has seen. */
  CompletableFuture<ScanResult> finish(ScanResult rest) {
    return CompletableFuture.supplyAsync(
        () -> Scratch.during(allotment.memory(), () -> merged(rest)),
        rest.size() == 0 && ((ScanPlan.WholeSeries) plan.output()).weighing() == null
            ? Runnable::run
            : allotment.turns());
  }

  private ScanResult merged(ScanResult rest) {
    Reducer last = new Reducer();
    last.add(rest);
    last.steps.addSeriesWithoutRows();
    List<ScanResult> parts = new ArrayList<>();
    reducers.forEach(each -> parts.add(each.steps.finish(ScanStatistics.NONE)));
    parts.add(last.steps.finish(rest.statistics()));
    return ScanResults.merge(plan, parts);
  }

  /** Takes one worker's series through the steps. */
  final class Reducer {
    private final WholeSeriesSteps steps = newSteps.get();
    private long charged;

    void add(ScanResult series) {
      run(() -> steps.add(series));
    }

    void add(SeriesBatch series) {
      run(() -> steps.add(series));
    }

    private void run(Runnable adding) {
      // A nested turn gives its memory back at once, which a slice of many series needs.
      var _ =
          Scratch.during(
              allotment.memory(),
              () -> {
                adding.run();
                return steps;
              });
      long bytes = steps.heapBytes() * Collector.COPIES;
      if (bytes > charged) {
        allotment.memory().charge(bytes - charged);
        charged = bytes;
      }
    }
  }
}
