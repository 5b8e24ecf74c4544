package io.tallow.disk.log;

import io.tallow.disk.io.DiskCondition.Need;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.DiskRequest.AppendEntries;
import io.tallow.wire.DiskRequest.AppendStatus;
import io.tallow.wire.DiskRequest.ConfirmOpen;
import io.tallow.wire.DiskRequest.FenceLog;
import io.tallow.wire.DiskRequest.Tail;
import io.tallow.wire.Done;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/**
 * Decides which writers this node still serves (S10, S12, S13).
 *
 * <p>None of this is stored. A restart changes the boot id, which shuts out every earlier segment,
 * and a revoked lease can open no later one.
 *
 * <p>{@link #append} runs on the journal's loop, which owns the writers' progress. Everything else
 * is called on the node's main loop.
 */
public final class WriterGate {
  /** How far a lease's writer has got, in this boot. */
  private static final class Progress {
    long acceptedEnd;
    long syncedEnd;
    long acknowledgedEnd;
    CompletableFuture<Done> lastWrite = CompletableFuture.completedFuture(Done.DONE);
  }

  /** Whether a writer can have been served in this boot. */
  private enum Use {
    NOT_YET,
    SERVING,
    /** A salvage has found it unused, and it stays so until the salvage has committed. */
    SHUT
  }

  private final AtomicReference<Use> use = new AtomicReference<>(Use.NOT_YET);
  private final LogStore store;
  private final long bootId;
  private final List<Long> earlierBoots;
  private final Set<Long> fenced = ConcurrentHashMap.newKeySet();
  private final Map<Long, Progress> writers = new HashMap<>();
  private volatile Set<Long> misplaced = Set.of();
  private volatile Set<Long> pressed = Set.of();
  private volatile boolean draining;
  private volatile boolean standingAside;

  public WriterGate(LogStore store, long bootId, List<Long> earlierBoots) {
    this.store = store;
    this.earlierBoots = earlierBoots;
    this.bootId = bootId;
  }

  public AppendStatus confirm(ConfirmOpen request) {
    return judge(request.lease(), request.bootId());
  }

  public DiskRequest.OpenLeases confirm(DiskRequest.ConfirmLogs request) {
    long[] open = new long[request.leases().length];
    int count = 0;
    for (long lease : request.leases()) {
      if (!isFinal(judge(lease, request.bootId()))) {
        open[count++] = lease;
      }
    }
    return new DiskRequest.OpenLeases(Arrays.copyOf(open, count));
  }

  private static boolean isFinal(AppendStatus verdict) {
    return verdict == AppendStatus.FENCED || verdict == AppendStatus.RESTARTED;
  }

  public CompletableFuture<AppendStatus> append(AppendEntries request) {
    AppendStatus verdict = judge(request.lease(), request.bootId());
    if (isFinal(verdict)) {
      return CompletableFuture.completedFuture(verdict);
    }
    if (request.entries().isEmpty()) {
      store.journal().requireRoom();
      return CompletableFuture.completedFuture(verdict);
    }
    Progress writer = writers.computeIfAbsent(request.lease(), _ -> new Progress());
    writer.acknowledgedEnd = Math.max(writer.acknowledgedEnd, request.acknowledgedEnd());
    long first = request.firstEntry();
    if (first > writer.acceptedEnd && first != request.runStart()) {
      return CompletableFuture.completedFuture(AppendStatus.GAP);
    }
    List<byte[]> entries = request.entries();
    long end = first + entries.size();
    if (end > writer.acceptedEnd) {
      long firstNew = Math.max(first, writer.acceptedEnd);
      List<byte[]> unseen = entries.subList((int) (firstNew - first), entries.size());
      Need need = request.overdue() ? Need.OVERDUE : Need.USUAL;
      CompletableFuture<Done> write =
          request.onlyCopy()
              ? store.journal().appendAndMark(request.lease(), firstNew, unseen, need)
              : store.journal().append(request.lease(), firstNew, unseen, need);
      writer.acceptedEnd = end;
      writer.lastWrite =
          write.whenComplete((_, failure) -> {
            if (failure == null) {
              writer.syncedEnd = end;
            } else {
              writer.acceptedEnd = writer.syncedEnd;
            }
          });
    }
    return end <= writer.syncedEnd
        ? CompletableFuture.completedFuture(verdict)
        : writer.lastWrite.thenApply(_ -> verdict);
  }

  /** Appends that were accepted earlier will be acknowledged, so the tail waits for them. */
  public CompletableFuture<Tail> fence(FenceLog request) {
    long lease = request.lease();
    fenced.add(lease);
    return store
        .onJournalLoop(() -> acceptedAppendsEnded(lease))
        .thenApply(acknowledgedEnd -> tail(lease, request.firstEntry(), acknowledgedEnd));
  }

  /** Gives the end of the entries that the writer has called acknowledged. */
  private CompletableFuture<Long> acceptedAppendsEnded(long lease) {
    Progress writer = writers.getOrDefault(lease, new Progress());
    return writer.lastWrite.handle((_, _) -> writer.acknowledgedEnd);
  }

  private Tail tail(long lease, long firstEntry, long acknowledgedEnd) {
    return new Tail(
        bootId,
        store.intactEnd(lease, firstEntry),
        store.endEntry(lease),
        earlierBoots,
        acknowledgedEnd);
  }

  /**
   * A start fences every log. If the node has served no leader or writer since, this keeps it so
   * until {@link #open}, and gives true.
   */
  public boolean shutIfUnused() {
    return leaveUnused(Use.SHUT) == Use.SHUT;
  }

  /** A leader whose catalog is confirmed has given the node its duties. */
  public void open() {
    use.set(Use.SERVING);
  }

  public void requireNotShut() {
    if (use.get() == Use.SHUT) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "the disk node waits for a salvage");
    }
  }

  private Use leaveUnused(Use next) {
    if (use.get() == Use.NOT_YET) {
      use.compareAndSet(Use.NOT_YET, next);
    }
    return use.get();
  }

  public void setDraining(boolean on) {
    draining = on;
  }

  /** These logs belong in another rack or cell, so their writers should look for another node. */
  public void setMisplaced(Set<Long> leases) {
    misplaced = leases;
  }

  /** Finds the writers whose logs keep old files, and tells them so with each reply. */
  public void pressWriters() {
    pressed =
        store.leases().stream()
            .filter(lease -> store.pressureOn(lease).oldBefore() > 0)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** The leader finds this node slow or cut off, so its writers should look for another. */
  public void setStandingAside(boolean on) {
    standingAside = on;
  }

  /** Drops a log that nobody needs. Its fence stays, since its writer may yet wake. */
  public void forget(long lease) {
    fenced.add(lease);
    store.onJournalLoop(() -> acceptedAppendsEnded(lease).thenRun(() -> writers.remove(lease)));
    store.forget(lease);
  }

  private AppendStatus judge(long lease, long expectedBootId) {
    if (fenced.contains(lease)) {
      return AppendStatus.FENCED;
    }
    if (expectedBootId != bootId) {
      return AppendStatus.RESTARTED;
    }
    if (leaveUnused(Use.SERVING) == Use.SHUT) {
      requireNotShut();
    }
    if (draining || standingAside || misplaced.contains(lease)) {
      return AppendStatus.ACCEPTED_LEAVING;
    }
    return pressed.contains(lease) ? AppendStatus.ACCEPTED_PRESSING : AppendStatus.ACCEPTED;
  }
}
