package io.tallow.sql.run;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Merges sorted runs, holding up to a page and a half of each. Equal rows come in the order of
 * their runs.
 *
 * <p>It works on whole pages. No row to come lies before the end of the page that ends first, so it
 * takes the rows up to there from every run, and sorts those.
 */
final class MergedPages implements Pages {
  private final Execution execution;
  private final List<ValueType> types;
  private final List<Plan.SortKey> keys;
  private final List<Run> runs = new ArrayList<>();

  private final class Run {
    final Pages pages;
    Page page = HeldRows.none(types).range(0, 0, false);
    int position;
    int rowsLastRead;
    long values;

    Run(Pages pages) {
      this.pages = pages;
    }

    /** Reading on before the page is used up lets each step take many rows of every run. */
    boolean runsLow() {
      return !page.last() && page.size() - position <= rowsLastRead / 2;
    }

    void add(Page next) {
      Page both =
          HeldRows.concatenate(types, List.of(page.range(position, page.size(), false), next));
      page = both.range(0, both.size(), next.last());
      position = 0;
      rowsLastRead = next.size();
      long now = HeldRows.valuesIn(page);
      execution.keep(now - values);
      values = now;
    }
  }

  MergedPages(
      Execution execution,
      List<ValueType> types,
      List<Plan.SortKey> keys,
      List<? extends Pages> sorted) {
    this.execution = execution;
    this.types = types;
    this.keys = keys;
    sorted.forEach(each -> runs.add(new Run(each)));
  }

  @Override
  public CompletableFuture<Page> next() {
    List<Run> low = runs.stream().filter(Run::runsLow).toList();
    List<CompletableFuture<Page>> read = low.stream().map(run -> run.pages.next()).toList();
    return CompletableFuture.allOf(read.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> {
          long values =
              runs.stream().mapToLong(run -> run.values).sum()
                  + read.stream().mapToLong(page -> HeldRows.valuesIn(page.join())).sum();
          return execution.work(
              values,
              () -> {
                for (int i = 0; i < low.size(); i++) {
                  low.get(i).add(read.get(i).join());
                }
                return merge();
              });
        });
  }

  private Page merge() {
    Run first = null;
    Boundary end = null;
    for (Run run : runs) {
      int lastRow = run.page.size() - 1;
      if (!run.page.last() && (end == null || end.sideOf(run.page, lastRow) < 0)) {
        first = run;
        end = new Boundary(run.page, lastRow, keys);
      }
    }
    List<Page> taken = new ArrayList<>();
    boolean takesTies = true;
    for (Run run : runs) {
      int to = end == null ? run.page.size() : end.endIn(run.page, run.position, takesTies);
      if (to > run.position) {
        taken.add(run.page.range(run.position, to, false));
        run.position = to;
      }
      takesTies &= !run.equals(first);
      if (end == null) {
        execution.release(run.values);
      }
    }
    Page rows = HeldRows.concatenate(types, taken);
    return Sorter.sort(rows, keys, rows.size()).range(0, rows.size(), end == null);
  }
}
