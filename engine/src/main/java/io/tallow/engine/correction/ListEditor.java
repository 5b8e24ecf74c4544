package io.tallow.engine.correction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.series.Cover;
import io.tallow.engine.series.Mask;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Makes the listed edits that fall into one region, if their rows are still as they were read. */
final class ListEditor implements Editor {
  private record Key(ByteBuffer tagSet, long time) {}

  private final Correction.Listed listed;
  private final ScanPlan scan;
  private final TableSchema table;
  private final Reach reach;
  private final KeyRange range;
  private final Reader reader;
  private final Map<Key, Correction.Edit> edits = new LinkedHashMap<>();
  private int found;

  ListEditor(
      Correction.Listed listed,
      ScanPlan scan,
      TableSchema table,
      Reach reach,
      KeyRange range,
      Reader reader) {
    this.listed = listed;
    this.scan = scan;
    this.table = table;
    this.reach = reach;
    this.range = range;
    this.reader = reader;
  }

  @Override
  public CompletableFuture<Survey> survey() {
    var deleted = new Cover.Builder();
    var assigned = new Cover.Builder();
    RowBuilder row = new RowBuilder();
    List<Correction.Edit> expired = new ArrayList<>();
    Predicate<Correction.Edit> showsInRollups = listed.showsInRollupsOf(table);
    for (Correction.Edit edit : listed.edits()) {
      edit.start(row, listed.tagIds());
      if (!range.contains(row.key(scan.table().firstTagId()))) {
        continue;
      }
      // A row that has expired since it was read counts as changed first, unless a view could tell.
      if (hasExpired(edit) && !showsInRollups.test(edit)) {
        expired.add(edit);
      } else {
        requireUnsealed(edit);
        edits.put(new Key(ByteBuffer.wrap(row.tagSet()), edit.time()), edit);
        (edit.after() == null ? deleted : assigned).add(row.tagSet(), edit.time(), edit.time());
      }
    }
    if (edits.isEmpty()) {
      return completedFuture(new Survey(expired.size(), List.of()));
    }
    List<Mask> masks = new ArrayList<>();
    if (deleted.bytes() > 0) {
      masks.add(new Mask(deleted.build(), List.of()));
    }
    if (assigned.bytes() > 0 && !listed.assigned().isEmpty()) {
      masks.add(
          new Mask(
              assigned.build(), listed.assigned().stream().map(Expression.Column::id).toList()));
    }
    return new PagedRows(reader, scan, listed.compared())
        .forEach(this::compare)
        .thenApply(_ -> {
          require(found == edits.values().stream().filter(edit -> edit.before() != null).count());
          return new Survey((long) edits.size() + expired.size(), masks);
        });
  }

  private boolean hasExpired(Correction.Edit edit) {
    return edit.time() < (edit.before() == null ? reach.visibleFrom() : reach.from());
  }

  /** A statement that runs again no longer finds a row that has expired since it was read. */
  private void requireUnsealed(Correction.Edit edit) {
    if (edit.time() >= reach.sealed().first() && edit.time() <= reach.sealed().last()) {
      require(edit.before() == null || edit.time() >= reach.visibleFrom());
      throw reach.refusalOfSealedRows();
    }
  }

  private void compare(Rows page) {
    var series = new SeriesCursor(scan.table().tagIds(), page);
    long[] times = ((Vector.Longs) page.column(scan.table().timeColumnId())).values();
    ByteBuffer tagSet = ByteBuffer.allocate(0);
    for (int row = 0; row < page.size(); row++) {
      tagSet = series.moveTo(row) ? ByteBuffer.wrap(series.row.tagSet()) : tagSet;
      Correction.Edit edit = edits.get(new Key(tagSet, times[row]));
      if (edit != null) {
        List<Expression.Constant> values = new ArrayList<>();
        for (Expression.Column field : listed.compared()) {
          values.add(Expression.Constant.at(field.type(), page.column(field.id()), row));
        }
        require(values.equals(edit.before()));
        found++;
      }
    }
  }

  private static void require(boolean isUnchanged) {
    if (!isUnchanged) {
      throw new TallowException(
          ErrorCode.SERIALIZATION_FAILURE,
          "could not serialize access: a row was changed after the statement had read it");
    }
  }

  @Override
  public CompletableFuture<Boolean> writeSome(NewRows rows) {
    RowBuilder row = new RowBuilder();
    for (Correction.Edit edit : edits.values()) {
      List<Expression.Constant> after = edit.after();
      if (after != null) {
        edit.start(row, listed.tagIds());
        for (int i = 0; i < after.size(); i++) {
          NewRows.addField(row, listed.assigned().get(i).id(), after.get(i).repeat(1), 0);
        }
        rows.add(row, edit.time());
      }
    }
    return completedFuture(false);
  }
}
