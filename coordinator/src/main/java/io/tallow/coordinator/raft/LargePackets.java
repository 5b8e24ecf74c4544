package io.tallow.coordinator.raft;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the links that are <em>jammed</em>: they carry polls and heartbeats, but lose the full
 * packets of entries and orders, as a port with too small an MTU does. Every few seconds, a trial
 * sends {@link #BALLAST} to each peer and back.
 */
final class LargePackets {
  /** Larger than a jumbo frame. */
  static final String BALLAST = " ".repeat(9_216);

  private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  /** Beyond the patience with a poll, so that a peer that has only paused fails a poll first. */
  private static final Duration GRACE = Duration.ofSeconds(3);

  private static final class Link {
    volatile boolean isJammed;
    boolean isOnTrial;
    long nextTrialAt;

    /** Since when every poll has been answered. */
    @Nullable Long answeringSince;

    /** Since when every trial has failed. */
    @Nullable Long failingSince;

    Link(long now) {
      nextTrialAt = now;
    }
  }

  private final Loop loop;
  private final Patience patience;
  private final BiFunction<String, Duration, CompletableFuture<?>> trial;
  private final Map<String, Link> links = new ConcurrentHashMap<>();

  /** {@code trial} makes the call to a peer, with a time limit. */
  LargePackets(
      Loop loop, Patience patience, BiFunction<String, Duration, CompletableFuture<?>> trial) {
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

  void answeredPoll(String peer) {
    Link link = linkTo(peer);
    long now = loop.nanoTime();
    if (link.answeringSince == null) {
      link.answeringSince = now;
    }
    if (!link.isOnTrial && now - link.nextTrialAt >= 0) {
      link.isOnTrial = true;
      link.nextTrialAt = now + PERIOD_NANOS;
      Duration limit = GRACE.plus(patience.current());
      trial
          .apply(peer, limit)
          .whenComplete((_, failure) -> ended(link, now, limit, failure == null));
    }
  }

  private void ended(Link link, long began, Duration limit, boolean passed) {
    link.isOnTrial = false;
    if (passed) {
      link.failingSince = null;
      link.isJammed = false;
      return;
    }
    if (link.failingSince == null) {
      link.failingSince = began;
    }
    long now = loop.nanoTime();
    if (link.answeringSince != null
        && Math.min(now - link.answeringSince, now - link.failingSince) >= limit.toNanos()) {
      link.isJammed = true;
    }
  }

  private Link linkTo(String peer) {
    return links.computeIfAbsent(peer, _ -> new Link(loop.nanoTime()));
  }
}
