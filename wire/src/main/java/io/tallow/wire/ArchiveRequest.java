package io.tallow.wire;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has any storage node copy to an archive or from it (S27). A repeated request joins the work of
 * the first. One that the disk nodes cannot serve fails with {@code SERIALIZATION_FAILURE}.
 */
public sealed interface ArchiveRequest<R> extends StorageRequest.ForProcedure<R> {
  @Override
  default boolean bulk() {
    return true;
  }

  /** Where new files go. {@code task} is random, and tells a repeated request from a new one. */
  @Since(6)
  record Destination(String folder, String history, long round, long task) {}

  /** Copies a log's entries from {@code firstEntry} on. It may stop before {@code endEntry}. */
  @Since(6)
  record ArchiveLog(
      Destination to, long lease, long firstEntry, long endEntry, List<Segment> segments)
      implements ArchiveRequest<Archived.LogPiece> {}

  /**
   * Copies some manifests, and the objects that they name and the archive lacks. It may stop early.
   */
  @Since(6)
  record ArchiveRegions(Destination to, List<Wanted> regions) implements ArchiveRequest<Copies> {}

  /**
   * A region's manifests, the oldest first.
   *
   * @param earlier a listing of the region or of an ancestor, whose objects need no second copy
   */
  @Since(6)
  record Wanted(
      long regionId,
      KeyRange range,
      Placement placement,
      List<ObjectName> manifests,
      Archived.@Nullable Place earlier) {}

  /**
   * The listings that were written, in the order of the request.
   *
   * @param partial for each unfinished region, what has been copied so far
   * @param missing why something could not be read from the disk nodes
   */
  @Since(6)
  record Copies(
      List<Archived.Stored> whole, List<Archived.Stored> partial, @Nullable String missing) {}

  /** Rebuilds a region into the folder of a new one, which has no owner yet. */
  @Since(6)
  record RecoverRegion(String folder, Archived.Region source, long regionId, Placement placement)
      implements ArchiveRequest<Recovered> {}

  @Since(6)
  record Recovered(@Nullable ObjectName manifest) {}

  /** Finds the earliest time in one table's regions. */
  @Since(6)
  record FindOldestArchived(String folder, List<Archived.Region> regions)
      implements ArchiveRequest<RegionRequest.Oldest> {}

  /** Asks whether a plan for raw rows finds any in one table's regions. */
  @Since(6)
  record SearchArchived(String folder, List<Archived.Region> regions, ScanPlan plan)
      implements ArchiveRequest<RegionRequest.Searched> {}
}
