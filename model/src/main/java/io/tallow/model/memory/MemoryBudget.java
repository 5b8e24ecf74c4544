package io.tallow.model.memory;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that tenants share, each piece of work through a {@link Reservation}. No tenant may hold
 * more than is left free, so a busy one gets half and a newcomer always finds room. A tenant's only
 * large reservation may take three quarters. Its small ones have a little room of their own
 * besides, so that it can still list and cancel its large ones. It is thread-safe.
 */
public final class MemoryBudget {
  /** As shares of the capacity: a small reservation, and all those of a tenant. */
  private static final int SMALL = 256;

  private static final int ALL_SMALL = 32;

  /** As a share of the capacity: what work that can wait leaves to work that cannot. */
  private static final int KEPT_BY_WAITERS = 16;

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and cannot be changed.
  private static final TallowException ENDED =
      new TallowException(ErrorCode.CANCELLED, "the request has ended");

  private final String what;
  private final long capacity;
  private final ErrorCode pastLargest;
  private final Map<String, Account> accounts = new HashMap<>();
  private final Map<String, NavigableSet<Waiter>> waitersByTenant = new TreeMap<>();
  private long waits;
  private long heldByWaiters;
  private long free;
  private long mostHeld;

  /**
   * What one tenant holds, in all and in small reservations. It is listed only while it holds any.
   */
  private static final class Account {
    long held;
    long small;
  }

