package io.tallow.check.promises.load;

import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.client.Pause;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Starts requests at a steady rate, whether or not earlier ones have been answered. */
final class Pacer {
  /** One request, or a short series of them. */
  interface Activity {
    void run(int gateway, RandomGenerator random) throws IOException;
  }

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final ExecutorService requests = Executors.newVirtualThreadPerTaskExecutor();
  private final SplittableRandom seeds;
  private final int gateways;
  private final Recorder recorder;

  Pacer(long seed, int gateways, Recorder recorder) {
    this.seeds = new SplittableRandom(seed);
    this.gateways = gateways;
    this.recorder = recorder;
  }

  /** Takes the gateways in turn. Each has its own limit, so that a silent one starves no other. */
  void repeat(double perSecond, Activity activity) {
    var limits = new ArrayList<Semaphore>();
    for (int gateway = 0; gateway < gateways; gateway++) {
      limits.add(new Semaphore((int) Math.ceil(5 * perSecond / gateways) + 1));
    }
    schedule(perSecond, limits, activity);
  }

  /** As {@link #repeat}, but a turn is skipped while the last one still runs. */
  void repeatOneAtATime(double perSecond, Activity activity) {
    schedule(perSecond, List.of(new Semaphore(1)), activity);
  }

  void once(int gateway, Activity activity) {
    start(gateway, activity, () -> {});
  }

  /** Starts nothing more, and waits for what is under way. */
  void stop() throws InterruptedIOException {
    timer.close();
    requests.shutdown();
    try {
      if (!requests.awaitTermination(140, TimeUnit.SECONDS)) {
        requests.shutdownNow();
        requests.close();
      }
    } catch (InterruptedException interrupted) {
      throw Pause.interrupted();
    }
  }

  private void schedule(double perSecond, List<Semaphore> limits, Activity activity) {
    if (perSecond <= 0) {
      return;
    }
    var turn = new AtomicInteger();
    Runnable tick =
        () -> {
          int gateway = turn.getAndIncrement() % gateways;
          Semaphore limit = limits.get(gateway % limits.size());
          if (limit.tryAcquire()) {
            start(gateway, activity, limit::release);
          }
        };
    long period = (long) (1e9 / perSecond);
    var _ = timer.scheduleAtFixedRate(tick, split().nextLong(period), period, TimeUnit.NANOSECONDS);
  }

  private void start(int gateway, Activity activity, Runnable afterwards) {
    RandomGenerator random = split();
    requests.execute(() -> {
      try {
        activity.run(gateway, random);
      } catch (IOException | RuntimeException failure) {
        recorder.report(Promise.SCENARIO, "a client could not go on: " + failure);
      } finally {
        afterwards.run();
      }
    });
  }

  private synchronized RandomGenerator split() {
    return seeds.split();
  }
}
