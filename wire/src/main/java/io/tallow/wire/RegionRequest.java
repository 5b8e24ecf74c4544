package io.tallow.wire;

import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.RollupProgress;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator asks of a storage node when it balances, splits, corrects or backs up
 * regions, and what a gateway asks about their rollups.
 */
public sealed interface RegionRequest<R> extends StorageRequest.ForProcedure<R> {
  /**
   * Asks about the regions that serve here, or only about those of them that a block holds.
   *
   * @param snapshot an order in place of the question. It travels here because an owner of 0.5.0
   *     ignores a hint, whereas it could not read a new kind of request.
   */
  record ReportLoad(
      @Since(value = 5, hint = true) boolean onlyHeld,
      @Since(value = 5, hint = true) @Nullable SnapshotOrder snapshot)
      implements RegionRequest<Load> {
    public ReportLoad() {
      this(false);
    }

    public ReportLoad(boolean onlyHeld) {
      this(onlyHeld, null);
    }
  }

  record Load(
      List<RegionLoad> regions,
      @Since(value = 5, hint = true) @Nullable List<HeldRegion> held,
      @Since(value = 5, hint = true) @Nullable FollowedOrder followedOrder) {
    public Load(List<RegionLoad> regions) {
      this(regions, null, null);
    }
  }

  /** The ids of the corrections that a snapshot's regions have staged, and have last settled. */
  @Since(5)
  record FollowedOrder(List<Long> staged, List<Long> settled) {}

  /** What would make a held region refuse its block's rows (S19). */
  record HeldRegion(long regionId, long sealedBefore, boolean lacksRoom) {}

  /** The bytes written and the scans are counted since this epoch opened. */
  record RegionLoad(long regionId, long epoch, long writtenBytes, long scans, long storedBytes) {}

  /** Asks about those of the regions that serve here. */
  @Since(5)
  record ReportRollups(List<StorageRequest.Target> regions)
      implements RegionRequest<RollupReport> {}

  @Since(5)
  record RollupReport(List<RegionRollups> regions) {}

  @Since(5)
  record RegionRollups(long regionId, List<RollupProgress> rollups) {}

  record SampleKeys(StorageRequest.Target region) implements RegionRequest<Keys> {}

  /** Keys that show where in its range a region's series lie. */
  record Keys(List<Long> keys) {}

  /** Has a node that is about to get the region fetch its hot parts, and answers when it has. */
  record WarmUp(StorageRequest.Target region, Address node) implements RegionRequest<Done> {}

  /** Flushes a released region, and links all its objects into its children's folders. */
  record HandDown(StorageRequest.Target parent, List<Long> children)
      implements RegionRequest<HandedDown> {}

  /** {@code manifest} holds all of the parent's rows. It may be null if it is {@code empty}. */
  record HandedDown(
      long placementVersion,
      @Nullable ObjectName manifest,
      boolean empty,
      @Since(value = 3, hint = true) @Nullable Long storedBytes) {}

  /**
   * Flushes a region, and copies those of its objects that a backup's folder lacks.
   *
   * @param cut names a moment that the flush must follow, so it joins no copy for another
   * @param alias the id to file the objects under, or 0 for the region's own. Before version 4 only
   *     an owner that speaks it gets one.
   */
  record Export(
      StorageRequest.Target region,
      String folder,
      String backupId,
      @Since(value = 4, hint = true) long cut,
      @Since(4) long alias)
      implements RegionRequest<Exported> {
    public long filedUnder() {
      return alias != 0 ? alias : region.regionId();
    }
  }

  record Exported(@Nullable ObjectName manifest, List<ObjectName> objects) {}

  /** Asks a lease how far it has acknowledged its log. */
  @Since(6)
  record FindLogEnd(long lease) implements RegionRequest<LogEnd> {}

  /** {@code entry} is one past the last. */
  @Since(6)
  record LogEnd(long entry, List<Segment> segments) {}

  /**
   * Has any storage node rebuild a region, and store the objects that result in a backup's folder.
   * It fails with {@code SERIALIZATION_FAILURE} if the disk nodes do not give what it needs.
   */
  @Since(6)
  record Rebuild(String folder, String backupId, long filedUnder, RegionCheckpoint region)
      implements RegionRequest<Rebuilt> {}

  /** {@code toCopy} are those of its objects that lie on the disk nodes, or are {@code remote}. */
  @Since(6)
  record Rebuilt(
      Exported contents, List<ObjectName> toCopy, Largest ofOthers, Archived.Remote remote) {}

  /** Copies those objects that a backup's folder lacks. It fails as {@link Rebuild} does. */
  @Since(6)
  record ExportObjects(
      String folder,
      String backupId,
      long filedUnder,
      long regionId,
      Placement placement,
      List<ObjectName> objects,
      Archived.Remote remote)
      implements RegionRequest<Largest> {}

  /** The size of the largest among some objects. */
  @Since(6)
  record Largest(int bytes) {}

  /**
   * Has a correction of the region's present rows staged. A repeat joins the work of the first
   * request to this epoch, and the reply comes within a few seconds, complete or not.
   *
   * @param id rises with each correction of a table
   * @param correction an encoded {@code Correction}
   * @param onlyCounts whether the region is held, and the number of its rows is all that is wanted
   */
  @Since(5)
  record PrepareCorrection(
      StorageRequest.Target region,
      long id,
      String tenant,
      byte[] correction,
      @Since(value = 5, hint = true) boolean onlyCounts)
      implements RegionRequest<Prepared> {}

  /** With an error, asking again would not help. */
  @Since(5)
  record Prepared(
      boolean complete, long rows, @Nullable ErrorCode error, @Nullable String message) {}

  /** Puts a correction into effect or discards it, if the region has it staged. */
  @Since(5)
  record SettleCorrection(StorageRequest.Target region, long id, boolean takesEffect)
      implements RegionRequest<Done> {}

  /** Finds the earliest time in some backed-up regions, from their manifests alone. */
  record FindOldest(String folder, List<Source> regions) implements RegionRequest<Oldest> {}

  /** Asks whether a plan for raw rows finds any in some backed-up regions. */
  @Since(5)
  record SearchBackup(String folder, List<Source> regions, ScanPlan plan)
      implements RegionRequest<Searched> {}

  record Searched(boolean found) {}

  record Source(long regionId, ObjectName manifest) {}

  /** The time is {@code Long.MAX_VALUE} if they hold no row. */
  record Oldest(long time) {}

  /**
   * Copies one object of a backed-up region into a region that has no owner yet.
   *
   * @param mostBytes its size at most, or 0 if the backup does not say
   */
  record Import(
      String folder,
      long sourceId,
      ObjectName object,
      long regionId,
      Placement placement,
      @Since(value = 6, hint = true) int mostBytes)
      implements RegionRequest<Done> {}
}
