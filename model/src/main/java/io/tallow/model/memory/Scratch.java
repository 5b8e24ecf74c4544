package io.tallow.model.memory;

import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Memory that lives for one short turn of work on one thread, such as the texts that an expression
 * builds. Code deep inside that turn charges it without being handed the reservation.
 */
public final class Scratch {
  private static final ScopedValue<Scratch> CURRENT = ScopedValue.newInstance();

  /** The budget is locked once for this much. */
  private static final long STEP_BYTES = 64 << 10;

  /** A string's two objects, and a reference to it. */
  private static final long TEXT_BYTES = 48;

  private final Reservation memory;
  private long reserved;
  private long used;

  private Scratch(Reservation memory) {
    this.memory = memory;
  }

  /**
   * Runs a turn, and then gives back all that it charged. What outlives it needs its own charge.
   */
  public static <T extends @Nullable Object> T during(Reservation memory, Supplier<T> turn) {
    Scratch scratch = new Scratch(memory);
    try {
      return ScopedValue.where(CURRENT, scratch).call(turn::get);
    } finally {
      if (scratch.reserved > 0) {
        memory.release(scratch.reserved);
      }
    }
  }

  /** Throws if the turn may not take this much more, or was stopped. Outside a turn it is free. */
  public static void charge(long bytes) {
    if (CURRENT.isBound()) {
      CURRENT.get().take(bytes);
    }
  }

  /** Charges for a string that is about to be made. */
  public static void chargeText(long characters) {
    charge(TEXT_BYTES + 2 * characters);
  }

  /** Throws if the work was stopped. Loops whose steps can be slow call it. */
  public static void check() {
    charge(0);
  }

  /** Returns what this thread's turn has charged so far. */
  public static long used() {
    return CURRENT.isBound() ? CURRENT.get().used : 0;
  }

  private void take(long bytes) {
    memory.check();
    if (bytes > reserved - used) {
      long more = Math.max(STEP_BYTES, bytes);
      memory.charge(more);
      reserved += more;
    }
    used += bytes;
  }
}
