package io.tallow.wire.node;

import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Feature;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends requests to whichever coordinator leads. Use it on its node's loop. */
public final class CoordinatorClient {
  private static final Backoff BACKOFF =
      Backoff.linear(Duration.ofMillis(25), Duration.ofMillis(200));

  /** A stalled leader never refuses, so a silent one is left after this long. */
  private static final Duration PATIENCE = Duration.ofMillis(700);

  /** No election takes this long. After it, thousands of nodes must not swamp those that start. */
  private static final Duration LONG_ABSENCE = Duration.ofSeconds(2);

  /** After so long without a probe, what was sent meanwhile may never have arrived. */
  private static final Duration CUT_OFF = Duration.ofSeconds(5);

  private static final Duration LONGEST_REST = Duration.ofSeconds(1);

  private final Loop loop;
  private final Network network;
  private final List<Address> coordinators;
  private final DeputyCalls deputyCalls;
  private final Set<Call<?>> unanswered = new LinkedHashSet<>();
  private int favourite;
  private long probedAt;

  /** Since when every call has been refused, and no probe has come. */
  private @Nullable Long refusedSince;

  private @Nullable Address deputy;
  private volatile @Nullable Address lastHeard;
  private volatile int version = VersionRange.OF_THIS_BUILD.oldest();

  public CoordinatorClient(Loop loop, Network network, List<Address> coordinators) {
    this.loop = loop;
    this.network = network;
    this.coordinators = new ArrayList<>(coordinators);
    deputyCalls = new DeputyCalls(loop, network, this);
  }

  /**
   * Whether this node may send or write what came with a feature. Any thread may ask. It never
   * turns false again while the process lives, but it is false after a start until the leader is
   * heard. So it says nothing of what others may send, or of what is already stored.
   */
  public boolean isOn(Feature feature) {
    return feature.isOn(version);
  }

  /** Returns a client that asks only this coordinator. */
  CoordinatorClient only(Address coordinator) {
    return new CoordinatorClient(loop, network, List.of(coordinator));
  }

  /** The same for the one that has just answered. Call it as that answer completes. */
  CoordinatorClient onlyLastToAnswer() {
    return only(coordinators.get(favourite));
  }

  /** Takes a committed cluster version, from a probe or the catalog feed. */
  public void learnVersion(int committed) {
    version = Math.max(version, committed);
  }

  /**
   * The disk node that talks to the leader for this one, as the last probe said. It may be this
   * node, and it may have failed, so a caller must be ready to turn to the leader.
   */
  public Optional<Address> deputy() {
    return Optional.ofNullable(deputy);
  }

  void learnDeputy(@Nullable Address named) {
    deputy = named;
  }

  /** The leader whose probe came last. Any thread may ask. */
  public Optional<Address> lastHeard() {
    return Optional.ofNullable(lastHeard);
  }

  /** Learns the leader from its probe, and turns calls that wait on another to it. */
  public void heardFrom(Address leader) {
    boolean wasCutOff = lastHeard != null && loop.nanoTime() - probedAt > CUT_OFF.toNanos();
    lastHeard = leader;
    probedAt = loop.nanoTime();
    if (!coordinators.contains(leader)) {
      // A coordinator has moved, and this node's settings do not say so yet.
      coordinators.add(leader);
    }
    int index = coordinators.indexOf(leader);
    boolean wasResting = rest().isPositive();
    refusedSince = null;
    if (wasCutOff) {
      unanswered.forEach(call -> call.outstanding.clear(index));
    }
    if (index != favourite || wasResting || wasCutOff) {
      favourite = index;
      List.copyOf(unanswered).forEach(Call::send);
    }
  }

  /**
   * Tries until a coordinator answers. Fails with the leader's error, or with UNAVAILABLE at the
   * time limit. The request may be carried out more than once, also after a failure.
   */
  public <R> CompletableFuture<R> call(CoordinatorRequest<R> request, Duration limit) {
    CompletableFuture<R> forwarded =
        deputy == null ? null : deputyCalls.call(deputy, request, limit);
    return forwarded == null ? callDirectly(request, limit) : forwarded;
  }

  /** The same, but never through a deputy. Cancelling the result ends the tries. */
  public <R> CompletableFuture<R> callDirectly(CoordinatorRequest<R> request, Duration limit) {
    Call<R> call = new Call<>(request, limit);
    call.send();
    return call.reply;
  }

