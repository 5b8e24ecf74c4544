package io.tallow.coordinator.time;

import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.TopologyMemo;
import io.tallow.model.ClusterTime;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Probe;
import io.tallow.wire.RecordedChange;
import io.tallow.wire.Reports;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ClusterTime} during one leader's term, with the backups' holds on it. Together they
 * permit deletion, so unlike a verdict on health, a wrong value here loses rows.
 *
 * <p>The time follows the {@link HostClocks}, or on one host a {@link LoneClock}. Probes carry it
 * and the holds to the nodes, and their answers bring the hosts' clocks. Whoever changes the way of
 * probes must keep both flows.
 */
public final class ClusterClock {
  /** Well within {@link LoneClock#LEAD}, so that a slow commit does not stop the time. */
  private static final Duration STORING_PERIOD = Duration.ofSeconds(3);

  private final Loop loop;
  private final HostClocks clocks;
  private final ClusterState state;
  private final Supplier<@Nullable ClusterTime> stored;
  private final TopologyMemo<Boolean> isOnOneHost;
  private final long lastChangeNanos;
  private ClusterTime time = ClusterTime.UNKNOWN;
  private long readAt;

  /** A lone host's time at a salvage, until the regions have told of theirs. */
  private @Nullable ClusterTime salvaged;

  private @Nullable LoneClock lone;
  private long latestOfNodes = Probe.UNKNOWN_TIME;
  private long deletableNanos = Probe.UNKNOWN_TIME;
  private List<Probe.Hold> holds = List.of();

  /** {@code stored} gives the time of the last committed entry. Earlier releases stored none. */
  public ClusterClock(
      Loop loop,
      HostClocks clocks,
      ClusterState state,
      Supplier<@Nullable ClusterTime> stored,
      CoordinatorConfig config) {
    this.loop = loop;
    this.clocks = clocks;
    this.state = state;
    this.stored = stored;
    List<RecordedChange> changes = state.history().all();
    lastChangeNanos = changes.isEmpty() ? Probe.UNKNOWN_TIME : changes.getLast().atNanos();
    isOnOneHost =
        new TopologyMemo<>(
            state,
            () ->
                config.onOneMachine()
                    || state.nodes().stream()
                        .allMatch(node -> node.identity().host().equals(config.self().host())));
  }

  /** Returns the time for the leader's own decisions, whose entries store it with them. */
  public ClusterTime time() {
    long now = loop.nanoTime();
    ClusterTime last = time.after(now - readAt);
    readAt = now;
    ClusterTime before = last.isKnown() ? null : stored();
    if (!hasTables()) {
      clocks.forgetReached();
    } else if (before != null) {
      // After a blackout nobody remembers the time, which had run on since it was last stored.
      boolean isForgotten = clocks.followedTime() == Probe.UNKNOWN_TIME;
      clocks.noteReached(before.nanos() + (isForgotten ? STORING_PERIOD.toNanos() : 0));
    }
    long agreed = isOnOneHost.get() ? Probe.UNKNOWN_TIME : clocks.amongHosts().earliest();
    time = isOnOneHost.get() ? alone(last, now) : amongHosts(last, agreed);
    if (!isOnOneHost.get() && agreed == Probe.UNKNOWN_TIME) {
      return ClusterTime.UNKNOWN;
    }
    clocks.follow(time.nanos());
    return time;
  }

  /** Returns the latest that it may be. The time to take something back counts from this. */
  public long latestNanos() {
    long nanos = time().nanos();
    return isOnOneHost.get() ? nanos : Math.max(nanos, clocks.amongHosts().latest());
  }

  /** Until a second host answers, the stored time runs on. It hides rows, and decides no more. */
  private ClusterTime amongHosts(ClusterTime last, long agreed) {
    lone = null;
    salvaged = null;
    ClusterTime before = last.isKnown() ? last : stored();
    if (before == null) {
      return agreed == Probe.UNKNOWN_TIME ? last : ClusterTime.startingAt(agreed, hasTables());
    }
    if (agreed == Probe.UNKNOWN_TIME) {
      boolean wasAlone = before.untilNanos() != ClusterTime.NO_LIMIT;
      return wasAlone ? before.until(before.nanos() + LoneClock.LEAD.toNanos()) : before;
    }
    long watched = Math.min(clocks.followedTime(), agreed) - before.nanos();
    return before.after(Math.max(0, watched)).movedTo(agreed);
  }

  private ClusterTime alone(ClusterTime last, long now) {
    long wall = loop.wallNanos();
    if (!hasTables()) {
      // Nothing can be lost yet, and a first start often comes before the clock is set.
      return goOnFrom(ClusterTime.startingAt(wall, false), now);
    }
    if (lone != null) {
      return lone.next(last, wall, now);
    }
    ClusterTime before = last.isKnown() ? last : stored();
    return before == null ? last : goOnFrom(LoneClock.resumed(before, wall), now);
  }

  private ClusterTime goOnFrom(ClusterTime start, long now) {
    salvaged = null;
    lone = new LoneClock(start.nanos(), now);
    return lone.next(start.until(LoneClock.limitOf(start)), loop.wallNanos(), now);
  }

  private boolean hasTables() {
    return !state.catalog().tables().isEmpty();
  }

  /** Whether this is a lone host with data, and no time to go on from. */
  public boolean needsFirstTime() {
    return isOnOneHost.get() && !time().isKnown();
  }

