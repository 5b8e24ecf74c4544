package io.tallow.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;

/** Does the same to many items, a bounded number at a time. */
public final class Parallel {
  private Parallel() {}

  public interface Action<T> {
    void apply(T item) throws IOException;
  }

  /** Takes the items in order. After a failure it starts no more, and throws that failure. */
  public static <T> void forEach(List<T> items, int atOnce, Action<T> action) throws IOException {
    var next = new AtomicInteger();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var workers = new ArrayList<Future<?>>();
      for (int worker = 0; worker < Math.min(atOnce, items.size()); worker++) {
        workers.add(threads.submit(() -> work(items, next, action)));
      }
      for (Future<?> worker : workers) {
        join(worker);
      }
    }
  }

  /** Takes all items at once, and finishes them all before it throws the first failure. */
  public static <T> void forEach(List<T> items, Action<T> action) throws IOException {
    var running = new ArrayList<Future<T>>();
    for (T item : items) {
      running.add(
          start(() -> {
            action.apply(item);
            return item;
          }));
    }
    results(running);
  }

  /** Waits for all, and then throws the first failure if there was one. */
  public static <R> List<R> results(List<Future<R>> running) throws IOException {
    var results = new ArrayList<R>();
    IOException first = null;
    for (Future<R> future : running) {
      try {
        results.add(future.get());
      } catch (ExecutionException failure) {
        first = first == null ? new IOException(failure.getMessage(), failure.getCause()) : first;
      } catch (InterruptedException interrupted) {
        throw Pause.interrupted();
      }
    }
    if (first != null) {
      throw first;
    }
    return results;
  }

  /** Runs a task on a thread of its own. */
  public static <T> Future<T> start(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }

  /** Waits for a task, and throws what it threw. */
  public static <T> T join(Future<T> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException interrupted) {
      throw Pause.interrupted();
    } catch (ExecutionException failed) {
      if (failed.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException(failed.getCause());
    }
  }

  private static <T> boolean work(List<T> items, AtomicInteger next, Action<T> action)
      throws IOException {
    try {
      for (int index = next.getAndIncrement();
          index < items.size();
          index = next.getAndIncrement()) {
        action.apply(items.get(index));
      }
      return true;
    } finally {
      next.set(items.size());
    }
  }
}
