package io.tallow.wire.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallow.wire.runtime.WorkerThreads;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/** The threads that all loops of a process share. None exists until it is needed. */
final class Pools {
  private static final int IDLE_SECONDS = 60;

  static final PoolTime WORKER_TIME = new PoolTime();

  /** One tenant gets a thread a core. The others need not wait for its turns to end. */
  static final Executor WORKERS =
      new Workers(
          queueing(
              WORKER_TIME.counting(named("worker")),
              2 * Runtime.getRuntime().availableProcessors()));

  private static final Executor OVERFLOW = queueing(named("blocking-overflow"), 8);

  /** Reuses the thread that was busy last, so that a few threads serve a steady load. */
  static final Executor BLOCKING =
      new ThreadPoolExecutor(
          0,
          64,
          IDLE_SECONDS,
          SECONDS,
          new SynchronousQueue<>(),
          named("blocking"),
          (task, _) -> OVERFLOW.execute(task));

  private static final PlaceThreads OUTSIDE =
      new PlaceThreads(
          new ThreadPoolExecutor(
              0,
              Integer.MAX_VALUE,
              IDLE_SECONDS,
              SECONDS,
              new SynchronousQueue<>(),
              named("outside")));

  private record Workers(ThreadPoolExecutor pool) implements WorkerThreads {
    @Override
    public void execute(Runnable task) {
      pool.execute(task);
    }

    @Override
    public boolean hasWaitingTask() {
      return !pool.getQueue().isEmpty();
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // It only shortens waits, and nothing relies on it.
    public void giveWay() {
      Thread.yield();
    }
  }

  private Pools() {}

  static Executor of(String place) {
    return task -> OUTSIDE.execute(place, task);
  }

  private static ThreadFactory named(String name) {
    return new DefaultThreadFactory(name, true);
  }

  private static ThreadPoolExecutor queueing(ThreadFactory factory, int threads) {
    var pool =
        new ThreadPoolExecutor(
            threads, threads, IDLE_SECONDS, SECONDS, new LinkedBlockingQueue<>(), factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
