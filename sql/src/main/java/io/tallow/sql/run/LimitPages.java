package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Skips and counts rows, and asks for no more pages than it needs. */
final class LimitPages implements Pages {
  private final Pages input;
  private final List<Plan.SortKey> ties;
  private long toSkip;
  private long toKeep;
  private @Nullable Boundary lastKept;

  LimitPages(Pages input, Plan.Limit limit) {
    this.input = input;
    this.ties = limit.ties();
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
    if (toKeep == 0 && count > 0 && !ties.isEmpty()) {
      lastKept = new Boundary(page, from + count - 1, ties);
    }
    if (lastKept == null) {
      return page.range(from, from + count, page.last() || toKeep == 0);
    }
    int end = lastKept.endIn(page, from, true);
    return page.range(from, end, page.last() || end < page.size());
  }
}
