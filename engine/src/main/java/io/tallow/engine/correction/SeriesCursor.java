package io.tallow.engine.correction;

import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.Objects;

/** Keeps a row builder on the series of a page's current row. Rows of one series come together. */
final class SeriesCursor {
  final RowBuilder row = new RowBuilder();

  private final List<Integer> tagIds;
  private final Vector.Texts[] tags;
  private int current = -1;

  SeriesCursor(List<Integer> tagIds, Rows page) {
    this.tagIds = tagIds;
    tags = tagIds.stream().map(id -> (Vector.Texts) page.column(id)).toArray(Vector.Texts[]::new);
  }

  /** For a page that begins with the tags. */
  static SeriesCursor overFirstColumns(List<Integer> tagIds, ScanResult.Page page) {
    return new SeriesCursor(
        tagIds, Rows.of(page.size(), id -> page.columns().get(tagIds.indexOf(id))));
  }

  /** Starts a row without fields, and returns whether it is of another series than the last. */
  boolean moveTo(int index) {
    boolean isSame = current >= 0;
    for (int i = 0; isSame && i < tags.length; i++) {
      isSame = Objects.equals(tags[i].values()[index], tags[i].values()[current]);
    }
    current = index;
    if (isSame) {
      row.clearFields();
      return false;
    }
    row.clear();
    for (int i = 0; i < tags.length; i++) {
      if (!tags[i].isNull(index)) {
        row.tag(tagIds.get(i), tags[i].get(index));
      }
    }
    return true;
  }
}
