package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads the last values of more series than a storage node can hold at once, one range of keys
 * after another. Their answers merge as those of regions do.
 */
final class LastValueParts {
  private static final int HALVINGS_IN_A_CUT = 4;

  private final Execution execution;
  private final Function<Resume, CompletableFuture<List<ScanResult>>> scan;
  private final List<ScanResult> results = new ArrayList<>();
  private long valuesKept;

  LastValueParts(Execution execution, Function<Resume, CompletableFuture<List<ScanResult>>> scan) {
    this.execution = execution;
    this.scan = scan;
  }

  /** Other aggregates read all of the history, so each refused try could take long. */
  static boolean suit(ScanPlan plan) {
    ScanPlan.Output first =
        plan.output() instanceof ScanPlan.WholeSeries whole ? whole.first() : plan.output();
    return plan.rowFilter() == null
        && first instanceof ScanPlan.Groups groups
        && !groups.keys().isEmpty()
        && groups.keys().stream()
            .flatMap(key -> key.columnIds().stream())
            .allMatch(plan.table().tagIds()::contains)
        && groups.aggregates().stream().allMatch(each -> isLast(each, plan));
  }

  private static boolean isLast(Aggregate aggregate, ScanPlan plan) {
    return aggregate.function() == Aggregate.Function.LAST
        || (aggregate.function() == Aggregate.Function.MAX
            && aggregate.input() instanceof Expression.Column column
            && column.id() == plan.table().timeColumnId());
  }

  CompletableFuture<List<ScanResult>> read() {
    return inParts(KeyRange.ALL, HALVINGS_IN_A_CUT)
        .thenApply(_ -> {
          execution.release(valuesKept);
          return results;
        });
  }

  private CompletableFuture<?> inParts(KeyRange keys, int halvings) {
    if (halvings == 0) {
      return whole(keys);
    }
    return inParts(new KeyRange(keys.first(), keys.middle() - 1), halvings - 1)
        .thenCompose(_ -> inParts(new KeyRange(keys.middle(), keys.last()), halvings - 1));
  }

  private CompletableFuture<?> whole(KeyRange keys) {
    execution.scanned(ScanStatistics.NONE);
    return scan.apply(new Resume(keys, new byte[0], Long.MIN_VALUE))
        .<CompletableFuture<?>>handle((found, failure) -> {
          if (failure == null) {
            found.forEach(this::keep);
            return completedFuture(found);
          }
          return ScanPages.isTooLarge(failure) && keys.first() < keys.last()
              ? inParts(keys, HALVINGS_IN_A_CUT)
              : failedFuture(failure);
        })
        .thenCompose(rest -> rest);
  }

  private void keep(ScanResult result) {
    long values = result.weight();
    execution.keep(values);
    valuesKept += values;
    results.add(result);
  }
}
