package io.tallow.storage.region;

import io.tallow.engine.RegionStore;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowRules;
import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One epoch of one region on this node: opening, serving, releasing, released, closed. */
public final class Region {

  private final RegionFolder folder;
  private final HotFields hotFields;
  private final LogTail tail = new LogTail();
  private final Deque<Waiter> waiters = new ArrayDeque<>(0);
  private final Deque<Change> writesInLog = new ArrayDeque<>(0);
  private final List<Consumer<Change>> watchers = new ArrayList<>(0);
  private final RecentBatches recentBatches;
  private final SealedTimes sealedTimes = new SealedTimes(this);
  private final Deletions deletions = new Deletions(this);
  private final Snapshots snapshots = new Snapshots(this);
  private final WriteStalls stalls = new WriteStalls();
  private RegionSpec spec;
  private TableSchema schema;
  private RegionState state = RegionState.OPENING;
  private boolean awaitsRetry;
  private CompletableFuture<Done> settled = new CompletableFuture<>();
  private @Nullable RegionStore store;
  private CompletableFuture<Done> earlierWrites = CompletableFuture.completedFuture(Done.DONE);
  private long indexBeforeBarrier;
  private long lastServedVersion;
  private long writesApplied;
  private long writtenBytes;
  private long scans;
  private @Nullable RowRules rulesOfNewRows;
  private long versionOfRules = -1;

  private record Waiter(long writes, CompletableFuture<Done> applied) {}

  public Region(
      RegionSpec spec, RegionFolder folder, RecentBatches recentBatches, HotFields hotFields) {
    this.hotFields = hotFields;
    this.spec = spec;
    this.schema = spec.schema();
    this.folder = folder;
    this.recentBatches = recentBatches;
  }

  public RegionSpec spec() {
    return spec;
  }

  /** Returns the newest version that is known to be committed. It can be ahead of the spec's. */
  public TableSchema schema() {
    return schema;
  }

  public RegionState state() {
    return state;
  }

  /** Whether an attempt to open it is under way. One that cannot open mostly waits for the next. */
  public boolean isBeingRebuilt() {
    return state == RegionState.OPENING && !awaitsRetry;
  }

  void setAwaitsRetry(boolean awaits) {
    awaitsRetry = awaits;
  }

  public RegionFolder folder() {
    return folder;
  }

  public HotFields hotFields() {
    return hotFields;
  }

  public LogTail tail() {
    return tail;
  }

  public RecentBatches recentBatches() {
    return recentBatches;
  }

  public SealedTimes sealedTimes() {
    return sealedTimes;
  }

  long writtenBytes() {
    return writtenBytes;
  }

  public Snapshots snapshots() {
    return snapshots;
  }

  public WriteStalls stalls() {
    return stalls;
  }

  public Deletions deletions() {
    return deletions;
  }

  /** Returns null for the usual table, to which it does not matter whether a row is new. */
  public @Nullable RowRules rulesOfNewRows() {
    if (versionOfRules != schema.version()) {
      versionOfRules = schema.version();
      rulesOfNewRows = RowRules.of(schema).filter(RowRules::tellsNewRowsApart).orElse(null);
    }
    return rulesOfNewRows;
  }

  public RegionStore store() {
    return Objects.requireNonNull(store);
  }

  public boolean hasOpened() {
    return store != null;
  }

  public RegionRequest.RegionLoad load() {
    return new RegionRequest.RegionLoad(
        spec.regionId(), spec.epoch(), writtenBytes, scans, store().storedBytes());
  }

  /** A correction logs no bytes, but whoever compares two loads must see that rows have changed. */
  public void corrected() {
    writtenBytes++;
  }

  public void scanned(ScanPlan plan, int[] fields) {
    hotFields.add(fields, !namesKeys(plan));
    scans++;
  }

  private static boolean namesKeys(ScanPlan plan) {
    for (ScanPlan.TagFilter filter : plan.tagFilters()) {
      if (filter.columnId() == plan.table().firstTagId()) {
        return true;
      }
    }
    return false;
  }

  public long unflushedBytes() {
    return store == null ? 0 : store.unflushedBytes();
  }

  /** Completes when the region has finished opening or releasing. */
  CompletableFuture<Done> settled() {
    return settled;
  }

  public boolean isHeld() {
    return spec.mark() == RegionSpec.Mark.HELD;
  }

