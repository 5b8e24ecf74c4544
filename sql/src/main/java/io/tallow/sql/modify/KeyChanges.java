package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.RowKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Lists an UPDATE of a key as the deletion of each row and its insertion under the new key. */
record KeyChanges(Session session, TableSchema table, List<Column> assigned) {
  /**
   * Takes edits that compare all fields, and whose new values are those of the assigned columns. An
   * edit may add a row only if all fields are assigned.
   */
  CompletableFuture<Correction.Listed> of(Map<RowKey, Correction.Edit> updates) {
    List<Column> fields = table.fields();
    List<Constant> nulls =
        fields.stream().map(field -> Constant.nullOf(ValueType.of(field))).toList();
    Map<RowKey, List<Constant>> moved = new LinkedHashMap<>();
    updates.forEach((key, edit) -> {
      Map<Integer, String> tags = new HashMap<>(key.tags());
      List<Constant> values = new ArrayList<>(requireNonNullElse(edit.before(), nulls));
      for (Column column : assigned) {
        Constant value = requireNonNull(edit.after()).get(assigned.indexOf(column));
        if (column.role() == ColumnRole.TAG) {
          tags.put(column.id(), value.asText());
        } else {
          values.set(fields.indexOf(column), value);
        }
      }
      if (moved.put(new RowKey(tags, key.time()), values) != null) {
        throw Constraints.duplicateIn(table.keyName());
      }
    });
    Set<RowKey> newKeys = new LinkedHashSet<>(moved.keySet());
    newKeys.removeAll(updates.keySet());
    return Edits.existing(session, table, newKeys)
        .thenCompose(taken -> taken.isEmpty() ? completedFuture(taken) : refuse(updates))
        .thenApply(_ -> {
          List<Correction.Edit> edits = new ArrayList<>();
          updates.forEach(
              (key, edit) -> edits.add(Edits.edit(table, key, edit.before(), moved.get(key))));
          newKeys.forEach(key -> edits.add(Edits.edit(table, key, null, moved.get(key))));
          return Edits.of(table, fields, fields, edits);
        });
  }

  /** A taken key is a duplicate, unless another client has just moved the same row there. */
  private <T> CompletableFuture<T> refuse(Map<RowKey, Correction.Edit> updates) {
    Set<RowKey> read = new LinkedHashSet<>(updates.keySet());
    read.removeIf(key -> requireNonNull(updates.get(key)).before() == null);
    var locks = new RowLocks(session, table);
    CompletableFuture<?> locked =
        locks.apply() ? locks.requireForChange(read) : completedFuture(read);
    return locked
        .thenCompose(_ -> Edits.existing(session, table, read))
        .thenApply(left -> {
          throw left.equals(read)
              ? Constraints.duplicateIn(table.keyName())
              : RowLocks.readTooEarly();
        });
  }
}
