package io.tallow.storage.region;

import io.tallow.engine.Engine;
import io.tallow.storage.config.StorageConfig;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a node's replays read only what its memory for unflushed rows has room for. When it is full,
 * they wait until the regions that have opened are flushed. The oldest may go on whenever nothing
 * is left to flush, and flushes its own rows if they are too many, so a tail of any length opens.
 */
public final class ReplayMemory {
  private static final long SMALLEST_PAGE_BYTES = 64 << 10;
  private static final long LARGEST_PAGE_BYTES = 2 << 20;

  /** Flushes free memory without telling. */
  private static final Duration LOOK_AGAIN = Duration.ofMillis(20);

  private final Loop loop;
  private final Engine engine;
  private final StorageConfig config;
  private final NavigableSet<Share> waiting =
      new TreeSet<>(Comparator.comparingLong(share -> share.number));
  private final Set<Share> running = new LinkedHashSet<>();
  private long shareCount;
  private long pageBytes;
  private long appliedBytes;
  private boolean isLookPlanned;

  public ReplayMemory(Loop loop, Engine engine, StorageConfig config) {
    this.loop = loop;
    this.engine = engine;
    this.config = config;
  }

  Share open() {
    Share share = new Share();
    running.add(share);
    return share;
  }

  /** One replay's part. */
  final class Share {
    private final long number = shareCount++;
    private CompletableFuture<Integer> room = new CompletableFuture<>();
    private long page;
    private long applied;

    /** Gives the size of the page that may now be read. */
    CompletableFuture<Integer> nextPage() {
      CompletableFuture<Integer> next = new CompletableFuture<>();
      room = next;
      waiting.add(this);
      admit();
      return next;
    }

    /** Notes that the memtable has grown to this size, and how much of the page is left over. */
    void applied(long memtableBytes, long leftOver) {
      pageBytes += leftOver - page;
      page = leftOver;
      appliedBytes += memtableBytes - applied;
      applied = memtableBytes;
    }

    void close() {
      applied(0, 0);
      running.remove(this);
      admit();
    }
  }

  private void admit() {
    long limit = config.unflushedLimit();
    while (!waiting.isEmpty()) {
      Share next = waiting.first();
      long page = Math.clamp(limit / 8 / running.size(), SMALLEST_PAGE_BYTES, LARGEST_PAGE_BYTES);
      boolean fits = engine.memtableBytes() + pageBytes + page <= config.replayLimit();
      boolean isOnlyWayOn =
          next.equals(running.iterator().next())
              && engine.unflushedBytes() - appliedBytes <= limit / 2;
      if (!fits && !isOnlyWayOn) {
        lookAgainSoon();
        return;
      }
      waiting.remove(next);
      next.page += page;
      pageBytes += page;
      // Not at once: thousands of replays that end at once would each start the next, ever deeper.
      CompletableFuture<Integer> room = next.room;
      loop.execute(() -> room.complete((int) page));
    }
  }

  private void lookAgainSoon() {
    if (!isLookPlanned) {
      isLookPlanned = true;
      loop.schedule(
          LOOK_AGAIN,
          () -> {
            isLookPlanned = false;
            admit();
          });
    }
  }
}
