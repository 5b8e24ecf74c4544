package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Vector;
import io.tallow.model.scan.KeyTable;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The steps whose plans are made while the query runs. */
record Stages(Execution execution) {

  /** About what making a plan costs, counted in values. */
  private static final long PLANNING = 5_000;

  /** Rows that were read first may be sorted for the scans, which must not hold up the loop. */
  private static final int WORK_TO_PLAN_WITH_A_VALUE = 16;

  private static final int SHARE_ON_TRIAL = 4;

  /** Few enough that a LIMIT above a nested loop stops it soon. */
  private static final int ROWS_IN_LOOP = 512;

  /** Pages, of which the last is not the end if more of these follow. */
  abstract static class Chain implements Pages {
    private @Nullable Pages current;

    abstract CompletableFuture<Pages> nextPart();

    /** Called with each page, and returns whether it is the end of the whole. */
    abstract boolean ends(Page page);

    @Override
    public CompletableFuture<Page> next() {
      CompletableFuture<Pages> part = current == null ? nextPart() : completedFuture(current);
      return part.thenCompose(pages ->
          pages
              .next()
              .thenApply(page -> {
                current = page.last() ? null : pages;
                return page.range(0, page.size(), ends(page));
              }));
    }
  }

  Pages concatenate(Plan.Concatenate plan) {
    if (plan.parts().isEmpty()) {
      return () -> completedFuture(HeldRows.none(plan.types()));
    }
    Iterator<Supplier<Plan>> parts = plan.parts().iterator();
    return new Chain() {
      @Override
      CompletableFuture<Pages> nextPart() {
        return start(0, parts.next());
      }

      @Override
      boolean ends(Page page) {
        return page.last() && !parts.hasNext();
      }
    };
  }

  Pages staged(Plan.Staged plan) {
    HeldRows first = new HeldRows(execution, plan.first().types());
    return new Chain() {
      private boolean isGivenUp;

      @Override
      CompletableFuture<Pages> nextPart() {
        Pages all = new Steps(execution).pages(plan.first());
        Plan.Trial trial = plan.trial();
        return first
            .addAll(
                trial == null
                    ? all
                    : execution.freeingAtEnd(
                        () -> all.next().thenApply(page -> tried(trial, page))))
            .thenCompose(_ -> {
              if (trial == null || !isGivenUp) {
                return start(
                    WORK_TO_PLAN_WITH_A_VALUE * first.values(),
                    () -> plan.rest().apply(first.all()));
              }
              first.clear();
              return start(0, trial.otherwise());
            });
      }

      private Page tried(Plan.Trial trial, Page page) {
        isGivenUp =
            first.rows() + (long) page.size() > trial.mostRows()
                || first.values() + HeldRows.valuesIn(page) > execution.mostHeld() / SHARE_ON_TRIAL;
        return isGivenUp ? page.range(0, 0, true) : page;
      }

      @Override
      boolean ends(Page page) {
        if (page.last()) {
          first.clear();
        }
        return page.last();
      }
    };
  }

  Pages forEachPage(Plan.ForEachPage plan) {
    Pages input = Slices.ofRows(new Steps(execution).pages(plan.input()), ROWS_IN_LOOP);
    return new Chain() {
      private boolean inputEnded;

      @Override
      CompletableFuture<Pages> nextPart() {
        return input
            .next()
            .thenCompose(page -> {
              inputEnded = page.last();
              return start(page.size(), () -> plan.plan().apply(page));
            });
      }

      @Override
      boolean ends(Page page) {
        return page.last() && inputEnded;
      }
    };
  }

  Pages repeat(Plan.Repeat plan) {
    return new Pages() {
      private final KeyTable seen = new KeyTable(Expressions.positions(plan.types()));
      private @Nullable Page round;

      @Override
      public CompletableFuture<Page> next() {
        Page before = round;
        HeldRows rows = new HeldRows(execution, plan.types());
        return start(0, () -> before == null ? plan.start() : plan.step().apply(before))
            .thenCompose(rows::addAll)
            .thenCompose(_ -> execution.work(rows.values(), () -> newOnes(rows.removeAll())));
      }

      private Page newOnes(Page rows) {
        Page kept = rows;
        if (plan.distinct()) {
          int known = seen.size();
          int[] numbers = seen.numbersOf(rows.columns().toArray(Vector[]::new), rows.size());
          IntArrayList firsts = new IntArrayList();
          for (int row = 0; row < numbers.length; row++) {
            if (numbers[row] == known + firsts.size()) {
              firsts.add(row);
            }
          }
          kept = rows.take(firsts.toIntArray());
          execution.keep(HeldRows.valuesIn(kept));
        }
        round = kept;
        return kept.range(0, kept.size(), kept.size() == 0);
      }
    };
  }

  private CompletableFuture<Pages> start(long values, Supplier<Plan> plan) {
    return execution.work(PLANNING + values, plan).thenApply(new Steps(execution)::pages);
  }

  /** Pages whose source is made when the first is asked for. */
  static Pages later(Supplier<CompletableFuture<Pages>> source) {
    return new Chain() {
      @Override
      CompletableFuture<Pages> nextPart() {
        return source.get();
      }

      @Override
      boolean ends(Page page) {
        return page.last();
      }
    };
  }
}
