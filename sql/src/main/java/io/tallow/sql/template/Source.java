package io.tallow.sql.template;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.TableSchema;
import io.tallow.model.bytes.HashSlots;
import io.tallow.sql.bind.Context;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A table or view that a template reads. It is looked up for each statement, with that client's
 * rights. Any table will do in which the query's names find the same columns: a later version, or
 * another tenant's.
 */
final class Source {
  static final int REMEMBERED = 128;

  private final Function<Tables, Tables.Found> search;
  private final Tables.Found first;
  private final @Nullable Set<String> names;
  private final List<Column> columns;

  /** Versions that were found to suit, by a hash of their table's id. */
  private final AtomicReferenceArray<@Nullable WeakReference<TableSchema>> suiting =
      new AtomicReferenceArray<>(REMEMBERED);

  /** The names ignore case, and are null if the query also takes columns without naming them. */
  Source(Context.Lookup lookup, @Nullable Set<String> names) {
    this.search = lookup.search();
    this.first = lookup.found();
    this.names = names;
    this.columns =
        first instanceof Tables.Stored table ? columnsThatMatter(table.schema()) : List.of();
  }

  Tables.Found first() {
    return first;
  }

  /** Returns what the name stands for now, or null if the template does not suit that. */
  Tables.@Nullable Found find(Tables tables) {
    Tables.Found found = search.apply(tables);
    boolean suits =
        first instanceof Tables.Stored old
            ? found instanceof Tables.Stored now && suits(old.schema(), now.schema())
            : first.equals(found);
    return suits ? found : null;
  }

  private boolean suits(TableSchema old, TableSchema now) {
    int slot = (int) HashSlots.mix(now.id()) & (REMEMBERED - 1);
    WeakReference<TableSchema> known = suiting.get(slot);
    if (known != null && known.refersTo(now)) {
      return true;
    }
    if (now.firstTagId() != old.firstTagId()
        || now.nextColumnId() > ColumnIds.roomFor(old)
        || !columnsThatMatter(now).equals(columns)) {
      return false;
    }
    suiting.set(slot, new WeakReference<>(now));
    return true;
  }

  private List<Column> columnsThatMatter(TableSchema table) {
    if (names == null) {
      return table.columns();
    }
    List<Column> found = new ArrayList<>();
    for (Column column : table.columns()) {
      if (column.role() != ColumnRole.FIELD || column.isHidden() || names.contains(column.name())) {
        found.add(column);
      }
    }
    return found;
  }
}
