package io.tallow.coordinator.raft;

import io.tallow.wire.PeerRequest;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links that are <em>jammed</em>: they carry polls and heartbeats, but lose the full
 * packets of entries and orders, as a port with too small an MTU does. Every few seconds, a trial
 * sends {@link #BALLAST} to each peer and back.
 */
final class LargePackets {
  static final String BALLAST = PeerRequest.Echo.LARGE.ballast();

  private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  /** Beyond the patience with a poll, so that a peer that has only paused fails a poll first. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  /** How many times as long as a poll a trial may take, which is more than it has packets. */
  private static final int POLLS_IN_A_TRIAL = 16;

  private static final class Link {
    volatile boolean isJammed;
    boolean isOnTrial;
    long nextTrialAt;

    /** Since when every poll has been answered. */
    @Nullable Long answeringSince;

    /** The start of the first trial since the last that passed. */
    @Nullable Long failingSince;

    /** The nanoseconds that the slowest poll since then took. */
    long slowestPoll;

    Link(long now) {
      nextTrialAt = now;
    }
  }

  private final Loop loop;
  private final Function<String, Duration> patience;
  private final BiFunction<String, Duration, CompletableFuture<?>> trial;
  private final Map<String, Link> links = new ConcurrentHashMap<>();

  /** {@code trial} makes the call to a peer, with a time limit. */
  LargePackets(
      Loop loop,
      Function<String, Duration> patience,
      BiFunction<String, Duration, CompletableFuture<?>> trial) {
    this.loop = loop;
    this.patience = patience;
    this.trial = trial;
  }

  /** Any thread may ask. */
  List<String> jammed() {
    return links.entrySet().stream()
        .filter(link -> link.getValue().isJammed)
        .map(Map.Entry::getKey)
        .toList();
  }

  void missedPoll(String peer) {
    linkTo(peer).answeringSince = null;
  }

  void answeredPoll(String peer, long askedAt) {
    Link link = linkTo(peer);
    long now = loop.nanoTime();
    if (link.answeringSince == null) {
      link.answeringSince = now;
    }
    link.slowestPoll = Math.max(link.slowestPoll, now - askedAt);
    if (link.failingSince != null) {
      long wait = Math.min(now - link.answeringSince, now - link.failingSince);
      link.isJammed = link.isJammed || wait >= allowedNanos(peer, link);
    }
    if (!link.isOnTrial && now - link.nextTrialAt >= 0) {
      beginTrial(peer, link, now);
    }
  }

  /** A raised patience is for full links, so it counts only as far as the polls are slow too. */
  private long allowedNanos(String peer, Link link) {
    return GRACE.toNanos()
        + Math.clamp(
            POLLS_IN_A_TRIAL * link.slowestPoll,
            Patience.USUAL.toNanos(),
            patience.apply(peer).toNanos());
  }

  private void beginTrial(String peer, Link link, long now) {
    link.isOnTrial = true;
    link.nextTrialAt = now + PERIOD_NANOS;
    if (link.failingSince == null) {
      link.failingSince = now;
      link.slowestPoll = 0;
    }
    trial
        .apply(peer, GRACE.plus(patience.apply(peer)))
        .whenComplete((_, failure) -> {
          link.isOnTrial = false;
          if (failure == null) {
            link.failingSince = null;
            link.isJammed = false;
          }
        });
  }

  private Link linkTo(String peer) {
    return links.computeIfAbsent(peer, _ -> new Link(loop.nanoTime()));
  }
}