  /**
   * Whether a write that gives this version brings the rows of the block that holds the region. A
   * version that has served has had its rows, and is held by a later block (S19).
   */
  boolean isPassedBy(long version) {
    long held = spec.schema().version();
    return version == RegionSpec.passFor(held) && held > lastServedVersion;
  }

  /** Completes once the writes from before the latest version or hold have left the log. */
  CompletableFuture<Done> earlierWrites() {
    return earlierWrites;
  }

  /** Returns the index of the latest orders that it may confirm (S6). */
  long followedIndex() {
    return earlierWrites.isDone() ? spec.index() : indexBeforeBarrier;
  }

  public void adopt(RegionSpec newer) {
    boolean holds = newer.mark() == RegionSpec.Mark.HELD;
    if (!newer.schema().holds(spec.schema().version(), Reliance.WRITE, null)
        || (holds && !isHeld())) {
      indexBeforeBarrier = followedIndex();
      earlierWrites = writesApplied();
    }
    if (!holds) {
      lastServedVersion = newer.schema().version();
    }
    spec = newer;
    learn(newer.schema());
    folder.learn(newer.placement());
    if (newer.goal() == RegionSpec.Goal.RELEASE
        && (state == RegionState.OPENING || state == RegionState.SERVING)) {
      settle(RegionState.RELEASING);
      settled = new CompletableFuture<>();
      releaseOnceDrained();
    }
  }

  /**
   * A change waits for all its table's regions to confirm the version before (S6). So one that is
   * further behind may have been truncated off, and must keep its rows under its own schema (S5).
   */
  boolean mayLearn(TableSchema current) {
    return current.id() == spec.schema().id() && current.version() <= spec.schema().version() + 1;
  }

  public void learn(TableSchema committed) {
    if (committed.version() > schema.version()) {
      schema = committed;
    }
  }

  public void opened(RegionStore replayed) {
    store = replayed;
    settle(RegionState.SERVING);
  }

  public void writeBegan(Change change) {
    recentBatches.began(change);
    writesInLog.add(change);
    for (int i = 0; i < watchers.size(); i++) {
      watchers.get(i).accept(change);
    }
  }

  /** Tells of the writes that are in the log, and of each later one until the result is run. */
  public Runnable watchWrites(Consumer<Change> watcher) {
    writesInLog.forEach(watcher);
    watchers.add(watcher);
    return () -> watchers.remove(watcher);
  }

  /** Whether the log holds a write past its deadline, whose client may have been answered (S9). */
  boolean hasOverdueWrite(Loop loop) {
    if (writesInLog.isEmpty()) {
      return false;
    }
    long now = loop.nanoTime();
    return writesInLog.stream().anyMatch(write -> write.notAfter() <= now);
  }

  /**
   * Completes once the writes that are now in the log have been applied or withdrawn, or the region
   * has closed. That may be in the middle of an entry, so go on in a later task.
   */
  public CompletableFuture<Done> writesApplied() {
    if (writesInLog.isEmpty() || state == RegionState.CLOSED) {
      return CompletableFuture.completedFuture(Done.DONE);
    }
    waiters.add(new Waiter(writesApplied + writesInLog.size(), new CompletableFuture<>()));
    return waiters.getLast().applied();
  }

  /** Makes a durable write visible (S10). */
  public void writeLogged(LogPosition position, Change change) {
    writesInLog.remove();
    recentBatches.logged(change);
    stalls.taken();
    if (state != RegionState.CLOSED) {
      tail.add(position, change.body().length);
      writtenBytes += change.body().length;
      change.applyTo(store());
      writeEnded();
    }
  }

  /** Forgets a write that the log has taken back, so that nothing waits for it any more (S9). */
  public void writeWithdrawn(Change change) {
    writesInLog.remove();
    recentBatches.withdrawn(change);
    writeEnded();
  }

  private void writeEnded() {
    writesApplied++;
    while (!waiters.isEmpty() && waiters.getFirst().writes() <= writesApplied) {
      waiters.remove().applied().complete(Done.DONE);
    }
    releaseOnceDrained();
  }

  public void close() {
    if (store != null) {
      store.close();
    }
    settle(RegionState.CLOSED);
    waiters.forEach(waiter -> waiter.applied().complete(Done.DONE));
  }

  private void releaseOnceDrained() {
    if (state == RegionState.RELEASING && writesInLog.isEmpty()) {
      settle(RegionState.RELEASED);
    }
  }

  private void settle(RegionState next) {
    state = next;
    settled.complete(Done.DONE);
  }
}
