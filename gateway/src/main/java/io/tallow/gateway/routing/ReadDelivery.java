package io.tallow.gateway.routing;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a request that is safe to repeat, such as a scan. A node answers for all of its regions
 * or for none. The result is empty if the table or its regions have changed.
 */
final class ReadDelivery<R> extends Delivery<Optional<List<R>>> {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

  private static final Duration OVERLOAD_PAUSE = Duration.ofSeconds(1);

  /** Makes the request to one node. */
  interface Question<R> {
    StorageRequest<R> about(List<Target> targets, boolean othersHaveAnswered);
  }

  private final ReadContext context;
  private final Question<R> request;
  private final Function<R, Outcome> outcomeOf;
  private final List<R> replies = new ArrayList<>();
  private Loop.Timer nextCheck = () -> {};

  ReadDelivery(
      Links links,
      List<Part> parts,
      Question<R> request,
      Function<R, Outcome> outcomeOf,
      ReadContext context) {
    super(links, context.job(), parts, context.deadline());
    this.context = context;
    this.request = request;
    this.outcomeOf = outcomeOf;
  }

  @Override
  void start() {
    nextCheck = deadline.loop().schedule(context.patience().remaining(), this::giveUpIfBlocked);
    context.job().failOnStop(result).whenComplete((_, _) -> nextCheck.cancel());
    super.start();
  }

  /** Once patience has run out, every region must be being worked on. */
  private void giveUpIfBlocked() {
    if (parts.stream().anyMatch(this::isBlocked)) {
      giveUp();
    } else {
      nextCheck = deadline.loop().schedule(CHECK_PERIOD, this::giveUpIfBlocked);
    }
  }

  private boolean isBlocked(Part part) {
    return !part.settled
        && (part.call == null
            || !part.call.sent
            || links.network().isUnreachable(part.call.node.address()));
  }

  @Override
  void send(Call call) {
    StorageRequest<R> asked = questionFor(call);
    CompletableFuture<R> reply =
        asked instanceof StorageRequest.Scan
            ? links
                .credit()
                .call(
                    call.node,
                    context.job(),
                    asked.bulk() ? Kind.WIDE_QUERY : Kind.QUERY,
                    0,
                    context.patience(),
                    // Made anew, since it says how much patience is left.
                    () -> ask(call, questionFor(call)))
            : ask(call, asked);
    call.reply = reply;
    reply.whenComplete((value, failure) -> answered(call, value, failure));
  }

  private StorageRequest<R> questionFor(Call call) {
    return request.about(call.targets(), !replies.isEmpty());
  }

  private CompletableFuture<R> ask(Call call, StorageRequest<R> asked) {
    call.sent = true;
    CompletableFuture<R> reply =
        links.network().call(call.node.address(), asked, deadline.remaining());
    var observer = context.observer().sent(call.node);
    CompletableFuture<R> observed = new CompletableFuture<>();
    reply.whenComplete((value, failure) -> {
      observer.accept(value, failure);
      var _ = failure == null ? observed.complete(value) : observed.completeExceptionally(failure);
    });
    return Network.passCancel(observed, reply);
  }

  private void answered(Call call, @Nullable R reply, @Nullable Throwable failure) {
    if (!call.equals(call.parts.getFirst().call)) {
      return;
    }
    if (reply != null) {
      take(call, reply);
    } else if (failure != null
        && TallowException.unwrap(failure) instanceof TallowException error) {
      failed(call, error);
    } else {
      refused(call, "its owner cannot be reached");
    }
  }

  private void failed(Call call, TallowException error) {
    boolean overloaded = error.code() == ErrorCode.OVERLOADED;
    // A node that is overloaded is asked again only while it would have time to answer.
    boolean late = context.patience().remaining().compareTo(OVERLOAD_PAUSE.multipliedBy(2)) < 0;
    if (!error.code().isTemporary() || (overloaded && late && call.sent)) {
      result.completeExceptionally(error);
      return;
    }
    if (overloaded) {
      backOff(OVERLOAD_PAUSE);
    }
    refused(call, error.getMessage());
  }

  private void take(Call call, R reply) {
    switch (outcomeOf.apply(reply)) {
      case DONE -> {
        replies.add(reply);
        call.parts.forEach(this::settle);
        finishIfSettled();
      }
      case STALE_SCHEMA -> result.complete(Optional.empty());
      case NOT_SERVING, UNKNOWN -> refused(call, "its owner is not serving it");
      case BUSY -> {
        backOff(OVERLOAD_PAUSE);
        refused(call, "its owner is overloaded, or waits for a coordinator");
      }
    }
  }

  private void refused(Call call, String reason) {
    call.parts.forEach(part -> retry(part, reason));
    if (context.patience().hasPassed()) {
      giveUp();
    }
  }

  /** A node that keeps some of the regions is alive, and will finish what it has begun. */
  @Override
  void abandon(Call call, Part moved) {
    if (call.parts.stream().noneMatch(part -> isStillAt(call.node, part))) {
      cancel(call);
    }
  }

  @Override
  void finish() {
    result.complete(stale ? Optional.empty() : Optional.of(replies));
  }
}
