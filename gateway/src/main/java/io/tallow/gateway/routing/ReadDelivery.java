package io.tallow.gateway.routing;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.model.TallowException;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a request that is safe to repeat, such as a scan. A node answers for all of its regions
 * or for none. The result is empty if the table or its regions have changed.
 */
final class ReadDelivery<R> extends Delivery<Optional<List<R>>> {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);

  private final StorageNodes nodes;
  private final Function<List<Target>, StorageRequest<R>> request;
  private final Function<R, Outcome> outcomeOf;
  private final List<R> replies = new ArrayList<>();
  private boolean outOfPatience;

  ReadDelivery(
      CatalogMirror mirror,
      StorageNodes nodes,
      List<Part> parts,
      Function<List<Target>, StorageRequest<R>> request,
      Function<R, Outcome> outcomeOf,
      Deadline deadline) {
    super(mirror, parts, deadline);
    this.nodes = nodes;
    this.request = request;
    this.outcomeOf = outcomeOf;
  }

  /** Gives up before the deadline if, after this long, some region is not being worked on. */
  void giveUpIfBlockedAfter(Duration patience) {
    var check =
        deadline
            .loop()
            .schedule(
                patience,
                () -> {
                  outOfPatience = true;
                  if (parts.stream().anyMatch(this::isBlocked)) {
                    giveUp();
                  } else {
                    giveUpIfBlockedAfter(CHECK_PERIOD);
                  }
                });
    result.whenComplete((_, _) -> check.cancel());
  }

  private boolean isBlocked(Part part) {
    return !part.settled && (part.call == null || nodes.isUnreachable(part.call.node));
  }

  @Override
  void send(Call call) {
    nodes
        .call(call.node, request.apply(call.targets()), deadline.remaining())
        .whenComplete((reply, failure) -> answered(call, reply, failure));
  }

  private void answered(Call call, @Nullable R reply, @Nullable Throwable failure) {
    if (!call.equals(call.parts.getFirst().call)) {
      return;
    }
    if (failure != null
        && TallowException.unwrap(failure) instanceof TallowException error
        && !error.code().isTemporary()) {
      result.completeExceptionally(error);
    } else if (reply == null) {
      call.parts.forEach(part -> retry(part, "its owner cannot be reached, or is overloaded"));
    } else {
      take(call, reply);
    }
  }

  private void take(Call call, R reply) {
    switch (outcomeOf.apply(reply)) {
      case DONE -> {
        replies.add(reply);
        call.parts.forEach(this::settle);
        finishIfSettled();
      }
      case STALE_SCHEMA -> result.complete(Optional.empty());
      case NOT_SERVING, UNKNOWN ->
          call.parts.forEach(part -> retry(part, "its owner is not serving it"));
      case BUSY -> {
        backOff();
        call.parts.forEach(
            part -> retry(part, "its owner is overloaded, or waits for a coordinator"));
        if (outOfPatience) {
          giveUp();
        }
      }
    }
  }

  @Override
  void abandon(Call call, Part moved) {
    call.parts.forEach(part -> part.call = null);
  }

  @Override
  Optional<List<R>> outcome() {
    return stale ? Optional.empty() : Optional.of(replies);
  }
}
