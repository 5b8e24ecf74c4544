package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds one side of a join, and pairs each page of the other with it, a bounded number at a time.
 * If that side outgrows the memory, a {@link SortedJoin} takes over.
 */
final class JoinPages implements Pages {
  private static final int VALUES_IN_PAGE = 1 << 18;
  private static final int PAGES_IN_MEMORY = 32;

  /** The index takes about this many values for each held row. */
  private static final int INDEX_VALUES = 2;

  /**
   * The held side takes at most this share of the free memory. Its copies and the other side need
   * the rest.
   */
  private static final int SHARE_OF_MEMORY = 2;

  private final Execution execution;
  private final Plan.Join join;
  private final Pages streamed;
  private final Pages heldPages;
  private final HeldRows heldRows;
  private final int width;
  private final boolean maySpill;
  private @Nullable Partners partners;
  private @Nullable Pairing pairing;
  private @Nullable Pages sorted;
  private boolean streamEnded;

  JoinPages(Execution execution, Plan.Join join, Pages streamed, Pages held, boolean maySpill) {
    this.maySpill = maySpill && !join.match().equalities().isEmpty();
    this.execution = execution;
    this.join = join;
    this.width = Math.max(1, join.types().size());
    this.streamed = new Slices(streamed, width);
    this.heldPages = held;
    this.heldRows = new HeldRows(execution, join.held().types());
  }

  @Override
  public CompletableFuture<Page> next() {
    if (sorted != null) {
      return sorted.next();
    }
    Partners held = partners;
    if (held == null) {
      return Draining.forEach(
              () -> heldPages.next().thenApply(this::hold), CompletableFuture::completedFuture)
          .thenCompose(_ -> sorted == null ? index() : sorted.next());
    }
    if (pairing != null) {
      return execution.work(VALUES_IN_PAGE, pairing::next);
    }
    if (streamEnded) {
      return execution.work(heldRows.values(), () -> last(held.unmatched(), held));
    }
    return streamed
        .next()
        .thenCompose(
            page -> execution.work((long) page.size() * width, () -> new Pairing(held, page)))
        .thenCompose(started -> {
          pairing = started;
          return execution.work(started.pairs * width, started::next);
        });
  }

  /** Returns a last page once no more are to be held. */
  private Page hold(Page page) {
    int rows = heldRows.add(page);
    long index = (long) (INDEX_VALUES + join.match().equalities().size()) * rows;
    if (!maySpill
        || heldRows.values() + index <= (execution.room() + heldRows.values()) / SHARE_OF_MEMORY) {
      return page;
    }
    Pages rest =
        page.last() ? () -> completedFuture(HeldRows.none(join.held().types())) : heldPages;
    Pages all = () -> heldRows.rows() > 0 ? completedFuture(heldRows.removeFirst()) : rest.next();
    sorted = new SortedJoin(execution, join).of(streamed, all);
    return page.range(0, 0, true);
  }

  private CompletableFuture<Page> index() {
    return execution
        .work(heldRows.values(), () -> new Partners(heldRows.all()))
        .thenCompose(indexed -> {
          partners = indexed;
          return next();
        });
  }

  private Page last(Page page, Partners held) {
    heldRows.clear();
    execution.release((long) INDEX_VALUES * held.none);
    return page;
  }

  private static Page beside(Page left, Page right) {
    return new Page(Expressions.concat(left.columns(), right.columns()), left.size(), false);
  }

  /** The held side. */
  private final class Partners {
    final JoinIndex index;

    /** The held rows, and then one of nulls. */
    final Page padded;

    final int none;
    final BitSet matched = new BitSet();

    Partners(Page rows) {
      none = rows.size();
      execution.keep((long) INDEX_VALUES * none);
      index = new JoinIndex(join.match(), rows);
      List<Vector> columns = new ArrayList<>();
      for (ValueType type : join.held().types()) {
        VectorBuilder column = new VectorBuilder(type, none + 1);
        column.addAll(index.held().column(columns.size()));
        column.addNull();
        columns.add(column.build());
      }
      padded = new Page(columns, none + 1, false);
    }