  /** After an accepted loss the regions may have gone by a later time, so it starts from theirs. */
  public void forget() {
    if (isOnOneHost.get() && time().isKnown()) {
      salvaged = time;
      time = ClusterTime.UNKNOWN;
      lone = null;
    }
  }

  private @Nullable ClusterTime stored() {
    return salvaged != null ? null : stored.get();
  }

  public boolean hasHeardOfRows() {
    return latestOfNodes != Probe.UNKNOWN_TIME;
  }

  /**
   * Starts from the latest time that the regions' data shows, or else from the last change. A later
   * change may have been a correction that passed over expired rows, so those must stay hidden.
   */
  public void startFromRows() {
    long wall = loop.wallNanos();
    if (salvaged != null) {
      // Rows and changes may have been dated by a clock in doubt, unlike these two times.
      startFrom(salvaged.movedTo(Math.max(salvaged.nanos(), Math.min(latestOfNodes, wall))));
      return;
    }
    long changed = Math.min(lastChangeNanos, wall);
    long otherwise = changed == Probe.UNKNOWN_TIME ? wall : changed;
    long certain = hasHeardOfRows() ? Math.min(latestOfNodes, wall) : otherwise;
    startFrom(ClusterTime.guessedAt(certain, changed));
  }

  /** Believes a lone host's clock, if that still reads about as the operator has seen it. */
  public Reports.Clock confirm(long seenNanos) {
    ClusterTime last = time();
    long clock = isOnOneHost.get() ? loop.wallNanos() : last.nanos();
    if (!last.isKnown()) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "the cluster does not know its time yet");
    }
    if (Math.abs(clock - seenNanos) > LoneClock.BELIEVED_AT_ONCE.toNanos()) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "the clock now says " + show(clock) + "; if that is right, confirm it again");
    }
    if (isOnOneHost.get()) {
      startFrom(last.movedTo(clock));
    }
    return new Reports.Clock(clock, clock, null);
  }

  private void startFrom(ClusterTime start) {
    readAt = loop.nanoTime();
    time = goOnFrom(start, readAt);
  }

  /** Returns the time for the next entry. An entry of a leader that knows none keeps the last. */
  public @Nullable ClusterTime toStore() {
    var _ = time();
    return time.isKnown() ? time : stored.get();
  }

  /** Whether an entry is due for the time's sake alone. */
  public boolean needsStoring() {
    ClusterTime present = toStore();
    ClusterTime last = stored.get();
    return present != null
        && (last == null || Math.abs(present.nanos() - last.nanos()) > STORING_PERIOD.toNanos());
  }

  /** Returns the time for nodes. On one host it stays near the stored one, to survive a crash. */
  public ClusterTime announced() {
    ClusterTime present = time();
    if (!isOnOneHost.get()) {
      return present;
    }
    ClusterTime last = stored();
    return last == null
        ? ClusterTime.UNKNOWN
        : present.until(Math.min(present.untilNanos(), LoneClock.limitOf(last)));
  }

  /** Returns null while the time is unknown. */
  public Reports.@Nullable Clock report() {
    long nanos = time().nanos();
    if (nanos == Probe.UNKNOWN_TIME) {
      return null;
    }
    long clock = isOnOneHost.get() ? loop.wallNanos() : nanos;
    return new Reports.Clock(nanos, clock, remarkOn(nanos, clock));
  }

  private static @Nullable String remarkOn(long nanos, long clock) {
    Duration lag = Duration.ofNanos(clock - nanos);
    if (lag.abs().compareTo(LoneClock.BELIEVED_AT_ONCE) <= 0) {
      return null;
    }
    Duration gap = lag.abs();
    return ("this host's clock says %s, which is %d d %d h %d min %s the time by which rows expire. %s."
            + " If the clock is right, run `tallow clock confirm`; otherwise set the clock")
        .formatted(
            show(clock),
            gap.toDays(),
            gap.toHoursPart(),
            gap.toMinutesPart(),
            lag.isPositive() ? "ahead of" : "behind",
            lag.isPositive()
                ? "Rows are kept that much longer"
                : "No more rows expire, and writes of new ones may have to wait");
  }

  private static Instant show(long nanos) {
    return Instant.EPOCH.plusNanos(nanos).truncatedTo(ChronoUnit.SECONDS);
  }

  /** Lets the storage nodes delete the rows that had expired by this time, unless they are held. */
  public void allowDeletionBy(long nanos, List<Probe.Hold> held) {
    holds = held;
    deletableNanos = nanos;
  }

  public Probe.Retention retention(ClusterTime announced) {
    ClusterTime told = isOnOneHost.get() ? announced : time;
    if (isOnOneHost.get() && !told.isKnown()) {
      // The first time will be no earlier, so the rows that it hides must not show until then.
      long least = Math.min(lastChangeNanos, loop.wallNanos());
      told = salvaged != null ? salvaged : ClusterTime.startingAt(least, true);
    }
    return new Probe.Retention(
        deletableNanos, isOnOneHost.get(), holds, told.isKnown() ? told : null, salvaged != null);
  }

  /** Hears another host's wall clock, which must have been read just now. */
  public void heardClock(String otherHost, long wallNanos) {
    clocks.heard(otherHost, wallNanos);
  }

  /** Hears by which time a node hides rows. */
  public void heardExpiry(Probe.Reply reply) {
    long nanos = requireNonNullElse(reply.expiryNanos(), Probe.UNKNOWN_TIME);
    clocks.noteReached(nanos);
    latestOfNodes = Math.max(latestOfNodes, nanos);
  }
}
