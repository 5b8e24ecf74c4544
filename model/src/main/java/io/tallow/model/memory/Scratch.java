package io.tallow.model.memory;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Memory that lives for one short turn of work on one thread, such as the texts that an expression
 * builds. Code deep inside that turn charges it without being handed the reservation. It also
 * reports its work, which is where it can be stopped.
 */
public final class Scratch {
  private static final ScopedValue<Scratch> CURRENT = ScopedValue.newInstance();

  /** The budget is locked once for this much. */
  private static final long STEP_BYTES = 64 << 10;

  /** A string's two objects, and a reference to it. */
  private static final long TEXT_BYTES = 48;

  private static final long TEXT_WORK = 8;

  /** Some tens of milliseconds, which all brief work of a turn shares. */
  private static final long MOST_BRIEF_WORK = 8 << 20;

  /** A piece as small as the reading of a date is done whatever came before it. */
  private static final long LEAST_BRIEF_WORK = 256;

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace.
  private static final TallowException TOO_SLOW =
      new TallowException(
          ErrorCode.LIMIT_EXCEEDED, "the statement's constants take too long to compute");

  private final Reservation memory;
  private long briefWorkLeft = MOST_BRIEF_WORK;
  private boolean isBrief;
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

  /** Leaves some of what the turn has used in its reservation, when the turn ends. */
  public static void keep(long bytes) {
    Scratch scratch = CURRENT.get();
    scratch.used -= bytes;
    scratch.reserved -= bytes;
  }

  /** The reverse of {@link #keep}: makes some of the reservation's bytes the turn's own. */
  public static void adopt(long bytes) {
    keep(-bytes);
  }

  /** Lets the turn use again what it had charged for something that it has dropped. */
  public static void refund(long bytes) {
    if (CURRENT.isBound()) {
      CURRENT.get().used -= bytes;
    }
  }

  /** Charges for a string that is about to be made. */
  public static void chargeText(long characters) {
    work(TEXT_WORK + characters);
    charge(TEXT_BYTES + 2 * characters);
  }

  /** Throws if the work was stopped. Loops whose steps can be slow call it. */
  public static void check() {
    work(1);
  }

  /** Like {@link #check}, for work of about so many values, characters or steps of a pattern. */
  public static void work(long amount) {
    if (CURRENT.isBound()) {
      CURRENT.get().count(amount);
    }
  }

  /**
   * Runs work on a thread that others wait for. If it turns out to be long, it fails as {@link
   * #isTooSlow}, and the caller must leave it for a worker. The count does not depend on a clock.
   */
  public static <T extends @Nullable Object> T briefly(Supplier<T> work) {
    if (!CURRENT.isBound() || CURRENT.get().isBrief) {
      return work.get();
    }
    Scratch scratch = CURRENT.get();
    scratch.briefWorkLeft = Math.max(scratch.briefWorkLeft, LEAST_BRIEF_WORK);
    scratch.isBrief = true;
    try {
      return work.get();
    } finally {
      scratch.isBrief = false;
    }
  }

  @SuppressWarnings("ReferenceEquality") // There is only one.
  public static boolean isTooSlow(Throwable failure) {
    return TallowException.unwrap(failure) == TOO_SLOW;
  }

  /** Returns what this thread's turn has charged so far. */
  public static long used() {
    return CURRENT.isBound() ? CURRENT.get().used : 0;
  }

  private void count(long work) {
    memory.check();
    if (isBrief && (briefWorkLeft -= work) < 0) {
      throw TOO_SLOW;
    }
  }

  private void take(long bytes) {
    memory.check();
    long missing = bytes - (reserved - used);
    if (missing > 0) {
      long more = Math.max(STEP_BYTES, missing);
      memory.charge(more);
      reserved += more;
    }
    used += bytes;
  }
}
