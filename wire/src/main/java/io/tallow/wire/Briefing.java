package io.tallow.wire;

import io.tallow.model.ObjectPart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an owner tells a region's heir. It names only immutable data, so a briefing that is lost,
 * late or repeated costs at most time.
 *
 * @param hot null if it is as last time
 */
public record Briefing(long regionId, @Nullable Hot hot, Rows rows) {
  /**
   * What a new owner would read first.
   *
   * @param fields the codes of the fields that scans have lately read
   */
  public record Hot(Placement placement, int[] fields, List<ObjectPart> parts) {}

  /**
   * Every batch that the region logged under an epoch, in a range of entries. All are acknowledged,
   * so every seal keeps them (S12).
   *
   * @param neededFrom earlier entries have been flushed
   * @param entries the entry of each batch
   */
  public record Rows(
      long epoch,
      long neededFrom,
      long firstEntry,
      long endEntry,
      long[] entries,
      List<byte[]> batches) {
    public long bytes() {
      return batches.stream().mapToLong(batch -> batch.length).sum();
    }
  }
}
