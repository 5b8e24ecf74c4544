package io.tallow.procedure;

import org.jspecify.annotations.Nullable;

/**
 * A checkpoint of a procedure: an immutable value that holds all that the rest of it needs.
 *
 * @param <P> the application's family of steps
 */
public interface Step<P> {
  /** The name that operators see, and by which they can hold procedures here. */
  String name();

  /** What it takes to abandon the procedure when it has reached this step, but not run it. */
  Undo<P> undo();

  /** Whether others wait for it to end. No hold or suspension then keeps it from running. */
  default boolean interruptsService() {
    return false;
  }

  /** Whether it runs before all other steps that are ready, as a failover's do. */
  default boolean goesFirst() {
    return false;
  }

  /** What a procedure that ends at this step had to leave undone after its commit, if anything. */
  default @Nullable Failure shortfall() {
    return null;
  }

  /** About how much memory it holds. */
  default long bytes() {
    return 0;
  }

  /** What a procedure that ends with this step adds to the subject of its result. */
  default String finding() {
    return "";
  }
}