  private record Waiter(
      Reservation reservation,
      long bytes,
      long number,
      boolean isLoan,
      CompletableFuture<Long> granted) {
    static final Comparator<Waiter> SMALLEST_FIRST =
        Comparator.comparingLong(Waiter::bytes).thenComparingLong(Waiter::number);
  }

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
    return new Reservation(tenant, null);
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
    Account account = accounts.get(tenant);
    return account == null ? 0 : account.held;
  }

  /** Why work fails that outlives its request. */
  public static TallowException ended() {
    return ENDED;
  }

  /** The refusal of work that has found no room. */
  public TallowException full() {
    return new TallowException(ErrorCode.OVERLOADED, "other requests hold " + what);
  }

  /** Answers the waiters that can be answered, outside the lock, since their work goes on there. */
  private void wakeWaiters() {
    List<Runnable> answers = new ArrayList<>(0);
    synchronized (this) {
      if (waitersByTenant.isEmpty()) {
        return;
      }
      // If a tenant's smallest does not fit, its others need no look.
      for (String tenant :
          waitersByTenant.keySet().stream()
              .sorted(Comparator.comparingLong(this::heldBy))
              .toList()) {
        NavigableSet<Waiter> line = requireNonNull(waitersByTenant.get(tenant));
        while (!line.isEmpty() && answer(line.first(), answers)) {
          forget(line.first());
        }
      }
      if (answers.isEmpty() && heldByWaiters == capacity - free) {
        endDeadlock(answers);
      }
    }
    answers.forEach(Runnable::run);
  }

  /** Only waiters hold memory, so one has to go on or to give up. Loans come back regardless. */
  private void endDeadlock(List<Runnable> answers) {
    List<Waiter> all = waitersByTenant.values().stream().flatMap(Set::stream).toList();
    all.stream().filter(waiter -> answer(waiter, answers)).forEach(this::forget);
    if (answers.isEmpty()
        && all.stream().allMatch(waiter -> waiter.reservation.whole.borrowedInAll == 0)) {
      Waiter largest =
          Collections.max(all, Comparator.comparingLong(waiter -> waiter.reservation.amount));
      forget(largest);
      answers.add(() -> largest.granted.completeExceptionally(full()));
    }
  }

  private void enlist(Waiter waiter) {
    Reservation owner = waiter.reservation;
    waitersByTenant
        .computeIfAbsent(owner.tenant, _ -> new TreeSet<>(Waiter.SMALLEST_FIRST))
        .add(waiter);
    owner.whole.countWaits(1);
    owner.whole.waiters.add(waiter);
  }

  private void forget(Waiter waiter) {
    Reservation owner = waiter.reservation;
    waitersByTenant.computeIfPresent(
        owner.tenant, (_, line) -> line.remove(waiter) && line.isEmpty() ? null : line);
    owner.whole.waiters.remove(waiter);
    owner.whole.countWaits(-1);
  }

  private boolean answer(Waiter waiter, List<Runnable> answers) {
    try {
      return waiter.reservation.tryGrant(waiter.bytes, waiter.isLoan)
          && answers.add(() -> waiter.granted.complete(waiter.bytes));
    } catch (TallowException refusal) {
      return answers.add(() -> waiter.granted.completeExceptionally(refusal));
    }
  }

  /** What one piece of work holds. Whoever opens it closes it, once that work has ended. */
  public final class Reservation implements AutoCloseable {
    private final String tenant;

    /** The reservation that it is a part of, or itself. Only that keeps the next four fields. */
    private final Reservation whole;

    private final List<Waiter> waiters = new ArrayList<>(0);
    private int waitsInAll;
    private long amountInAll;
    private long borrowedInAll;

    private @Nullable Account account;
    private long amount;
    private long borrowed;
    private volatile @Nullable TallowException stopped;

    /** Its refusal for asking more than it can ever hold. */
    private @Nullable TallowException excess;

    private boolean hasOtherReasonToStop;

    private Reservation(String tenant, @Nullable Reservation whole) {
      this.tenant = tenant;
      this.whole = whole == null ? this : whole;
    }

    /**
     * Opens a reservation for a part of this work, which can fail or end alone. Once this one is
     * stopped, the part may go on but not wait.
     */
    public Reservation openPart() {
      return new Reservation(tenant, whole);
    }

    /** Notes a wait for other work, which may itself be waiting for memory that this one holds. */
    public <T> CompletableFuture<T> waitingFor(CompletableFuture<T> other) {
      synchronized (MemoryBudget.this) {
        whole.countWaits(1);
      }
      wakeWaiters();
      return other.whenComplete((_, _) -> {
        synchronized (MemoryBudget.this) {
          whole.countWaits(-1);
        }
      });
    }

    private void countWaits(int more) {
      heldByWaiters -= waitsInAll > 0 ? amountInAll : 0;
      waitsInAll += more;
      heldByWaiters += waitsInAll > 0 ? amountInAll : 0;
    }

    public String tenant() {
      return tenant;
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
          whole.borrowedInAll -= bytes;
        }
        release(bytes);
      }
    }

    private CompletableFuture<Long> await(long bytes, boolean isLoan) {
      CompletableFuture<Long> granted;
      synchronized (MemoryBudget.this) {
        try {
          if (tryGrant(bytes, isLoan)) {
            return CompletableFuture.completedFuture(bytes);
          }
        } catch (TallowException refusal) {
          return CompletableFuture.failedFuture(refusal);
        }
        granted = new CompletableFuture<>();
        enlist(new Waiter(this, bytes, waits++, isLoan, granted));
      }
      wakeWaiters();
      return granted;
    }

    private boolean tryGrant(long bytes, boolean isLoan) {
      check();
      boolean fitsOnceRepaid = bytes > largest() - amount && bytes <= largest() - amount + borrowed;
      boolean granted =
          !fitsOnceRepaid && tryTake(bytes, Math.max(bytes / 2, capacity / KEPT_BY_WAITERS));
      if (!granted) {
        whole.check();
      } else if (isLoan) {
        borrowed += bytes;
        whole.borrowedInAll += bytes;
      }
      return granted;
    }

    private boolean tryTake(long bytes, long spare) {
      check();
      if (bytes > largest() - amount) {
        throw excess();
      }
      long own = account().held;
      boolean pastShare = !standsAlone(bytes) && own + bytes + spare > free - bytes - spare;
      if (bytes > 0 && (bytes > free || (pastShare && !staysSmall(bytes)))) {
        return false;
      }
      add(bytes);
      return true;
    }

    private TallowException excess() {
      if (excess == null) {
        excess =
            new TallowException(
                pastLargest,
                "the request needs more than its limit of " + largest() + " bytes of " + what);
      }
      return excess;
    }

    /** Small ones do not count against a large one, as a DECLARE must not against its cursor. */
    private boolean standsAlone(long bytes) {
      long others = account().held - amount;
      long smallOthers = account().small - ifSmall(amount);
      return others == 0
          || (others == smallOthers
              && others <= capacity / ALL_SMALL
              && ifSmall(amount + bytes) == 0);
    }

    private boolean staysSmall(long bytes) {
      return ifSmall(amount + bytes) > 0 && account().small + bytes <= capacity / ALL_SMALL;
    }

    private long ifSmall(long bytes) {
      return bytes <= capacity / SMALL ? bytes : 0;
    }

    private void add(long bytes) {
      if (bytes != 0) {
        Account own = account();
        if (own.held == 0) {
          accounts.put(tenant, own);
        }
        own.small += ifSmall(amount + bytes) - ifSmall(amount);
        amount += bytes;
        whole.amountInAll += bytes;
        heldByWaiters += whole.waitsInAll > 0 ? bytes : 0;
        free -= bytes;
        mostHeld = Math.max(mostHeld, capacity - free);
        own.held += bytes;
        if (own.held == 0) {
          accounts.remove(tenant);
        }
      }
    }

    private Account account() {
      if (account == null || account.held == 0) {
        account = accounts.getOrDefault(tenant, account == null ? new Account() : account);
      }
      return account;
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
      List<Runnable> answers = new ArrayList<>(0);
      synchronized (MemoryBudget.this) {
        stopped = stopped == null ? reason : stopped;
        hasOtherReasonToStop |= !reason.equals(excess);
        for (int i = whole.waiters.size() - 1; i >= 0; i--) {
          Waiter waiter = whole.waiters.get(i);
          if (answer(waiter, answers)) {
            forget(waiter);
          }
        }
      }
      answers.forEach(Runnable::run);
    }

    /**
     * Lets work try again in a way that needs less, if asking for more than {@link #largest} is all
     * that has failed or stopped it.
     */
    public boolean forgive(Throwable failure) {
      synchronized (MemoryBudget.this) {
        boolean isForgiven = !hasOtherReasonToStop && TallowException.of(failure).equals(excess);
        stopped = isForgiven ? null : stopped;
        return isForgiven;
      }
    }

    public boolean isStopped() {
      return stopped != null;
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
