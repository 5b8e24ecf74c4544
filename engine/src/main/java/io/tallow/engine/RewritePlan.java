package io.tallow.engine;

import io.tallow.engine.object.Run;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.TagMatcher;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.FieldKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A flush or a compaction: the input becomes one run between those that stay.
 *
 * @param firstFlush for the new {@link Run}
 * @param lastFlush for the new {@link Run}
 */
record RewritePlan(
    List<Run> before,
    RegionView input,
    List<Run> after,
    long firstFlush,
    long lastFlush,
    TableSchema schema,
    long nowNanos) {

  /** Returns the region's runs once these objects have replaced the input. */
  List<Run> runsWith(List<StoredObject> output) {
    List<Run> runs = new ArrayList<>(before);
    runs.add(new Run(output, firstFlush, lastFlush));
    runs.addAll(after);
    return Run.keeping(runs, extent -> extent.maxTime() >= schema.oldestLiveTime(nowNanos));
  }

  /** Selects the region's rows that have not expired. */
  Selection selection(int[] fields) {
    long oldest = schema.oldestLiveTime(nowNanos);
    return new Selection(input.range(), oldest, Long.MAX_VALUE, fields, TagMatcher.ANY);
  }

  /** Leaves out dropped columns. One that is newer than this schema is not dropped. */
  int[] keptFields(BitSet stored) {
    BitSet columnIds = new BitSet();
    schema.columns().forEach(column -> columnIds.set(column.id()));
    return stored.stream()
        .filter(field ->
            columnIds.get(FieldKind.columnId(field))
                || FieldKind.columnId(field) >= schema.nextColumnId())
        .toArray();
  }
}
