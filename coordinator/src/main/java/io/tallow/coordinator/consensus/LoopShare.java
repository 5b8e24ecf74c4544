package io.tallow.coordinator.consensus;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntSupplier;

/**
 * Keeps one kind of work to a share of the leader's loop, so that probes and failovers never queue
 * behind much of it.
 *
 * <p>The work earns time at the rate of its share, and spends it as it runs. While it has time, a
 * task runs at once. Otherwise tasks wait in order. With a share of 10%, a task that took 5 ms thus
 * makes the next one wait for 45 ms.
 */
public final class LoopShare {
  private static final long MOST_SAVED_NANOS = Duration.ofMillis(5).toNanos();

  /** A task that seems to take longer has more likely met a pause of the whole process. */
  private static final long MOST_OWED_NANOS = Duration.ofMillis(50).toNanos();

  private static final Duration SHORTEST_WAIT = Duration.ofMillis(1);

  private final Term term;
  private final IntSupplier percent;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private long savedNanos = MOST_SAVED_NANOS;
  private long countedAt;

  public LoopShare(Term term, IntSupplier percent) {
    this.term = term;
    this.percent = percent;
    countedAt = term.nanoTime();
  }

  /** Runs a task now or in its turn. A task that is already waiting runs only once. */
  public void run(Runnable task) {
    if (waiting.isEmpty() && hasTime()) {
      runAndCharge(task);
    } else if (waiting.add(task) && waiting.size() == 1) {
      resumeLater();
    }
  }

  public void every(Duration period, Runnable task) {
    term.every(period, () -> run(task));
  }

  public boolean hasTime() {
    count(0);
    return savedNanos > 0;
  }

  /** Counts work that began at this time, and did not go through {@link #run}. */
  public void chargeSince(long startNanos) {
    count(term.nanoTime() - startNanos);
  }

  private void count(long justSpent) {
    long now = term.nanoTime();
    int share = percent.getAsInt();
    long idle = Math.max(0, now - countedAt - justSpent);
    savedNanos = Math.min(MOST_SAVED_NANOS, savedNanos + idle / 100 * share);
    savedNanos = Math.max(-MOST_OWED_NANOS, savedNanos - justSpent / 100 * (100 - share));
    countedAt = now;
  }

  private void resumeLater() {
    term.schedule(
        SHORTEST_WAIT.plusNanos(Math.max(0, -savedNanos) * 100 / percent.getAsInt()), this::resume);
  }

  private void resume() {
    try {
      while (!waiting.isEmpty() && hasTime()) {
        runAndCharge(waiting.removeFirst());
      }
    } finally {
      if (!waiting.isEmpty()) {
        resumeLater();
      }
    }
  }

  private void runAndCharge(Runnable task) {
    long start = term.nanoTime();
    task.run();
    chargeSince(start);
  }
}
