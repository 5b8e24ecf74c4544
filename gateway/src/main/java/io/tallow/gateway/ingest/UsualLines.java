package io.tallow.gateway.ingest;

import io.tallow.gateway.lineprotocol.Line;
import io.tallow.gateway.lineprotocol.LineShape;
import io.tallow.model.Column;
import io.tallow.model.ColumnUse;
import io.tallow.model.TableSchema;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how each table's lines last began a request. Collectors send the same names every time,
 * so the parser then only compares them, and no column is looked up. It is thread-safe.
 */
final class UsualLines {
  /** About 7 MB. */
  private static final int MOST_COLUMNS = 50_000;

  /** What a table costs beside its columns, counted in columns. */
  private static final int COLUMNS_PER_TABLE = 4;

  /** A long name counts as several columns. */
  private static final int LETTERS_PER_COLUMN = 48;

  /** When it is full, it starts afresh only after so many misses, or it would only ever fill. */
  private static final int MISSES_BEFORE_CLEARING = 100_000;

  /** A shape with its columns in one version of its table. Nothing here is ever changed. */
  record Usual(
      long version,
      LineShape shape,
      Column[] columns,
      int[] ids,
      BitSet used,
      boolean fitsAsSent) {}

  private final Map<Long, Usual> byTable = new ConcurrentHashMap<>();
  private int heldColumns;
  private int missesWhileFull;

  @Nullable Usual of(TableSchema table) {
    Usual usual = byTable.get(table.id());
    return usual != null && usual.version == table.version() ? usual : null;
  }

  /** Takes a line for all of whose slots there are columns. */
  synchronized void remember(
      TableSchema table, Line line, Column[] bySlot, int[] idsBySlot, boolean fitsAsSent) {
    Usual old = byTable.get(table.id());
    Column[] columns = Arrays.copyOf(bySlot, line.count());
    int added = weightOf(columns) + (old == null ? COLUMNS_PER_TABLE : -weightOf(old.columns));
    if (heldColumns + added > MOST_COLUMNS) {
      if (++missesWhileFull == MISSES_BEFORE_CLEARING) {
        byTable.clear();
        heldColumns = 0;
        missesWhileFull = 0;
      }
      return;
    }
    heldColumns += added;
    int[] ids = Arrays.copyOf(idsBySlot, columns.length);
    BitSet used = new BitSet();
    for (Column column : columns) {
      used.set(ColumnUse.bitOf(column.id()));
    }
    byTable.put(
        table.id(),
        new Usual(table.version(), new LineShape(line), columns, ids, used, fitsAsSent));
  }

  private static int weightOf(Column[] columns) {
    return Arrays.stream(columns)
        .mapToInt(column -> 1 + column.name().length() / LETTERS_PER_COLUMN)
        .sum();
  }
}
