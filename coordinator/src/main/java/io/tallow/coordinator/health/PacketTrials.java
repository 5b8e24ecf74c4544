package io.tallow.coordinator.health;

import io.tallow.coordinator.consensus.Term;
import io.tallow.wire.CallFailure;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hosts that are <em>jammed</em>: they answer probes and pings, but lose full packets, as
 * behind a port with too small an MTU. No relay helps such a host, and it cannot flush for a move.
 *
 * <p>When a node misses a peer that answers the leader, a <em>trial</em> sends large packets to the
 * host of one of them and back. The host is jammed after two trials in a row have timed out while
 * it answered, if another host has passed one meanwhile. It stays so until it passes.
 */
final class PacketTrials {
  private static final Duration LIMIT = Duration.ofSeconds(2);
  private static final long BETWEEN_SUSPECTS = Health.SECOND / 4;
  private static final long BETWEEN_TRIALS_OF_A_HOST = 3 * Health.SECOND;
  private static final int MOST_AT_ONCE = 8;

  private final Term term;
  private final Health health;
  private final String ownHost;
  private final Set<HostWatch> onTrial = new HashSet<>();
  private long suspectedAt = Health.NEVER;
  private boolean isObserversTurn;

  PacketTrials(Term term, Health health, String ownHost) {
    this.term = term;
    this.health = health;
    this.ownHost = ownHost;
  }

  /** Either end may be at fault, and thousands may miss one peer, so the two kinds take turns. */
  void suspect(@Nullable NodeWatch observer, @Nullable NodeWatch missed) {
    if (missed != null && health.isUp(missed)) {
      suspect(isObserversTurn ? observer : null);
    }
    suspect(missed);
  }

  private void suspect(@Nullable NodeWatch node) {
    if (node != null
        && health.now - suspectedAt > BETWEEN_SUSPECTS
        && health.now - node.host.triedAt > BETWEEN_TRIALS_OF_A_HOST
        && onTrial.size() < MOST_AT_ONCE
        && !node.host.name.equals(ownHost)
        && answeringOn(node.host) != null
        && onTrial.add(node.host)) {
      suspectedAt = health.now;
      isObserversTurn = !isObserversTurn;
      begin(node.host, false);
    }
  }

  private void begin(HostWatch host, boolean hasFailed) {
    host.triedAt = health.now;
    NodeWatch target = answeringOn(host);
    if (target == null) {
      endUnlessJammed(host);
      return;
    }
    boolean[] anotherHasPassed = {false};
    NodeWatch control = hasFailed ? onAnotherHost(host) : null;
    if (control != null) {
      echo(control, LIMIT.dividedBy(4), (reply, _) -> anotherHasPassed[0] = reply != null);
    }
    echo(
        target,
        LIMIT,
        (_, failure) -> {
          if (failure instanceof CallFailure call
              && call.kind() == CallFailure.Kind.TIMED_OUT
              && health.isUp(target)) {
            host.isJammed |= anotherHasPassed[0] && !health.isBehind(target);
            begin(host, true);
          } else if (failure instanceof CallFailure) {
            endUnlessJammed(host);
          } else {
            end(host);
          }
        });
  }

  /** Lost packets also break connections, and hold up the answers to probes. */
  private void endUnlessJammed(HostWatch host) {
    if (host.isJammed
        && host.nodes.stream().anyMatch(node -> health.now - node.dueAt < health.patience)) {
      term.schedule(LIMIT.dividedBy(4), () -> begin(host, true));
    } else {
      end(host);
    }
  }

  private void end(HostWatch host) {
    host.isJammed = false;
    onTrial.remove(host);
  }

  private void echo(NodeWatch node, Duration limit, Term.Callback<PeerRequest.Echo> callback) {
    term.call(node.identity.address(), PeerRequest.Echo.LARGE, limit, callback);
  }

  /** A disk node gets no large orders, behind which its probes could be stuck. */
  private @Nullable NodeWatch answeringOn(HostWatch host) {
    return host.nodes.stream()
        .filter(node -> node.reply != null && health.isUp(node))
        .min(Comparator.comparing(node -> node.identity.role() != Role.DISK))
        .orElse(null);
  }

  private @Nullable NodeWatch onAnotherHost(HostWatch suspect) {
    List<HostWatch> others =
        health.hosts().stream()
            .filter(host -> !host.name.equals(ownHost) && !host.equals(suspect) && !host.isJammed)
            .toList();
    return others.isEmpty() ? null : answeringOn(others.get(term.random().nextInt(others.size())));
  }
}
