package io.tallow.coordinator.raft;

import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.runtime.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when to leave a long absent member out. Safety does not depend on when (S15). */
final class Absences {
  private static final Logger LOG = LoggerFactory.getLogger(Absences.class);

  private final RaftConfig config;
  private final Loop loop;
  private final OldDiskGuard guard;
  private final Map<String, Long> lastSeen = new HashMap<>();
  private final Map<String, Integer> exchanges = new HashMap<>();

  Absences(RaftConfig config, Loop loop, OldDiskGuard guard) {
    this.config = config;
    this.loop = loop;
    this.guard = guard;
    for (Peer peer : config.others()) {
      lastSeen.put(peer.name(), loop.nanoTime());
    }
  }

  /** A member is absent only if neither of the others reaches it. */
  void answered(String peer, Standing standing, boolean admitted) {
    Pact pact = guard.pact();
    for (var member : lastSeen.entrySet()) {
      String name = member.getKey();
      if (name.equals(peer) || standing.reaches().contains(name)) {
        member.setValue(loop.nanoTime());
        if (pact != null && pact.leftOut().equals(name)) {
          LOG.info("{} is back", name);
          guard.leaveNobodyOut();
        }
      } else if (pact == null && admitted && isLongAbsent(name, standing)) {
        LOG.warn("{} is absent; the other two may now restart, one at a time, without it", name);
        guard.leaveOut(name, loop.random().nextLong() | 1);
      }
    }
  }

  /**
   * Runs an exchange of Raft messages with a peer, which holds back a promise to shun that peer.
   */
  <T> CompletableFuture<T> during(String peer, Supplier<CompletableFuture<T>> exchange) {
    exchanges.merge(peer, 1, Integer::sum);
    return exchange.get().whenComplete((_, _) -> exchanges.merge(peer, -1, Integer::sum));
  }

  /** The id of the pact that this member keeps, or 0. */
  long promise(boolean admitted) {
    Pact pact = guard.promise(admitted);
    return pact == null || exchanges.getOrDefault(pact.leftOut(), 0) > 0 ? 0 : pact.id();
  }

  /** A member that has just restarted takes its partner's word for how long it has been. */
  private boolean isLongAbsent(String name, Standing partner) {
    long absence = loop.nanoTime() - lastSeen.getOrDefault(name, 0L);
    return absence > config.leaveOutAfter().toNanos() || partner.pact() != null;
  }
}
