package io.tallow.wire;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an owner tells a region's heir. It names only immutable data, so a briefing that is lost,
 * late or repeated costs at most time.
 *
 * @param flushed the log that no owner will replay again
 * @param hot null if it is as last time
 * @param schema the version that the owner has been ordered, unless the heir has heard of any
 * @param revision in its place, how that differs from the last one told, if it does
 */
public record Briefing(
    long regionId,
    Flushed flushed,
    @Nullable Hot hot,
    List<Rows> rows,
    @Since(7) @Nullable TableSchema schema,
    @Since(7) @Nullable TableRevision revision) {
  public Briefing(long regionId, Flushed flushed, @Nullable Hot hot, List<Rows> rows) {
    this(regionId, flushed, hot, rows, null, null);
  }

  public Briefing with(Hot parts) {
    return new Briefing(regionId, flushed, parts, rows, schema, revision);
  }

  /**
   * What a new owner would read first.
   *
   * @param fields the codes of the fields that scans have lately read
   * @param log what the heir reads from the disks, as far as it has not been sent those rows
   * @param origin null if the heir is not to open the region
   */
  public record Hot(
      Placement placement,
      int[] fields,
      List<ObjectPart> parts,
      List<LogSpan> log,
      @Since(value = 6, hint = true) @Nullable Origin origin) {}

  /**
   * What the next owner would open, if this one died before it committed another manifest.
   *
   * @param flushedBefore the entry of this epoch's log before which the manifest holds everything
   */
  @Since(value = 6, hint = true)
  public record Origin(
      KeyRange range, long epoch, @Nullable ObjectName manifest, long flushedBefore) {}

  /** All earlier epochs, and this one before the entry. */
  public record Flushed(long epoch, long beforeEntry) {
    public boolean covers(Rows rows) {
      return rows.epoch < epoch || (rows.epoch == epoch && rows.endEntry <= beforeEntry);
    }
  }

  /**
   * Every batch that the region logged under an epoch, in a range of entries. All are acknowledged,
   * so every seal keeps them (S12).
   *
   * @param entries the entry of each batch
   */
  public record Rows(
      long epoch, long firstEntry, long endEntry, long[] entries, List<byte[]> batches) {

    public long bytes() {
      long bytes = 0;
      for (byte[] batch : batches) {
        bytes += batch.length;
      }
      return bytes;
    }
  }
}
