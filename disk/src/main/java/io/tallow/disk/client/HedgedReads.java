package io.tallow.disk.client;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads from whichever replica answers. One is asked first; the next as soon as that one fails or
 * falls silent, so that a stalled node costs a few milliseconds, and only once.
 *
 * <p>When all replicas are slow, asking another only triples their work. So the next one is asked
 * no sooner than a read of its own would count as late.
 */
public final class HedgedReads {
  private static final Duration SHORTEST_SILENCE = Duration.ofMillis(8);
  private static final Duration LONGEST_SILENCE = Duration.ofMillis(100);

  /** A node that answers other reads is only busy, and gets this many periods for ours. */
  private static final int PERIODS_FOR_A_BUSY_NODE = 4;

  /** Short enough for a second replica to answer within the usual time-outs. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private static final Duration SLOWNESS_KEPT = Duration.ofSeconds(20);
  private static final Duration DEMOTION = Duration.ofSeconds(5);

  private final Loop loop;
  private final Network network;
  private final Map<Address, Standing> standings = new HashMap<>();

  private static final class Standing {
    long answers;
    long answeredAt;
    boolean demoted;
    long demotedAt;
    final UsualDelay delay =
        new UsualDelay(SHORTEST_SILENCE.plus(SHORTEST_SILENCE), SHORTEST_SILENCE, LONGEST_SILENCE);

    /** Far past {@link #LONGEST_SILENCE} only while the node is slow. */
    final UsualDelay slowDelay = new UsualDelay(Duration.ZERO, Duration.ZERO, LONGEST_WAIT);

    void answeredAfter(long nanos) {
      answers++;
      demoted = false;
      delay.add(nanos);
      slowDelay.add(nanos);
    }

    Duration silence() {
      return Duration.ofNanos(delay.limitNanos());
    }
  }

  public HedgedReads(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /**
   * Fails only when every source has, or the rest do not even answer pings: one's "I don't have it"
   * proves nothing (S14).
   */
  public <R> CompletableFuture<R> read(
      List<Address> sources, DiskRequest<R> request, Duration timeout) {
    Read<R> read = new Read<>(new ArrayList<>(sources), request, timeout);
    read.askNext();
    return read.result;
  }

  private Standing standing(Address source) {
    return standings.computeIfAbsent(source, _ -> new Standing());
  }

  private boolean isDemoted(Address source) {
    Standing standing = standing(source);
    return standing.demoted && loop.nanoTime() - standing.demotedAt < DEMOTION.toNanos();
  }

  private void demote(Standing standing) {
    standing.demoted = true;
    standing.demotedAt = loop.nanoTime();
  }

  private final class Read<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    final List<Address> unasked;
    final DiskRequest<R> request;
    final Duration timeout;
    final List<String> failures = new ArrayList<>();
    final List<Address> outstanding = new ArrayList<>(1);
    boolean wasDenied;
    int corrupt;
    Loop.@Nullable Timer hedge;

    Read(List<Address> unasked, DiskRequest<R> request, Duration timeout) {
      this.unasked = unasked;
      this.request = request;
      this.timeout = timeout;
    }

    void askNext() {
      cancelHedge();
      if (unasked.isEmpty()) {
        if (outstanding.isEmpty()) {
          fail();
        } else if (wasDenied && outstanding.stream().allMatch(network::isUnreachable)) {
          outstanding.forEach(silent -> failures.add(silent + " is silent"));
          fail();
        } else if (wasDenied) {
          hedge = loop.schedule(LONGEST_SILENCE, this::askNext);
        }
        return;
      }
      Address source = next();
      unasked.remove(source);
      outstanding.add(source);
      long start = loop.nanoTime();
      network
          .call(source, request, timeout)
          .whenComplete((reply, failure) -> answered(source, start, reply, failure));
      if (!unasked.isEmpty()) {
        watch(standing(source), start, 1);
      } else if (wasDenied) {
        hedge = loop.schedule(LONGEST_SILENCE, this::askNext);
      }
    }

    Address next() {
      return unasked.stream()
          .filter(each -> !isDemoted(each))
          .findFirst()
          .orElse(unasked.getFirst());
    }

    boolean wouldNextBeAsSlow(long start) {
      Standing next = standing(next());
      long now = loop.nanoTime();
      long limit = next.slowDelay.limitNanos();
      return limit > LONGEST_SILENCE.toNanos()
          && now - start < limit
          && now - next.answeredAt < SLOWNESS_KEPT.toNanos();
    }

    void watch(Standing source, long start, int period) {
      long answersBefore = source.answers;
      hedge =
          loop.schedule(
              source.silence(),
              () -> {
                boolean isBusy =
                    source.answers != answersBefore && period < PERIODS_FOR_A_BUSY_NODE;
                if (isBusy || wouldNextBeAsSlow(start)) {
                  watch(source, start, period + 1);
                } else {
                  demote(source);
                  askNext();
                }
              });
    }

    void answered(Address from, long start, @Nullable R reply, @Nullable Throwable failure) {
      outstanding.remove(from);
      Standing source = standing(from);
      if (failure == null) {
        source.answeredAt = loop.nanoTime();
        source.answeredAfter(loop.nanoTime() - start);
        cancelHedge();
        result.complete(Objects.requireNonNull(reply));
        return;
      }
      Throwable cause = TallowException.unwrap(failure);
      if (cause instanceof CallFailure) {
        demote(source);
      } else if (TallowException.of(cause).code() == ErrorCode.CORRUPT) {
        corrupt++;
      }
      wasDenied |= !(cause instanceof CallFailure);
      failures.add(String.valueOf(cause.getMessage()));
      if (!result.isDone()) {
        askNext();
      }
    }

    void fail() {
      boolean allCorrupt = corrupt > 0 && corrupt == failures.size();
      result.completeExceptionally(
          new TallowException(
              allCorrupt ? ErrorCode.CORRUPT : ErrorCode.UNAVAILABLE,
              "no disk node could serve a read: " + failures));
    }

    void cancelHedge() {
      if (hedge != null) {
        hedge.cancel();
      }
    }
  }
}
