package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.FieldDefault;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.api.WaitingRows;
import io.tallow.sql.bind.GivenRow;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.micros.StoredTimes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a plain INSERT or a COPY, once they follow all that their table declares. */
public final class PreparedRows {
  private final Session session;
  private final TableSchema table;
  private final NewRows completion;
  private final IntFunction<Targets> targets;
  private final StoredTimes times;
  private InsertedRows rows;
  private Set<RowKey> lookedUp = Set.of();
  private Set<RowKey> foundStored = Set.of();

  /** What to try first, if the times of the rows have not been matched. */
  private @Nullable InsertedRows unmatched;

  private PreparedRows(
      Session session,
      StoredTimes times,
      TableSchema table,
      InsertedRows rows,
      IntFunction<Targets> targets) {
    this.times = times;
    this.session = session;
    this.table = table;
    this.rows = rows;
    this.targets = targets;
    completion = new NewRows(session, table);
  }

  /** {@code targets} gives those of each row's statement. Nothing is stored yet. */
  public static CompletableFuture<PreparedRows> of(
      Session session,
      StoredTimes times,
      TableSchema table,
      InsertedRows given,
      IntFunction<Targets> targets) {
    var prepared = new PreparedRows(session, times, table, given, targets);
    return prepared.completion.awaitTurn().thenCompose(_ -> prepared.prepare());
  }

  private CompletableFuture<PreparedRows> prepare() {
    boolean isOneWrite =
        completion.isNeedless()
            && !session.defers(table)
            && IntStream.range(0, rows.size()).noneMatch(row -> targets.apply(row).mayClear());
    unmatched = isOneWrite ? times.unmatched(table, rows) : null;
    if (unmatched != null) {
      return completedFuture(this);
    }
    if (completion.isNeedless()) {
      return matchTimes().thenApply(_ -> this);
    }
    return beforePass()
        .thenRun(() ->
            rows = GivenRows.replacing(rows, completion.complete(GivenRows.listOf(rows, targets))))
        .thenCompose(_ -> matchTimes())
        .thenCompose(_ -> beforePass())
        .thenCompose(_ -> spareExistingRows())
        .thenApply(_ -> this);
  }

  private CompletableFuture<?> beforePass() {
    return session.backend().beforePassOver(rows);
  }

  private CompletableFuture<?> matchTimes() {
    unmatched = null;
    return times.match(table, rows, rows.areFromTables()).thenAccept(matched -> rows = matched);
  }

  /** A row that exists gets no defaults, and may leave out a NOT NULL field. */
  private CompletableFuture<?> spareExistingRows() {
    List<GivenRow> completed = GivenRows.listOf(rows, targets);
    if (completion.areAllNew()) {
      completed.forEach(completion::requireWhole);
      return completedFuture(completed);
    }
    List<FieldDefault> nulled = completion.nulledIn(completed);
    List<GivenRow> all =
        completed.stream().map(row -> completion.withDefaultsOf(nulled, row)).toList();
    Set<RowKey> inDoubt = keysOf(all, completion::dependsOnBeingNew);
    // Under the table's turn nobody else can add these rows, but a DELETE takes no turn.
    Set<RowKey> neededIfStored =
        keysOf(all, row -> !table.hasTime() && completion.omitsUniqueDefault(row));
    neededIfStored.removeAll(inDoubt);
    inDoubt.addAll(neededIfStored);
    if (inDoubt.isEmpty()) {
      return completedFuture(all);
    }
    return Edits.existing(session, table, inDoubt)
        .thenAccept(existing -> {
          foundStored = new HashSet<>(existing);
          List<GivenRow> spared = new ArrayList<>(all.size());
          for (GivenRow row : all) {
            if (existing.add(row.key())) {
              completion.requireWhole(row);
              spared.add(row);
            } else {
              spared.add(completion.withoutDefaults(row));
            }
          }
          rows =
              GivenRows.replacing(rows, spared).nulling(foundStored.isEmpty() ? List.of() : nulled);
          neededIfStored.removeAll(foundStored);
          inDoubt.removeAll(neededIfStored);
          lookedUp = inDoubt;
        });
  }

  private static Set<RowKey> keysOf(List<GivenRow> rows, Predicate<GivenRow> test) {
    return rows.stream()
        .filter(test)
        .map(GivenRow::key)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /**
   * Fails as {@link #write} would, and stores nothing. The later queries of a trial see the rows.
   */
  public CompletableFuture<?> rehearse() {
    if (unmatched != null) {
      return matchTimes().thenCompose(_ -> rehearse());
    }
    WaitingRows waiting = session.waitingRows();
    for (int row = 0; waiting != null && row < rows.size(); row++) {
      waiting.add(table, rows.columnsOf(row), rows.valuesOf(row));
    }
    return session.backend().rehearse(table, rows);
  }

  /** The caller must check {@link Constraints#requireUnique} once its statement has written all. */
  public CompletableFuture<?> write() {
    if (unmatched != null) {
      return session
          .backend()
          .write(table, unmatched)
          .thenApply(_ -> true)
          .exceptionallyCompose(failure ->
              TallowException.unwrap(failure) instanceof StaleSchemaException
                  ? matchTimes().thenCompose(_ -> write()).thenApply(_ -> true)
                  : failedFuture(failure));
    }
    return session.carries(table)
        ? session.carryAllOrNone(() ->
            new CarriedEdits(session, table)
                .relyOn(lookedUp, foundStored)
                .thenCompose(_ -> beforePass())
                .thenCompose(_ -> store()))
        : store();
  }

  private CompletableFuture<Void> store() {
    CompletableFuture<?> written =
        !completion.isNeedless() && completion.areAllNew()
            ? session.backend().write(table, rows)
            : Clearing.write(session, table, rows, targets, foundStored);
    return written.thenRun(completion::noteWritten);
  }
}
