package io.tallow.model.memory;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that tenants share, each piece of work through a {@link Reservation}. No tenant may hold
 * more than is left free, so a busy one gets half and a newcomer always finds room. A tenant's only
 * reservation may take three quarters. Its small ones have a little room of their own besides, so
 * that it can still list and cancel its large ones. It is thread-safe.
 */
public final class MemoryBudget {
  /** As shares of the capacity: a small reservation, and all those of a tenant. */
  private static final int SMALL = 256;

  private static final int ALL_SMALL = 32;

  /** As a share of the capacity: what work that can wait leaves to work that cannot. */
  private static final int KEPT_BY_WAITERS = 16;

  private final String what;
  private final long capacity;
  private final ErrorCode pastLargest;
  private final Map<String, Long> heldByTenant = new HashMap<>();
  private final Map<String, Long> smallByTenant = new HashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private long free;
  private long mostHeld;

  private record Waiter(
      Reservation reservation, long bytes, boolean isLoan, CompletableFuture<Long> granted) {}

  /**
   * Makes a budget.
   *
   * @param what names it in refusals, as in "a storage node's memory for queries"
   * @param pastLargest the code for work that could never fit, which must not invite a retry
   */
  public MemoryBudget(String what, long capacity, ErrorCode pastLargest) {
    this.what = what;
    this.capacity = capacity;
    this.pastLargest = pastLargest;
    this.free = capacity;
  }

  /** Opens an empty reservation. */
  public Reservation open(String tenant) {
    return new Reservation(tenant);
  }

  /** Returns the most that one reservation can hold. */
  public long largest() {
    return capacity - capacity / 4;
  }

  public synchronized long held() {
    return capacity - free;
  }

  /** Returns the most that was ever held at once. */
  public synchronized long mostHeld() {
    return mostHeld;
  }

  public synchronized long heldBy(String tenant) {
    return heldByTenant.getOrDefault(tenant, 0L);
  }

  /** Why work fails that outlives its request. */
  public static TallowException ended() {
    return new TallowException(ErrorCode.CANCELLED, "the request has ended");
  }

  /** The refusal of work that has found no room. */
  public TallowException full() {
    return new TallowException(ErrorCode.OVERLOADED, "other requests hold " + what);
  }

  /** Answers the waiters that can be answered, outside the lock, since their work goes on there. */
  private void wakeWaiters() {
    List<Runnable> answers = new ArrayList<>(0);
    synchronized (this) {
      if (waiters.isEmpty()) {
        return;
      }
      // The tenant that holds least goes first, and within a tenant the longest wait.
      waiters.sort(Comparator.comparingLong(waiter -> heldBy(waiter.reservation.tenant)));
      waiters.removeIf(waiter -> answer(waiter, answers));
      if (answers.isEmpty() && onlyWaitersHold()) {
        Waiter largest =
            waiters.stream()
                .max(Comparator.comparingLong(waiter -> waiter.reservation.amount))
                .orElseThrow();
        waiters.remove(largest);
        answers.add(() -> largest.granted.completeExceptionally(full()));
      }
    }
    answers.forEach(Runnable::run);
  }

  private boolean answer(Waiter waiter, List<Runnable> answers) {
    try {
      return waiter.reservation.tryGrant(waiter.bytes, waiter.isLoan)
          && answers.add(() -> waiter.granted.complete(waiter.bytes));
    } catch (TallowException refusal) {
      return answers.add(() -> waiter.granted.completeExceptionally(refusal));
    }
  }

  /** Then they wait for each other, and one of them has to give up. Loans come back regardless. */
  private boolean onlyWaitersHold() {
    return waiters.stream().allMatch(waiter -> waiter.reservation.borrowed == 0)
        && waiters.stream().map(Waiter::reservation).distinct().mapToLong(each -> each.amount).sum()
            == capacity - free;
  }

  /** What one piece of work holds. Whoever opens it closes it, once that work has ended. */
  public final class Reservation implements AutoCloseable {
    private final String tenant;
    private long amount;
    private long borrowed;
    private volatile @Nullable TallowException stopped;

    private Reservation(String tenant) {
      this.tenant = tenant;
    }

