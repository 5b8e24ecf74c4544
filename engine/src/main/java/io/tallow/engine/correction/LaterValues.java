package io.tallow.engine.correction;

import io.tallow.engine.series.Cover;
import io.tallow.engine.series.Mask;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.FieldDefault;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The values that were written after a correction's snapshot, and that one of its masks would hide.
 * They are stored once more, in runs after the correction's own, so that they win (S20).
 */
public final class LaterValues {
  private final ScanPlan scan;
  private final Cover cover;
  private final List<Expression.Column> fields;
  private final boolean hidesRows;
  private final SlicedRows slices;
  private final List<FieldDefault> defaulted;

  /** Takes a reader of the later writes alone. */
  public LaterValues(Editor.Reader writes, TableSchema table, Mask mask) {
    cover = mask.cover();
    hidesRows = mask.hidesRows();
    scan =
        new Correction.Where(cover.minTime(), cover.maxTime(), List.of(), null, null)
            .scanOf(table)
            .withoutSeriesOfLostTags(table);
    fields =
        table.columns().stream()
            .filter(column ->
                hidesRows
                    ? column.role() == ColumnRole.FIELD
                    : mask.columnIds().contains(column.id()))
            .map(column -> new Expression.Column(column.id(), ValueType.of(column.type())))
            .toList();
    defaulted =
        hidesRows
            ? FieldDefault.of(table).stream().filter(each -> each.unwritten() != null).toList()
            : List.of();
    slices = new SlicedRows(writes, new PagedRows(writes, scan, fields), fields.size());
  }

  /** Writes the next few. Gives false once there are no more. */
  public CompletableFuture<Boolean> writeSome(NewRows rows) {
    return slices.next(page -> write(page, rows));
  }

  private int write(Rows page, NewRows rows) {
    long[] times = ((Vector.Longs) page.column(scan.table().timeColumnId())).values();
    List<Vector> values = fields.stream().map(field -> page.column(field.id())).toList();
    var series = new SeriesCursor(scan.table().tagIds(), page);
    long[] stretches = {};
    for (int row = 0; row < page.size(); row++) {
      if (series.moveTo(row)) {
        byte[] tagSet = series.row.tagSet();
        stretches = cover.stretchesOf(tagSet, 0, tagSet.length);
      }
      if (Cover.stretchAt(stretches, times[row]) >= 0) {
        requireNoNewDefault(page, row);
        for (int i = 0; i < fields.size(); i++) {
          NewRows.addField(series.row, fields.get(i).id(), values.get(i), row);
        }
        if (hidesRows || series.row.fieldCount() > 0) {
          rows.add(series.row, times[row]);
        }
      }
    }
    return page.size();
  }

  /** An INSERT marks a NULL only in a new row. If it found the row stored, it relied on that. */
  private void requireNoNewDefault(Rows page, int row) {
    for (FieldDefault each : defaulted) {
      Column marks = each.defaults();
      if (marks != null
          && page.column(each.field().id()).isNull(row)
          && page.column(marks.id()).isNull(row)) {
        throw LaterReaders.conflict();
      }
    }
  }
}
