package io.tallow.wire.netty;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;

/** The threads that all loops of a process share. None exists until it is needed. */
final class Pools {
  private static final int IDLE_SECONDS = 60;

  /** One tenant gets a thread a core. The others need not wait for its turns to end. */
  static final Executor WORKERS =
      queueing("worker", 2 * Runtime.getRuntime().availableProcessors());

  private static final Executor OVERFLOW = queueing("blocking-overflow", 8);

  /** Reuses the thread that was busy last, so that a few threads serve a steady load. */
  static final Executor BLOCKING =
      new ThreadPoolExecutor(
          0,
          64,
          IDLE_SECONDS,
          SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("blocking", true),
          (task, _) -> OVERFLOW.execute(task));

  private static final int THREADS_FOR_A_PLACE = 16;
  private static final Map<String, Executor> BY_PLACE = new ConcurrentHashMap<>();

  private Pools() {}

  static Executor of(String place) {
    return BY_PLACE.computeIfAbsent(place, _ -> queueing("outside", THREADS_FOR_A_PLACE));
  }

  private static Executor queueing(String name, int threads) {
    var pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
