package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.wire.Address;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Bounds the bytes of orders that have left for many owners and have yet to arrive.
 *
 * <p>An {@link OrderPace} sees a link that queues. A link that drops what it cannot carry lets
 * small pings through at once, while thousands of connections wait ever longer between their tries.
 * So no more may be under way than has arrived in the last 0.4 s. Where the link has room that
 * grows several times over in each such period, and otherwise it stays near what the link carries.
 *
 * <p>Orders have arrived when their owner answers them, or a ping that followed them on their
 * connection.
 */
final class OrderWindow {
  static final long LEAST_BYTES = 2 << 20;

  /** So few calls cannot starve each other, and each owner's own pace bounds them. */
  private static final int FEW_CALLS = 16;

  private static final long PERIOD_NANOS = Duration.ofMillis(400).toNanos();
  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

  /** Orders that a second copy would not reach any sooner are waited for this long. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** One call's orders. */
  final class Flight {
    private final long bytes;
    private final BooleanSupplier isAwaited;

    private Flight(long bytes, BooleanSupplier isAwaited) {
      this.bytes = bytes;
      this.isAwaited = isAwaited;
    }

    void end(boolean hasArrived) {
      if (flights.remove(this)) {
        bytesUnderWay -= bytes;
        if (hasArrived) {
          arrivals.add(new Arrival(term.nanoTime(), bytes));
          bytesArrived += bytes;
          forgetOldArrivals();
        }
        if (isWanted) {
          isWanted = false;
          term.soon(onRoom);
        }
      }
    }
  }

  private record Arrival(long at, long bytes) {}

  private final Term term;
  private final Runnable onRoom;
  private final Set<Flight> flights = new LinkedHashSet<>();
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private long bytesUnderWay;
  private long bytesArrived;
  private boolean isWanted;
  private boolean looksAgain;

  OrderWindow(Term term, Runnable onRoom) {
    this.term = term;
    this.onRoom = onRoom;
  }

  /** If it has none, it calls back when it may have. */
  boolean hasRoom() {
    forgetOldArrivals();
    if (flights.size() < FEW_CALLS || bytesUnderWay < Math.max(LEAST_BYTES, bytesArrived)) {
      return true;
    }
    isWanted = true;
    if (!looksAgain) {
      looksAgain = true;
      term.schedule(LOOK_AGAIN, this::giveUpOnTheSilent);
    }
    return false;
  }

  /** Whether so much is under way that orders may well be late for want of room on the link. */
  boolean isCrowded() {
    return flights.size() >= FEW_CALLS / 2 && bytesUnderWay >= LEAST_BYTES / 2;
  }

  /** Call it just before the orders leave, and end the result when their call ends. */
  Flight depart(Address to, boolean isBulk, long bytes, BooleanSupplier isAwaited) {
    var flight = new Flight(bytes, isAwaited);
    flights.add(flight);
    bytesUnderWay += bytes;
    if (isCrowded()) {
      // An owner keeps its answer back while regions open.
      Request<?> receipt = isBulk ? new PeerRequest.Echo("") : new PeerRequest.Ping();
      term.soon(() -> term.call(to, receipt, PATIENCE, (reply, _) -> flight.end(reply != null)));
    }
    return flight;
  }

  /** Orders for a host that has failed must not hold up its own failover. */
  private void giveUpOnTheSilent() {
    looksAgain = false;
    flights.stream()
        .filter(flight -> !flight.isAwaited.getAsBoolean())
        .toList()
        .forEach(flight -> flight.end(false));
    onRoom.run();
  }

  private void forgetOldArrivals() {
    while (!arrivals.isEmpty() && term.nanoTime() - arrivals.element().at() > PERIOD_NANOS) {
      bytesArrived -= arrivals.remove().bytes();
    }
  }
}
