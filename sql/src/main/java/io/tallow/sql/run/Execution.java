package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ColumnUse;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.ReadBackend;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.api.WaitingRows;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.syntax.Errors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a plan: its limits, and the work that it has caused. */
public final class Execution {

  /** Less work than this many values is done at once: handing it over would take longer. */
  private static final long VALUES_WORTH_A_THREAD = 100_000;

  /** What even the smallest step costs, so that very many of them give way too. */
  private static final long VALUES_IN_ANY_STEP = 200;

  static final long BYTES_PER_VALUE = 32;

  /** A character may be escaped as six bytes. */
  private static final long CHARACTERS_PER_VALUE = 4;

  private static final long VALUES_IN_A_PIECE = 64 << 10;

  private final Session session;
  private final SqlLimits limits;
  private final Pages output;
  private final long cancellationsBefore;
  private final List<TableSchema> unconfirmed;
  private final @Nullable ColumnUse use;
  private ScanStatistics statistics = ScanStatistics.NONE;
  private int regionsInReach;
  private long startNanos;
  private boolean mayUseLoop = true;
  private long valuesOnLoop;
  private long valuesHeld;

  /** No row leaves before a region has confirmed the version of each of the tables (S5). */
  public Execution(
      Session session,
      SqlLimits limits,
      Plan plan,
      List<TableSchema> tables,
      @Nullable ColumnUse use) {
    this.use = use;
    this.session = session;
    this.limits = limits;
    this.cancellationsBefore = session.cancellations();
    this.unconfirmed = new ArrayList<>(tables);
    this.output = new Slices(new Steps(this).pages(plan), plan.types().size());
  }

  /**
   * Leaves all further steps to workers. Until then a step that looks small runs on the caller's
   * thread, and the run fails as {@link Scratch#isTooSlow} if it is not.
   */
  public void keepOffLoop() {
    mayUseLoop = false;
  }

  /** The next page of the result. Time that the client takes in between is not the query's. */
  public CompletableFuture<Page> next() {
    startNanos = backend().nanoTime();
    return output.next().thenCompose(page -> confirmed(holdWhileSent(page)));
  }

  /** A client may take its time, and a page is encoded in pieces of at least one whole row. */
  private Page holdWhileSent(Page page) {
    long rowCharacters = 0;
    for (Vector column : page.columns()) {
      rowCharacters += column instanceof Vector.Texts texts ? texts.longest() : 0;
    }
    long piece = Math.min(VALUES_IN_A_PIECE, page.size() * rowCharacters / CHARACTERS_PER_VALUE);
    backend()
        .hold(valuesHeld + HeldRows.valuesIn(page) + piece + rowCharacters / CHARACTERS_PER_VALUE);
    return page;
  }

  /** Runs the plan for its statistics, and returns the number of rows. */
  public CompletableFuture<Long> count() {
    startNanos = backend().nanoTime();
    long[] rows = {0};
    return Draining.forEach(output, page -> completedFuture(rows[0] += page.size()))
        .thenCompose(_ -> confirmed(rows[0]));
  }

  private <T> CompletableFuture<T> confirmed(T answer) {
    if (unconfirmed.isEmpty()) {
      return completedFuture(answer);
    }
    TableSchema table = unconfirmed.removeFirst();
    return scan(table, Planner.probe(table)).thenCompose(_ -> confirmed(answer));
  }

  public ScanStatistics statistics() {
    return statistics;
  }

  /** How many regions all scans so far would have read without their filters. */
  public int regionsInReach() {
    return regionsInReach;
  }

  Pages pagesOf(Plan.Scan scan) {
    WaitingRows waiting = session.overlayOf(scan.table());
    return waiting == null ? new ScanPages(this, scan) : new OverlaidScan(this, waiting, scan);
  }

  CompletableFuture<List<ScanResult>> scan(TableSchema table, ScanPlan plan) {
    return backend().scan(table, plan, use);
  }

  ReadBackend backend() {
    return session.backend();
  }

  SqlLimits limits() {
    return limits;
  }

  <T> CompletableFuture<T> work(long values, Supplier<T> task) {
    requireWanted();
    valuesOnLoop += Math.clamp(values, VALUES_IN_ANY_STEP, VALUES_WORTH_A_THREAD);
    if (mayUseLoop && valuesOnLoop < VALUES_WORTH_A_THREAD) {
      return completedFuture(Scratch.briefly(task));
    }
    valuesOnLoop = 0;
    return backend().compute(task);
  }

  /** Called before a step holds this many values for a moment, besides those that are kept. */
  void hold(long values) {
    if (values > limits.heldValues() - valuesHeld) {
      throw Errors.pastLimit(
          "the query would hold more than "
              + limits.heldValues()
              + " values in memory: narrow its time range or columns, or add a LIMIT");
    }
    backend().hold(valuesHeld + values);
  }

  long mostHeld() {
    return Math.min(limits.heldValues(), backend().mostHeld());
  }

  /** How many more values could be kept. */
  long room() {
    return mostHeld() - valuesHeld;
  }

  /** Like {@link #hold}, but they count until they are released. */
  void keep(long values) {
    hold(values);
    valuesHeld += values;
  }

  void release(long values) {
    valuesHeld -= values;
  }

  /**
   * For a step that may end before its inputs do, which then never release what they keep. Steps
   * take turns, so whatever is kept while it makes a page is kept by one of those.
   */
  Pages freeingAtEnd(Pages step) {
    long[] kept = {0};
    return () -> {
      long before = valuesHeld;
      return step.next()
          .thenApply(page -> {
            kept[0] += valuesHeld - before;
            if (page.last()) {
              release(kept[0]);
            }
            return page;
          });
    };
  }

  boolean isConfirmed(TableSchema table) {
    return placeOf(table) < 0;
  }

  private int placeOf(TableSchema table) {
    int place = unconfirmed.size() - 1;
    while (place >= 0 && unconfirmed.get(place).id() != table.id()) {
      place--;
    }
    return place;
  }

  void startedScan(TableSchema table) {
    for (int place; (place = placeOf(table)) >= 0; ) {
      unconfirmed.remove(place);
    }
    regionsInReach += backend().regionCount(table);
  }

  private void requireWanted() {
    if (session.cancellations() != cancellationsBefore) {
      throw Session.cancelled();
    }
  }

  /** Called with each round of a scan, which is where a query can be stopped. */
  void scanned(ScanStatistics more) {
    statistics = statistics.plus(more);
    requireWanted();
    Duration limit = session.settings().statementTimeout(limits.time());
    if (backend().nanoTime() - startNanos > limit.toNanos()) {
      throw new TallowException(
          ErrorCode.CANCELLED,
          "canceling statement due to statement timeout of " + limit.toMillis() + " ms");
    }
  }
}
