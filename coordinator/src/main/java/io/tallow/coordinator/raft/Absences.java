package io.tallow.coordinator.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.consensus.Replica.Witnesses;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when pacts are made and ended. Safety does not depend on when (S15). */
final class Absences {
  private static final Logger LOG = LoggerFactory.getLogger(Absences.class);

  /** With too few witnesses, the loss of one leaves a pact that nobody can void. */
  private static final Duration REVIEW_OF_FEW_WITNESSES = Duration.ofSeconds(3);

  /** For a pact that can be ended without any one host, and so need not be put off. */
  private static final Duration SHORT_ABSENCE = Duration.ofMillis(500);

  private static final Duration PAUSE_BETWEEN_TRIES = Duration.ofSeconds(2);

  private final RaftConfig config;
  private final Loop loop;
  private final OldDiskGuard guard;
  private final PactWitnesses witnesses;
  private final Supplier<CompletableFuture<Witnesses>> disks;
  private final Map<String, Long> lastSeen = new HashMap<>();
  private final Map<String, Integer> exchanges = new HashMap<>();
  private final Set<String> gone = new HashSet<>();
  private long reviewedAt;
  private long outdatedPact;
  private boolean askingWitnesses;
  private boolean bothVouch;
  private boolean hasVouched;
  private volatile boolean owesAPact;

  Absences(
      RaftConfig config,
      Loop loop,
      OldDiskGuard guard,
      PactWitnesses witnesses,
      Supplier<CompletableFuture<Witnesses>> disks) {
    this.config = config;
    this.loop = loop;
    this.guard = guard;
    this.witnesses = witnesses;
    this.disks = disks;
    reviewedAt = loop.nanoTime();
    for (Peer peer : config.others()) {
      lastSeen.put(peer.name(), loop.nanoTime());
    }
  }

  /**
   * Nothing listens at the peer's address. It will come back as a restarted member, which needs
   * both others anyway, so even a pact that cannot be voided costs nothing.
   */
  void refused(String peer) {
    gone.add(peer);
  }

  /** A member is absent only if neither of the others reaches it. */
  void answered(String peer, Standing standing, boolean admitted, Set<String> present) {
    notePacts(standing.pact());
    for (var member : lastSeen.entrySet()) {
      String name = member.getKey();
      Pact own = guard.pact();
      Pact barring = guard.barredBy(name, peer);
      if (name.equals(peer) || standing.reaches().contains(name)) {
        member.setValue(loop.nanoTime());
        gone.remove(name);
        // One that has restarted needs to be vouched for, unless it can ask both.
        boolean needsPact = !standing.admitted() && name.equals(peer) && present.size() == 1;
        if (leavesOut(own, name) && !needsPact) {
          LOG.info("{} is back", name);
          guard.leaveNobodyOut();
        }
      } else if (!present.contains(name) && barring != null) {
        inTurn(() -> voidPact(name, barring));
      } else if (own == null && admitted && isLongAbsent(name, standing)) {
        inTurn(() -> chooseWitnesses().thenAccept(chosen -> leaveOut(name, chosen)));
      } else if (own == null && admitted && isWorthTrying(name, member.getValue())) {
        inTurn(() -> leaveOutEarly(name));
      } else if (own != null && standing.admitted()) {
        // No new pact can be made with a partner that has restarted since the review began.
        if (own.id() == outdatedPact) {
          guard.leaveNobodyOut();
        } else if (isDueForReview(own)) {
          inTurn(() -> review(own));
        }
      }
    }
  }

  /**
   * Whether this member has restarted on its partner's word, and cannot yet vouch in return. Read
   * on any thread.
   */
  boolean owesAPact() {
    return owesAPact;
  }

  private void notePacts(@Nullable Pact theirs) {
    Pact own = guard.pact();
    boolean vouches = own != null && own.vouches();
    hasVouched |= vouches;
    owesAPact = !hasVouched && theirs != null && !leavesOut(theirs, config.name());
    boolean wasSo = bothVouch;
    bothVouch = vouches && theirs != null && theirs.vouches();
    if (theirs != null && bothVouch && !wasSo) {
      LOG.warn(
          "{} is absent; the other two may now restart, one at a time, without it",
          theirs.leftOut());
    }
  }

