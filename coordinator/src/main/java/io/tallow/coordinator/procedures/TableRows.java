package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.NetRows;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A block's rows for one table, as one row batch. The table is held while they are stored, and its
 * regions take them only then (S19). So storing them twice, or late, undoes nobody's write.
 */
@Since(5)
@SuppressWarnings("ArrayRecordComponent")
record TableRows(long tableId, byte[] batch) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  static TableRows of(DraftTable table) {
    return new TableRows(table.schema().id(), new NetRows(table).batch());
  }

  /**
   * Yields {@code then} once every region has stored its share. After a failure all are sent again.
   */
  static Outcome<Task, Change> store(
      Context context, List<TableRows> all, Supplier<Outcome<Task, Change>> then) {
    List<Function<Environment, CompletableFuture<Done>>> calls = new ArrayList<>();
    all.forEach(rows ->
        rows.byRegion(context)
            .forEach((region, share) -> calls.add(write(context, region, share))));
    return context.callAll(
        "the block's rows in " + calls.size() + " regions", calls, _ -> then.get());
  }

  /** By the regions of this moment, since one may have split. */
  private Map<Long, RowBatchWriter> byRegion(Context context) {
    TreeMap<Long, Long> idByFirstKey = new TreeMap<>();
    DroppedTables.visibleRegions(context, tableId)
        .forEach(region -> idByFirstKey.put(region.range().first(), region.id()));
    Map<Long, RowBatchWriter> shares = new TreeMap<>();
    var row = new RowBuilder();
    var rows = new RowBatchReader(batch);
    while (rows.next()) {
      rows.copyTo(row);
      long regionId =
          requireNonNull(idByFirstKey.floorEntry(row.key(rows.firstTagId()))).getValue();
      shares
          .computeIfAbsent(regionId, _ -> new RowBatchWriter(rows.firstTagId(), 256))
          .append(row, rows.time());
    }
    return shares;
  }

  private static Function<Environment, CompletableFuture<Done>> write(
      Context context, long regionId, RowBatchWriter rows) {
    Region region = context.regions().get(regionId);
    long version = context.catalog().table(region.tableId()).schema().version();
    var target =
        new StorageRequest.Target(
            regionId, region.epoch(), region.tableId(), RegionSpec.passFor(version));
    var request =
        new StorageRequest.Write(List.of(new StorageRequest.Batch(target, rows.toBytes())));
    Address owner = context.state().addressOf(region.lease());
    return io ->
        io.network()
            .call(owner, request, CALL_TIMEOUT)
            .thenApply(written -> {
              StorageRequest.Outcome outcome = written.outcomes().getFirst();
              if (outcome != StorageRequest.Outcome.DONE) {
                throw new TallowException(
                    ErrorCode.UNAVAILABLE, "region " + regionId + " answered " + outcome);
              }
              return Done.DONE;
            });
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
