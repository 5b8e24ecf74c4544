package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.BoundUpsert;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.GivenRow;
import io.tallow.sql.bind.InsertSelect;
import io.tallow.sql.bind.InsertValues;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.micros.StoredTimes;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the effect of an upsert, from the rows that it gives and those that have their keys.
 */
final class Upserts implements Reading {
  private interface Work {
    CompletableFuture<Result> run(
        @Nullable String key, Function<Effect, CompletableFuture<Result>> finish);
  }

  private final Session session;
  private final Targets targets;
  private final TableSchema table;
  private final List<Column> columns;
  private final Work work;
  private final BoundUpsert bound;
  private final NewRows completion;
  private final boolean readsOwnTable;
  private final boolean readsTables;

  /** False if ON CONFLICT names a unique index, so that a taken primary key is an error. */
  private final boolean mergesByKey;

  Upserts(Context context, SqlLimits limits, Tables tables, Modification.Upsert upsert) {
    session = context.session();
    if (upsert.insert() instanceof Statement.InsertQuery query) {
      ColumnIds ids = new ColumnIds();
      InsertSelect select = InsertSelect.bind(context, tables, ids, query);
      targets = select.targets();
      readsOwnTable = select.read().contains(targets.table());
      readsTables = !select.read().isEmpty();
      work =
          (key, finish) -> {
            Plan source =
                new Staging(limits, context.sendsNewSteps(), ids).start(select.rows().projection());
            // A query of the target would come upon the pieces that are already stored.
            return Backfill.keepsStoredValues(upsert)
                    && upsert.returning().isEmpty()
                    && !readsOwnTable()
                    && !session.defers(select.targets().table())
                ? new Backfill(session, upsert, select.targets(), key, this::effectOfRows)
                    .run(source, tables.named(), finish)
                : Edits.rowsOf(session, source, tables.named())
                    .thenCompose(this::effectOfRows)
                    .thenCompose(finish);
          };
    } else {
      var values =
          new InsertValues(
              context,
              tables.stored(upsert.table(), Backend.Access.WRITE),
              (Statement.Insert) upsert.insert());
      targets = values.targets();
      readsOwnTable = false;
      readsTables = false;
      work =
          (_, finish) ->
              effectOf(
                      IntStream.range(0, values.size())
                          .mapToObj(row -> new GivenRow(values.targets(), values.valuesOf(row)))
                          .toList())
                  .thenCompose(finish);
    }
    Modification.Conflict conflict = upsert.conflict();
    if (!upsert.returning().isEmpty() || (conflict != null && !conflict.assignments().isEmpty())) {
      var _ = tables.stored(upsert.table(), Backend.Access.READ);
    }
    table = targets.table();
    bound = BoundUpsert.bind(context, tables, targets, upsert);
    columns = table.columns();
    completion = new NewRows(session, table);
    mergesByKey =
        conflict == null
            || bound.arbiters().isEmpty()
            || (conflict.key().isEmpty() && conflict.constraint() == null);
  }

  @Override
  public TableSchema table() {
    return table;
  }

  @Override
  public boolean readsOwnTable() {
    return readsOwnTable;
  }

  @Override
  public CompletableFuture<Boolean> confirms(Correction staged) {
    var found = new CompletableFuture<Effect>();
    return work.run(
            null,
            effect -> {
              found.complete(effect);
              return completedFuture(Result.done(""));
            })
        .thenCompose(_ -> found)
        .thenApply(later -> SecondReading.repeats(session, (Correction.Listed) staged, later));
  }

  List<ResultColumn> returnedColumns() {
    return bound.returning().resultColumns();
  }

  /** Gives its effect to {@code finish}, unless it is so large that it is stored in pieces. */
  CompletableFuture<Result> run(
      @Nullable String key, Function<Effect, CompletableFuture<Result>> finish) {
    return completion
        .awaitTurn()
        .thenCompose(_ -> work.run(key, found -> finish.apply(found.followedBy(this::afterwards))));
  }

  private CompletableFuture<?> afterwards() {
    completion.noteWritten();
    return Constraints.requireUnique(session, table);
  }

