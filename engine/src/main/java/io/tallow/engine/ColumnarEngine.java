package io.tallow.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.memtable.PagePool;
import io.tallow.engine.minutes.MinuteMemory;
import io.tallow.engine.object.CacheRoom;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.PageCache;
import io.tallow.engine.object.RegionObjects;
import io.tallow.engine.object.Section;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.scan.Allotment;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Scanner;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Room;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The engine: a memtable and runs of columnar objects for each region, and one cache for all. */
public final class ColumnarEngine implements Engine {
  /** A rewrite holds about ten objects, and must leave room for another to start. */
  private static final int OBJECTS_IN_REWRITE_MEMORY = 16;

  /** Most scans end sooner, and so let go of flushed rows by themselves. */
  private static final long LINGER_NANOS = 1_000_000_000;

  private final Resources resources;
  private final Scanner scanner;
  private final AtomicLong regionsOpened = new AtomicLong();

  /**
   * What the regions share.
   *
   * @param objectBytes the size at which a flush or compaction starts another object, and about how
   *     much of them a scan holds at once
   */
  record Resources(
      Executor workers,
      EngineMemory limits,
      CacheRoom caches,
      PageCache cache,
      MinuteMemory minutes,
      PagePool pages,
      MemoryBudget rewriteMemory,
      MemoryBudget scanMemory,
      MemtableMemory memtables,
      MaskMemory masks,
      LongSupplier nanoClock,
      int objectBytes) {
    static Resources of(
        Executor workers, EngineMemory limits, LongSupplier nanoClock, int objectBytes) {
      CacheRoom caches = new CacheRoom();
      return new Resources(
          workers,
          limits,
          caches,
          new PageCache(caches, limits.pages()),
          new MinuteMemory(caches, limits.summaries(), nanoClock),
          new PagePool(limits.sparePages()),
          new MemoryBudget(
              "a storage node's memory for flushes and compactions",
              limits.rewrites(),
              ErrorCode.LIMIT_EXCEEDED),
          new MemoryBudget(
              "a storage node's memory for queries", limits.scans(), ErrorCode.LIMIT_EXCEEDED),
          new MemtableMemory(limits, caches),
          new MaskMemory(limits, caches),
          nanoClock,
          objectBytes);
    }

    Allotment allot(Executor turns, Reservation memory) {
      return new Allotment(turns, memory, nanoClock, objectBytes, 0, null);
    }
  }

  /**
   * Makes an engine.
   *
   * @param parallelism over how many workers one scan may spread
   * @param nanoClock a monotonic clock that any thread may read
   */
  public ColumnarEngine(
      Executor workers, int parallelism, EngineMemory limits, LongSupplier nanoClock) {
    this(
        Resources.of(
            workers,
            limits,
            nanoClock,
            Math.clamp(limits.rewrites() / OBJECTS_IN_REWRITE_MEMORY, 1, MOST_OBJECT_BYTES)),
        parallelism);
  }

  ColumnarEngine(Resources resources, int parallelism) {
    this.resources = resources;
    EngineMemory limits = resources.limits();
    scanner = new Scanner(parallelism, resources.caches(), limits.lastValues());
  }

  @Override
  public CompletableFuture<RegionStore> open(
      KeyRange range, @Nullable ObjectName manifest, RegionObjects objects) {
    return openAsHeir(range, manifest, objects, resources.minutes()).thenApply(HeirStore::takeOver);
  }

  @Override
  public CompletableFuture<HeirStore> openAsHeir(
      KeyRange range, @Nullable ObjectName manifest, RegionObjects objects, Room roomForTotals) {
    CompletableFuture<Manifest> runs =
        manifest == null
            ? completedFuture(Manifest.EMPTY)
            : objects
                .read(manifest, 0, -1)
                .thenApply(bytes -> Manifest.decode(manifest, bytes, objects, resources.cache()));
    return runs.thenApply(all -> {
      objects.openedWith(all.section(Section.REMOTE));
      long number = regionsOpened.getAndIncrement();
      return new ColumnarRegion(
          resources, scanner, number, range, objects, manifest, all, roomForTotals);
    });
  }

