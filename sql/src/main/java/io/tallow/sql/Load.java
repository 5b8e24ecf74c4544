package io.tallow.sql;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.Column;
import io.tallow.model.FieldDefault;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Transaction;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.micros.StoredTimes;
import io.tallow.sql.modify.Constraints;
import io.tallow.sql.modify.PreparedRows;
import io.tallow.sql.modify.UpsertedKeys;
import io.tallow.sql.run.Draining;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Any number of rows on their way into a table, for COPY and INSERT ... SELECT. They are checked as
 * they come and held for a while, so that a bad value in a load of ordinary size stores nothing.
 */
public final class Load {
  private static final long MOST_HELD_BYTES = 16 << 20;
  private static final int VALUES_IN_A_WRITE = 200_000;
  private static final int BYTES_IN_A_WRITE = 8 << 20;
  private static final int BYTES_PER_VALUE = 12;
  private static final int BYTES_PER_TEXT = 40;
  private static final int BYTES_PER_COLUMN = 64;

  private record Held(Page rows, long bytes) {}

  private final Session session;
  private final TableName name;
  private final Targets targets;
  private final @Nullable UpsertedKeys keys;
  private final Sources sources;
  private final StoredTimes storedTimes;
  private final boolean holdsAll;

  /** With the defaults that are filled in before a write. */
  private final int valuesInARow;

  private boolean isDeferred;
  private final Reservation memory;
  private final Deque<Held> held = new ArrayDeque<>();
  private TableSchema latest;
  private long heldBytes;
  private long stored;

  /** Those that no rollback can take back. A new UNIQUE defers the rest of a load to its commit. */
  private long storedForGood;

  private boolean writing;
  private boolean rehearsing;

  /**
   * The session is the statement's own. The load must end by {@link #finish} or {@link #abandon}.
   *
   * @param sources the tables that the rows are read from
   */
  Load(Session session, TableName name, Targets targets, List<TableSchema> sources) {
    this.session = session;
    this.name = new TableName(name.qualifier(), new Name(targets.table().name(), true));
    this.targets = targets;
    this.storedTimes = new StoredTimes(session);
    this.keys = targets.needsDistinctKeys() ? new UpsertedKeys(session.backend(), targets) : null;
    this.sources = new Sources(sources, targets);
    // A query of the target would otherwise come upon the rows that it inserts.
    this.holdsAll = sources.contains(targets.table());
    this.isDeferred = session.defers(targets.table()) || targets.table().isWrittenInTurn();
    this.latest = targets.table();
    this.valuesInARow =
        targets.columns().size()
            + (int)
                FieldDefault.of(latest).stream().filter(each -> each.defaults() != null).count();
    session.transaction().block().noteCopyOf(sources);
    this.memory = session.backend().reserve(session.database());
    session.backend().keepCancellable();
  }

  public List<Column> columns() {
    return targets.columns();
  }

  /** Refuses a row that lacks a value which it needs. */
  public void check(IntPredicate isNull) {
    targets.check(isNull);
  }

  /** The account for what is held until the load ends. */
  public Reservation memory() {
    return memory;
  }

  /** Takes rows that have been checked. The future completes when there is room for more. */
  public CompletableFuture<?> add(Page page) {
    requireWanted();
    int from = 0;
    long bytes = 0;
    for (int row = 0; row < page.size(); row++) {
      bytes += bytesOf(page, row);
      if (row == page.size() - 1 || isFull(row + 1 - from, bytes)) {
        bytes += (long) BYTES_PER_COLUMN * page.columns().size();
        memory.charge(bytes);
        held.add(new Held(page.range(from, row + 1, false), bytes));
        heldBytes += bytes;
        from = row + 1;
        bytes = 0;
      }
    }
    return heldBytes > MOST_HELD_BYTES && !holdsAll ? storeHeld() : completedFuture(this);
  }

  /** Tells whether it has stored rows before its end, or may do so soon. */
  public boolean isLarge() {
    return stored > 0 || heldBytes > MOST_HELD_BYTES / 2;
  }

  /** Stores the rest, and gives the number of all rows. */
  public CompletableFuture<Long> finish() {
    return storeHeld()
        .thenCompose(_ -> Constraints.requireUnique(session, latest))
        .thenApply(_ -> {
          memory.close();
          session.transaction().noteChanges(storedForGood > 0 ? 1 : 0, null);
          return stored;
        });
  }

