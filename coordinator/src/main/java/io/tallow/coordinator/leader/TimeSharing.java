package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.StorageRequest.ClockReading;
import io.tallow.wire.StorageRequest.ShareTime;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps telling the owners the leader's steady time while the archive runs or a backup needs a
 * checkpoint, so that they can put their records on it (S26). Each reply is a <em>promise</em> to
 * do so for a few more seconds. Any time that all promises cover is a cut through the logs.
 *
 * <p>The price is four calls a second to each owner, and fewer in a large cluster. No owner waits
 * for another.
 */
final class TimeSharing {
  /** Over a period, an owner's bounds drift apart by up to 0.3% of it. */
  private static final Duration LEAST_PERIOD = Duration.ofMillis(250);

  /**
   * An owner's bounds drift apart faster until it has measured the clocks' rates. So the pauses
   * begin at this part of a period, and double.
   */
  private static final int FIRST_PAUSES_IN_A_PERIOD = 128;

  private static final Duration PERIOD_FOR_EACH_OWNER = Duration.ofMillis(2);

  /** It outlasts a failover, so that an owner's death leaves no time without cuts. */
  private static final Duration PROMISE = Duration.ofSeconds(4);

  private static final Duration CALL_LIMIT = Duration.ofSeconds(3);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(50);

  /** Longer than a backup takes to ask again. */
  private static final Duration WISH_LASTS = Duration.ofSeconds(2);

  private static final Duration WAIT_FOR_CUT = Duration.ofMillis(500);

  /** So many calls in a row come before the first promise, so that no slow one sets the wait. */
  private static final int TRIAL_CALLS = 3;

  private final class Owner {
    final long lease;
    ShareTime.@Nullable Echo echo;
    int answers;
    int pausesInAPeriod = FIRST_PAUSES_IN_A_PERIOD;
    long promisedUntil = Long.MIN_VALUE;

    Owner(long lease) {
      this.lease = lease;
    }

    boolean isCurrent() {
      return equals(owners.get(lease)) && state().leases().findLive(lease) != null;
    }

    void call() {
      if (!isCurrent()) {
        return;
      }
      long now = now();
      long until = answers < TRIAL_CALLS ? now : now + PROMISE.plus(period()).toNanos();
      term()
          .call(
              state().addressOf(lease),
              new ShareTime(lease, new LeaderTime(clock, now), until, echo),
              CALL_LIMIT,
              (reply, _) -> {
                if (reply == null) {
                  term().schedule(answers == 0 ? AFTER_FAILURE : LEAST_PERIOD, this::call);
                } else if (isCurrent()) {
                  answered(reply, until);
                }
              });
    }

    void answered(ClockReading reply, long until) {
      if (!reply.fits()) {
        LoggerFactory.getLogger(TimeSharing.class)
            .warn(
                "The clocks of {} and this node have not run at the same rate",
                state().leases().get(lease).node().name());
        end();
        return;
      }
      echo = new ShareTime.Echo(reply.nanos(), now());
      if (answers < TRIAL_CALLS) {
        answers++;
        call();
        return;
      }
      if (promisedUntil < now()) {
        workspace.executor().signal(Context.CUTS);
      }
      promisedUntil = until;
      term().schedule(period().dividedBy(pausesInAPeriod), this::call);
      pausesInAPeriod = Math.max(1, pausesInAPeriod / 2);
    }

    /** Its writes would otherwise wait ever longer until the promise has run out. */
    void release() {
      if (isCurrent()) {
        long now = now();
        var last = new ShareTime(lease, new LeaderTime(clock, now), now, null);
        term().call(state().addressOf(lease), last, CALL_LIMIT, (_, _) -> {});
      }
    }
  }

  private final Workspace workspace;
  private final Map<Long, Owner> owners = new HashMap<>();
  private long wishedUntil = Long.MIN_VALUE;
  private @Nullable Long awaitedUntil;
  private boolean isAwake;

  /** 0 between spells, and until the change that begins one has committed. */
  private long clock;

