package io.tallow.transfer;

import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;

/** Runs a few tasks at once on other threads, and takes their results on this one, in order. */
final class InOrder<T> {
  /** Beyond this, the one thread that reads or writes the file is the limit. */
  static final int USEFUL_THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

  private final int atOnce;
  private final Parallel.Action<T> taker;
  private final Queue<Future<T>> running = new ArrayDeque<>();

  InOrder(int atOnce, Parallel.Action<T> taker) {
    this.atOnce = atOnce;
    this.taker = taker;
  }

  /** With one at once, each task sees all that the one before it did. */
  void start(Callable<T> task) throws IOException {
    if (running.size() < atOnce) {
      running.add(Parallel.start(task));
      return;
    }
    T oldest = Parallel.join(running.remove());
    running.add(Parallel.start(task));
    taker.apply(oldest);
  }

  void finish() throws IOException {
    while (!running.isEmpty()) {
      taker.apply(Parallel.join(running.remove()));
    }
  }
}
