package io.tallow.wire;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets a few scans run at once, so that an overloaded cluster finishes some instead of starting
 * all.
 *
 * <p>The newest waiter goes first, since the oldest one's client has most likely left.
 */
public final class ScanGate {

  /** A scan that runs longer gives up its place, so that a few long ones cannot block the rest. */
  private static final Duration LONGEST_TURN = Duration.ofSeconds(3);

  private static final int MOST_WAITING = 512;

  private final Loop loop;
  private final int places;
  private final Duration longestWait;
  private final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
  private int freePlaces;

  public ScanGate(Loop loop, int places, Duration longestWait) {
    this.places = places;
    this.longestWait = longestWait;
    this.loop = loop;
    this.freePlaces = places;
  }

  /** Runs the scan in its turn, or gives the refusal if that does not come soon. */
  public <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> scan, T refusal) {
    return enter()
        .thenCompose(
            admitted -> admitted ? holdPlace(scan) : CompletableFuture.completedFuture(refusal));
  }

  public boolean isIdle() {
    return freePlaces == places;
  }

  @SuppressWarnings("UndefinedEquals") // A waiter is known by its identity.
  private CompletableFuture<Boolean> enter() {
    if (freePlaces > 0) {
      freePlaces--;
      return CompletableFuture.completedFuture(true);
    }
    if (waiting.size() == MOST_WAITING) {
      waiting.removeFirst().complete(false);
    }
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    waiting.addLast(turn);
    Loop.Timer expiry =
        loop.schedule(
            longestWait,
            () -> {
              if (waiting.remove(turn)) {
                turn.complete(false);
              }
            });
    return turn.whenComplete((_, _) -> expiry.cancel());
  }

  private <T> CompletableFuture<T> holdPlace(Supplier<CompletableFuture<T>> scan) {
    CompletableFuture<Done> over = new CompletableFuture<>();
    over.thenRun(this::leave);
    Loop.Timer limit = loop.schedule(LONGEST_TURN, () -> over.complete(Done.DONE));
    return scan.get()
        .whenComplete((_, _) -> {
          limit.cancel();
          over.complete(Done.DONE);
        });
  }

  private void leave() {
    CompletableFuture<Boolean> next = waiting.pollLast();
    if (next == null) {
      freePlaces++;
    } else {
      loop.execute(() -> next.complete(true));
    }
  }
}
