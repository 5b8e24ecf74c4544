package io.tallow.gateway.routing;

import io.tallow.gateway.catalog.TableView;
import io.tallow.model.ColumnUse;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rows for one region, encoded against this version of its table (S5).
 *
 * @param weight the memory that they may take on their owner
 */
public record RegionBatch(
    long regionId, long tableId, long version, byte[] rows, long weight, @Nullable ColumnUse use) {
  /** The weight at which a batch ends, and past which an owner gets no further batch in a round. */
  public static final long MOST_WEIGHT = 4 << 20;

  public RegionBatch(long regionId, long tableId, long version, byte[] rows) {
    this(regionId, tableId, version, rows, rows.length, null);
  }

  /** Deals the rows out to the regions that the table has now. */
  public List<RegionBatch> dealTo(TableView table) {
    Map<Long, RowBatchWriter> writers = new TreeMap<>();
    RowBuilder row = new RowBuilder();
    RowBatchReader reader = new RowBatchReader(rows);
    while (reader.next()) {
      reader.copyTo(row);
      long region = table.routes().get(table.indexOf(row.key(reader.firstTagId()))).regionId();
      writers
          .computeIfAbsent(region, _ -> new RowBatchWriter(reader.firstTagId(), 256))
          .append(row, reader.time());
    }
    List<RegionBatch> parts = new ArrayList<>();
    writers.forEach((region, writer) ->
        parts.add(
            new RegionBatch(region, tableId, version, writer.toBytes(), writer.weight(), use)));
    return parts;
  }
}
