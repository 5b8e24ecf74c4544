package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Region;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.NetRows;
import io.tallow.model.version.Since;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * A block's rows for one table, as one row batch. The table is held while they are stored, and its
 * regions take them only then (S19). So storing them twice, or late, undoes nobody's write.
 */
@Since(5)
@SuppressWarnings("ArrayRecordComponent")
record TableRows(long tableId, byte[] batch) {
  static TableRows of(DraftTable table) {
    return new TableRows(table.schema().id(), new NetRows(table).batch());
  }

  long weight() {
    return RowBatchReader.weightOf(batch);
  }

  /** Counts the rows from before a time that have one of some fields. */
  long countBefore(long time, Set<Integer> fieldIds) {
    long count = 0;
    var row = new RowBuilder();
    for (var rows = new RowBatchReader(batch); rows.next(); ) {
      rows.copyTo(row);
      count += rows.time() < time && row.fieldIds().stream().anyMatch(fieldIds::contains) ? 1 : 0;
    }
    return count;
  }

  /** Those of this time or later, if there are any. */
  Optional<TableRows> from(long first) {
    return Optional.ofNullable(groupedBy((_, time) -> time >= first).get(true));
  }

  /** By the regions of this moment, since one may have split. A dropped table has none. */
  Map<Long, TableRows> byRegion(Context context) {
    return byRegion(DroppedTables.visibleRegions(context, tableId));
  }

  Map<Long, TableRows> byRegion(List<Region> regions) {
    TreeMap<Long, Long> idByFirstKey = new TreeMap<>();
    regions.forEach(region -> idByFirstKey.put(region.range().first(), region.id()));
    int firstTagId = new RowBatchReader(batch).firstTagId();
    return idByFirstKey.isEmpty()
        ? Map.of()
        : groupedBy(
            (row, _) -> requireNonNull(idByFirstKey.floorEntry(row.key(firstTagId))).getValue());
  }

  /** All writes to one row share a piece, so the pieces can be stored in any order. */
  Collection<TableRows> inPieces(long usualWeight) {
    long count = Math.ceilDiv(weight(), usualWeight);
    return count <= 1
        ? List.of(this)
        : groupedBy((row, time) ->
                new SplittableRandom(31 * time + Arrays.hashCode(row.tagSet())).nextLong(count))
            .values();
  }

  private <K extends Comparable<K>> Map<K, TableRows> groupedBy(
      BiFunction<RowBuilder, Long, K> key) {
    Map<K, RowBatchWriter> writers = new TreeMap<>();
    var row = new RowBuilder();
    var rows = new RowBatchReader(batch);
    while (rows.next()) {
      rows.copyTo(row);
      writers
          .computeIfAbsent(
              key.apply(row, rows.time()), _ -> new RowBatchWriter(rows.firstTagId(), 256))
          .append(row, rows.time());
    }
    Map<K, TableRows> groups = new TreeMap<>();
    writers.forEach((each, writer) -> groups.put(each, new TableRows(tableId, writer.toBytes())));
    return groups;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TableRows rows
        && tableId == rows.tableId
        && Arrays.equals(batch, rows.batch);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(tableId);
  }
}
