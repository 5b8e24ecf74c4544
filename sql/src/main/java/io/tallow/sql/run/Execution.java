package io.tallow.sql.run;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.syntax.Errors;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One run of a plan: its limits, and the work that it has caused. */
public final class Execution {
  /** Less work than this many values is done at once: handing it over would take longer. */
  private static final long VALUES_WORTH_A_THREAD = 100_000;

  private final Session session;
  private final SqlLimits limits;
  private final Pages output;
  private final long cancellationsBefore;
  private ScanStatistics statistics = ScanStatistics.NONE;
  private long startNanos;

  public Execution(Session session, SqlLimits limits, Plan plan) {
    this.session = session;
    this.limits = limits;

    this.cancellationsBefore = session.cancellations();
    this.output = new Slices(new Steps(this).pages(plan), plan.types().size());
  }

  /** The next page of the result. Time that the client takes in between is not the query's. */
  public CompletableFuture<Page> next() {
    startNanos = backend().nanoTime();
    return output.next();
  }

  /** Runs the plan for its statistics, and returns the number of rows. */
  public CompletableFuture<Long> count() {
    startNanos = backend().nanoTime();
    long[] rows = {0};
    return Draining.forEach(
            output, page -> CompletableFuture.completedFuture(rows[0] += page.size()))
        .thenApply(_ -> rows[0]);
  }

  public ScanStatistics statistics() {
    return statistics;
  }

  Backend backend() {
    return session.backend();
  }

  SqlLimits limits() {
    return limits;
  }

  <T> CompletableFuture<T> work(long values, Supplier<T> task) {
    return values < VALUES_WORTH_A_THREAD
        ? CompletableFuture.completedFuture(task.get())
        : backend().compute(task);
  }

  /** Called before a step holds this many values at once. */
  void hold(long values) {
    if (values > limits.heldValues()) {
      throw Errors.pastLimit(
          "the query would hold more than "
              + limits.heldValues()
              + " values in memory: narrow its time range or columns, or add a LIMIT");
    }
    backend().hold(values);
  }

  /** Called with each round of a scan, which is where a query can be stopped. */
  void scanned(ScanStatistics more) {
    statistics = statistics.plus(more);
    if (session.cancellations() != cancellationsBefore) {
      throw Session.cancelled();
    }
    Duration limit = session.settings().statementTimeout(limits.time());
    if (backend().nanoTime() - startNanos > limit.toNanos()) {
      throw new TallowException(
          ErrorCode.CANCELLED,
          "canceling statement due to statement timeout of " + limit.toMillis() + " ms");
    }
  }
}
