package io.tallow.wire.peers;

import io.tallow.model.version.Feature;
import io.tallow.wire.Address;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Destination;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Network.Handler;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a node an observer of the nodes that it calls, and takes its calls around a cut. What it
 * finds goes to the leader with the answers to probes, so a calm cluster sends nothing extra.
 */
public final class PeerNetwork implements Network {
  static final Duration TICK = Loop.TICK;
  private static final Duration MANY_LATE_MEMORY = Duration.ofSeconds(3);
  private static final int MOST_COMPLAINTS = 64;
  private static final int MOST_TENDED_A_TICK = 64;
  private static final int MOST_EXAMINED = 32;
  private static final int FEW_IN_TROUBLE = 16;
  private static final int MOST_DETOURS_FOR_ORDERS = 16;
  private static final long STRANDED_NANOS = Duration.ofSeconds(1).toNanos();

  /** The voters, and the nodes of its own host. */
  private static final int MOST_HEARD_WHEN_STRANDED = 12;

  /** Thousands of nodes may miss a peer at once, and most such silences are short pauses. */
  private static final long LEADER_AS_RELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private final Network direct;
  private final boolean isVoter;

  private final AtomicBoolean busy = new AtomicBoolean();
  private final Map<Address, Peer> byAddress = new HashMap<>();

  /** A leader has thousands, and the processor can fetch many of an array's elements at once. */
  private final List<Peer> peers = new ArrayList<>();

  private final List<Address> silentPeers = new ArrayList<>();
  private final Set<Address> justRefused = new HashSet<>();
  private List<Probe.Complaint> complaints = List.of();
  private List<Address> watched = List.of();
  private List<Address> suggestedRelays = List.of();
  private volatile @Nullable Address leader;
  private @Nullable Address provenRelay;
  private @Nullable RelayRing possibleRelays;
  private volatile long nextProbeDue;
  private volatile boolean hasDeputy;
  private boolean allAnswerEchoes;
  private boolean shortOfCores;
  private boolean isStranded;
  private long leaderTriedAt;

  private volatile long lastTick;
  private long manyLateUntil;
  private long manyDetoursUntil;

  public PeerNetwork(Loop loop, Network direct, Role role) {
    isVoter = role == Role.COORDINATOR || role == Role.ARBITER;
    this.loop = loop;
    this.direct = direct;

    manyLateUntil = loop.nanoTime();
    manyDetoursUntil = manyLateUntil;
    leaderTriedAt = manyLateUntil;
  }

  /** The coordinator that last probed this node. Any thread may ask. */
  @Nullable Address leader() {
    return leader;
  }

  /** Whether the cluster is so large that the leader must be spared. Any thread may ask. */
  boolean hasDeputy() {
    return hasDeputy;
  }

  /** Whether the loop should have seen another probe by now. Any thread may ask. */
  boolean missesAProbe(long now) {
    return now - nextProbeDue > TICK.toNanos();
  }

  /** By how much the loop is late for its next tick. Any thread may ask. */
  long overdueAt(long now) {
    return now - lastTick - TICK.toNanos();
  }

  /** Has the next answer to a probe say that the loop was behind with its work. Any thread. */
  void noteBusy() {
    busy.set(true);
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    return peer(to).call(request, timeout);
  }

  @Override
  public Destination destination(Address to) {
    return new Destination() {
      private @Nullable Peer known;

      @Override
      public <R> Sent send(Request<R> request, long now, long deadline, Receiver<R> receiver) {
        if (known == null || known.isForgotten()) {
          known = peer(to);
        }
        return known.send(request, now, deadline, receiver);
      }
    };
  }

  @Override
  public Stamp stamp() {
    return direct.stamp();
  }

  @Override
  public void serve(Handler handler) {
    direct.serve(
        new PeerService(
            direct,
            request ->
                request instanceof Probe probe ? testify(probe, handler) : handler.handle(request),
            isVoter,
            justRefused));
    tick();
  }

  @Override
  public void serveAppends(Loop appendLoop, Handler handler) {
    direct.serveAppends(appendLoop, handler);
  }