  /** Ends a load that failed, and gives the error with what has become of its rows. */
  public TallowException abandon(Throwable failure) {
    memory.close();
    held.clear();
    TallowException error = TallowException.of(failure);
    boolean inDoubt = writing && !isDeferred && Transaction.leavesDoubt(error);
    if (storedForGood == 0 && !inDoubt) {
      return error;
    }
    session.transaction().noteDoubt(1);
    String outcome =
        storedForGood == 0
            ? "some rows may have been stored"
            : "the first "
                + storedForGood
                + " rows were stored"
                + (inDoubt ? ", and some more may have been" : "");
    return new TallowException(error.code(), error.getMessage() + "; " + outcome);
  }

  /** Fails as {@link #addAll} would, and stores nothing. */
  CompletableFuture<Long> rehearse(Result result) {
    rehearsing = true;
    return takeAll(result)
        .thenCompose(_ -> storeHeld())
        .thenApply(_ -> stored)
        .whenComplete((_, _) -> memory.close());
  }

  /** Stores all rows of a query's result. */
  CompletableFuture<Long> addAll(Result result) {
    return takeAll(result)
        .thenCompose(_ -> finish())
        .exceptionallyCompose(failure -> failedFuture(abandon(failure)));
  }

  private CompletableFuture<?> takeAll(Result result) {
    CompletableFuture<?> first = completedFuture(result.first()).thenCompose(this::checkAndAdd);
    CompletableFuture<?> all =
        result.first().last()
            ? first
            : first.thenCompose(_ -> Draining.forEach(result.rest(), this::checkAndAdd));
    return keys == null ? all : all.thenCompose(_ -> requireNonNull(keys).requireDistinct());
  }

  private CompletableFuture<?> checkAndAdd(Page page) {
    IntStream.range(0, page.size())
        .forEach(row -> check(position -> page.column(position).isNull(row)));
    return keys == null ? add(page) : keys.add(page, memory).thenCompose(_ -> add(page));
  }

  private boolean isFull(long rows, long bytes) {
    return rows * valuesInARow >= VALUES_IN_A_WRITE || bytes >= BYTES_IN_A_WRITE;
  }

  private static long bytesOf(Page page, int row) {
    long bytes = 0;
    for (Vector column : page.columns()) {
      bytes += BYTES_PER_VALUE;
      if (column instanceof Vector.Texts texts && !texts.isNull(row)) {
        bytes += BYTES_PER_TEXT + 2L * texts.get(row).length();
      }
    }
    return bytes;
  }

  private void requireWanted() {
    if (session.cancellations() > 0) {
      throw Session.cancelled();
    }
  }

  /** One write after another, so that a later row wins. */
  private CompletableFuture<?> storeHeld() {
    if (held.isEmpty()) {
      return completedFuture(this);
    }
    requireWanted();
    List<Row> rows = new ArrayList<>();
    long bytes = 0;
    while (!held.isEmpty() && !isFull(rows.size(), bytes)) {
      Held next = held.remove();
      IntStream.range(0, next.rows().size()).forEach(row -> rows.add(new Row(next.rows(), row)));
      bytes += next.bytes();
    }
    long taken = bytes;
    return write(new Piece(targets, rows, stored, !sources.read().isEmpty()))
        .thenCompose(_ -> {
          writing = false;
          stored += rows.size();
          storedForGood += isDeferred ? 0 : rows.size();
          heldBytes -= taken;
          memory.release(taken);
          return storeHeld();
        });
  }

  private CompletableFuture<?> write(Piece piece) {
    return Replanning.run(
        session,
        name,
        Backend.Access.WRITE,
        table -> {
          if (!targets.fit(table)) {
            throw Replanning.tableChanged();
          }
          sources.requireStorable(session.backend());
          return () ->
              PreparedRows.of(session, storedTimes, table, piece, _ -> targets)
                  .thenCompose(rows -> {
                    writing = true;
                    latest = table;
                    isDeferred = session.defers(table);
                    return (rehearsing ? rows.rehearse() : rows.write()).thenApply(_ -> piece);
                  });
        });
  }

  private record Row(Page page, int index) {
    IntFunction<Expression.Constant> values(Targets targets) {
      return column ->
          Expression.Constant.at(
              ValueType.of(targets.columns().get(column)), page.column(column), index);
    }
  }

  private record Piece(Targets targets, List<Row> rows, long rowsBefore, boolean areFromTables)
      implements InsertedRows {

    @Override
    public Set<Column> columnsUsed() {
      return targets.used();
    }

    @Override
    public int size() {
      return rows.size();
    }

    @Override
    public List<Column> columnsOf(int row) {
      return targets.columns();
    }

    @Override
    public IntFunction<Expression.Constant> valuesOf(int row) {
      return rows.get(row).values(targets);
    }
  }
}