  private CompletableFuture<Effect> effectOfRows(List<List<Constant>> rows) {
    return effectOf(rows.stream().map(row -> new GivenRow(targets, row::get)).toList());
  }

  private CompletableFuture<Effect> effectOf(List<GivenRow> given) {
    Edits.requireListable((long) given.size() * targets.columns().size());
    given.forEach(row -> targets.check(position -> !row.values().apply(position).hasValue()));
    List<GivenRow> completed = completion.complete(given);
    if (mergesByKey && doesNothing() && !bound.arbiters().isEmpty()) {
      return Constraints.withoutConflicts(session, table, bound.arbiters(), completed)
          .thenCompose(free -> effectOfCompleted(free, Map.of()));
    }
    CompletableFuture<List<GivenRow>> rows = completedFuture(completed);
    for (TableDeclaration.Index index : bound.arbiters()) {
      rows = rows.thenCompose(all -> Constraints.withKeysOfConflicts(session, table, index, all));
    }
    return rows.thenCompose(all ->
        requireFreeKeys(completed, all)
            .thenCompose(_ -> effectOfCompleted(all, asGiven(completed, all))));
  }

  /** The rows that a unique index has led to another key, by that key. EXCLUDED means these. */
  private Map<RowKey, GivenRow> asGiven(List<GivenRow> given, List<GivenRow> matched) {
    Map<RowKey, GivenRow> byKey = new HashMap<>();
    for (int i = 0; !mergesByKey && !doesNothing() && i < given.size(); i++) {
      RowKey key = matched.get(i).key();
      if (!key.equals(given.get(i).key())) {
        byKey.put(key, given.get(i));
      }
    }
    return byKey;
  }

  /** A row that the named index did not match is inserted, and so needs a key of its own. */
  private CompletableFuture<?> requireFreeKeys(List<GivenRow> before, List<GivenRow> matched) {
    if (mergesByKey) {
      return completedFuture(this);
    }
    Set<RowKey> keys = new HashSet<>();
    for (int i = 0; i < before.size(); i++) {
      if (before.get(i).equals(matched.get(i)) && !keys.add(before.get(i).key())) {
        throw Constraints.duplicateIn(table.keyName());
      }
    }
    return Edits.existing(session, table, keys)
        .thenAccept(taken -> {
          if (!taken.isEmpty()) {
            throw Constraints.duplicateIn(table.keyName());
          }
        });
  }

  private CompletableFuture<Effect> effectOfCompleted(
      List<GivenRow> rows, Map<RowKey, GivenRow> excluded) {
    boolean movesRows =
        !excluded.isEmpty()
            && bound.assigned().stream().anyMatch(column -> column.role() != ColumnRole.FIELD);
    List<Column> filled = rows.isEmpty() ? targets.columns() : rows.getFirst().columns();
    List<Column> written =
        fieldsAmong(
            column -> movesRows || filled.contains(column) || bound.assigned().contains(column));
    Set<Integer> used = new HashSet<>();
    Stream.of(bound.values(), List.of(bound.condition()), bound.returning().values())
        .flatMap(List::stream)
        .forEach(each -> used.addAll(each.columnIds()));
    List<Column> read =
        doesNothing()
            ? List.of()
            : fieldsAmong(
                column -> written.contains(column) || used.contains(columns.indexOf(column)));
    List<Column> set = movesRows ? Expressions.concat(written, table.rowKey()) : written;
    return rehearse(rows)
        .thenCompose(given ->
            Edits.stored(session, table, given.keySet(), read)
                .thenCompose(stored ->
                    session.backend().compute(() -> changes(given, excluded, stored, read, set))))
        .thenCompose(changes ->
            movesRows
                ? new KeyChanges(session, table, set)
                    .of(changes.edits())
                    .thenApply(all -> effect(changes, all))
                : completedFuture(
                    effect(
                        changes,
                        Edits.of(table, read, set, List.copyOf(changes.edits().values())))));
  }

  private boolean doesNothing() {
    return bound.condition().equals(Constant.FALSE);
  }

  private List<Column> fieldsAmong(Predicate<Column> wanted) {
    return columns.stream()
        .filter(column -> column.role() == ColumnRole.FIELD)
        .filter(wanted)
        .toList();
  }

