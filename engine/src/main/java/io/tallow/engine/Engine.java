package io.tallow.engine;

import io.tallow.engine.object.RegionObjects;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Room;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's regions, which share a cache and workers. Futures may complete on any thread. */
public interface Engine {
  /** About the size of the largest objects that any engine writes. */
  int MOST_OBJECT_BYTES = 8 << 20;

  /** Reads the manifest, if there is one, and waits for nothing else. */
  CompletableFuture<RegionStore> open(
      KeyRange range, @Nullable ObjectName manifest, RegionObjects objects);

  /** The same for a region that this node may come to own. Until then its totals use that room. */
  CompletableFuture<HeirStore> openAsHeir(
      KeyRange range, @Nullable ObjectName manifest, RegionObjects objects, Room roomForTotals);

  /** Returns the memory that the unflushed rows of all open regions hold. */
  long unflushedBytes();

  /** Returns that and the memory of the flushed or closed rows that snapshots still hold. */
  long memtableBytes();

  /** Stops the scans that have held such rows for a while. Call it on the regions' thread. */
  void stopLingeringScans();

  /** Shrinks the caches by so many bytes, or gives them back if the number is negative. */
  void displaceCaches(long bytes);

  /** Returns the memory that all running scans share. */
  MemoryBudget scanMemory();

  /** Returns the codes of the fields that a plan reads. */
  int[] fieldsOf(ScanPlan plan);

  /** Whether a scan may compute totals by minute, which later ones then use in place of rows. */
  boolean mayKeepTotals(ScanPlan plan, long nowNanos);

  /** Gives the earliest time in the objects that a manifest lists, or {@code Long.MAX_VALUE}. */
  long oldestTime(ObjectName manifest, byte[] contents);

  /** Gives the objects that a region would open with, apart from the manifest itself. */
  Listed objectsOf(KeyRange range, ObjectName manifest, byte[] contents);

  /**
   * A manifest's objects.
   *
   * @param dispensable those that only repeat rows, and may be lost
   * @param remote its {@link Section#REMOTE}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Listed(List<ObjectName> all, List<ObjectName> dispensable, byte[] remote) {}

  /**
   * Scans snapshots of one table into one result, in turns of about a millisecond. The first may
   * run on the calling thread. The future completes only once no turn is left, also after a
   * failure.
   *
   * @param turns runs every later turn, several at once if it can. It must drop none.
   * @param memory from {@link #scanMemory}. Stopping it ends the scan within a turn. It still holds
   *     the result afterwards, so the caller closes it once that has been sent.
   */
  CompletableFuture<ScanResult> scan(
      ScanPlan plan, List<RegionStore.Snapshot> snapshots, Executor turns, Reservation memory);

  /**
   * Scans likewise, but reads rows where it would first have had to make totals by minute.
   *
   * @param sequels gets the making of those totals, on any thread and before the scan ends
   */
  CompletableFuture<ScanResult> scan(
      ScanPlan plan,
      List<RegionStore.Snapshot> snapshots,
      Executor turns,
      Reservation memory,
      Consumer<Sequel> sequels);

  /** Work that speeds up later scans. It may be dropped, and needs its scan's snapshots open. */
  interface Sequel {
    /** Takes turns and memory as a scan does. */
    CompletableFuture<?> run(Executor turns, Reservation memory);
  }

  /** Scans for no tenant, on the engine's own workers, with no way to stop. */
  CompletableFuture<ScanResult> scan(ScanPlan plan, List<RegionStore.Snapshot> snapshots);
}
