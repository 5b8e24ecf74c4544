package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.RowLookup;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.ChangedValues;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.RowChanges;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.bind.GivenRow;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.catalog.Replanning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores rows in which a NULL takes away a stored value.
 *
 * <p>A write can only add values, so these rows go by a correction, which clears and sets a row's
 * fields in one step (S20). The price is a procedure for each piece of rows. Most often there is
 * nothing to clear, and they go by a write whose owners check that this is still so (S23).
 */
final class Clearing {
  /** In the units of {@link Edits#weightOf}. Even its texts then fit in one correction. */
  private static final int WEIGHT_OF_A_PIECE = Edits.MOST_VALUES / 6;

  private final Session session;
  private final TableSchema table;
  private final InsertedRows rows;
  private final List<GivenRow> given;
  private final Set<RowKey> presumedStored;

  /** For each key, what all rows together make of its fields, by id. A NULL clears. */
  private final Map<RowKey, Map<Integer, Constant>> assigned = new LinkedHashMap<>();

  private final List<Column> fields;
  private long storedRows;

  /** The table with the columns that it has gained since the first rows were stored. */
  private TableSchema latest;

  private Clearing(
      Session session,
      TableSchema table,
      InsertedRows rows,
      List<GivenRow> given,
      Set<RowKey> presumedStored) {
    this.session = session;
    this.table = table;
    latest = table;
    this.rows = rows;
    this.given = given;
    this.presumedStored = presumedStored;
    given.forEach(this::note);
    Set<Integer> ids = new HashSet<>();
    assigned.values().forEach(values -> ids.addAll(values.keySet()));
    fields = table.columns().stream().filter(column -> ids.contains(column.id())).toList();
  }

  /**
   * As {@link Backend#write}, with the targets of each row's statement.
   *
   * @param presumedStored the keys whose rows would not be whole as new ones (S23)
   */
  static CompletableFuture<?> write(
      Session session,
      TableSchema table,
      InsertedRows rows,
      IntFunction<Targets> targets,
      Set<RowKey> presumedStored) {

    boolean clears =
        IntStream.range(0, rows.size())
            .filter(row -> targets.apply(row).mayClear())
            .mapToObj(
                row -> new GivenRow(targets.apply(row), rows.columnsOf(row), rows.valuesOf(row)))
            .anyMatch(Clearing::clearsAny);
    if (!clears) {
      return session.backend().write(table, rows);
    }
    var clearing =
        new Clearing(session, table, rows, GivenRows.listOf(rows, targets), presumedStored);
    return session.carries(table) ? clearing.carry() : clearing.store();
  }

  private static boolean clearsAny(GivenRow row) {
    Targets targets = row.targets();
    return IntStream.range(0, targets.columns().size())
        .anyMatch(i ->
            !row.values().apply(i).hasValue() && targets.isClearedByNull(targets.columns().get(i)));
  }

  private void note(GivenRow row) {
    Map<Integer, Constant> values = assigned.computeIfAbsent(row.key(), _ -> new HashMap<>());
    for (int i = 0; i < row.columns().size(); i++) {
      Column column = row.columns().get(i);
      Constant value = row.values().apply(i);
      if (column.role() == ColumnRole.FIELD
          && (value.hasValue() || row.targets().isClearedByNull(column))) {
        values.put(column.id(), value);
      }
    }
  }

  private Map<Integer, Constant> assignedTo(RowKey key) {
    return requireNonNull(assigned.get(key));
  }

  private boolean isCleared(RowKey key, Column field) {
    Constant value = assignedTo(key).get(field.id());
    return value != null && !value.hasValue();
  }

  /** The block's commit makes one step of these two. */
  private CompletableFuture<?> carry() {
    return forEachPiece(
            assigned.keySet(),
            keys -> new CarriedEdits(session, table).clear(keys, this::isCleared))
        .thenCompose(_ -> session.backend().write(table, new Values()));
  }

  /** It reads first, since an owner of 0.5.0 takes the write without checking. */
  private CompletableFuture<?> store() {
    boolean[] losesValue = {false};
    return forEachPiece(
            assigned.keySet(),
            keys ->
                Edits.stored(session, table, new LinkedHashSet<>(keys), fields)
                    .thenAccept(stored ->
                        stored.forEach((key, values) -> losesValue[0] |= losesValue(key, values))))
        .thenCompose(_ ->
            losesValue[0]
                ? session.backend().admit(table, rows).thenApply(_ -> assigned.keySet())
                : writeValues())
        .thenCompose(left -> forEachPiece(left, this::correctUntilSerialized))
        .exceptionallyCompose(failure -> failedFuture(afterStoring(storedRows, failure)));
  }

  private boolean losesValue(RowKey key, List<Constant> stored) {
    return IntStream.range(0, fields.size())
        .anyMatch(i -> stored.get(i).hasValue() && isCleared(key, fields.get(i)));
  }

  /** Gives the keys whose regions turned out to need a correction. */
  private CompletableFuture<Set<RowKey>> writeValues() {
    var values = new Values();
    return session
        .backend()
        .write(table, values)
        .thenApply(_ -> {
          Set<RowKey> left = new LinkedHashSet<>();
          if (!values.refused.isEmpty()) {
            assigned.keySet().stream().filter(values::wasRefused).forEach(left::add);
          }
          storedRows = (long) assigned.size() - left.size();
          return left;
        });
  }

