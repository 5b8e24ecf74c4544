package io.tallow.gateway.admission;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.HashMap;
import java.util.Map;

/**
 * A fixed amount, such as bytes of request bodies, shared by tenants. None may hold more than is
 * left free, so a lone tenant gets half, and a newcomer always finds room. It is thread-safe.
 */
public final class FairBudget {
  private final String what;
  private final Map<String, Long> held = new HashMap<>();
  private final ErrorCode pastLargest;
  private final long largest;
  private long free;

  /** A request that could never fit fails with {@code pastLargest}, so that it is not retried. */
  public FairBudget(String what, long capacity, ErrorCode pastLargest) {
    this.what = what;
    this.pastLargest = pastLargest;
    this.largest = capacity - capacity / 4;
    this.free = capacity;
  }

  /** Opens an empty reservation. */
  public Reservation open(String tenant) {
    return new Reservation(tenant);
  }

  public synchronized long heldBy(String tenant) {
    return held.getOrDefault(tenant, 0L);
  }

  /** What one request holds. */
  public final class Reservation {
    private final String tenant;
    private long amount;
    private boolean released;

    private Reservation(String tenant) {
      this.tenant = tenant;
    }

    /** Takes more, or throws OVERLOADED. A tenant's only request may take more than half. */
    public void add(long more) {
      synchronized (FairBudget.this) {
        if (amount + more > largest) {
          throw new TallowException(
              pastLargest,
              "the request needs more than the "
                  + largest
                  + " bytes that this gateway's memory allows for "
                  + what);
        }
        long own = heldBy(tenant);
        if (released || more > free || (own > amount && own + more > free - more)) {
          throw new TallowException(
              ErrorCode.OVERLOADED, "the gateway has no room for more " + what);
        }
        free -= more;
        amount += more;
        held.put(tenant, own + more);
      }
    }

    /** Takes what is missing to hold this much. */
    public void growTo(long total) {
      synchronized (FairBudget.this) {
        if (total > amount || released) {
          add(total - amount);
        }
      }
    }

    public void release() {
      synchronized (FairBudget.this) {
        held.computeIfPresent(tenant, (_, own) -> own == amount ? null : own - amount);
        free += amount;
        amount = 0;
        released = true;
      }
    }
  }
}
