package io.tallow.wire.runtime;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The one thread that owns a node's state. Only {@link #execute} may be called from others. */
public interface Loop extends Executor {
  Duration TICK = Duration.ofMillis(100);

  /** A scheduled task. Cancelling it after it ran does nothing. */
  interface Timer {
    void cancel();
  }

  Timer schedule(Duration delay, Runnable task);

  /**
   * Schedules periodic work, up to half a {@link #TICK} sooner or later. Waking a thread costs more
   * than most such work, and this lets all of it on a host share the wake-ups.
   */
  default Timer scheduleOnTick(Duration delay, Runnable task) {
    return schedule(delay, task);
  }

  /**
   * Runs a task once the loop has read what its sockets hold now, hang-ups included, and has run
   * the timers that are due.
   */
  default void afterPoll(Runnable task) {
    execute(task);
  }

  /** Returns monotonic time. It decides when to try something, never what is right. */
  long nanoTime();

  /** Returns monotonic time that no time daemon slews. It has another origin, and no timers. */
  default long steadyNanos() {
    return nanoTime();
  }

  /**
   * Completes once {@link #steadyNanos} is quick. Its first call would otherwise stall the loop.
   */
  default CompletableFuture<?> prepareSteadyClock() {
    return CompletableFuture.completedFuture(0L);
  }

  /** Returns nanoseconds since 1970. It can jump. */
  long wallNanos();

  RandomGenerator random();

  /** Call it on the loop. It takes tens of microseconds, so not for each request. */
  default CoreTimes coreTimes() {
    return CoreTimes.UNKNOWN;
  }

  /**
   * The share of the cores that anything but its {@link #workers} has used since the last call, or
   * 0 if that is not known. Call it on the loop, and only a few times a second.
   */
  default double loadBesideWorkers() {
    return 0;
  }

  /** Returns threads, about two per core, for heavy work that does not block. */
  Executor workers();

  /** Runs blocking work, such as a file sync, on another thread. The result completes here. */
  <T extends @Nullable Object> CompletableFuture<T> offload(Callable<T> work);

  /** The same at a place outside the node, which may hang. Only work for that place then waits. */
  default <T extends @Nullable Object> CompletableFuture<T> offloadAt(
      String place, Callable<T> work) {
    return offload(work);
  }

  /**
   * Starts another loop, which ends with this one, for a part of the node that may wait for its
   * disk. Where no threads are to be had, that is this same loop.
   */
  default Loop newBlockingLoop(String name) {
    return this;
  }

  /**
   * Like {@link #offload}, but a {@linkplain #newBlockingLoop blocking loop} runs the work itself.
   */
  default <T extends @Nullable Object> CompletableFuture<T> block(Callable<T> work) {
    return offload(work);
  }

  default CompletableFuture<@Nullable Void> sleep(Duration delay) {
    CompletableFuture<@Nullable Void> woken = new CompletableFuture<>();
    schedule(delay, () -> woken.complete(null));
    return woken;
  }

  /** Returns a future that completes on this loop when one of any thread completes. */
  default <T extends @Nullable Object> CompletableFuture<T> adopt(CompletableFuture<T> foreign) {
    return foreign.isDone() ? foreign : foreign.whenCompleteAsync((_, _) -> {}, this);
  }
}