  @Override
  public void connect(Address to) {
    direct.connect(to);
  }

  @Override
  public boolean isStranded() {
    return isStranded;
  }

  @Override
  public boolean isSilent(Address node) {
    Peer peer = byAddress.get(node);
    return peer != null && peer.hasMissedPing();
  }

  @Override
  public boolean isUnreachable(Address node) {
    Peer peer = byAddress.get(node);
    return peer != null && peer.isUnreachable(loop.nanoTime());
  }

  private CompletableFuture<?> testify(Probe probe, Handler handler) {
    leader = probe.leader();
    hasDeputy = probe.deputy() != null;
    allAnswerEchoes = Feature.PACKET_TRIALS.isOn(probe.version());
    nextProbeDue = loop.nanoTime() + Duration.ofMillis(probe.holdMillis()).toNanos();
    watched = probe.advice().watch();
    suggestedRelays = probe.advice().relays();
    return handler.handle(probe).thenApply(reply -> amend((Probe.Reply) reply));
  }

  private Probe.Reply amend(Probe.Reply reply) {
    shortOfCores = reply.cores() != null && reply.cores().areScarce();
    Probe.Reply amended = reply.with(complaints, busy.getAndSet(false));
    return silentPeers.isEmpty() ? amended : amended.withSilentPeers(List.copyOf(silentPeers));
  }

  private Peer peer(Address address) {
    Peer peer = byAddress.get(address);
    if (peer == null) {
      peer = new Peer(loop, direct, address, () -> manyDetoursUntil - loop.nanoTime() > 0);
      byAddress.put(address, peer);
      peers.add(peer);
    }
    return peer;
  }

  private void tick() {
    loop.scheduleOnTick(TICK, this::tick);
    long now = loop.nanoTime();
    // After a pause of this node's own, the others' silence means nothing.
    boolean attentive = now - lastTick < 2 * TICK.toNanos();
    lastTick = now;
    possibleRelays = null;
    justRefused.clear();
    silentPeers.clear();
    peers.removeIf(peer -> peer.forgetIfIdle(now) && byAddress.remove(peer.address, peer));
    watched.forEach(address -> peer(address).sample(true));
    int allowance = attentive ? MOST_TENDED_A_TICK : 0;
    boolean troubled = false;
    int late = 0;
    int known = 0;
    int detours = 0;
    int witnessed = 0;
    int heard = 0;
    List<Peer> notable = new ArrayList<>();
    List<Peer> doubted = new ArrayList<>();
    List<Address> justInTrouble = new ArrayList<>();
    for (int i = 0; i < peers.size(); i++) {
      Peer peer = peers.get(i);
      peer.punctuality.tick();
      if (allowance > 0 && peer.tend(now, search -> chooseRelays(peer, search))) {
        allowance--;
      }
      if (attentive && allAnswerEchoes) {
        peer.tendBulk(now, search -> chooseBulkRelays(peer, search));
      }
      if (peer.hasMissedPing() && silentPeers.size() < MOST_COMPLAINTS) {
        silentPeers.add(peer.address);
      } else if (peer.wasJustInTrouble(now)) {
        justInTrouble.add(peer.address);
      }
      detours += peer.hasDetour() ? 1 : 0;
      witnessed += peer.hasWitness() && peer.relay() == null ? 1 : 0;
      heard += peer.wasHeardSince(now - STRANDED_NANOS) ? 1 : 0;
      if (peer.relay() != null) {
        provenRelay = peer.relay();
      }
      late += peer.punctuality.wasLateLately() ? 1 : 0;
      if (peer.punctuality.isWorthPinging()) {
        doubted.add(peer);
      }
      known += peer.punctuality.isKnown() ? 1 : 0;
      boolean goesAround = peer.hasDetour() || peer.hasBulkCut();
      if (goesAround || !peer.punctuality.isAlwaysOnTime()) {
        notable.add(peer);
      }
      troubled |= goesAround || peer.punctuality.mayBeSlow();
    }
    isStranded = attentive && witnessed > heard && heard <= MOST_HEARD_WHEN_STRANDED;
    if (detours > MOST_DETOURS_FOR_ORDERS) {
      manyDetoursUntil = now + MANY_LATE_MEMORY.toNanos();
    }
    // A few may be losing large packets. Many are more likely overloaded.
    if (silentPeers.size() + justInTrouble.size() <= FEW_IN_TROUBLE) {
      silentPeers.addAll(justInTrouble);
    }
    if (late > 1 && late > known / 2) {
      manyLateUntil = now + MANY_LATE_MEMORY.toNanos();
    }
    complaints = troubled ? complain(notable, usualLateShare(notable, known), now) : List.of();
    // When many peers are late, or cores are scarce, pings only add load.
    if (!shortOfCores && doubted.size() <= Math.clamp(peers.size() / 2, 1, MOST_EXAMINED)) {
      doubted.forEach(Peer::sampleNow);
    }
  }