    /** Takes more, or throws: OVERLOADED if others hold it, and the budget's code if none could. */
    public void charge(long bytes) {
      synchronized (MemoryBudget.this) {
        if (!tryTake(bytes, 0)) {
          throw full();
        }
      }
    }

    /** Takes what is missing to hold this much. */
    public void growTo(long total) {
      synchronized (MemoryBudget.this) {
        charge(Math.max(0, total - amount));
      }
    }

    /**
     * Takes more as soon as there is room, and gives that number. It fails like {@link #charge} if
     * there never can be, and may complete on the thread of whoever makes room.
     */
    public CompletableFuture<Long> chargeWhenFree(long bytes) {
      return await(bytes, false);
    }

    /** Waits like {@link #chargeWhenFree}, for bytes that are repaid before any further wait. */
    public CompletableFuture<Long> borrow(long bytes) {
      return await(bytes, true);
    }

    public void repay(long bytes) {
      if (bytes > 0) {
        synchronized (MemoryBudget.this) {
          borrowed -= bytes;
        }
        release(bytes);
      }
    }

    private CompletableFuture<Long> await(long bytes, boolean isLoan) {
      Waiter waiter = new Waiter(this, bytes, isLoan, new CompletableFuture<>());
      List<Runnable> answers = new ArrayList<>(1);
      synchronized (MemoryBudget.this) {
        if (!answer(waiter, answers)) {
          waiters.add(waiter);
          answers.add(MemoryBudget.this::wakeWaiters);
        }
      }
      answers.forEach(Runnable::run);
      return waiter.granted;
    }

    private boolean tryGrant(long bytes, boolean isLoan) {
      check();
      boolean fitsOnceRepaid = bytes > largest() - amount && bytes <= largest() - amount + borrowed;

      boolean granted =
          !fitsOnceRepaid && tryTake(bytes, Math.max(bytes / 2, capacity / KEPT_BY_WAITERS));
      borrowed += granted && isLoan ? bytes : 0;
      return granted;
    }

    private boolean tryTake(long bytes, long spare) {
      check();
      if (bytes > largest() - amount) {
        throw new TallowException(
            pastLargest,
            "the request needs more than its limit of " + largest() + " bytes of " + what);
      }
      long own = heldBy(tenant);
      boolean pastShare = own > amount && own + bytes + spare > free - bytes - spare;
      if (bytes > 0 && (bytes > free || (pastShare && !staysSmall(bytes)))) {
        return false;
      }
      add(bytes);
      return true;
    }

    private boolean staysSmall(long bytes) {
      return ifSmall(amount + bytes) > 0
          && smallByTenant.getOrDefault(tenant, 0L) + bytes <= capacity / ALL_SMALL;
    }

    private long ifSmall(long bytes) {
      return bytes <= capacity / SMALL ? bytes : 0;
    }

    private void add(long bytes) {
      if (bytes != 0) {
        count(smallByTenant, ifSmall(amount + bytes) - ifSmall(amount));
        amount += bytes;
        free -= bytes;
        mostHeld = Math.max(mostHeld, capacity - free);
        count(heldByTenant, bytes);
      }
    }

    private void count(Map<String, Long> byTenant, long bytes) {
      if (bytes != 0) {
        byTenant.merge(tenant, bytes, (own, more) -> own + more == 0 ? null : own + more);
      }
    }

    public void release(long bytes) {
      if (bytes > 0) {
        synchronized (MemoryBudget.this) {
          add(-Math.min(bytes, amount));
        }
        wakeWaiters();
      }
    }

    public long held() {
      synchronized (MemoryBudget.this) {
        return amount;
      }
    }

    /** Returns the most that it can hold. */
    public long largest() {
      return MemoryBudget.this.largest();
    }

    /** Ends the work from any thread: its waits, charges and checks fail with the first reason. */
    public void stop(TallowException reason) {
      synchronized (MemoryBudget.this) {
        stopped = stopped == null ? reason : stopped;
      }
      wakeWaiters();
    }

    /** Throws if the work was stopped. It is cheap enough for each row. */
    public void check() {
      TallowException reason = stopped;
      if (reason != null) {
        throw reason;
      }
    }

    @Override
    public void close() {
      stop(ended());
      release(Long.MAX_VALUE);
    }
  }
}
