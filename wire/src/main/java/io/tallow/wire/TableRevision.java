package io.tallow.wire;

import io.tallow.model.Column;
import io.tallow.model.SharedColumns;
import io.tallow.model.TableSchema;
import java.util.List;

/**
 * A table's version as its difference from an earlier one. The log, every owner and every gateway
 * hear of each change, so a change to one column of a thousand must not send them all.
 *
 * @param outline the new version, with only the columns between those that are kept
 * @param keptFirst how many columns at the start are those of the earlier version
 * @param keptLast the same at the end
 */
public record TableRevision(long baseVersion, TableSchema outline, int keptFirst, int keptLast) {
  public static TableRevision between(TableSchema base, TableSchema next) {
    List<Column> columns = next.columns();
    int first = Column.commonStart(base.columns(), columns);
    int last =
        Column.commonEnd(
            base.columns(), columns, Math.min(base.columns().size(), columns.size()) - first);

    TableSchema outline = next.withColumns(columns.subList(first, columns.size() - last));
    return new TableRevision(base.version(), outline, first, last);
  }

  /** For a receiver that has this very version. */
  public static TableRevision none(TableSchema table) {
    return new TableRevision(
        table.version(), table.withColumns(List.of()), table.columns().size(), 0);
  }

  public boolean appliesTo(TableSchema known) {
    return known.id() == outline.id()
        && (known.version() == baseVersion || known.version() == outline.version());
  }

  /** Gives the new version. The receiver may have it already, since replies can overlap. */
  public TableSchema applyTo(TableSchema known) {
    if (known.version() == outline.version()) {
      return known;
    }
    if (!appliesTo(known)) {
      throw new IllegalStateException(
          "table %d is at version %d, not %d".formatted(known.id(), known.version(), baseVersion));
    }
    return outline.withColumns(
        SharedColumns.spliced(known.columns(), keptFirst, outline.columns(), keptLast));
  }
}