  private boolean isDueForReview(Pact own) {
    return isLongAgo(reviewedAt)
        || (PactWitnesses.of(own).size() < PactWitnesses.MOST
            && loop.nanoTime() - reviewedAt > REVIEW_OF_FEW_WITNESSES.toNanos());
  }

  private void inTurn(Supplier<CompletableFuture<Void>> asking) {
    if (!askingWitnesses) {
      askingWitnesses = true;
      asking.get().whenComplete((_, _) -> askingWitnesses = false);
    }
  }

  private boolean isWorthTrying(String absent, long lastSeenAt) {
    long now = loop.nanoTime();
    return (gone.contains(absent) || now - lastSeenAt > SHORT_ABSENCE.toNanos())
        && now - reviewedAt > PAUSE_BETWEEN_TRIES.toNanos();
  }

  private CompletableFuture<Void> leaveOutEarly(String absent) {
    return loop.adopt(disks.get())
        .thenCompose(all ->
            choose(all)
                .thenCompose(chosen ->
                    isHarmless(absent, chosen, all)
                        .thenAccept(isHarmless -> {
                          reviewedAt = loop.nanoTime();
                          if (isHarmless) {
                            leaveOut(absent, chosen);
                          }
                        })));
  }

  /** Whether the loss of this member's host would leave the other two no worse off for the pact. */
  private CompletableFuture<Boolean> isHarmless(
      String absent, List<NodeIdentity> chosen, Witnesses all) {
    if (chosen.size() == PactWitnesses.MOST) {
      return completedFuture(true);
    }
    if (!chosen.isEmpty() && chosen.stream().noneMatch(all::sharesAMembersHost)) {
      return witnesses.doAllAnswer(chosen);
    }
    // A firewall refuses too, but then also for the disk node on that host.
    return gone.contains(absent) ? witnesses.doAllAnswer(all.disks()) : completedFuture(false);
  }

  private void leaveOut(String absent, List<NodeIdentity> chosen) {
    guard.leaveOut(absent, loop.random().nextLong() | 1, chosen.isEmpty() ? null : chosen);
    reviewedAt = loop.nanoTime();
  }

  private CompletableFuture<Void> voidPact(String holder, Pact pact) {
    return witnesses
        .makeVoid(pact)
        .thenAccept(isVoid -> {
          if (isVoid) {
            LOG.warn("{} is back and {} is absent; going on without it", pact.leftOut(), holder);
            guard.voided(holder, pact);
          }
        });
  }

  /** A pact that was voided, or for which there are better witnesses, makes way for a new one. */
  private CompletableFuture<Void> review(Pact own) {
    reviewedAt = loop.nanoTime();
    return chooseWitnesses()
        .thenAcceptBoth(
            witnesses.isVoidAnywhere(own),
            (chosen, isVoid) -> {
              if (isVoid || !PactWitnesses.areOf(own, chosen)) {
                outdatedPact = own.id();
              }
            });
  }

  private CompletableFuture<List<NodeIdentity>> chooseWitnesses() {
    return loop.adopt(disks.get()).thenCompose(this::choose);
  }

  private CompletableFuture<List<NodeIdentity>> choose(Witnesses all) {
    return witnesses.choose(
        all.disks().stream().sorted(Comparator.comparing(all::sharesAMembersHost)).toList());
  }

  /** Hands a peer's message to Raft, which holds back a promise to shun that peer. */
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
    return isLongAgo(lastSeen.getOrDefault(name, 0L)) || leavesOut(partner.pact(), name);
  }

  private boolean isLongAgo(long time) {
    return loop.nanoTime() - time > config.leaveOutAfter().toNanos();
  }

  private static boolean leavesOut(@Nullable Pact pact, String member) {
    return pact != null && pact.leftOut().equals(member);
  }
}
