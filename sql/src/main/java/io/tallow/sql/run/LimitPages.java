package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import java.util.concurrent.CompletableFuture;

/** Skips and counts rows, and asks for no more pages than it needs. */
final class LimitPages implements Pages {
  private final Pages input;
  private long toSkip;
  private long toKeep;

  LimitPages(Pages input, Plan.Limit limit) {
    this.input = input;
    this.toSkip = limit.offset();
    this.toKeep = limit.count();
  }

  /** Even LIMIT 0 reads a page, so that a region confirms the schema (S5). */
  @Override
  public CompletableFuture<Page> next() {
    return input.next().thenApply(this::cut);
  }

  private Page cut(Page page) {
    int from = (int) Math.min(toSkip, page.size());
    int count = (int) Math.min(toKeep, page.size() - from);
    toSkip -= from;
    toKeep -= count;
    return page.range(from, from + count, page.last() || toKeep == 0);
  }
}
