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
  private long free;

  public FairBudget(String what, long capacity) {
    this.what = what;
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

    /** Takes more, or throws OVERLOADED. A tenant's only request may take all that is free. */
    public void add(long more) {
      synchronized (FairBudget.this) {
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
