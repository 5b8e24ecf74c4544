package io.tallow.wire.fair;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;

/** Runs a job's turns on the workers, with rests between them. Any thread may use it. */
public class RestingTurns implements Executor {
  /** Rests are saved up for this much work, since each wakes the loop twice. */
  private static final long NANOS_BETWEEN_RESTS = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final Executor workers;
  private final Job job;
  private final LongFunction<Duration> restAfter;

  /** How much of the job's time needs no further rest. */
  private long restedFor;

  /**
   * Makes the executor.
   *
   * @param freeNanos how much time the job may use before its first rest
   * @param restAfter gives the rest after so many nanoseconds of work
   */
  public RestingTurns(
      Loop loop, Executor workers, Job job, long freeNanos, LongFunction<Duration> restAfter) {
    this.loop = loop;
    this.workers = workers;
    this.job = job;
    this.restAfter = restAfter;
    restedFor = freeNanos;
  }

  @Override
  public final void execute(Runnable turn) {
    Duration rest = takeRest();
    if (rest.toMillis() == 0) {
      workers.execute(turn);
    } else {
      loop.execute(() -> loop.schedule(rest, () -> workers.execute(turn)));
    }
  }

  private synchronized Duration takeRest() {
    long worked = job.usedNanos() - restedFor;
    if (worked < NANOS_BETWEEN_RESTS || job.isStopped()) {
      return Duration.ZERO;
    }
    restedFor += worked;
    return restAfter.apply(worked);
  }
}
