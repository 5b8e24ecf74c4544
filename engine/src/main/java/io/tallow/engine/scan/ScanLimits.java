package io.tallow.engine.scan;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The time that each scan may take, and the memory that all of a node's may hold together. */
final class ScanLimits {
  /** A scan takes memory in steps of this size, and its first is free. */
  static final long STEP_BYTES = 128 << 10;

  private static final Duration TIME_LIMIT = Duration.ofSeconds(60);

  private final long capacity;
  private final LongSupplier nanoClock;
  private final AtomicLong taken = new AtomicLong();

  ScanLimits(long capacity, LongSupplier nanoClock) {
    this.capacity = capacity;
    this.nanoClock = nanoClock;
  }

  Account open() {
    return new Account();
  }

  /** One scan's share, over all its workers. Once one of them is refused, all are. */
  final class Account {
    private final long start = nanoClock.getAsLong();
    private long held;
    private @Nullable TallowException refusal;

    /** Notes that the scan has grown, or throws if it must stop. */
    synchronized void grow(long bytes) {
      if (refusal == null) {
        held += bytes;
        refusal = refusalAt(taken.addAndGet(bytes), bytes > 0);
      }
      if (refusal != null) {
        // At once, so that of many scans that grow together some get through.
        close();
        throw refusal;
      }
    }

    private @Nullable TallowException refusalAt(long takenByAll, boolean grew) {
      if (held > capacity) {
        return new TallowException(
            ErrorCode.LIMIT_EXCEEDED,
            "the query needs more than the "
                + (capacity >> 20)
                + " MB that a storage node has for queries: narrow it, or make fewer groups");
      }
      if (grew && takenByAll > capacity) {
        return new TallowException(
            ErrorCode.OVERLOADED, "other queries hold this storage node's memory for queries");
      }
      if (nanoClock.getAsLong() - start > TIME_LIMIT.toNanos()) {
        return new TallowException(
            ErrorCode.CANCELLED,
            "the scan ran for more than " + TIME_LIMIT.toSeconds() + " s: narrow its time range");
      }
      return null;
    }

    synchronized void close() {
      taken.addAndGet(-held);
      held = 0;
    }
  }
}
