package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Lock;
import io.tallow.wire.CoordinatorRequest.Ticket;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Keeps a change that was delayed on its way from following a later one (S18).
 *
 * <p>A gateway takes a ticket, sees that its client is still there, and only then sends the change.
 * Whatever the client sends after it has given up therefore has a later ticket. Nothing here is
 * replicated: a new leader refuses its predecessor's tickets, and gateways whose clients still wait
 * take new ones.
 */
final class Tickets {
  /** Longer than a gateway keeps its client waiting. */
  private static final Duration LIFETIME = Duration.ofSeconds(5);

  /** The latest tickets that have asked for a lock. */
  private record Latest(long inAnyMode, long exclusively) {}

  private static final Latest NONE = new Latest(Long.MIN_VALUE, Long.MIN_VALUE);

  private final Term term;
  private final long issuer;
  private final long lifetimeNanos;
  private final SequencedMap<String, Latest> byLock = new LinkedHashMap<>();
  private long last = Long.MIN_VALUE;

  Tickets(Term term, Duration keepResults) {
    this.term = term;
    issuer = term.random().nextLong();
    // A copy of a request must not outlive the result that shows it to be a copy.
    lifetimeNanos = Math.min(LIFETIME.toNanos(), keepResults.toNanos());
  }

  /** Numbers follow the monotonic clock, so that they also tell a ticket's age. */
  Ticket issue() {
    last = Math.max(last + 1, term.nanoTime());
    return new Ticket(issuer, last);
  }

  /** Refuses a change if one with a later ticket may have asked for a conflicting lock. */
  void requireInTurn(Ticket ticket, List<Lock> locks) {
    if (ticket.issuer() != issuer
        || hasExpired(ticket.number())
        || locks.stream().anyMatch(lock -> latestAgainst(lock) > ticket.number())) {
      throw new TallowException(
          ErrorCode.OVERTAKEN, "the schema change was not run, since it was delayed on its way");
    }
  }

  /** Notes a change that is submitted. With another leader's ticket, it counts as made just now. */
  void note(Ticket ticket, List<Lock> locks) {
    long number = (ticket.issuer() == issuer ? ticket : issue()).number();
    for (Lock lock : locks) {
      Latest known = byLock.getOrDefault(lock.name(), NONE);
      byLock.putLast(
          lock.name(),
          new Latest(
              Math.max(known.inAnyMode(), number),
              lock.exclusive() ? Math.max(known.exclusively(), number) : known.exclusively()));
    }
    while (!byLock.isEmpty() && hasExpired(byLock.firstEntry().getValue().inAnyMode())) {
      byLock.pollFirstEntry();
    }
  }

  private long latestAgainst(Lock lock) {
    Latest known = byLock.getOrDefault(lock.name(), NONE);
    return lock.exclusive() ? known.inAnyMode() : known.exclusively();
  }

  private boolean hasExpired(long number) {
    return term.nanoTime() - number > lifetimeNanos;
  }
}