  @Override
  public long unflushedBytes() {
    return resources.memtables().unflushedBytes();
  }

  @Override
  public long memtableBytes() {
    return unflushedBytes() + resources.memtables().lingeringBytes();
  }

  @Override
  public void stopLingeringScans() {
    long since = resources.nanoClock().getAsLong() - LINGER_NANOS;
    for (MemtableReaders region : resources.memtables().lingering()) {
      for (Reservation scan : region.scansLingeringSince(since)) {
        scan.stop(
            new TallowException(
                ErrorCode.OVERLOADED, "the query held flushed rows in memory that writes needed"));
      }
    }
  }

  @Override
  public void displaceCaches(long bytes) {
    resources.caches().displace(bytes);
  }

  @Override
  public MemoryBudget scanMemory() {
    return resources.scanMemory();
  }

  @Override
  public int[] fieldsOf(ScanPlan plan) {
    return plan.table().rollup() == null ? Scanner.fieldsOf(plan) : new int[0];
  }

  @Override
  public boolean mayKeepTotals(ScanPlan plan, long nowNanos) {
    return plan.minTime() >= nowNanos - CompactionPolicy.HOT_NANOS && Scanner.canUseMinutes(plan);
  }

  @Override
  public long oldestTime(ObjectName manifest, byte[] contents) {
    return Manifest.decode(manifest, contents, RegionObjects.NONE, resources.cache()).minTime();
  }

  @Override
  public Listed objectsOf(KeyRange range, ObjectName manifest, byte[] contents) {
    Manifest own =
        Manifest.decode(manifest, contents, RegionObjects.NONE, resources.cache()).within(range);
    return new Listed(
        own.allObjects().stream().map(StoredObject::name).toList(),
        own.digest().stream().map(StoredObject::name).toList(),
        own.section(Section.REMOTE));
  }

  @Override
  public CompletableFuture<ScanResult> scan(ScanPlan plan, List<RegionStore.Snapshot> snapshots) {
    Reservation memory = scanMemory().open("");
    return scan(plan, snapshots, resources.workers(), memory)
        .whenComplete((_, _) -> memory.close());
  }

  @Override
  public CompletableFuture<ScanResult> scan(
      ScanPlan plan, List<RegionStore.Snapshot> snapshots, Executor turns, Reservation memory) {
    return scanner.scan(plan, viewsOf(snapshots, memory), resources.allot(turns, memory));
  }

  @Override
  public CompletableFuture<ScanResult> scan(
      ScanPlan plan,
      List<RegionStore.Snapshot> snapshots,
      Executor turns,
      Reservation memory,
      Consumer<Sequel> sequels) {
    List<RegionStore.Snapshot> held = List.copyOf(snapshots);
    Allotment allotment =
        resources.allot(turns, memory).withSequels(work -> sequels.accept(sequelOf(work, held)));
    return scanner.scan(plan, viewsOf(held, memory), allotment);
  }

  private Sequel sequelOf(Allotment.Sequel work, List<RegionStore.Snapshot> snapshots) {
    return (turns, memory) -> {
      // From now on it is this work that gives way, if the snapshots hold rows for too long.
      var _ = viewsOf(snapshots, memory);
      return completedFuture(resources.allot(turns, memory)).thenComposeAsync(work::run, turns);
    };
  }

  private static List<RegionView> viewsOf(List<RegionStore.Snapshot> snapshots, Reservation scan) {
    List<RegionView> views = new ArrayList<>(snapshots.size());
    snapshots.forEach(snapshot -> views.add(((ViewedSnapshot) snapshot).viewFor(scan)));
    return views;
  }

  MemoryBudget rewriteMemory() {
    return resources.rewriteMemory();
  }

  /** Returns the memory that cached pages and indexes hold. */
  public long cachedBytes() {
    return resources.cache().heapBytes();
  }
}
