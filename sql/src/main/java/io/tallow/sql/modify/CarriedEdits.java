package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.Database;
import io.tallow.model.RowEffect;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.NetRows;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Block;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.plan.Expressions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Notes updates and deletes in a session's block, whose commit carries them out (S19). */
public record CarriedEdits(Session session, TableSchema table) {
  /** An owner may have heard the hosts' time a little sooner than this gateway. */
  private static final long OWNERS_LEAD_NANOS = Duration.ofSeconds(1).toNanos();

  /** The check runs once the rows are fixed, which is when it has read what the commit compares. */
  CompletableFuture<RowChanges.Count> add(
      Correction.Listed listed, @Nullable Supplier<CompletableFuture<?>> lastCheck) {
    List<Column> key = keyColumns();
    Map<RowKey, Correction.Edit> edits = new LinkedHashMap<>();
    listed.edits().forEach(edit -> edits.put(RowKey.of(key, keyOf(edit)::get), edit));
    return committed(edits.keySet())
        .thenCompose(found ->
            leaveOutExpired(edits, found.keySet(), listed.showsInRollupsOf(table))
                .thenApply(_ -> found))
        .thenCompose(found ->
            lastCheck == null
                ? CompletableFuture.completedFuture(found)
                : lastCheck.get().thenApply(_ -> found))
        .thenApply(found -> {
          List<Correction.Edit> asCommitted = new ArrayList<>();
          edits.forEach((each, edit) ->
              asCommitted.add(
                  new Correction.Edit(edit.tags(), edit.time(), found.get(each), null)));
          carry(
              asCommitted,
              Correction.Edit::before,
              table.fields(),
              RowEffect.COMMITTED,
              RowEffect.NOT_COMMITTED);
          carry(
              List.copyOf(edits.values()),
              Correction.Edit::before,
              named(listed.compared()),
              RowEffect.READ,
              RowEffect.READ_AS_ABSENT);
          carry(
              List.copyOf(edits.values()),
              Correction.Edit::after,
              named(listed.assigned()),
              RowEffect.ASSIGN,
              RowEffect.REMOVE);
          listed.expired().forEach(where -> session.carry(table, where));
          return new RowChanges.Count(listed.edits().size(), false);
        });
  }

  /** A row that has expired since it was read counts as changed first, unless a view could tell. */
  private CompletableFuture<?> leaveOutExpired(
      Map<RowKey, Correction.Edit> edits,
      Set<RowKey> found,
      Predicate<Correction.Edit> showsInRollups) {
    long oldestLive = table.oldestLiveTime(session.backend().expiryNanos() + OWNERS_LEAD_NANOS);
    Set<RowKey> gone = new LinkedHashSet<>();
    edits.forEach((key, edit) -> {
      if (key.time() < oldestLive
          && edit.before() != null
          && !found.contains(key)
          && !showsInRollups.test(edit)) {
        gone.add(key);
      }
    });
    if (gone.isEmpty()) {
      return CompletableFuture.completedFuture(this);
    }
    return Edits.existing(session, withHiddenRows(), gone)
        .thenAccept(ofBlock ->
            edits.keySet().removeIf(key -> gone.contains(key) && !ofBlock.contains(key)));
  }

  /**
   * Has the commit fail unless just those of the keys have a row that the statement found stored.
   */
  CompletableFuture<?> relyOn(Set<RowKey> keys, Set<RowKey> stored) {
    int atOnce = Math.ceilDiv(Edits.MOST_VALUES / 4, table.columns().size());
    CompletableFuture<?> done = CompletableFuture.completedFuture(this);
    for (List<RowKey> some : keys.stream().gather(Gatherers.windowFixed(atOnce)).toList()) {
      done =
          done.thenCompose(_ -> committed(new LinkedHashSet<>(some)))
              .thenAccept(found -> {
                carryAsCommitted(some, found);
                // Only the block's own earlier statements may account for a difference.
                carry(
                    some.stream()
                        .filter(key -> stored.contains(key) != found.containsKey(key))
                        .map(key ->
                            Edits.edit(table, key, stored.contains(key) ? List.of() : null, null))
                        .toList(),
                    Correction.Edit::before,
                    List.of(),
                    RowEffect.READ,
                    RowEffect.READ_AS_ABSENT);
              });
    }
    return done;
  }

