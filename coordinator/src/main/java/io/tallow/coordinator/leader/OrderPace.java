package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.wire.Address;
import io.tallow.wire.PeerRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Lets orders onto one path no faster than the path delivers them, so that probes and Raft's
 * messages never wait long behind them.
 *
 * <p>Orders leave in <em>volleys</em>. A full volley is followed by a ping, whose answer is its
 * receipt, and the next volley waits for that. The orders' own replies would not do, since an owner
 * holds them back while regions open. A prompt receipt doubles the next volley, and a late one
 * halves it. A trickle fills no volley, and so costs no ping.
 */
final class OrderPace {
  /** A link of 2 Mbit/s carries it in a quarter of a second. */
  static final long FIRST_BYTES = 64 << 10;

  private static final long FEWEST_BYTES = 16 << 10;
  private static final long MOST_BYTES = 8 << 20;

  /** A volley that takes longer to fill is a trickle. */
  private static final long VOLLEY_NANOS = Duration.ofMillis(500).toNanos();

  /** What was learnt of a path is not trusted for longer. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  /** Delay is counted in ticks of a timer. A busy leader misses ticks, and so blames no path. */
  private static final Duration TICK = Duration.ofMillis(10);

  private static final Duration RECEIPT_LIMIT = Duration.ofSeconds(4);

  private final Term term;
  private final Supplier<List<Address>> ends;
  private final LongSupplier firstBytes;
  private final long lateTicks;
  private final Runnable onRoom;
  private long volleyBytes;
  private long sentBytes;
  private long volleyBegan;
  private long receiptAt;
  private long quickestTicks;
  private boolean awaitsReceipt;

  /**
   * Paces one path.
   *
   * @param ends the nodes at its far end, any of which may give the receipt
   * @param firstBytes the volley that the path is trusted with while nothing is known of it
   * @param late by how much orders may delay other messages on it
   */
  OrderPace(
      Term term,
      Supplier<List<Address>> ends,
      LongSupplier firstBytes,
      Duration late,
      Runnable onRoom) {
    this.term = term;
    this.ends = ends;
    this.firstBytes = firstBytes;
    this.onRoom = onRoom;
    volleyBytes = firstBytes.getAsLong();
    lateTicks = late.dividedBy(TICK);
    quickestTicks = lateTicks;
    volleyBegan = term.nanoTime();
    receiptAt = volleyBegan;
  }

  /** How many bytes may leave now. While that is not 0, one region's orders may exceed it. */
  long room() {
    if (awaitsReceipt) {
      return 0;
    }
    long now = term.nanoTime();
    if (now - volleyBegan > VOLLEY_NANOS) {
      volleyBegan = now;
      sentBytes = 0;
      volleyBytes = now - receiptAt > MEMORY_NANOS ? firstBytes.getAsLong() : volleyBytes;
    }
    return volleyBytes - sentBytes;
  }

  void sent(long bytes) {
    sentBytes += bytes;
    if (sentBytes >= volleyBytes) {
      awaitsReceipt = true;
      new Receipt().ask(ends.get());
    }
  }

  private final class Receipt {
    long ticks;
    int unanswered;
    boolean hasEnded;

    void ask(List<Address> nodes) {
      unanswered = nodes.size();
      if (nodes.isEmpty()) {
        term.soon(this::end);
      }
      for (Address node : nodes) {
        term.call(
            node,
            new PeerRequest.Ping(),
            RECEIPT_LIMIT,
            (reply, _) -> {
              if (!hasEnded && (reply != null || --unanswered == 0)) {
                end();
              }
            });
      }
      term.schedule(TICK, this::tick);
    }

    void tick() {
      if (!hasEnded) {
        ticks++;
        term.schedule(TICK, this::tick);
      }
    }

    void end() {
      hasEnded = true;
      // The quickest receipt shows the distance, which smaller volleys would not shorten.
      quickestTicks = Math.min(quickestTicks, ticks);
      long queuedTicks = ticks - quickestTicks;
      if (queuedTicks > lateTicks) {
        volleyBytes = Math.max(FEWEST_BYTES, volleyBytes / 2);
      } else if (queuedTicks <= lateTicks / 3) {
        volleyBytes = Math.min(MOST_BYTES, volleyBytes * 2);
      }
      awaitsReceipt = false;
      sentBytes = 0;
      receiptAt = term.nanoTime();
      volleyBegan = receiptAt;
      onRoom.run();
    }
  }
}
