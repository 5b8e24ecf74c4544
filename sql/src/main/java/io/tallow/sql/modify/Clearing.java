package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.GivenRow;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.bind.Targets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Writes rows in which a NULL takes away a stored value. A write can only add values, so those that
 * must go are first removed by a correction. Most often there are none, which one read shows.
 */
public final class Clearing implements InsertedRows {
  private final Session session;
  private final TableSchema table;
  private final InsertedRows rows;
  private final IntFunction<GivenRow> given;

  /** For each key, the ids of the fields whose last value among the rows is such a NULL. */
  private final Map<RowKey, Set<Integer>> cleared = new LinkedHashMap<>();

  private Clearing(
      Session session, TableSchema table, InsertedRows rows, IntFunction<GivenRow> given) {
    this.session = session;
    this.table = table;
    this.rows = rows;
    this.given = given;
  }

  /** As {@link Backend#write}, with the targets of each row's statement. */
  public static CompletableFuture<?> write(
      Session session, TableSchema table, InsertedRows rows, IntFunction<Targets> targets) {
    IntFunction<GivenRow> given =
        row -> new GivenRow(targets.apply(row), rows.columnsOf(row), rows.valuesOf(row));
    // Until then a plain INSERT must mean what it means at a gateway of 0.4.0.
    boolean mayCorrect = session.backend().isVersionOn(5);
    return IntStream.range(0, rows.size())
            .filter(row -> targets.apply(row).mayClear())
            .mapToObj(given)
            .anyMatch(row -> (mayCorrect || row.targets().upserts()) && clearsAny(row))
        ? new Clearing(session, table, rows, given).clearAndWrite()
        : session.backend().write(table, rows);
  }

  private static boolean clearsAny(GivenRow row) {
    Targets targets = row.targets();
    return targets.mayClear()
        && IntStream.range(0, targets.columns().size())
            .anyMatch(i ->
                !row.values().apply(i).hasValue()
                    && targets.isClearedByNull(targets.columns().get(i)));
  }

  private CompletableFuture<?> clearAndWrite() {
    IntStream.range(0, rows.size()).mapToObj(given).forEach(this::note);
    cleared.values().removeIf(Set::isEmpty);
    Set<Integer> ids = new HashSet<>();
    cleared.values().forEach(ids::addAll);
    List<Column> fields =
        table.columns().stream().filter(column -> ids.contains(column.id())).toList();
    int keysAtOnce = Math.ceilDiv(Edits.MOST_VALUES / 4, fields.size() + table.rowKey().size());
    CompletableFuture<?> done = completedFuture(this);
    for (List<RowKey> keys :
        cleared.keySet().stream().gather(Gatherers.windowFixed(keysAtOnce)).toList()) {
      done = done.thenCompose(_ -> Edits.untilSerialized(session, () -> clear(keys, fields)));
    }
    return done.thenCompose(_ -> session.backend().write(table, this));
  }

  private void note(GivenRow row) {
    Set<Integer> ids = cleared.computeIfAbsent(row.key(), _ -> new HashSet<>());
    List<Column> columns = row.columns();
    for (int i = 0; i < columns.size(); i++) {
      if (row.values().apply(i).hasValue()) {
        ids.remove(columns.get(i).id());
      } else if (row.targets().isClearedByNull(columns.get(i))) {
        ids.add(columns.get(i).id());
      }
    }
  }

  private CompletableFuture<Boolean> clear(List<RowKey> keys, List<Column> fields) {
    if (session.carries(table)) {
      return new CarriedEdits(session, table)
          .clear(keys, key -> requireNonNull(cleared.get(key)))
          .thenApply(_ -> true);
    }
    return Edits.stored(session, table, new LinkedHashSet<>(keys), fields)
        .thenCompose(stored -> {
          List<Correction.Edit> edits = new ArrayList<>();
          for (RowKey key : keys) {
            List<Constant> before = stored.getOrDefault(key, List.of());
            List<Constant> after =
                IntStream.range(0, before.size())
                    .mapToObj(i -> unlessCleared(key, fields.get(i), before.get(i)))
                    .toList();
            if (!after.equals(before)) {
              edits.add(Edits.edit(table, key, before, after));
            }
          }
          Backend backend = session.backend();
          return edits.isEmpty()
              ? completedFuture(false)
              : backend
                  .rehearse(table, this)
                  .thenCompose(_ -> session.correctable(table))
                  .thenCompose(target ->
                      backend
                          .rowChanges()
                          .correct(target, Edits.of(table, fields, fields, edits), null))
                  .thenApply(_ -> true);
        });
  }

  private Constant unlessCleared(RowKey key, Column column, Constant value) {
    return cleared.getOrDefault(key, Set.of()).contains(column.id())
        ? Constant.nullOf(value.type())
        : value;
  }

  /** Leaves out the values that a later row clears. */
  @Override
  public IntFunction<Constant> valuesOf(int index) {
    GivenRow row = given.apply(index);
    RowKey key = row.key();
    List<Column> columns = row.columns();
    return i -> unlessCleared(key, columns.get(i), row.values().apply(i));
  }

  @Override
  public List<Column> columnsOf(int index) {
    return rows.columnsOf(index);
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public Set<Column> columnsUsed() {
    return rows.columnsUsed();
  }

  @Override
  public long rowsBefore() {
    return rows.rowsBefore();
  }

  @Override
  public boolean areFromTables() {
    return rows.areFromTables();
  }
}