  /**
   * Call it before the block truncates or drops the table, which forgets the rows that the commit
   * would have compared. They are compared now, and the commit requires that no write has followed.
   */
  public CompletableFuture<?> compareBeforeRemoval() {
    Block block = session.transaction().block();
    DraftTable drafted = block.touched(table);
    if (drafted == null || !NetRows.hasCorrection(drafted)) {
      return CompletableFuture.completedFuture(this);
    }
    Correction.Listed listed = new NetRows(drafted).correction();
    List<Column> key =
        keyColumns().stream()
            .filter(
                column -> column.role() == ColumnRole.TIME || listed.tagIds().contains(column.id()))
            .toList();
    Map<RowKey, Correction.Edit> edits = new LinkedHashMap<>();
    listed.edits().forEach(edit -> edits.put(RowKey.of(key, keyOf(edit)::get), edit));
    Database database = session.backend().databaseOf(table);
    return session
        .backend()
        .writeCounts(table)
        .thenAccept(counts ->
            block.add(
                database, new SchemaChange.RequireUnwritten(database.name(), table.name(), counts)))
        .thenCompose(_ ->
            Edits.stored(
                session.withoutCarriedRows(),
                withHiddenRows(),
                edits.keySet(),
                named(listed.compared())))
        .handle((found, failure) -> {
          if (failure != null && !Replanning.isStale(failure)) {
            throw TallowException.of(failure);
          }
          if (failure != null
              || edits.entrySet().stream()
                  .anyMatch(each ->
                      !Objects.equals(each.getValue().before(), found.get(each.getKey())))) {
            throw SeenTable.conflict("another client changed \"" + table.name() + "\"");
          }
          return this;
        });
  }

  private void carryAsCommitted(Collection<RowKey> keys, Map<RowKey, List<Constant>> found) {
    carry(
        keys.stream().map(key -> Edits.edit(table, key, found.get(key), null)).toList(),
        Correction.Edit::before,
        table.fields(),
        RowEffect.COMMITTED,
        RowEffect.NOT_COMMITTED);
  }

  /** Takes away some fields under each key. Another client may fill one that is empty now. */
  CompletableFuture<?> clear(List<RowKey> keys, BiPredicate<RowKey, Column> isCleared) {
    List<Column> fields = table.fields();
    return committed(new LinkedHashSet<>(keys))
        .thenAccept(found -> {
          Map<List<Column>, List<Correction.Edit>> byCleared = new LinkedHashMap<>();
          for (RowKey key : keys) {
            List<Column> cleared =
                fields.stream().filter(field -> isCleared.test(key, field)).toList();
            List<Constant> nulls =
                cleared.stream().map(field -> Constant.nullOf(ValueType.of(field))).toList();
            List<Constant> before = found.get(key);
            Correction.Edit edit = Edits.edit(table, key, before, nulls);
            byCleared.computeIfAbsent(cleared, _ -> new ArrayList<>()).add(edit);
          }
          carryAsCommitted(keys, found);
          byCleared.forEach((cleared, edits) ->
              carry(edits, Correction.Edit::after, cleared, RowEffect.ASSIGN, RowEffect.REMOVE));
        });
  }

  private CompletableFuture<Map<RowKey, List<Constant>>> committed(Set<RowKey> keys) {
    return Edits.stored(session.withoutCarriedRows(), withHiddenRows(), keys, table.fields());
  }

  private TableSchema withHiddenRows() {
    return session.backend().mayHideRows(table) ? table.withHiddenRows() : table;
  }

  /** Carries one side of the edits: with its values where it has a row, and else the key alone. */
  private void carry(
      List<Correction.Edit> edits,
      Function<Correction.Edit, @Nullable List<Constant>> side,
      List<Column> fields,
      RowEffect ofRow,
      RowEffect ofNone) {
    List<IntFunction<Constant>> rows = new ArrayList<>();
    List<IntFunction<Constant>> keys = new ArrayList<>();
    for (Correction.Edit edit : edits) {
      List<Constant> values = side.apply(edit);
      if (values == null) {
        keys.add(keyOf(edit)::get);
      } else {
        rows.add(Expressions.concat(keyOf(edit), values)::get);
      }
    }
    session.carry(table, ofRow, Expressions.concat(keyColumns(), fields), rows);
    session.carry(table, ofNone, keyColumns(), keys);
  }

  /** In the order of an edit's: the tags, and then the time if that tells rows apart. */
  private List<Column> keyColumns() {
    List<Column> tags =
        table.columns().stream().filter(column -> column.role() == ColumnRole.TAG).toList();
    return table.hasTime() || table.isKeyless()
        ? Expressions.concat(tags, List.of(table.timeColumn()))
        : tags;
  }

  private List<Constant> keyOf(Correction.Edit edit) {
    return table.hasTime() || table.isKeyless()
        ? Expressions.concat(edit.tags(), List.of(Constant.of(ValueType.TIMESTAMP, edit.time())))
        : edit.tags();
  }

  private List<Column> named(List<Expression.Column> inScan) {
    Map<Integer, Column> byId =
        table.columns().stream().collect(Collectors.toMap(Column::id, column -> column));
    return inScan.stream().map(column -> requireNonNull(byId.get(column.id()))).toList();
  }
}