  /** The median of all known peers. Those that are not notable were never late. */
  private static double usualLateShare(List<Peer> notable, int known) {
    double[] shares =
        notable.stream()
            .map(peer -> peer.punctuality)
            .filter(Punctuality::isKnown)
            .mapToDouble(Punctuality::lateShare)
            .toArray();
    int middle = (known - 1) / 2 - (known - shares.length);
    if (known == 0 || middle < 0) {
      return known == 0 ? 1 : 0;
    }
    Arrays.sort(shares);
    return shares[middle];
  }

  private List<Probe.Complaint> complain(List<Peer> notable, double usual, long now) {
    boolean manyAreLate = manyLateUntil - now > 0;
    List<Probe.Complaint> found = new ArrayList<>();
    for (Peer peer : notable) {

      peer.punctuality.compareWith(usual, manyAreLate);
      boolean cut = peer.isCut(now, manyAreLate);
      if (found.size() < MOST_COMPLAINTS && (cut || peer.punctuality.isSlow())) {
        found.add(new Probe.Complaint(peer.address, cut));
        // The complaint must outlast the requests, which stop when the peer is emptied.
        peer.sample(false);
      }
    }
    return List.copyOf(found);
  }

  /** A relay that serves already, the next in the ring, and the leader, which reaches most. */
  private List<Address> chooseRelays(Peer silent, int search) {
    if (possibleRelays == null) {
      possibleRelays =
          new RelayRing(
              peers.stream().filter(peer -> peer.couldRelay(lastTick)).map(peer -> peer.address));
    }
    Set<Address> chosen = new LinkedHashSet<>();
    if (provenRelay != null) {
      chosen.add(provenRelay);
    }
    chosen.addAll(possibleRelays.toward(silent.address, search));
    Address prober = leader;
    if (prober != null && isLeadersTurn(silent, chosen.isEmpty())) {
      chosen.add(prober);
      leaderTriedAt = lastTick;
    }
    // Last, since they need new connections.
    if (silent.hasWitness() || silent.isUnreachable(lastTick)) {
      chosen.addAll(suggestedRelays);
    }
    return List.copyOf(chosen);
  }

  /** Its search comes seconds after the others' last answers, so those need not be fresh. */
  private List<Address> chooseBulkRelays(Peer jammed, int search) {
    var ring =
        new RelayRing(
            peers.stream()
                .filter(peer -> !peer.hasDetour() && !peer.hasMissedPing() && !peer.hasBulkCut())
                .map(peer -> peer.address)
                .filter(address -> !address.equals(leader)));
    return Stream.concat(ring.toward(jammed.address, search).stream(), suggestedRelays.stream())
        .distinct()
        .toList();
  }

  /** The leader carries no calls, and can only show that the peer runs, so it is asked less. */
  private boolean isLeadersTurn(Peer silent, boolean isTheOnlyOne) {
    if (hasDeputy) {
      return lastTick - leaderTriedAt >= LEADER_AS_RELAY_NANOS
          && silent.silence(lastTick) >= LEADER_AS_RELAY_NANOS / 2;
    }
    return isTheOnlyOne || loop.random().nextBoolean();
  }
}