  TimeSharing(Workspace workspace) {
    this.workspace = workspace;
  }

  /**
   * The cut for the checkpoint before the entry that is being written, if it has one. It would lack
   * the records with a stamp from a copy of the cluster, so it has none until the catalog is past
   * that.
   */
  @Nullable LeaderTime cutOfEntry() {
    long heard = term().environment().network().stamp().index();
    LeaderTime cut =
        isArchiving() && heard <= workspace.committed().cluster().index()
            ? cutThrough(
                state().leases().all().stream()
                    .filter(each -> each.phase() != Lease.Phase.SEALED)
                    .map(Lease::id)
                    .toList())
            : null;
    if (cut != null) {
      awaitedUntil = null;
    }
    return cut;
  }

  /**
   * Whether a statement should wait, so that the archive has the moment before it. The owners'
   * first promises take a few round trips, and one that stays away holds statements up only once.
   */
  boolean expectsCut() {
    if (!isArchiving() || cutOfEntry() != null) {
      return false;
    }
    long now = term().nanoTime();
    if (awaitedUntil == null) {
      awaitedUntil = now + WAIT_FOR_CUT.toNanos();
      term().schedule(WAIT_FOR_CUT, () -> workspace.executor().signal(Context.CUTS));
    }
    return now < awaitedUntil;
  }

  /** For a backup, which asks again if it gets none. */
  @Nullable LeaderTime wishForCut(Collection<Long> leases) {
    wishedUntil = term().nanoTime() + WISH_LASTS.toNanos();
    wake();
    return cutThrough(leases);
  }

  private @Nullable LeaderTime cutThrough(Collection<Long> leases) {
    if (clock == 0) {
      return null;
    }
    long now = now();
    return leases.stream()
            .map(owners::get)
            .allMatch(owner -> owner != null && now <= owner.promisedUntil)
        ? new LeaderTime(clock, now)
        : null;
  }

  /** Call it at the start of the term, and after each entry. */
  void wake() {
    if (clock != 0) {
      callNewOwners();
    } else if (!isAwake && isWanted()) {
      isAwake = true;
      term().environment().loop().prepareSteadyClock().thenRun(() -> term().soon(this::begin));
    }
  }

  /**
   * The calls bring the change's stamp, so a record that has a time of this spell belongs to no
   * checkpoint of an earlier one.
   */
  private void begin() {
    workspace.change(new Change.CheckpointTaken());
    long index = workspace.state().index();
    workspace.afterCommit(() -> {
      clock = index;
      workspace.executor().signal(Context.CUTS);
      tend(index);
    });
  }

  private void tend(long spell) {
    if (clock != spell) {
      return;
    }
    if (isWanted()) {
      owners.keySet().removeIf(lease -> state().leases().find(lease) == null);
      callNewOwners();
      term().schedule(LEAST_PERIOD, () -> tend(spell));
    } else {
      end();
    }
  }

  private void callNewOwners() {
    for (Lease lease : state().leases().all()) {
      if (lease.isLive() && !owners.containsKey(lease.id())) {
        var owner = new Owner(lease.id());
        owners.put(lease.id(), owner);
        owner.call();
      }
    }
  }

  private void end() {
    owners.values().forEach(Owner::release);
    owners.clear();
    clock = 0;
    isAwake = false;
    wake();
  }

  private Duration period() {
    Duration forAll = PERIOD_FOR_EACH_OWNER.multipliedBy(owners.size());
    return forAll.compareTo(LEAST_PERIOD) > 0 ? forAll : LEAST_PERIOD;
  }

  private boolean isWanted() {
    return isArchiving() || term().nanoTime() < wishedUntil;
  }

  private boolean isArchiving() {
    ArchiveState archive = state().archive();
    return archive != null && archive.isRunning();
  }

  private ClusterState state() {
    return workspace.committed().cluster();
  }

  private long now() {
    return term().environment().loop().steadyNanos();
  }

  private Term term() {
    return workspace.term();
  }
}
