package io.tallow.disk.io;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.node.SyncTimer;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows whether the disk is failing, full or slow. Both of the node's loops use it. */
public final class DiskCondition {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCondition.class);
  private static final Duration SLOW_SYNC = Duration.ofSeconds(1);
  private static final Duration SLOW_MEMORY = Duration.ofSeconds(5);

  /** Why log entries need room. The more urgent they are, the more of the reserve they may use. */
  public enum Need {
    USUAL,
    /** All else waits for the failover of a sealed log, so its tail goes deeper than objects. */
    FAILOVER,
    /** Reads wait for them. They are few, since their writer had them all under way at once. */
    OVERDUE
  }

  private final Loop loop;
  private final Volume volume;
  private final long reserveBytes;
  private final CompletableFuture<FileLostException> loss = new CompletableFuture<>();
  private final ReservedFile reservedFile;
  private final int reservedFileBytes;
  private long claimedFromReservedFile;
  private long freeBytes = Long.MAX_VALUE;
  private boolean measuring;
  private boolean measuredFull;
  private boolean unmeasurable;

  /** Whether a log's tail has taken the room that small objects had. */
  private boolean tailCrowdsObjects;

  private boolean failing;
  private boolean syncing;
  private long syncStartedAt;
  private long slowUntil;
  private long doubtfulUntil;
  private long journalSyncs;
  private long journalNanos;

  public DiskCondition(Loop loop, Volume volume, long reserveBytes) {
    this.loop = loop;
    this.volume = volume;
    this.reserveBytes = reserveBytes;
    this.reservedFileBytes = Math.toIntExact(reserveBytes / 64);
    this.reservedFile = new ReservedFile(volume, reservedFileBytes);
    this.slowUntil = loop.nanoTime();
    this.doubtfulUntil = slowUntil;
    this.syncStartedAt = slowUntil;
  }

  /** Runs a write. If it fails, the disk is out of use until a write to the journal succeeds. */
  public <T> CompletableFuture<T> write(Callable<T> work) {
    return loop.offload(work)
        .exceptionally(failure -> {
          throw failed(failure);
        });
  }

  /** Takes the disk out of use if a write's failure was its fault. Gives what the caller hears. */
  public synchronized TallowException failed(Throwable failure) {
    Throwable cause = TallowException.unwrap(failure);
    if (cause instanceof TallowException refusal) {
      return refusal;
    }
    if (cause instanceof FileLostException lost) {
      giveUp(lost);
    } else if (!failing) {
      LOG.error("the disk is out of use until a write succeeds: {}", cause.toString());
    }
    failing = true;
    return new TallowException(ErrorCode.UNAVAILABLE, "a disk write failed: " + cause);
  }

  /** The journal has one write under way at most, by which the disk's speed is judged. */
  public synchronized void journalWriteBegan() {
    syncing = true;
    syncStartedAt = loop.nanoTime();
  }

  public synchronized void journalWriteEnded(boolean succeeded) {
    long now = loop.nanoTime();
    if (now - syncStartedAt > SLOW_SYNC.toNanos()) {
      slowUntil = now + SLOW_MEMORY.toNanos();
    }
    if (now - syncStartedAt > SyncTimer.SLOW.toNanos()) {
      doubtfulUntil = now + SLOW_MEMORY.toNanos();
    }
    syncing = false;
    journalSyncs++;
    journalNanos += now - syncStartedAt;
    if (failing && succeeded) {
      LOG.info("the disk takes writes again");
      failing = false;
    }
  }

  /** This life of the node has promised entries that it no longer holds, so it is over (S12). */
  public void giveUp(FileLostException cause) {
    loss.complete(cause);
  }

  public CompletableFuture<FileLostException> loss() {
    return loss;
  }

  public synchronized void measureFreeSpace() {
    if (!measuring) {
      measuring = true;
      loop.offload(this::readFreeBytes)
          .whenComplete((free, failure) -> measured(failure == null ? free : 0, failure != null));
    }
  }

  private long readFreeBytes() throws IOException {
    long free = volume.freeBytes();
    try {
      if (free >= 2 * reserveBytes) {
        reservedFile.take();
      }
    } catch (IOException failure) {
      LOG.debug("cannot reserve room: {}", failure.toString());
    }
    return free;
  }

  /** Frees the reserved file if its room has been claimed. It blocks. */
  public void makeClaimedRoom() throws IOException {
    if (needsReservedFile()) {
      reservedFile.release();
    }
  }

  private synchronized boolean needsReservedFile() {
    return claimedFromReservedFile > 0;
  }

  private synchronized void measured(long free, boolean failed) {
    unmeasurable = failed;
    claimedFromReservedFile = free >= reserveBytes ? 0 : claimedFromReservedFile;
    measuring = false;
    freeBytes = free;
    tailCrowdsObjects &= isTightForManifests();
    if (isFull() && !measuredFull) {
      LOG.error("the disk is full: {} bytes are free", freeBytes);
    }
    measuredFull = isFull();
  }

  public synchronized void claimRoomForLog(int bytes, Need need) {
    long deepest = reserveBytes / 16;
    if (need == Need.USUAL) {
      claim(bytes, reserveBytes);
    } else if (need == Need.OVERDUE
        && (failing || freeBytes < deepest)
        && claimedFromReservedFile + bytes <= reservedFileBytes) {
      claimedFromReservedFile += bytes;
    } else {
      claim(bytes, deepest);
      tailCrowdsObjects = isTightForManifests();
    }
  }

  /**
   * Objects may use most of the reserve, because a flush is what lets the log be trimmed. The
   * smaller they are the deeper they may go, which leaves room for a manifest that drops others.
   * They leave room for a log's tail, but one that has come must not keep space from being freed.
   */
  public synchronized void claimRoomForObject(int bytes) {
    long deepest = tailCrowdsObjects ? reserveBytes / 32 : reserveBytes / 8;
    claim(bytes, Math.min(reserveBytes / 4, deepest + 128L * bytes));
  }

  /**
   * A manifest that drops expired objects gives back more than it takes, so it goes deepest. If
   * another program has left no room at all, it has the reserved file freed.
   */
  public synchronized void claimRoomToFreeMore(int bytes) {
    long floor = reserveBytes / 256 + bytes;
    if (freeBytes < floor
        && !unmeasurable
        && claimedFromReservedFile == 0
        && floor <= reservedFileBytes) {
      claimedFromReservedFile = bytes;
    } else {
      claim(bytes, floor);
    }
  }

  /** Whether writes could take these bytes, and as much as the reserve, before it is full. */
  public synchronized boolean hasRoomToSpare(long bytes) {
    return freeBytes >= keptFreeBytes() + bytes;
  }

  public long keptFreeBytes() {
    return 2 * reserveBytes;
  }

  private boolean isTightForManifests() {
    return freeBytes < reserveBytes * 3 / 16;
  }

  /** A fast writer could use up the reserve between two measurements, so each write is counted. */
  private void claim(int bytes, long floor) {
    if (failing || freeBytes < floor) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, isBroken() ? "the disk has failed" : "the disk is full");
    }
    freeBytes -= bytes;
  }

  public synchronized boolean isFailing() {
    return failing;
  }

  /** Whether it fails for another reason than lack of room. */
  public synchronized boolean isBroken() {
    return unmeasurable || (failing && !isFull());
  }

  public synchronized boolean isHealthy() {
    return !failing && !isFull() && !loss.isDone();
  }

  public synchronized boolean isSlow() {
    return syncIsLate() || loop.nanoTime() - slowUntil < 0;
  }

  /** Whether a sync has lately been slow enough to make the disk worth timing. */
  public synchronized boolean mayBeSlow() {
    return loop.nanoTime() - doubtfulUntil < 0;
  }

  public synchronized boolean isIdle() {
    return loop.nanoTime() - syncStartedAt > SLOW_MEMORY.toNanos();
  }

  /** Returns the bytes that log entries can take before the disk is full. */
  public synchronized long roomForLogs() {
    return Math.max(0, freeBytes - reserveBytes);
  }

  public synchronized long freeBytes() {
    return freeBytes;
  }

  public synchronized double journalSyncs() {
    return (double) journalSyncs;
  }

  public synchronized double journalSeconds() {
    return journalNanos / 1e9;
  }

  public synchronized boolean isFull() {
    return freeBytes < reserveBytes;
  }

  private boolean syncIsLate() {
    return syncing && loop.nanoTime() - syncStartedAt > SLOW_SYNC.toNanos();
  }
}
