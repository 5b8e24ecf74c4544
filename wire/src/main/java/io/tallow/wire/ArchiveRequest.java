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

  /**
   * Where new files go.
   *
   * @param task is random, and tells a repeated request from a new one
   * @param witness the last round's marker, without which the node sees another folder. While it is
   *     null, the history's claim must do.
   */
  @Since(6)
  record Destination(
      String folder,
      String history,
      long round,
      long task,
      @Since(value = 7, hint = true) @Nullable String witness) {}

  /** Copies a log's entries from {@code firstEntry} on. It may stop before {@code endEntry}. */
  @Since(6)
  record ArchiveLog(
      Destination to, long lease, long firstEntry, long endEntry, List<Segment> segments)
      implements ArchiveRequest<Archived.LogPiece> {}

  /**
   * Copies some manifests, and the objects that they name and the archive lacks. It may stop early.
   */
  @Since(6)
  record ArchiveRegions(Destination to, List<Wanted> regions) implements ArchiveRequest<Copies> {
    /** It fails unless the node sees the same folder. */
    public static ArchiveRegions ofNone(Destination to) {
      return new ArchiveRegions(to, List.of());
    }
  }

  /**
   * Checks that every file of some listings and log pieces is there, and reads about so many bytes
   * of them back.
   */
  @Since(7)
  record ReadBack(
      Destination to,
      List<Archived.Stored> listings,
      List<Archived.LogPiece> pieces,
      long mostBytes)
      implements ArchiveRequest<Findings> {}

  @Since(7)
  record Findings(List<Loss> losses, long bytesRead) {}

  /**
   * A file that is missing or damaged. It holds part of this region, or else of this lease's log.
   */
  @Since(7)
  record Loss(String file, long regionId, long lease) {}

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
   * @param borrows whether they name the files of remote objects, which no earlier round may name
   */
  @Since(6)
  record Copies(
      List<Archived.Stored> whole,
      List<Archived.Stored> partial,
      @Nullable String missing,
      boolean borrows) {}

  /**
   * Rebuilds a region into the folder of a new one, which has no owner yet.
   *
   * @param attaches whether its older objects stay in the archive for now
   */
  @Since(6)
  record RecoverRegion(
      String folder, Archived.Region source, long regionId, Placement placement, boolean attaches)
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

  /** Asks an owner what its regions in some databases have yet to fetch from an archive. */
  @Since(6)
  record ReportUnfetched(List<Long> databaseIds) implements ArchiveRequest<Unfetched> {}

  /** Asks what some manifests say is remote. It fails if one of them has been deleted. */
  @Since(6)
  record ReadUnfetched(List<Manifest> manifests) implements ArchiveRequest<Unfetched> {}

  @Since(6)
  record Manifest(long regionId, KeyRange range, Placement placement, ObjectName name) {}

  /** {@code error} is why one of those objects could not be fetched. */
  @Since(6)
  record Unfetched(long bytes, @Nullable String error) {
    public static final Unfetched NONE = new Unfetched(0, null);

    public Unfetched plus(Unfetched other) {
      return new Unfetched(bytes + other.bytes, error != null ? error : other.error);
    }
  }
}
