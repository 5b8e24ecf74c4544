package io.tallow.storage.heir;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.Done;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Opens inheritances from what the {@link Fetcher} has brought, and applies their logs. That takes
 * processor time, which requests need. So it goes one region at a time, in short steps, and rests
 * after each as the budget says.
 */
final class Applier {
  /** A step is measured in time, since cold code takes many times as long for the same bytes. */
  private static final long STEP_NANOS = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final BackgroundBudget budget;
  private final Follower.Opener opener;
  private final SequencedSet<Inheritance> waiting = new LinkedHashSet<>();
  private boolean isRunning;

  Applier(Loop loop, BackgroundBudget budget, Follower.Opener opener) {
    this.loop = loop;
    this.budget = budget;
    this.opener = opener;
  }

  void applyInTurn(Inheritance inheritance) {
    if (hasWork(inheritance) && waiting.add(inheritance) && !isRunning) {
      isRunning = true;
      loop.execute(this::takeTurn);
    }
  }

  /** Takes no rests, but lets the loop's other tasks in between its steps. It never fails. */
  CompletableFuture<Done> applyNow(Inheritance inheritance) {
    return hasWork(inheritance)
        ? step(inheritance, loop.nanoTime()).thenComposeAsync(_ -> applyNow(inheritance), loop)
        : completedFuture(Done.DONE);
  }

  private void takeTurn() {
    isRunning = !waiting.isEmpty();
    if (isRunning) {
      goOn(loop.nanoTime());
    }
  }

  private void goOn(long began) {
    while (!waiting.isEmpty() && loop.nanoTime() - began < STEP_NANOS) {
      Inheritance next = waiting.getFirst();
      if (!hasWork(next)) {
        waiting.removeFirst();
        continue;
      }
      CompletableFuture<?> step = step(next, began);
      if (!step.isDone()) {
        step.thenRun(() -> rest(began));
        return;
      }
    }
    rest(began);
  }

  private void rest(long began) {
    loop.schedule(budget.restAfter(Background.HEIR, loop.nanoTime() - began), this::takeTurn);
  }

  private static boolean hasWork(Inheritance inheritance) {
    return inheritance.canApply() || inheritance.mayOpen();
  }

  /** A region that fails stays closed, and so has no more work. */
  private CompletableFuture<?> step(Inheritance inheritance, long began) {
    return completedFuture(inheritance)
        .thenCompose(_ -> {
          if (inheritance.mayOpen()) {
            return inheritance.open(opener);
          }
          do {
            inheritance.applySome();
          } while (inheritance.canApply() && loop.nanoTime() - began < STEP_NANOS);
          return completedFuture(null);
        })
        .exceptionally(_ -> null);
  }
}
