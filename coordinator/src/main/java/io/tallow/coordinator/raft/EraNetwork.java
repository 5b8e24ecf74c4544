package io.tallow.coordinator.raft;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest.AskEra;
import io.tallow.wire.RaftRequest.AskStanding;
import io.tallow.wire.RaftRequest.AskStandingInEra;
import io.tallow.wire.RaftRequest.Deliver;
import io.tallow.wire.RaftRequest.DeliverInEra;
import io.tallow.wire.RaftRequest.EraStanding;
import io.tallow.wire.RaftRequest.Sender;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets questions and deliveries pass only between members of one era (S15). Two histories may have
 * different entries under one term and index, which Raft would take for equal.
 */
final class EraNetwork implements Network {
  private static final ErrorCode OTHER_ERA = ErrorCode.WRONG_OBJECT_TYPE;

  private final Network network;
  private final LongSupplier era;
  private final Runnable onOtherEra;
  private final Consumer<Sender> onRefusal;
  private @Nullable Handler member;

  /**
   * {@code onOtherEra} runs whenever a peer refuses this member for its era, and {@code onRefusal}
   * hears of each peer whose question does not reach this member.
   */
  EraNetwork(Network network, LongSupplier era, Runnable onOtherEra, Consumer<Sender> onRefusal) {
    this.onRefusal = onRefusal;
    this.network = network;
    this.era = era;
    this.onOtherEra = onOtherEra;
  }

  /** Answers questions about the era from now on. All else waits for {@link #serve}. */
  void open(Supplier<CompletableFuture<EraStanding>> standing) {
    network.serve(request ->
        switch (request) {
          case AskEra _ -> standing.get();
          case AskStandingInEra(long theirs, AskStanding question) -> pass(theirs, question);
          case DeliverInEra(long theirs, Deliver delivery) -> pass(theirs, delivery);
          default -> pass(isFromAMember(request) ? 0 : era.getAsLong(), request);
        });
  }

  @Override
  public void serve(Handler handler) {
    member = handler;
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    return network
        .call(to, inEra(request), timeout)
        .whenComplete((_, failure) -> {
          if (failure != null
              && TallowException.unwrap(failure) instanceof TallowException refusal
              && refusal.code() == OTHER_ERA) {
            onOtherEra.run();
          }
        });
  }

  @Override
  public Stamp stamp() {
    return network.stamp();
  }

  private CompletableFuture<?> pass(long theirs, Request<?> request) {
    if (member != null && theirs == era.getAsLong()) {
      return member.handle(request);
    }
    if (request instanceof AskStanding question && question.sender() != null) {
      onRefusal.accept(question.sender());
    }
    return failedFuture(
        member == null
            ? new TallowException(ErrorCode.UNAVAILABLE, "the member is starting")
            : new TallowException(OTHER_ERA, "the member is in another era (S15)"));
  }

  @SuppressWarnings("unchecked") // Each is answered as the request inside it is.
  private <R> Request<R> inEra(Request<R> request) {
    long own = era.getAsLong();
    if (own == 0 || !isFromAMember(request)) {
      return request;
    }
    return (Request<R>)
        (request instanceof Deliver delivery
            ? new DeliverInEra(own, delivery)
            : new AskStandingInEra(own, (AskStanding) request));
  }

  private static boolean isFromAMember(Request<?> request) {
    return request instanceof Deliver
        || (request instanceof AskStanding question && question.sender() != null);
  }
}