  private CompletableFuture<Long> correctUntilSerialized(List<RowKey> keys) {
    return Edits.untilSerialized(session, () -> correct(keys))
        .thenApply(_ -> storedRows += keys.size())
        .exceptionallyCompose(failure ->
            storedRows > 0 && Replanning.isStale(failure) && followTable()
                ? correctUntilSerialized(keys)
                : failedFuture(failure));
  }

  /** Goes on under a newer version, if a write that was on its way could too (S5). */
  private boolean followTable() {
    Database database = session.backend().database(table.databaseId());
    TableSchema now = database == null ? null : session.backend().table(database, table.name());
    if (now == null
        || now.version() == latest.version()
        || !now.holds(table, Reliance.WRITE, Targets.useOf(rows.columnsUsed()))) {
      return false;
    }
    latest = now;
    return true;
  }

  /** A final error would say that nothing is stored, and a stale one would store it all again. */
  private static Throwable afterStoring(long rows, Throwable failure) {
    if (rows == 0) {
      return failure;
    }
    TallowException cause =
        Replanning.isStale(failure) ? Replanning.tableChanged() : TallowException.of(failure);
    return new TallowException(
        ErrorCode.UNAVAILABLE, "at least " + rows + " rows are stored; " + cause.getMessage());
  }

  /** A correction assigns the same fields in all rows, so a row's other fields are read. */
  private CompletableFuture<RowChanges.Count> correct(List<RowKey> keys) {
    List<Column> read =
        fields.stream()
            .filter(
                field -> keys.stream().anyMatch(key -> !assignedTo(key).containsKey(field.id())))
            .toList();
    return Edits.stored(session, latest, new LinkedHashSet<>(keys), read)
        .thenApply(stored -> keys.stream().map(key -> edit(key, read, stored.get(key))).toList())
        .thenCompose(edits ->
            session
                .correctable(latest)
                .thenCompose(target ->
                    session
                        .backend()
                        .rowChanges()
                        .correct(target, Edits.of(latest, read, fields, edits).asWrite(), null)));
  }

  private Correction.Edit edit(RowKey key, List<Column> read, @Nullable List<Constant> before) {
    if (before == null && presumedStored.contains(key)) {
      throw new StaleSchemaException();
    }
    Map<Integer, Constant> values = new HashMap<>(assignedTo(key));
    for (int i = 0; before != null && i < read.size(); i++) {
      values.putIfAbsent(read.get(i).id(), before.get(i));
    }
    List<Constant> after =
        fields.stream()
            .map(field -> values.getOrDefault(field.id(), Constant.nullOf(ValueType.of(field))))
            .toList();
    return Edits.edit(latest, key, before, after);
  }

  private CompletableFuture<?> forEachPiece(
      Set<RowKey> all, Function<List<RowKey>, CompletableFuture<?>> step) {
    List<List<RowKey>> pieces = new ArrayList<>();
    long weight = WEIGHT_OF_A_PIECE;
    for (RowKey key : all) {
      long ofRow = weightOf(key);
      if (weight + ofRow > WEIGHT_OF_A_PIECE) {
        pieces.add(new ArrayList<>());
        weight = 0;
      }
      pieces.getLast().add(key);
      weight += ofRow;
    }
    CompletableFuture<?> done = completedFuture(this);
    for (List<RowKey> keys : pieces) {
      done = done.thenCompose(_ -> step.apply(keys));
    }
    return done;
  }

  private long weightOf(RowKey key) {
    List<Constant> values = new ArrayList<>(assignedTo(key).values());
    int unassigned = fields.size() - values.size();
    key.tags().values().forEach(tag -> values.add(Constant.of(tag)));
    return 1 + unassigned + Edits.weightOf(values);
  }

  /** The rows as a write takes them, without the values that a later row clears. */
  private final class Values implements ChangedValues {
    private final Set<RowLookup.Key> refused = new HashSet<>();
    private final int[] clearedIds =
        fields.stream()
            .filter(field -> assigned.keySet().stream().anyMatch(key -> isCleared(key, field)))
            .mapToInt(Column::id)
            .toArray();

    @Override
    public int[] clearedIds() {
      return clearedIds;
    }

    @Override
    public int @Nullable [] nulledIds() {
      return rows.nulledIds();
    }

    @Override
    public void takeBack(byte[] batch) {
      RowLookup.forEachRow(table, batch, (key, _) -> refused.add(key));
    }

    boolean wasRefused(RowKey key) {
      return refused.contains(
          new RowLookup.Key(Edits.edit(table, key, null, null).tags(), key.time()));
    }

    @Override
    public IntFunction<Constant> valuesOf(int index) {
      GivenRow row = given.get(index);
      RowKey key = row.key();
      return i -> {
        Constant value = row.values().apply(i);
        return isCleared(key, row.columns().get(i)) ? Constant.nullOf(value.type()) : value;
      };
    }

    @Override
    public InsertedRows rows() {
      return rows;
    }
  }
}
