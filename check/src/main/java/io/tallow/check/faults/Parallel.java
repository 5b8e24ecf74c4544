package io.tallow.check.faults;

import io.tallow.client.Pause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Blocking work for many items at once, each on a thread of its own. */
public final class Parallel {
  private Parallel() {}

  public interface Task<T> {
    void run(T item) throws IOException;
  }

  public interface Producer<R> {
    R produce() throws IOException;
  }

  public static <T> void forEach(List<T> items, Task<T> task) throws IOException {
    var running = new ArrayList<Future<T>>();
    for (T item : items) {
      running.add(
          start(() -> {
            task.run(item);
            return item;
          }));
    }
    results(running);
  }

  public static <R> Future<R> start(Producer<R> producer) {
    var task = new FutureTask<R>(producer::produce);
    Thread.startVirtualThread(task);
    return task;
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
}
