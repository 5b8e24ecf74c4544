package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.wire.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Holds orders until both the leader's own link and the path to their owner have room. Owners take
 * turns, so a silent one delays no other. What still waits here when the term ends is never sent.
 */
final class OrderQueues {
  /** Orders that are only put into words when their turn comes, and so are never out of date. */
  interface Waiting {
    /** Makes one call of about so many bytes at most, and returns its size. */
    long sendSome(long room);

    boolean isSent();
  }

  /** Well within the followers' patience. */
  private static final Duration LATE_ON_OWN_LINK = Duration.ofMillis(100);

  /** An owner may be busy, and only its own probes wait behind its orders. */
  private static final Duration LATE_AT_OWNER = Duration.ofMillis(300);

  /**
   * A larger cluster's leader has a faster link, or it could not even lead in calm. On 480 hosts it
   * then moved about this much a second for each storage node.
   */
  private static final long FIRST_BYTES_A_NODE = 4 << 10;

  private final class Owner {
    final Deque<Waiting> waiting = new ArrayDeque<>();
    final OrderPace pace;

    Owner(Address address) {
      pace =
          new OrderPace(
              term,
              () -> List.of(address),
              () -> OrderPace.FIRST_BYTES,
              LATE_AT_OWNER,
              () -> offer(this));
    }
  }

  private final Term term;
  private final Runnable onVolley;
  private final OrderPace ownLink;
  private final OrderWindow window;
  private final Map<Address, Owner> owners = new HashMap<>();
  private final SequencedSet<Owner> turns = new LinkedHashSet<>();

  /** The followers have little to do, so their receipts are late only if the link is full. */
  OrderQueues(
      Term term, Supplier<List<Address>> followers, IntSupplier storageNodes, Runnable onVolley) {
    this.onVolley = onVolley;
    this.term = term;
    ownLink =
        new OrderPace(
            term,
            followers,
            () -> firstVolley(storageNodes.getAsInt()),
            LATE_ON_OWN_LINK,
            this::send);
    window = new OrderWindow(term, this::send);
  }

  private static long firstVolley(int storageNodes) {
    return Math.clamp(
        FIRST_BYTES_A_NODE * storageNodes, OrderPace.FIRST_BYTES, OrderWindow.LEAST_BYTES);
  }

  int countOwnersWaiting() {
    return turns.size();
  }

  OrderWindow window() {
    return window;
  }

  void add(Address node, Waiting orders) {
    Owner owner = owners.computeIfAbsent(node, Owner::new);
    owner.waiting.add(orders);
    offer(owner);
  }

  private void offer(Owner owner) {
    turns.add(owner);
    send();
  }

  private void send() {
    while (!turns.isEmpty() && ownLink.room() > 0 && window.hasRoom()) {
      Owner owner = turns.removeFirst();
      long room = Math.min(ownLink.room(), owner.pace.room());
      Waiting first = owner.waiting.peek();
      if (room > 0 && first != null) {
        long bytes = first.sendSome(room);
        if (first.isSent()) {
          owner.waiting.remove();
        }
        owner.pace.sent(bytes);
        ownLink.sent(bytes);
        turns.add(owner);
        if (ownLink.room() == 0) {
          onVolley.run();
        }
      }
    }
  }
}
