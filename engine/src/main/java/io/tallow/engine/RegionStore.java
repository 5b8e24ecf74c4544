package io.tallow.engine;

import io.tallow.engine.object.Section;
import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import io.tallow.model.RollupProgress;
import io.tallow.model.TableSchema;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One region's rows. One thread at a time calls it, and at most one rewrite is under way. */
public interface RegionStore {
  /**
   * Exactly the rows as of {@link #pin}. Closing it lets its objects go and its memory be used
   * again, so its scans must have ended.
   */
  interface Snapshot extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * A snapshot that one statement scans many times and then corrects. It records what happens to
   * the region meanwhile, so that the correction can take its place before all that (S20).
   */
  interface KeptSnapshot extends AutoCloseable {
    /** Gives its rows for one scan, which may outlast it. */
    Snapshot pin();

    /**
     * Notes a later correction, or a write's look-up in the form of one. What those have read can
     * no longer be changed before them.
     */
    void noteReader(Correction reader, boolean changedRows, long heapBytes);

    /** Notes a correction that these rows lack, though they have writes that came after it. */
    void noteMissed(Correction correction);

    @Override
    void close();
  }

  /** A new manifest. Scans see the same rows afterwards, unless it settles a correction. */
  interface Rewrite {
    /**
     * Sets a section of the new manifest, before {@link #write}. Empty contents remove it. Later
     * manifests keep it until it is set again, and so do a split's children and a restored backup.
     */
    void put(Section section, byte[] contents);

    /**
     * Writes objects and then a manifest, off the calling thread, and gives the manifest's name.
     */
    CompletableFuture<ObjectName> write();

    /** Whether it does nothing but delete what has expired. */
    default boolean onlyFreesRoom() {
      return false;
    }

    /** Whether many expired rows cannot be deleted without it. Full disks take it too. */
    default boolean holdsUpExpiry() {
      return false;
    }

    /** Switches to the new manifest, once the coordinator has committed it. */
    void install();

    /** Gives up after a failure or a refusal. The next flush covers this one's rows too. */
    void abandon();
  }

  /**
   * A correction to prepare.
   *
   * @param basis the rows that it applies to, or null for all that are flushed
   * @param restorableFrom the rows that are hidden from this time on may be shown again
   * @param turns runs its work, as for a scan
   * @param accounts opens accounts in {@link Engine#scanMemory}
   */
  record Request(
      long id,
      Correction correction,
      @Nullable KeptSnapshot basis,
      TableSchema table,
      long nowNanos,
      long restorableFrom,
      Executor turns,
      Supplier<MemoryBudget.Reservation> accounts) {}

  /**
   * A correction on its way into the manifest, where it has no effect until it is {@linkplain
   * #settle settled}. The caller advances and stages in turn until it is complete. After any
   * failure it must begin anew.
   */
  interface Preparation extends AutoCloseable {
    /** Works out the next piece. Flushes may go on meanwhile. */
    CompletableFuture<?> advance();

    /** Starts to store that piece, unless there is nothing to store. */
    @Nullable Rewrite stage();

    boolean isComplete();

    /** Returns how many rows it changes, once it has advanced. */
    long rows();

    /** Makes a running or later {@link #advance} fail soon. */
    void stop();

    /** No advance may be running. */
    @Override
    void close();
  }

  /**
   * Begins a correction of exactly the rows that are flushed. All others count as written after it,
   * and win field by field. It takes the place of any that is staged. No rewrite and no other
   * preparation may be under way.
   */
  Preparation prepare(Request request);

  /**
   * Begins a snapshot. Its account is stopped once later writes need too much memory, and the
   * snapshot must then no longer be used.
   *
   * @param isCorrected false if it is only read, and so need record nothing
   */
  KeptSnapshot keep(MemoryBudget.Reservation account, boolean isCorrected);

  /** Starts to put a staged correction into effect, or to discard it. Null if it is not staged. */
  @Nullable Rewrite settle(long id, boolean takesEffect, long nowNanos);

  /** Returns the id of the correction that is staged, if there is one. */
  OptionalLong stagedCorrection();

  /** Whether a staged correction stores a plain INSERT that the scan might show. */
  boolean hasStagedWriteIn(TableSchema schema, ScanPlan plan);

  /** Whether the staged correction came with another table's objects, and so never takes effect. */
  boolean hasForeignStage(TableSchema schema);

  /** Tells whether its objects hold values that corrections have removed. */
  boolean hasMasks();

  /** Tells whether it should compact before another correction, to free the memory of masks. */
  boolean hasTooManyMasks();

  /** Makes the rewrite that is under way fail soon, unless it is nearly written. */
  void interruptRewrite();

