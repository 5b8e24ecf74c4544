package io.tallow.wire.node;

import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.CoordinatorRequest.CheckVersions;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.CoordinatorRequest.TrimLog;
import io.tallow.wire.DeputyRequest.FollowCatalog;
import io.tallow.wire.DeputyRequest.Forward;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's frequent requests to the leader through its deputy. No request depends on the
 * deputy: it also goes directly once the deputy has failed it, is silent or late, or is replaced.
 * The first answer counts.
 *
 * <p>A slow leader makes every deputy late, and direct calls then only add to its load. So the node
 * is patient with a deputy that still answers pings, and avoids it only after a direct call has
 * been quicker. A request that can wait fails with the deputy's call, unless those keep failing.
 */
final class DeputyCalls {
  private static final long LOOK_NANOS = Loop.TICK.toNanos();

  /** The leader normally replaces a faulty deputy well within this. */
  private static final long AVOID_NANOS = Duration.ofSeconds(2).toNanos();

  /** A deputy is only as current as the probes that name it. */
  private static final long CURRENT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long LEADERLESS_NANOS = Duration.ofSeconds(1).toNanos();

  /** After this, it may be only the deputy that cannot find the coordinators. */
  private static final long LONGEST_LEFT_NANOS = Duration.ofSeconds(30).toNanos();

  /** The same while the leader is heard. A new leader may be behind for some seconds. */
  private static final long LONGEST_FAILING_NANOS = Duration.ofSeconds(10).toNanos();

  /** The deputy answers a poll without the leader, so no slow leader excuses it. */
  private static final Duration FEED_PATIENCE = Duration.ofMillis(FollowCatalog.HOLD_MILLIS + 200);

  private final Loop loop;
  private final Network network;
  private final CoordinatorClient coordinator;
  private @Nullable Address avoided;
  private long avoidedAt;

  /** Since when every call through a deputy has failed, although there was a leader. */
  private @Nullable Long failingSince;

  DeputyCalls(Loop loop, Network network, CoordinatorClient coordinator) {
    this.loop = loop;
    this.network = network;
    this.coordinator = coordinator;
  }

  /** Gives null for a request that should go directly. */
  @SuppressWarnings("unchecked") // A poll's R is CatalogDelta.
  <R> @Nullable CompletableFuture<R> call(
      Address deputy, CoordinatorRequest<R> request, Duration limit) {
    if (deputy.equals(avoided) && loop.nanoTime() - avoidedAt < AVOID_NANOS) {
      return null;
    }
    if (coordinator.nanosSinceProbe() > CURRENT_NANOS) {
      return isLeftToTheDeputy(request)
          ? new Call<>(deputy, request, limit, limit)
              .start(new Forward(request, true), answer -> Gathering.read(request, answer))
          : null;
    }
    if (request instanceof FetchCatalog fetch && isPoll(fetch)) {
      return new Call<>(deputy, request, limit, FEED_PATIENCE)
          .start(new FollowCatalog(fetch), delta -> (R) delta);
    }
    boolean unhurried = isUnhurried(request);
    if (unhurried || request instanceof CheckVersions) {
      return new Call<>(deputy, request, limit, limit.dividedBy(2))
          .start(new Forward(request, unhurried), answer -> Gathering.read(request, answer));
    }
    return null;
  }

  /**
   * While the leader is absent or behind, only deputies keep asking for what can wait. It would
   * otherwise spend its first seconds on thousands of handshakes and calls.
   */
  private boolean isLeftToTheDeputy(CoordinatorRequest<?> request) {
    long unprobed = coordinator.nanosSinceProbe();
    boolean keepsFailing =
        failingSince != null && loop.nanoTime() - failingSince > LONGEST_FAILING_NANOS;
    return canWait(request)
        && (unprobed > LEADERLESS_NANOS ? unprobed < LONGEST_LEFT_NANOS : !keepsFailing);
  }

  private static boolean canWait(CoordinatorRequest<?> request) {
    return isUnhurried(request) || request instanceof CoordinatorRequest.Register;
  }

  private static boolean isPoll(FetchCatalog fetch) {
    return !fetch.linearizable()
        && fetch.waitMillis() > 0
        && fetch.sinceIndex() > 0
        && CatalogDelta.Page.FIRST.equals(fetch.page());
  }

  private static boolean isUnhurried(CoordinatorRequest<?> request) {
    return request instanceof FetchDuties
        || request instanceof TrimLog
        || (request instanceof BeginRewrite begin && begin.unhurried())
        || (request instanceof CommitManifest commit && commit.unhurried());
  }

  private final class Call<R> {
    final Address deputy;
    final CoordinatorRequest<R> request;
    final Duration limit;
    final long patience;
    final long began = loop.nanoTime();
    final CompletableFuture<R> reply = new CompletableFuture<>();
    Loop.Timer nextLook = () -> {};
    @Nullable CompletableFuture<R> direct;
    boolean deputyHasFailed;

    Call(Address deputy, CoordinatorRequest<R> request, Duration limit, Duration patience) {
      this.deputy = deputy;
      this.request = request;
      this.limit = limit;
      this.patience = patience.toNanos();
    }

    /** {@code unwrap} gives the leader's reply, or throws its error. */
    <A> CompletableFuture<R> start(Request<A> wrapped, Function<A, R> unwrap) {
      CompletableFuture<A> call = network.call(deputy, wrapped, limit);
      call.whenComplete((answer, failure) -> {
        boolean isExcused = failure == null || coordinator.nanosSinceProbe() > LEADERLESS_NANOS;
        failingSince = isExcused ? null : Objects.requireNonNullElse(failingSince, loop.nanoTime());
        if (failure == null) {
          CompletableFuture.completedFuture(answer).thenApply(unwrap).whenComplete(this::end);
        } else if (!(TallowException.unwrap(failure) instanceof CallFailure)
            && isLeftToTheDeputy(request)) {
          end(null, failure);
        } else {
          deputyHasFailed = true;
          goDirectly();
        }
      });
      lookLater();
      return reply;
    }

    void lookLater() {
      long left = began + patience - loop.nanoTime();
      long wait = left > 0 ? Math.min(left, LOOK_NANOS) : LOOK_NANOS;
      nextLook = loop.schedule(Duration.ofNanos(wait), this::look);
    }

    void look() {
      if ((loop.nanoTime() - began >= patience && !isLeftToTheDeputy(request))
          || (canWait(request) ? network.isUnreachable(deputy) : network.isSilent(deputy))
          || !deputy.equals(coordinator.deputy().orElse(null))) {
        goDirectly();
      } else {
        lookLater();
      }
    }

    void goDirectly() {
      nextLook.cancel();
      if (direct != null || reply.isDone()) {
        return;
      }
      direct = coordinator.callDirectly(request, limit.minusNanos(loop.nanoTime() - began));
      direct.whenComplete((value, failure) -> {
        if (failure == null && !deputyHasFailed && !reply.isDone()) {
          avoided = deputy;
          avoidedAt = loop.nanoTime();
        }
        end(value, failure);
      });
    }

    void end(@Nullable R value, @Nullable Throwable failure) {
      nextLook.cancel();
      var _ = failure == null ? reply.complete(value) : reply.completeExceptionally(failure);
      if (direct != null) {
        direct.cancel(false);
      }
    }
  }
}
