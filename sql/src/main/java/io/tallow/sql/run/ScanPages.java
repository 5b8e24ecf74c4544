package io.tallow.sql.run;

import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The pages of a scan: one round over all regions, then each unfinished range in turn. */
final class ScanPages implements Pages {
  /** In values. It is sixteen times a usual round. */
  private static final long LEAST_MEMORY_FOR_FULL_ROUNDS = 16 << 20;

  private static final int COPIES_OF_A_PAGE = 4;

  private final Execution execution;

  private final Deque<Resume> unfinished = new ArrayDeque<>();
  private ScanPlan plan;
  private TableSchema table;
  private @Nullable Pages onGateway;

  ScanPages(Execution execution, Plan.Scan scan) {
    this.execution = execution;
    this.plan = fitted(scan.scan(), execution);
    this.table = scan.table();
  }

  /**
   * A small gateway reads a whole table in smaller rounds, which leave room to sort or join them.
   */
  private static ScanPlan fitted(ScanPlan plan, Execution execution) {
    if (plan.readsEverySeries()
        && plan.output()
            instanceof ScanPlan.RawRows(var columns, var order, long limit, int pageRows)
        && limit == ScanPlan.RawRows.NO_LIMIT
        && pageRows < Integer.MAX_VALUE
        && execution.mostHeld() < LEAST_MEMORY_FOR_FULL_ROUNDS) {
      int fewer = (int) Math.ceilDiv(pageRows * execution.mostHeld(), LEAST_MEMORY_FOR_FULL_ROUNDS);
      return plan.giving(new ScanPlan.RawRows(columns, order, limit, fewer));
    }
    return plan;
  }

  @Override
  public CompletableFuture<Page> next() {
    return onGateway == null ? nextWith(List.of()) : onGateway.next();
  }

  /** Groups come in one round. */
  static CompletableFuture<Page> withTimes(Execution execution, Plan.SampleTimes step) {
    ScanPages scan = new ScanPages(execution, step.groups());
    return scan.readRound(
        List.of(),
        results -> {
          ScanResult.Page page = ScanResults.finishWithTimes(scan.plan, results, step.aggregates());
          return new Page(page.columns(), page.size(), true);
        });
  }

  /** The next page, which also takes in other answers to the plan. */
  CompletableFuture<Page> nextWith(List<ScanResult> others) {
    CompletableFuture<Page> page = readRound(others, this::pageOf);
    if (!(plan.output() instanceof ScanPlan.WholeSeries)) {
      return page;
    }
    return page.exceptionallyCompose(failure -> {
      if (!isTooLarge(failure) || !WholeSeriesPages.suit(plan, failure)) {
        return CompletableFuture.failedFuture(failure);
      }
      onGateway = new WholeSeriesPages(execution, new Plan.Scan(table, plan), others);
      return onGateway.next();
    });
  }

  /** Reads the next round, and makes something of its answers and the others. */
  <T> CompletableFuture<T> readRound(
      List<ScanResult> others, Function<List<ScanResult>, T> finish) {
    Resume resume = unfinished.poll();
    return unmerged(resume)
        .thenCompose(found -> {
          List<ScanResult> results = others.isEmpty() ? found : Expressions.concat(found, others);
          if (plan.output() instanceof ScanPlan.WholeSeries whole
              && whole.first() instanceof ScanPlan.RawRows
              && whole.then() instanceof ScanPlan.RawRows) {
            // These rows come all at once, and the steps above need room to copy them.
            execution.hold(COPIES_OF_A_PAGE * results.stream().mapToLong(ScanResult::weight).sum());
          }
          if (resume == null) {
            execution.startedScan(table);
          }
          for (int i = 0; i < results.size(); i++) {
            execution.scanned(results.get(i).statistics());
          }
          return execution.work(values(results), () -> finish.apply(results));
        });
  }

  private Page pageOf(List<ScanResult> results) {
    ScanResult.Page page = ScanResults.finish(plan, results);
    for (int i = page.unfinished().size() - 1; i >= 0; i--) {
      unfinished.push(page.unfinished().get(i));
    }
    return new Page(page.columns(), page.size(), unfinished.isEmpty());
  }

  CompletableFuture<List<ScanResult>> unmerged(@Nullable Resume rest) {
    return round(rest).exceptionallyCompose(this::inPartsIfTooLarge);
  }

  private CompletableFuture<List<ScanResult>> round(@Nullable Resume rest) {
    return execution.isConfirmed(table) ? goOn(rest) : scan(rest);
  }

  private CompletableFuture<List<ScanResult>> scan(@Nullable Resume rest) {
    return execution.scan(table, rest == null ? plan : plan.resuming(rest));
  }

  static boolean isTooLarge(Throwable failure) {
    return TallowException.unwrap(failure) instanceof TallowException refusal
        && refusal.code() == ErrorCode.LIMIT_EXCEEDED;
  }

  /** The first rows of an order come in one reply. The sort above can find them in pages too. */
  private CompletableFuture<List<ScanResult>> inPartsIfTooLarge(Throwable failure) {
    if (plan.output() instanceof ScanPlan.RawRows rows
        && !rows.orderToCutBy().isEmpty()
        && isTooLarge(failure)) {
      plan =
          plan.giving(
              new ScanPlan.RawRows(
                  rows.columns(), List.of(), ScanPlan.RawRows.NO_LIMIT, rows.pageRows()));
      return round(null);
    }
    return isTooLarge(failure) && GroupParts.suit(plan)
        ? new GroupParts(execution, plan, this::round).read(failure)
        : CompletableFuture.failedFuture(failure);
  }

  /**
   * A statement goes on after columns were added or limits changed, over the series that its own
   * version can name.
   */
  private CompletableFuture<List<ScanResult>> goOn(@Nullable Resume rest) {
    return scan(rest)
        .exceptionallyCompose(failure -> {
          TableSchema newer =
              TallowException.unwrap(failure) instanceof StaleSchemaException
                  ? execution.backend().readingAlike(table)
                  : null;
          if (newer == null || newer.version() <= table.version()) {
            return CompletableFuture.failedFuture(failure);
          }
          table = newer;
          plan = plan.withoutSeriesOfNewTags(newer);
          return goOn(rest);
        });
  }

  private static long values(List<ScanResult> results) {
    long values = 0;
    for (ScanResult result : results) {
      values +=
          switch (result) {
            case ScanResult.Page page ->
                results.size() == 1 ? 0 : (long) page.size() * page.columns().size();
            case ScanResult.Partial partial ->
                Math.max(partial.weight(), (long) partial.size() * (1 + partial.states().size()));
          };
    }
    return values;
  }
}