    Page unmatched() {
      int[] rows = IntStream.range(0, none).filter(row -> !matched.get(row)).toArray();
      Page page = beside(HeldRows.nulls(join.streamed().types(), rows.length), padded.take(rows));
      return page.range(0, rows.length, true);
    }
  }

  /** Works through one page of the streamed side, and gives its rows in their order. */
  private final class Pairing {
    final Partners held;
    final Page page;
    final JoinIndex.Stretches stretches;
    final BitSet matched = new BitSet();
    long pairs;
    int row;

    Pairing(Partners held, Page page) {
      this.held = held;
      this.page = page;
      this.stretches = held.index.partnersOf(page);
      boolean firstWillDo =
          join.partners() == Plan.Partners.FIRST && join.match().onPairs() == null;
      for (int i = 0; i < page.size(); i++) {
        int from = stretches.from()[i];
        stretches.to()[i] = firstWillDo ? Math.min(from + 1, stretches.to()[i]) : stretches.to()[i];
        pairs += stretches.to()[i] - from;
      }
    }

    Page next() {
      int firstRow = row;
      IntArrayList rows = new IntArrayList();
      IntArrayList others = new IntArrayList();
      addCandidates(rows, others);
      int[] passed = passing(rows.toIntArray(), others.toIntArray());

      IntArrayList keptRows = new IntArrayList(passed.length);
      IntArrayList keptOthers = new IntArrayList(passed.length);
      for (int each = firstRow, pair = 0; each < Math.min(row + 1, page.size()); each++) {
        for (; pair < passed.length && rows.getInt(passed[pair]) == each; pair++) {
          if (takesAnother(each)) {
            keptRows.add(each);
            keptOthers.add(others.getInt(passed[pair]));
            matched.set(each);
          }
        }
        if (each < row && join.keepsStreamed() && !matched.get(each)) {
          keptRows.add(each);
          keptOthers.add(held.none);
        }
      }
      if (join.keepsHeld()) {
        keptOthers.forEach(held.matched::set);
      }
      return finish(beside(take(keptRows.toIntArray()), held.padded.take(keptOthers.toIntArray())));
    }

    private void addCandidates(IntArrayList rows, IntArrayList others) {
      int[] from = stretches.from();
      int most =
          Math.clamp(execution.mostHeld() / PAGES_IN_MEMORY, width, Math.max(width, VALUES_IN_PAGE))
              / width;
      for (; row < page.size(); row++) {
        boolean done = join.partners() == Plan.Partners.FIRST && matched.get(row);
        for (int to = done ? 0 : stretches.to()[row]; from[row] < to; from[row]++) {
          if (rows.size() == most) {
            return;
          }
          rows.add(row);
          others.add(held.index.rowAt(from[row]));
        }
      }
    }

    private int[] passing(int[] rows, int[] others) {
      Expression condition = join.match().onPairs();
      if (condition == null) {
        return IntStream.range(0, rows.length).toArray();
      }
      int split = page.columns().size();
      return Evaluator.select(
          condition,
          Rows.of(
              rows.length,
              id ->
                  id < split
                      ? page.column(id).take(rows)
                      : held.padded.column(id - split).take(others)));
    }

    private boolean takesAnother(int streamedRow) {
      if (!matched.get(streamedRow) || join.partners() == Plan.Partners.ALL) {
        return true;
      }
      if (join.partners() == Plan.Partners.ONLY) {
        throw new TallowException(
            ErrorCode.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
      return false;
    }

    /** Often each row has just one partner, and then the page needs no copy. */
    private Page take(int[] rows) {
      return rows.length == page.size()
              && Arrays.equals(rows, IntStream.range(0, rows.length).toArray())
          ? page
          : page.take(rows);
    }

    private Page finish(Page result) {
      if (row < page.size()) {
        return result;
      }
      pairing = null;
      streamEnded = page.last();
      return streamEnded && !join.keepsHeld()
          ? last(result.range(0, result.size(), true), held)
          : result;
    }
  }
}
