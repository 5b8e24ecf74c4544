package io.tallow.coordinator.raft;

import io.tallow.wire.Address;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.Request;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Cuts the links between members, and loses, delays and repeats their messages. */
final class FaultyLinks {
  private record Link(Address from, Address to) {}

  private static final int LARGE_BYTES = 1_400;

  private final Set<Address> jammed = ConcurrentHashMap.newKeySet();
  private final Set<Link> cuts = ConcurrentHashMap.newKeySet();
  private final Map<Address, BiPredicate<Address, Request<?>>> losses = new ConcurrentHashMap<>();
  private volatile Duration lag = Duration.ZERO;
  private volatile Duration voteLag = Duration.ZERO;
  private final Map<Address, Duration> distances = new ConcurrentHashMap<>();
  private volatile Random noise;
  private volatile boolean isRestless;

  private volatile BiPredicate<Address, Request<?>> isHeld = (_, _) -> false;
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private volatile boolean holdsAReply;

  /** A member's replies to matching calls arrive only once the result is completed. */
  CompletableFuture<Void> holdReplies(Address member, Predicate<Request<?>> which) {
    isHeld = (to, request) -> to.equals(member) && which.test(request);
    return release;
  }

  boolean holdsAReply() {
    return holdsAReply;
  }

  /** Calls fail in this direction only. */
  void cut(Address from, Address to) {
    cuts.add(new Link(from, to));
  }

  /** Loses those of a member's calls that match, by their recipient and request. */
  void lose(Address from, BiPredicate<Address, Request<?>> which) {
    losses.put(from, which);
  }

  /** Loses every call to or from a member whose request fills a packet. */
  void loseLargePackets(Address member) {
    jammed.add(member);
  }

  /** Answers come late for the requests that make a voter sync. */
  void delayVotes(Duration everyVote) {
    voteLag = everyVote;
  }

  /** From now on, all answers tell of many needless elections, which raises the patience. */
  void tellOfElections() {
    isRestless = true;
  }

  void delay(Duration everyCall) {
    lag = everyCall;
  }

  /** Adds to the round trip of every call to or from a member. Time-outs count that too. */
  void moveAway(Address member, Duration roundTrip) {
    distances.put(member, roundTrip);
  }

  void heal() {
    distances.clear();
    cuts.clear();
    jammed.clear();
    voteLag = Duration.ZERO;
    losses.clear();
    lag = Duration.ZERO;
  }

  /** Disturbs about one call in eight, or with null none. */
  void disturb(Random random) {
    noise = random;
  }

  @SuppressWarnings("unchecked")
  private static <R> R restless(R reply) {
    return reply instanceof RaftRequest.Standing standing
        ? (R) standing.withLinks(standing.jammed(), Duration.ofSeconds(150).toNanos(), null)
        : reply;
  }

  Network around(Network real, Loop loop, Address self) {
    return new Network() {
      @Override
      public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
        Random random = noise;
        if (cuts.contains(new Link(self, to))
            || losses.getOrDefault(self, (_, _) -> false).test(to, request)) {
          return lost();
        }
        if ((jammed.contains(self) || jammed.contains(to))
            && Layout.of(Request.class).toBytes(request).length > LARGE_BYTES) {
          return loop.sleep(timeout).thenCompose(_ -> lost());
        }
        if (isHeld.test(to, request)) {
          return real.call(to, request, timeout)
              .thenCompose(reply -> {
                holdsAReply = true;
                return release.thenApplyAsync(_ -> reply, loop);
              });
        }
        if (isRestless) {
          return real.call(to, request, timeout).thenApply(FaultyLinks::restless);
        }
        if (voteLag.isPositive()
            && request instanceof RaftRequest.Deliver delivery
            && delivery.kind() == RaftRequest.Kind.VOTE) {
          return real.call(to, request, timeout)
              .thenCombine(loop.sleep(voteLag), (reply, _) -> reply);
        }
        Duration oneWay =
            distances
                .getOrDefault(self, Duration.ZERO)
                .plus(distances.getOrDefault(to, Duration.ZERO))
                .dividedBy(2);
        if (oneWay.isPositive()) {
          return loop.sleep(oneWay)
              .thenCompose(_ -> real.call(to, request, timeout))
              .thenCompose(reply -> loop.sleep(oneWay).thenApply(_ -> reply))
              .applyToEither(loop.sleep(timeout).thenCompose(_ -> lost()), reply -> reply);
        }
        if (lag.isPositive()) {
          return loop.sleep(lag).thenCompose(_ -> real.call(to, request, timeout));
        }
        if (random == null) {
          return real.call(to, request, timeout);
        }
        Duration delay = Duration.ofMillis(random.nextInt(1 << random.nextInt(11)));
        Runnable copy = () -> real.call(to, request, timeout);
        return switch (random.nextInt(40)) {
          case 0 -> lost();
          case 1 -> real.call(to, request, timeout).thenCompose(_ -> lost());
          case 2 -> loop.sleep(delay).thenCompose(_ -> real.call(to, request, timeout));
          case 3 -> {
            loop.schedule(delay, copy);
            yield real.call(to, request, timeout);
          }
          case 4 -> {
            loop.schedule(delay, copy);
            yield lost();
          }
          default -> real.call(to, request, timeout);
        };
      }

      private <R> CompletableFuture<R> lost() {
        return loop.sleep(Duration.ofMillis(5))
            .thenCompose(_ -> CompletableFuture.failedFuture(new IOException("lost")));
      }

      @Override
      public Stamp stamp() {
        return new Stamp();
      }

      @Override
      public void serve(Handler handler) {
        real.serve(handler);
      }
    };
  }
}