  /** Holds the rows to all that a write is held to, and finds the stored times that they mean. */
  private CompletableFuture<Map<RowKey, GivenRow>> rehearse(List<GivenRow> rows) {

    session.backend().keepCancellable();
    return new StoredTimes(session)
        .match(table, new GivenRows(targets.used(), rows, 0, false), readsTables)
        .thenCompose(matched ->
            session
                .backend()
                .rehearse(table, matched)
                .thenCompose(_ -> session.backend().compute(() -> byKey(matched))));
  }

  private Map<RowKey, GivenRow> byKey(InsertedRows rows) {
    Map<RowKey, GivenRow> byKey = new LinkedHashMap<>();
    for (int i = 0; i < rows.size(); i++) {
      var row = new GivenRow(targets, rows.columnsOf(i), rows.valuesOf(i));
      if (byKey.putIfAbsent(row.key(), row) != null && !doesNothing()) {
        throw new TallowException(
            ErrorCode.CARDINALITY_VIOLATION,
            "the INSERT cannot affect row a second time: two of its rows have the same key");
      }
    }
    return byKey;
  }

  /** The rows that change: their edits, as they were given, and what RETURNING says of them. */
  private record Changes(Map<RowKey, Correction.Edit> edits, List<GivenRow> given, Page returned) {}

  private Changes changes(
      Map<RowKey, GivenRow> given,
      Map<RowKey, GivenRow> excluded,
      Map<RowKey, List<Constant>> stored,
      List<Column> read,
      List<Column> written) {
    Map<RowKey, Correction.Edit> edits = new LinkedHashMap<>();
    List<GivenRow> changed = new ArrayList<>();
    List<List<Constant>> returned = new ArrayList<>();
    given.forEach((key, row) -> {
      List<Constant> before = stored.get(key);
      if (before == null) {
        completion.requireWhole(row);
      }
      Function<Column, Constant> result =
          before == null
              ? row::value
              : updated(
                  column ->
                      read.contains(column) ? before.get(read.indexOf(column)) : row.value(column),
                  excluded.getOrDefault(key, row));
      if (result != null) {
        edits.put(key, Edits.edit(table, key, before, written.stream().map(result).toList()));
        changed.add(excluded.containsKey(key) ? withKey(row, result) : row);
        returned.add(
            bound.returning().values().stream()
                .map(value -> evaluate(value, result, row))
                .toList());
      }
    });
    List<ValueType> types = returnedColumns().stream().map(ResultColumn::type).toList();
    return new Changes(edits, changed, Edits.pageOf(types, returned));
  }

  private GivenRow withKey(GivenRow row, Function<Column, Constant> result) {
    GivenRow moved = row;
    for (Column column : table.rowKey()) {
      moved = moved.with(column, result.apply(column));
    }
    return moved;
  }

  /** A row that gets another key takes two edits, but counts once. */
  private Effect effect(Changes changes, Correction.Listed listed) {
    long surplus = (long) listed.edits().size() - changes.edits().size();
    return new Effect(table, listed, -surplus, returnedColumns(), changes.returned())
        .writing(new GivenRows(targets.used(), changes.given(), 0, false));
  }

  /** Returns what a stored row becomes, or null if it is left alone. */
  private @Nullable Function<Column, Constant> updated(
      Function<Column, Constant> old, GivenRow excluded) {
    if (!evaluate(bound.condition(), old, excluded).equals(Constant.TRUE)) {
      return null;
    }
    List<Constant> values =
        bound.values().stream().map(value -> evaluate(value, old, excluded)).toList();
    List<Column> assigned = bound.assigned();
    return column ->
        assigned.contains(column) ? values.get(assigned.indexOf(column)) : old.apply(column);
  }

  private Constant evaluate(Expression value, Function<Column, Constant> stored, GivenRow given) {
    int width = columns.size();
    Rows both =
        Rows.of(
            1,
            id ->
                (id < width ? stored.apply(columns.get(id)) : given.value(columns.get(id - width)))
                    .repeat(1));
    return Constant.at(value.type(), Evaluator.evaluate(value, both), 0);
  }
}
