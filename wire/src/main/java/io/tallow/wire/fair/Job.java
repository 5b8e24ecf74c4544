package io.tallow.wire.fair;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One request on one node: whose it is, what it has used, and whether anyone still wants it. */
public final class Job {
  /** About what it takes to parse a byte and to store it. */
  private static final long NANOS_PER_BYTE = 8;

  /** Far more than it takes to notice a stop and to let go. */
  private static final long NANOS_TO_UNWIND = 10_000_000;

  /** No database has this name. */
  private static final String UPKEEP = "\0upkeep";

  private final Loop loop;
  private final String tenant;
  private final long id;
  private final long arrival;
  private final Reservation memory;
  private final AtomicLong usedNanos = new AtomicLong();
  private final AtomicReference<@Nullable TallowException> reason = new AtomicReference<>();
  private final List<Runnable> pending = new ArrayList<>(0);
  private volatile boolean awaited;
  private volatile long usedUntilStopped = Long.MAX_VALUE;
  private long receivedBytes;
  private long heldUpNanos;
  private long usedElsewhereNanos;
  private boolean waitedForOwner;
  private @Nullable Runnable onWaitForOwner;
  private boolean closed;

  /** {@code id} is the same on every node that works for the request. */
  public Job(Loop loop, String tenant, long id, MemoryBudget budget) {
    this.memory = budget.open(tenant);
    this.loop = loop;
    this.tenant = tenant;
    this.id = id;
    this.arrival = loop.nanoTime();
  }

  /** A node's own work, such as flushes. It takes turns like a tenant. */
  public static Job upkeep(Loop loop) {
    return unmetered(loop, UPKEEP);
  }

  /** Upkeep whose cost one database decides. */
  public static Job upkeepOf(Loop loop, long databaseId) {
    return unmetered(loop, UPKEEP + databaseId);
  }

  /** A job that no client can name, and whose memory has no limit. */
  public static Job unmetered(Loop loop, String tenant) {
    return new Job(loop, tenant, 0, new MemoryBudget("memory", Long.MAX_VALUE, ErrorCode.INTERNAL));
  }

  /** Stopping the job makes its charges and checks fail. */
  public Reservation memory() {
    return memory;
  }

  public String tenant() {
    return tenant;
  }

  public long id() {
    return id;
  }

  /** When the request came, on its loop's clock. */
  public long arrival() {
    return arrival;
  }

  public long usedNanos() {
    return usedNanos.get();
  }

  /** Notes what another node has reported of its work for the request. */
  public void usedElsewhere(long nanos) {
    usedElsewhereNanos += nanos;
  }

  public long usedElsewhereNanos() {
    return usedElsewhereNanos;
  }

  /** Counts the bytes that the request has brought as work, since all of them must be handled. */
  public void received(long bytes) {
    long counted = Math.min(bytes, Integer.MAX_VALUE);
    receivedBytes += counted;
    use(counted * NANOS_PER_BYTE);
  }

  public long receivedBytes() {
    return receivedBytes;
  }

  /** From now on its turns do not rank with those of requests that have only just arrived. */
  public void countAsBegun() {
    usedNanos.accumulateAndGet(FairQueue.SMALL_NANOS, Math::max);
  }

  void use(long nanos) {
    usedNanos.addAndGet(nanos);
  }

  /** Notes a wait for admission, which comes off the time that the client is kept waiting later. */
  public void heldUp(long nanos) {
    heldUpNanos += nanos;
  }

  public long heldUpNanos() {
    return heldUpNanos;
  }

  /** Notes that a region had no owner in reach, so the request's time says nothing of the load. */
  public void waitedForOwner() {
    waitedForOwner = true;
    if (onWaitForOwner != null) {
      loop.execute(onWaitForOwner);
      onWaitForOwner = null;
    }
  }

  /** Runs one task on the loop after the next {@link #waitedForOwner}. */
  public void whenWaitingForOwner(Runnable task) {
    onWaitForOwner = task;
  }

  public boolean hasWaitedForOwner() {
    return waitedForOwner;
  }

  /** The client has had an answer, so its next wait starts afresh. */
  public void answered() {
    heldUpNanos = 0;
  }

  /** Ends the request's work. The first reason counts. Any thread may call it. */
  public void stop(TallowException why) {
    if (reason.compareAndSet(null, why)) {
      usedUntilStopped = usedNanos();
      memory.stop(why);
      if (awaited) {
        loop.execute(() -> List.copyOf(pending).forEach(Runnable::run));
      }
    }
  }

  /** Stops whatever is left of the work, and gives its memory back. */
  public void close() {
    closed = true;
    stop(MemoryBudget.ended());
    memory.close();
  }

  /** Whether nobody is left to hear how the request ends. */
  public boolean isClosed() {
    return closed;
  }

  /** Why the request was stopped, or null if it was not. */
  public @Nullable TallowException reason() {
    return reason.get();
  }

  public boolean isStopped() {
    return reason.get() != null;
  }

  /** Whether it has only just been stopped. A part with its own reservation can go on for long. */
  boolean isUnwinding() {
    return isStopped() && usedNanos() - usedUntilStopped < NANOS_TO_UNWIND;
  }

  /** Throws the reason, if the request has been stopped. Any thread may call it. */
  public void check() {
    TallowException why = reason.get();
    if (why != null) {
      throw why;
    }
  }

  /** Makes this very future fail if the request is stopped first. Call it on the loop. */
  public <T> CompletableFuture<T> failOnStop(CompletableFuture<T> step) {
    Runnable fail = () -> step.completeExceptionally(Objects.requireNonNull(reason.get()));
    whenStopped(fail);
    step.whenComplete((_, _) -> forgetWhenStopped(fail));
    return step;
  }

  /** Runs a task on the loop, at least once, if the request is stopped. Call it on the loop. */
  public void whenStopped(Runnable task) {
    pending.add(task);
    awaited = true;
    if (isStopped()) {
      task.run();
    }
  }

  public void forgetWhenStopped(Runnable task) {
    pending.remove(task);
    awaited = !pending.isEmpty();
  }
}
