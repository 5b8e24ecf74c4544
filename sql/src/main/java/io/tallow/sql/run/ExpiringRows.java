package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Refiltering;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * The input of {@link SortPasses}. Under a TTL its oldest rows would vanish between two passes, so
 * those are read once and held, and each pass reads only the others again.
 */
final class ExpiringRows {
  private static final int SHARE_OF_MEMORY = 8;

  /** It holds the rows that expire within the longest time whose rows fit. */
  private static final long LONGEST_NANOS = Duration.ofHours(1).toNanos();

  private static final long SHORTEST_NANOS = Duration.ofSeconds(1).toNanos();

  private final Execution execution;
  private final Plan input;
  private final Plan.Scan scan;
  private final HeldRows held;
  private Plan others;

  ExpiringRows(Execution execution, Plan input) {
    this.execution = execution;
    this.input = input;
    scan = scanOf(input);
    held = new HeldRows(execution, input.types());
    others = input;
  }

  private static Plan.Scan scanOf(Plan plan) {
    return plan instanceof Plan.Project project ? scanOf(project.input()) : (Plan.Scan) plan;
  }

  CompletableFuture<?> read() {
    return holdFor(LONGEST_NANOS);
  }

  private CompletableFuture<?> holdFor(long nanos) {
    long kept = scan.table().oldestLiveTime(execution.backend().wallNanos() + nanos);
    if (nanos < SHORTEST_NANOS || kept <= scan.scan().minTime()) {
      return completedFuture(true);
    }
    Plan expiring = narrowed(all -> all.within(all.minTime(), Math.min(all.maxTime(), kept - 1)));
    Pages pages = new Steps(execution).pages(expiring);
    boolean[] fit = {true};
    Pages whileTheyFit =
        () ->
            pages
                .next()
                .thenApply(page -> {
                  long values = held.values() + HeldRows.valuesIn(page);
                  fit[0] = values <= execution.mostHeld() / SHARE_OF_MEMORY;
                  return fit[0] ? page : HeldRows.none(input.types());
                });
    return Draining.forEach(whileTheyFit, page -> completedFuture(held.add(page)))
        .thenCompose(_ -> {
          if (!fit[0]) {
            held.clear();
            return holdFor(nanos / 2).thenApply(_ -> true);
          }
          others = narrowed(all -> all.within(kept, all.maxTime()));
          return completedFuture(true);
        });
  }

  private Plan narrowed(UnaryOperator<ScanPlan> times) {
    return Refiltering.withScan(input, all -> new Plan.Scan(all.table(), times.apply(all.scan())));
  }

  /** Gives all of the input's rows once more. */
  Pages pass() {
    Pages rest = new Steps(execution).pages(others);
    boolean[] begun = {held.rows() == 0};
    return () -> {
      if (begun[0]) {
        return rest.next();
      }
      begun[0] = true;
      Page all = held.all();
      return completedFuture(all.range(0, all.size(), false));
    };
  }

  void clear() {
    held.clear();
  }
}
