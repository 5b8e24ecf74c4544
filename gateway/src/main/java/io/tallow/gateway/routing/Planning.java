package io.tallow.gateway.routing;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a few statements wait for the loop to plan them. A cold gateway on full cores plans far
 * fewer than its {@link Door} admits. In the loop's own queue the rest would wait until their
 * clients give up. Here they are refused in time, and those that span many regions can go first.
 *
 * <p>Tenants get places in the order in which the loop would serve them: by the time they have
 * used.
 *
 * <p>Only a plan shows how many regions a statement spans, so it remembers the shapes that spanned
 * many. Dashboards repeat a few shapes, whoever the tenant is. See
 * journal/the-order-of-a-recovery.md. Use it on the loop.
 */
public final class Planning {
  /** A place is held only until the statement's turn, so these never leave the loop idle. */
  private static final int PLACES = 8;

  /**
   * A statement that waits longer for its turn is held back by its tenant's debt, and makes room.
   * The door's stay would be too short, since a cold loop needs that long for all the places.
   */
  private static final Duration LONGEST_STAY = Duration.ofMillis(500);

  private static final int MOST_SHAPES = 1024;

  private final Loop loop;
  private final SharedLoop turns;
  private final Window window;
  private final SequencedSet<Integer> spreadShapes = new LinkedHashSet<>();

  /** Oldest first, so that one timer serves them all. */
  private final SequencedSet<Ticket> watched = new LinkedHashSet<>();

  private boolean isTimerSet;

  Planning(Loop loop, SharedLoop turns) {
    this.turns = turns;
    this.loop = loop;
    window = new Window(loop, PLACES, Door.SHORTAGE, turns::usedBy);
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

  /**
   * Lets the statement ask the loop for its turn. It fails with OVERLOADED once the job has waited
   * as long as the door lets it, in all.
   */
  public CompletableFuture<Ticket> enter(Job job, Kind kind) {
    long askedAt = loop.nanoTime();
    CompletableFuture<Window.Place> entered =
        window.enter(job, kind, 1, Door.LONGEST_WAIT.minusNanos(job.heldUpNanos()));
    if (entered.isDone()) {
      return entered.thenApply(place -> new Ticket(job, place, null));
    }
    Runnable arrived = turns.expect(job);
    return entered.handle((place, failure) -> {
      if (failure != null) {
        arrived.run();
        throw TallowException.of(failure);
      }
      job.heldUp(loop.nanoTime() - askedAt);
      // Or its plan would compete with the short turns that bring other requests this far.
      job.countAsBegun();
      return new Ticket(job, place, arrived);
    });
  }

  private void setTimer() {
    if (!isTimerSet && !watched.isEmpty()) {
      isTimerSet = true;
      long left = Math.max(0, watched.getFirst().dueAt - loop.nanoTime());
      loop.schedule(Duration.ofNanos(left), this::endOverstays);
    }
  }

  private void endOverstays() {
    while (!watched.isEmpty() && watched.getFirst().dueAt - loop.nanoTime() <= 0) {
      watched.removeFirst().overstay();
    }
    isTimerSet = false;
    setTimer();
  }

  /** A statement that waits in the loop's own queue. */
  public final class Ticket {
    private final Job job;
    private final Window.Place place;
    private final long dueAt = loop.nanoTime() + LONGEST_STAY.toNanos();
    private @Nullable Runnable arrived;
    private Loop.@Nullable Timer timer;

    private Ticket(Job job, Window.Place place, @Nullable Runnable arrived) {
      this.job = job;
      this.place = place;
      this.arrived = arrived;
      // A calm gateway sets no timer.
      if (arrived != null || turns.isInDemand()) {
        watched.add(this);
        setTimer();
      }
    }

    private void overstay() {
      Duration left = Router.PATIENCE.minus(LONGEST_STAY).minusNanos(job.heldUpNanos());
      timer =
          loop.schedule(
              left, () -> job.stop(new TallowException(ErrorCode.OVERLOADED, Door.SHORTAGE)));
      place.release();
    }

    /** The statement has its turn, or has ended. Calling it again does nothing. */
    public void end() {
      watched.remove(this);
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
      place.release();
      if (arrived != null) {
        arrived.run();
        arrived = null;
      }
    }
  }

  int waiters() {
    return window.waiters();
  }
}
