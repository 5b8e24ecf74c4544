package io.tallow.gateway.routing;

import io.tallow.model.Backoff;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes one request to the owners of its regions, with one call per node, until each region has
 * answered or the time is up. However it ends, the nodes that still work on it are told to stop.
 *
 * <p>A part is sent again after a definite refusal, or once its call is abandoned.
 */
abstract class Delivery<T> {
  private static final Backoff BACKOFF =
      Backoff.doubling(Duration.ofMillis(2), Duration.ofMillis(64));

  /** One region's share of the request. */
  static final class Part {
    final int position;
    Target target;
    boolean settled;
    int busyAnswers;

    /** The call that may still act on this part. A reply to any other call is ignored. */
    @Nullable Call call;

    Part(int position, long regionId, long tableId, long version) {
      this.position = position;
      this.target = new Target(regionId, 0, tableId, version);
    }
  }

  /** One try at one node. */
  static final class Call {
    final NodeIdentity node;
    final List<Part> parts = new ArrayList<>();
    @Nullable CompletableFuture<?> reply;

    /** False while it waits for credit. */
    boolean sent;

    Call(NodeIdentity node) {
      this.node = node;
    }

    List<Target> targets() {
      return parts.stream().map(part -> part.target).toList();
    }
  }

  final CompletableFuture<T> result = new CompletableFuture<>();
  final List<Part> parts;
  final Deadline deadline;
  final Links links;
  final Job job;
  boolean stale;

  private Duration nextPause = BACKOFF.first();
  private int pauses;

  private boolean pausing;
  private boolean resting;
  private String obstacle = "there was no time left to ask its owner";

  Delivery(Links links, Job job, List<Part> parts, Deadline deadline) {
    this.job = job;
    this.links = links;
    this.parts = parts;
    this.deadline = deadline;
  }

  /** Makes the call, and later reports through {@link #settle} or {@link #retry}. */
  abstract void send(Call call);

  /** Completes the result, once every part is settled. */
  abstract void finish();

  /** Stops waiting for a call, because one of its regions has gone or has a higher epoch. */
  abstract void abandon(Call call, Part moved);

  void start() {
    Loop.Timer expiry = deadline.loop().schedule(deadline.remaining(), this::giveUp);
    result.whenComplete((_, _) -> {
      expiry.cancel();
      cancelCalls();
    });
    advance();
  }

  /** Does whatever the current routes allow. It runs again on each change to the catalog. */
  void advance() {
    if (result.isDone() || deadline.hasPassed()) {
      return;
    }
    for (Part part : parts) {
      if (!part.settled && part.call != null && hasMoved(part)) {
        abandon(part.call, part);
      }
    }
    Map<NodeIdentity, Call> calls = new LinkedHashMap<>();
    for (Part part : parts) {
      if (!part.settled && part.call == null && (!resting || hasMoved(part))) {
        assign(part, calls);
      }
    }
    calls.values().forEach(this::send);
    finishIfSettled();
  }

  private boolean hasMoved(Part part) {
    Route route = links.mirror().route(part.target.regionId());
    return route == null || route.epoch() > part.target.epoch();
  }

  boolean isStillAt(NodeIdentity node, Part part) {
    Route route = links.mirror().route(part.target.regionId());
    return route != null && route.epoch() == part.target.epoch() && node.equals(route.owner());
  }

  private void assign(Part part, Map<NodeIdentity, Call> calls) {
    Target planned = part.target;
    Route route = links.mirror().route(planned.regionId());
    if (route == null) {
      settleAsStale(part);
    } else if (route.owner() == null) {
      obstacle = "it is failing over";
      job.waitedForOwner();
    } else {
      if (planned.epoch() != 0 && route.epoch() > planned.epoch()) {
        job.waitedForOwner();
      }
      part.target =
          new Target(route.regionId(), route.epoch(), planned.tableId(), planned.version());
      part.call = calls.computeIfAbsent(route.owner(), Call::new);
      part.call.parts.add(part);
    }
  }

  /** Tells the nodes that still work on the request to stop. */
  private void cancelCalls() {
    for (Part part : parts) {
      if (!part.settled && part.call != null) {
        cancel(part.call);
      }
    }
  }

  void cancel(Call call) {
    call.parts.forEach(part -> part.call = call.equals(part.call) ? null : part.call);
    if (call.reply != null) {
      call.reply.cancel(false);
    }
  }

  void settle(Part part) {
    part.settled = true;
  }

  void settleAsStale(Part part) {
    stale = true;
    part.settled = true;
  }

  /** Sends a part again after a pause, or sooner if the catalog changes. */
  void retry(Part part, String reason) {
    part.call = null;
    obstacle = reason;
    if (!pausing) {
      pausing = true;
      deadline.loop().schedule(nextPause, this::endPause);
      nextPause = BACKOFF.after(++pauses + 1);
    }
  }

  /** Makes the next pause a long one, since asking an overloaded node again adds to its load. */
  void backOff(Duration pause) {
    nextPause = pause;
    resting = true;
  }

  private void endPause() {
    pausing = false;
    resting = false;
    advance();
  }

  void finishIfSettled() {
    if (parts.stream().allMatch(part -> part.settled)) {
      finish();
    }
  }

  void giveUp() {
    for (Part part : parts) {
      if (!part.settled) {
        String cause =
            part.call == null
                ? obstacle
                : part.call.node.name()
                    + (part.call.sent ? " has not answered" : " is behind with its work");
        result.completeExceptionally(unavailable(part, cause));
        return;
      }
    }
    finishIfSettled();
  }

  static TallowException unavailable(Part part, String cause) {
    String message = "region " + part.target.regionId() + " is unavailable: " + cause;
    return new TallowException(ErrorCode.UNAVAILABLE, message);
  }
}
