package io.tallow.gateway.routing;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Lets only a few statements wait for the loop to plan them. A cold gateway on full cores plans far
 * fewer than its {@link Door} admits. In the loop's own queue the rest would wait until their
 * clients give up. Here they are refused in time, and those that span many regions can go first.
 *
 * <p>Only a plan shows that, so it remembers the shapes of which it was true. Dashboards repeat a
 * few shapes, whoever the tenant is. See journal/the-order-of-a-recovery.md. Use it on the loop.
 */
public final class Planning {
  /** A place is held only until the statement's turn, so these never leave the loop idle. */
  private static final int PLACES = 8;

  private static final int MOST_SHAPES = 1024;

  private final Loop loop;
  private final Window window;
  private final SequencedSet<Integer> spreadShapes = new LinkedHashSet<>();

  Planning(Loop loop) {
    this.loop = loop;
    window = new Window(loop, PLACES, Door.SHORTAGE);
  }

  public Kind kindOf(String text) {
    return spreadShapes.contains(Shapes.of(text)) ? Kind.SPREAD_QUERY : Kind.QUERY;
  }

  /** The statement has turned out to span many regions. */
  public void noteSpread(String text) {
    spreadShapes.addLast(Shapes.of(text));
    if (spreadShapes.size() > MOST_SHAPES) {
      spreadShapes.removeFirst();
    }
  }

  /** Fails with OVERLOADED once the job has waited as long as the door lets it, in all. */
  public CompletableFuture<Window.Place> enter(Job job, Kind kind) {
    long askedAt = loop.nanoTime();
    CompletableFuture<Window.Place> entered =
        window.enter(job, kind, 1, Door.LONGEST_WAIT.minusNanos(job.heldUpNanos()));
    return entered.isDone()
        ? entered
        : entered.thenApply(place -> {
          job.heldUp(loop.nanoTime() - askedAt);
          // Or its plan would compete with the short turns that bring other requests this far.
          job.countAsBegun();
          return place;
        });
  }

  int waiters() {
    return window.waiters();
  }
}
