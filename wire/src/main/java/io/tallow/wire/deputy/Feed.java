package io.tallow.wire.deputy;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.DeputyRequest.FollowCatalog;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Chain;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows the catalog with one long poll, and passes each answer on to many gateways unchanged.
 *
 * <p>It holds no catalog, only the latest deltas. One that leads from index 10 to 20 serves a
 * gateway at any index from 10 to 19, since it shows every changed entry as it stands at 20. A
 * gateway that is further behind asks the leader. So do all when an answer needs several pages.
 */
final class Feed {
  private static final int POLL_MILLIS = 500;
  private static final Duration POLL_LIMIT = Duration.ofMillis(1500);
  private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A gateway takes them one by one, where the leader would merge them. */
  private static final int MOST_STEPS = 16;

  private record Step(long since, CatalogDelta delta) {}

  private record Poll(FetchCatalog fetch, CompletableFuture<CatalogDelta> reply) {}

  private final Loop loop;
  private final CoordinatorClient coordinator;
  private final Deque<Step> steps = new ArrayDeque<>();
  private final Chain<Poll> waiting = new Chain<>();

  /** From where the poll asks, or 0 while there is none. */
  private long index;

  private long askedAt;

  /** After a failed poll, gateways are refused for a while. They may have a better path. */
  private long failedAt;

  Feed(Loop loop, CoordinatorClient coordinator) {
    this.loop = loop;
    this.coordinator = coordinator;
    failedAt = loop.nanoTime() - IDLE_NANOS;
  }

  CompletableFuture<CatalogDelta> follow(FetchCatalog fetch) {
    askedAt = loop.nanoTime();
    if (index == 0 && askedAt - failedAt >= IDLE_NANOS) {
      index = fetch.sinceIndex();
      poll();
    }
    var reply = new CompletableFuture<CatalogDelta>();
    if (!answer(fetch, reply)) {
      Chain.Link<Poll> place = waiting.add(new Poll(fetch, reply));
      Loop.Timer hold =
          loop.schedule(
              Duration.ofMillis(FollowCatalog.HOLD_MILLIS),
              () -> reply.complete(CatalogDelta.toFill(fetch.sinceIndex(), false, 0, 0, null)));
      reply.whenComplete((_, _) -> {
        hold.cancel();
        place.remove();
      });
    }
    return reply;
  }

  /** Gives false if the gateway has all that this node has heard. */
  private boolean answer(FetchCatalog fetch, CompletableFuture<CatalogDelta> reply) {
    if (index != 0 && fetch.sinceIndex() >= index) {
      return false;
    }
    try {
      CatalogDelta delta = stepFrom(fetch.sinceIndex());
      fetch.requireSpeaks(delta.version());
      reply.complete(delta);
    } catch (TallowException refusal) {
      reply.completeExceptionally(refusal);
    }
    return true;
  }

  private CatalogDelta stepFrom(long since) {
    for (Step step : steps) {
      if (step.since <= since && since < step.delta.index()) {
        return step.delta;
      }
    }
    throw new TallowException(ErrorCode.UNAVAILABLE, "the deputy lacks these changes");
  }

  private void poll() {
    var fetch =
        new FetchCatalog(index, false, POLL_MILLIS).allowingReferral().at(CatalogDelta.Page.FIRST);
    coordinator.callDirectly(fetch, POLL_LIMIT).whenComplete((delta, _) -> heard(delta));
  }

  private void heard(@Nullable CatalogDelta delta) {
    if (delta == null || loop.nanoTime() - askedAt > IDLE_NANOS) {
      steps.clear();
      index = 0;
      failedAt = delta == null ? loop.nanoTime() : failedAt;
    } else {
      if (delta.page() != null || delta.referral() != null) {
        steps.clear();
      } else if (delta.index() > index) {
        steps.add(new Step(index, delta));
      }
      if (steps.size() > MOST_STEPS) {
        steps.remove();
      }
      index = Math.max(index, delta.index());
      poll();
    }
    waiting.toList().forEach(poll -> answer(poll.fetch, poll.reply));
  }
}