  /** Applies a durable row batch. Later values win per field. It needs no schema. */
  void apply(byte[] batch);

  Snapshot pin();

  /** Returns false if it is plain that every row after a time lies on a whole microsecond. */
  boolean mayHaveNanosecondsAfter(long time);

  /** Returns a section of the installed manifest, which is empty if it has none. */
  byte[] section(Section section);

  /** Keeps the installed objects among the {@link #liveObjects}. It cannot be scanned. */
  Snapshot pinObjects();

  /** Returns the memory that unflushed rows hold. */
  long unflushedBytes();

  /** Returns the size of the installed manifest's objects, or of its share in a parent's. */
  long storedBytes();

  /** Returns the earliest time in those objects, expired or not, or {@code Long.MAX_VALUE}. */
  long oldestStoredTime();

  /** The same, without the oldest rows if a mask hides them all. */
  long oldestUnmaskedTime();

  /** Drops what earlier scans have summarized, since it may count rows that were deleted. */
  void forgetSummaries();

  /** Returns a few keys, in no order, that show where in the range the series lie. No I/O. */
  long[] sampleKeys();

  /** Returns about how many series have been written lately. A flush has a cost for each. */
  int activeSeries();

  /** What a flush stores of the totals by minute, so that the next owner need not compute them. */
  enum StoredTotals {
    NONE,
    ROLLUP,
    /** Only builds of cluster version 6 can open a region that has a primer. */
    ROLLUP_AND_PRIMER
  }

  /** Starts to flush exactly the batches applied so far. */
  Rewrite flush(TableSchema schema, long nowNanos, StoredTotals totals);

  /**
   * Loads the totals that the last flush left in its primer, if it can. Nothing may be applied or
   * scanned before that has completed.
   *
   * @param large does the work if that would hold up the thread on which the read completes
   */
  CompletableFuture<?> prime(Executor large);

  /** Starts a compaction or an expiry, if one is worth it or {@code full} asks for one. */
  @Nullable Rewrite compact(TableSchema schema, long nowNanos, boolean full);

  /**
   * What the upkeep of rollups goes by.
   *
   * @param kept the table with the TTLs that delete
   * @param shown the table as queries see it, whose TTLs may be shorter
   * @param full whether even the buckets that may get more rows are due
   * @param workers compute the buckets
   */
  record Upkeep(
      TableSchema kept, TableSchema shown, long nowNanos, boolean full, Executor workers) {}

  /**
   * Starts the next step in the upkeep of the table's rollups, if one is due.
   *
   * @param sealableBefore the caller will apply no more rows from before this time
   */
  @Nullable Rewrite rollUp(Upkeep upkeep, long sealableBefore);

  /** Completes once no interrupted step goes on computing a bucket for the next step to store. */
  CompletableFuture<?> bucketsComputed();

  void stopDroppedRollups(TableSchema schema);

  List<RollupProgress> progressOfRollups(TableSchema schema, long nowNanos);

  /** Tells whether the table has got or lost a rollup since the installed manifest. */
  boolean hasOtherRollups(TableSchema schema);

  /**
   * Returns the time of its newest flushed row or bucket, or {@code Long.MIN_VALUE}. A forecast
   * counts only with the time of its flush.
   */
  long latestArrival();

  /** Returns a time before which no row may be applied, since a rollup would not count it. */
  long sealedBefore();

  /** Returns the installed manifest, the objects that it lists and those that snapshots hold. */
  List<ObjectName> liveObjects();

  /** Returns those and the primer, which splits and backups do without. The rest is garbage. */
  List<ObjectName> retainedObjects();

  /**
   * Gives whether the installed manifest lists objects of this region's keys that it does without:
   * a parent's that it has given up, or a digest that is gone. A split or a backup might want them.
   */
  CompletableFuture<Boolean> listsLostObjects();

  /** Starts a rewrite of only the manifest, which then lists no lost objects. */
  Rewrite relist(TableSchema schema, long nowNanos);

  /** Starts a rewrite that changes nothing but the sections that are put into it. */
  Rewrite revise();

  /** Returns the installed manifest's objects, first those that queries are likeliest to read. */
  List<ObjectName> newestObjectsFirst();

  /** Loads the {@link #hotParts} into the cache, in the background. */
  CompletableFuture<?> warm(long nowNanos, BitSet fields);

  /**
   * Lists what another node would read to open the region and scan some fields of its last hour,
   * the newest first.
   *
   * @param fields from {@link Engine#fieldsOf}
   */
  CompletableFuture<List<ObjectPart>> hotParts(long nowNanos, BitSet fields);

  /** Frees the region's memory. Open snapshots stay usable. */
  void close();
}