  long nanosSinceProbe() {
    return loop.nanoTime() - probedAt;
  }

  /** The pause after a round in which all coordinators have refused. A leader's probe ends it. */
  private Duration rest() {
    long overdue =
        refusedSince == null ? 0 : loop.nanoTime() - refusedSince - LONG_ABSENCE.toNanos();
    return Duration.ofNanos(Math.clamp(overdue / 4, 0, LONGEST_REST.toNanos()));
  }

  private final class Call<R> {
    final CoordinatorRequest<R> request;
    final Duration limit;
    final long began = loop.nanoTime();
    final CompletableFuture<R> reply = new CompletableFuture<>();
    final BitSet outstanding = new BitSet();
    Loop.@Nullable Timer next;
    int refusals;

    Call(CoordinatorRequest<R> request, Duration limit) {
      this.request = request;
      this.limit = limit;
      unanswered.add(this);
      Loop.Timer expiry = loop.schedule(limit, this::expire);
      reply.whenComplete((_, _) -> {
        unanswered.remove(this);
        expiry.cancel();
        cancelNext();
      });
    }

    /** Asks the likeliest coordinator that is not already holding the request. */
    void send() {
      if (!reply.isDone()) {
        sendFrom(favourite);
      }
    }

    void sendFrom(int first) {
      // After a stall this can run before the timer, when the request's client has long moved on.
      if (!limit.minusNanos(loop.nanoTime() - began).isPositive()) {
        expire();
        return;
      }
      if (haveAllOthersRefused() && isHeldByAProbingLeader() && !mayAFollowerAnswer()) {
        sendLater(PATIENCE, first);
        return;
      }
      for (int i = 0; i < coordinators.size(); i++) {
        int target = (first + i) % coordinators.size();
        if (!outstanding.get(target)) {
          outstanding.set(target);
          sendLater(PATIENCE, target + 1);
          network
              .call(coordinators.get(target), request, limit)
              .whenComplete((value, failure) -> answered(target, value, failure));
          return;
        }
      }
    }

    void answered(int target, @Nullable R value, @Nullable Throwable failure) {
      outstanding.clear(target);
      if (reply.isDone()) {
        return;
      }
      if (failure == null) {
        favourite = target;
        refusedSince = null;
        reply.complete(Objects.requireNonNull(value));
      } else if (TallowException.unwrap(failure) instanceof TallowException error
          && error.code() != ErrorCode.NOT_LEADER) {
        refusedSince = null;
        reply.completeExceptionally(error);
      } else {
        refusals++;
        refusedSince = Objects.requireNonNullElse(refusedSince, loop.nanoTime());
        sendLater(pauseAfterRefusal(), target + 1);
      }
    }

    Duration pauseAfterRefusal() {
      // A leader that is only behind with its work would set thousands of nodes on its followers.
      if (haveAllOthersRefused()) {
        return Duration.ofNanos(Math.min((loop.nanoTime() - began) / 2, LONGEST_REST.toNanos()));
      }

      // After one quick round, back off, so that an election does not start a stampede.
      Duration pause = BACKOFF.after(refusals / coordinators.size());
      return refusals % coordinators.size() == 0 ? pause.plus(rest()) : pause;
    }

    /** A follower that had no news of the catalog may have some by now. */
    boolean mayAFollowerAnswer() {
      return request instanceof CoordinatorRequest.FetchCatalog fetch && !fetch.linearizable();
    }

    boolean haveAllOthersRefused() {
      return !outstanding.isEmpty() && refusals >= coordinators.size() - 1;
    }

    /** If that leader has just stalled, the next one's probe will send the request on. */
    boolean isHeldByAProbingLeader() {
      return lastHeard != null
          && outstanding.get(coordinators.indexOf(lastHeard))
          && loop.nanoTime() - probedAt < LONG_ABSENCE.toNanos();
    }

    void sendLater(Duration delay, int first) {
      cancelNext();
      next = loop.schedule(delay, () -> sendFrom(first));
    }

    void cancelNext() {
      if (next != null) {
        next.cancel();
      }
    }

    void expire() {
      reply.completeExceptionally(
          new TallowException(ErrorCode.UNAVAILABLE, "no coordinator answered in time"));
    }
  }
}
